"""`trafmat etcd` formats and replaces members, and keeps emptied ones from voting."""

import json
import shutil
import signal
import subprocess

import pytest
from harness.processes import BASE_PORT, run_trafmat, wait_until
from system.metadata.test_etcd_loss import FIRST_COUNT, site  # noqa: F401

MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]


@pytest.fixture(name="cluster")
def create_cluster(site):  # noqa: F811
    site.create_cluster(etcd_count=3)
    wait_for_all_members(site)
    return site


def append_setting(cluster, setting, members):
    for member in members:
        with open(cluster.site / member / "etcd.env", "a") as environment:
            environment.write(setting + "\n")


def read_log(cluster, name):
    return (cluster.directory / f"{name}.log").read_text()


def check_member_is_refused(cluster, member, expected_text):
    """Starts `member`, which must exit before etcd runs."""
    (cluster.directory / f"{member}.log").write_text("")
    cluster.start_processes(member)
    wait_until(lambda: cluster.running[member].poll() is not None
               or "recognized and used environment variable" in read_log(cluster, member))
    assert expected_text in read_log(cluster, member)
    assert cluster.running.pop(member).wait() == 1


def wait_for_all_members(cluster):
    wait_until(lambda: ", started, etcd-2, " in cluster.run_etcdctl("member", "list").stdout
               and cluster.run_etcdctl("endpoint", "health", "--cluster").returncode == 0)


def copy_data(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


def get_peer_url(index):
    return f"https://127.0.0.1:{BASE_PORT + 2 * index + 1}"


def run_member_etcdctl(cluster, index, *arguments, **options):
    return subprocess.run(
        ["etcdctl", "--endpoints", f"https://127.0.0.1:{BASE_PORT + 2 * index}", "--cacert",
         "ca.pem", "--cert", "node.pem", "--key", "node-key.pem", *arguments],
        cwd=cluster.site / "etcd-0", capture_output=True, **options)


def wait_until_writable(cluster, index=0):
    """Writes through the member `index`. No process may exit meanwhile."""
    def write_key():
        assert [name for name, process in cluster.running.items()
                if process.poll() is not None] == []
        return run_member_etcdctl(cluster, index, "put", "a", "b").returncode == 0

    wait_until(write_key)


def start_members(cluster, indexes):
    cluster.start_processes(*(f"etcd-{index}" for index in indexes))
    for index in indexes:
        wait_until_writable(cluster, index)


def terminate_members(cluster, indexes):
    """Unlike SIGKILL, SIGTERM makes etcd commit its database."""
    for index in indexes:
        process = cluster.running.pop(f"etcd-{index}")
        process.terminate()
        process.wait()


def create_etcd(cluster, member_count=3):
    cluster.write_files(3, "--etcd-hosts", ",".join(["127.0.0.1"] * member_count))
    start_members(cluster, range(member_count))


def remove_member(cluster, index):
    lines = wait_until(lambda: cluster.run_etcdctl("member", "list").stdout).splitlines()
    peer_port = BASE_PORT + 2 * index + 1
    (member_id,) = [line.split(",")[0] for line in lines if f":{peer_port}," in line]
    wait_until(lambda: (result := cluster.run_etcdctl("member", "remove", member_id)).returncode
               == 0 or "member not found" in result.stderr)


def request_addition(cluster, index):
    wait_until(lambda: (result := cluster.run_etcdctl(
        "member", "add", f"etcd-{index}", "--peer-urls", get_peer_url(index))).returncode == 0
        or "already exists" in result.stderr)


def add_member(cluster, index):
    """Follows "Replace an etcd member" in the runbook, from `member add` on."""
    request_addition(cluster, index)
    cluster.erase_data(f"etcd-{index}")
    cluster.prepare_etcd(index, "--join")
    start_members(cluster, [index])


def replace_member(cluster, index):
    cluster.stop_processes(f"etcd-{index}")
    remove_member(cluster, index)
    add_member(cluster, index)


def format_members(cluster, indexes, token="second"):
    for index in indexes:
        cluster.erase_data(f"etcd-{index}")
        cluster.prepare_etcd(index, "--format", token)


def delete_state_files(cluster, indexes):
    for index in indexes:
        (cluster.site / f"etcd-{index}" / "etcd.env.state").unlink()


def has_log(cluster, index):
    return any(cluster.data.glob(f"etcd-{index}/member/wal/*.wal"))


@pytest.mark.parametrize("member_count", [1, 3])
def test_member_starts_only_after_it_was_formatted(site, member_count):  # noqa: F811
    site.write_files(member_count)
    site.prepared_members.add(0)
    check_member_is_refused(site, "etcd-0", "trafmat etcd --format TOKEN")
    for options in [["--format", ""], ["--format", "a b"], ["--format", "first", "--join"]]:
        assert site.prepare_etcd(0, *options, check=False).returncode != 0
    assert not site.data.exists()

    for token in ["mistyped", "first"]:
        site.prepare_etcd(0, "--format", token)
    start_members(site, range(member_count))

    assert "has data" in site.prepare_etcd(0, "--format", "second", check=False).stderr
    site.stop_processes()
    site.erase_data("etcd-0")
    check_member_is_refused(site, "etcd-0", "has no etcd data")


@pytest.mark.parametrize("trigger", ["lost_disk", "reinstalled_host", "existing_state", "join"])
def test_emptied_etcd_member_does_not_vote(cluster, trigger):
    cluster.stop_processes("etcd-1")
    cluster.run_as("operator", "admin", "retire-feed", 1)
    cluster.stop_processes("etcd-0", "etcd-2")
    cluster.erase_data("etcd-0")
    cluster.start_processes("etcd-1")
    if trigger == "reinstalled_host":
        delete_state_files(cluster, [0])
    elif trigger == "existing_state":
        append_setting(cluster, "ETCD_INITIAL_CLUSTER_STATE=existing", ["etcd-0"])

    if trigger == "join":
        cluster.prepare_etcd(0, "--join")
        cluster.start_processes("etcd-0")
        wait_until(lambda: "is not removed" in read_log(cluster, "etcd-0"))
    else:
        check_member_is_refused(cluster, "etcd-0", "Replace an etcd member")

    cluster.start_processes("etcd-2")
    cluster.run_as("operator", "admin", "add-feed", 2)
    assert [feed["retired"] for feed in cluster.get_status()["feeds"]] == [False, True, False]
    assert not has_log(cluster, 0)


def test_emptied_member_is_not_formatted_with_a_used_token(site):  # noqa: F811
    create_etcd(site)
    site.stop_processes()
    format_members(site, range(3))
    start_members(site, range(3))
    site.stop_processes()
    site.erase_data("etcd-0")

    for token in ["first", "second", "etcd-cluster"]:
        assert "an earlier etcd" in site.prepare_etcd(0, "--format", token, check=False).stderr
    check_member_is_refused(site, "etcd-0", "has no etcd data")


def test_joining_member_waits_for_a_paused_peer_and_for_its_addition(site):  # noqa: F811
    create_etcd(site)
    site.stop_processes("etcd-1", "etcd-2")
    site.erase_data("etcd-2")
    site.prepare_etcd(2, "--join")
    site.running["etcd-0"].send_signal(signal.SIGSTOP)
    site.start_processes("etcd-2")
    try:
        wait_until(lambda: "timed out" in read_log(site, "etcd-2"))
    finally:
        site.running["etcd-0"].send_signal(signal.SIGCONT)
    wait_until(lambda: "is not removed" in read_log(site, "etcd-2"))
    start_members(site, [1])
    remove_member(site, 2)
    wait_until(lambda: "is not listed" in read_log(site, "etcd-2"))
    assert not has_log(site, 2)

    request_addition(site, 2)

    wait_until_writable(site, 2)


def test_member_with_a_wal_directory_restarts_only_with_both_directories(site):  # noqa: F811
    wal_directory = site.data / "wal-0"
    site.write_files(3)
    append_setting(site, f"ETCD_WAL_DIR={wal_directory}", ["etcd-0"])
    start_members(site, range(3))
    site.stop_processes("etcd-0")

    for directory, expected_text in [(wal_directory, "has no write-ahead log"),
                                     (site.data / "etcd-0", "has no database")]:
        moved_directory = directory.rename(site.data / "moved")
        check_member_is_refused(site, "etcd-0", expected_text)
        assert "has data" in site.prepare_etcd(0, "--join", check=False).stderr
        moved_directory.rename(directory)

    start_members(site, [0])


def test_member_without_its_write_ahead_log_is_refused_while_no_peer_runs(cluster):
    cluster.stop_processes(*MEMBERS)
    default_directory = cluster.data / "etcd-0/member/wal"
    moved_directory = default_directory.rename(cluster.data / "moved")
    check_member_is_refused(cluster, "etcd-0", f"{default_directory} has no write-ahead log")

    wal_directory = cluster.data / "wal-0"
    wal_directory.mkdir()
    append_setting(cluster, f"ETCD_WAL_DIR={wal_directory}", ["etcd-0"])
    check_member_is_refused(cluster, "etcd-0", f"{wal_directory} has no write-ahead log")

    moved_directory.rename(wal_directory)
    start_members(cluster, range(3))


def test_start_that_etcd_refused_can_be_repeated(site):  # noqa: F811
    site.write_files(3)
    site.start_processes("etcd-0")
    append_setting(site, "ETCD_AUTO_COMPACTION_RETENTION=invalid", ["etcd-1"])
    site.start_processes("etcd-1")
    assert site.running["etcd-1"].wait() == 1
    assert (site.site / "etcd-1" / "etcd.env.state").exists()
    append_setting(site, "ETCD_AUTO_COMPACTION_RETENTION=1h", ["etcd-1"])

    site.start_processes("etcd-1")

    wait_until(lambda: site.run_etcdctl("put", "a", "b").returncode == 0)


def test_failed_first_start_can_be_repeated(site):  # noqa: F811
    site.write_files(3)
    site.start_processes("etcd-0")
    path = site.site / "etcd-1" / "node.pem"
    path.rename(path.with_suffix(".old"))
    site.start_processes("etcd-1")
    assert site.running["etcd-1"].wait() == 1
    path.with_suffix(".old").rename(path)

    site.start_processes("etcd-1")

    wait_until(lambda: site.run_etcdctl("put", "a", "b").returncode == 0)


@pytest.mark.parametrize("was_replaced", [False, True])
@pytest.mark.parametrize("is_running", [False, True])
def test_member_with_old_data_neither_blocks_nor_overwrites_a_rebuild(
        cluster, was_replaced, is_running):
    if was_replaced:
        replace_member(cluster, 2)
    cluster.stop_processes("node-0", "node-1", "node-2", *MEMBERS[:2 if is_running else 3])
    format_members(cluster, [0, 1])

    start_members(cluster, [0, 1])
    cluster.recover_etcd(cluster.write_inventories(range(3)))

    if not is_running:
        cluster.start_processes("etcd-2")
    wait_until(lambda: "cluster ID mismatch" in read_log(cluster, "etcd-2"))
    cluster.start_nodes(range(3))
    cluster.check_feed(FIRST_COUNT)


def test_two_members_that_missed_a_rebuild_return(site):  # noqa: F811
    create_etcd(site, member_count=5)
    site.stop_processes(*MEMBERS)
    format_members(site, range(3))
    start_members(site, range(3))
    for index in (3, 4):
        remove_member(site, index)

    for index in (3, 4):  # etcd-4 still answers with its old list while etcd-3 joins.
        site.stop_processes(f"etcd-{index}")
        add_member(site, index)


def test_two_removed_members_return_and_restart_without_the_third(site):  # noqa: F811
    create_etcd(site)
    for index in (2, 1):
        remove_member(site, index)
        site.stop_processes(f"etcd-{index}")

    for index in (1, 2):
        add_member(site, index)

    for _ in range(2):  # The first restart replays the changes of members.
        site.stop_processes()
        start_members(site, [1, 2])


def test_loss_of_two_hosts_with_their_members_leads_to_a_rebuild(cluster):
    lost_names = ["etcd-1", "etcd-2", "node-1", "node-2"]
    cluster.stop_processes(*lost_names)
    cluster.erase_data(*lost_names)
    command = ["recover", "--config", cluster.get_config(0), "--accept-data-loss"]

    assert "Rebuild etcd" in run_trafmat(*command, "--force-takeover", 0, check=False).stderr

    cluster.stop_processes()
    cluster.erase_data("etcd-0")
    for index in range(3):
        cluster.prepare_etcd(index, "--format", "second")
    start_members(cluster, range(3))
    run_trafmat(*command, "--inventory", *cluster.write_inventories(range(3)))
    cluster.start_nodes(range(3))
    cluster.send_headers(end=FIRST_COUNT)  # Node 0 may have lacked the last batch.
    cluster.check_feed(FIRST_COUNT)


@pytest.mark.parametrize("is_peer_running", [False, True])
def test_reinstalled_members_create_an_etcd_only_if_formatted(site, is_peer_running):  # noqa: F811
    create_etcd(site)
    site.stop_processes(*MEMBERS[:2 if is_peer_running else 3])
    site.erase_data(*MEMBERS[:2])
    delete_state_files(site, [0, 1])

    for member in MEMBERS[:2]:
        check_member_is_refused(site, member, "has no etcd data")

    for index in (0, 1):
        site.prepare_etcd(index, "--format", "second")
    start_members(site, [0, 1])


@pytest.mark.parametrize("start_order", [[0, 2], [2, 0]])
@pytest.mark.parametrize("is_addition_stored", [False, True])
def test_added_member_restarts_with_a_peer_that_missed_its_first_start(
        site, is_addition_stored, start_order):  # noqa: F811
    """etcd-0 is down from `member add` until etcd-1 is lost and the added etcd-2 restarts."""
    create_etcd(site)
    terminate_members(site, [2])
    remove_member(site, 2)
    request_addition(site, 2)
    if is_addition_stored:
        wait_until_writable(site, 1)
        terminate_members(site, [0])
    else:  # Without a later write, etcd-0 has not stored that the addition is committed.
        wait_until(lambda: get_peer_url(2) in run_member_etcdctl(
            site, 1, "member", "list", text=True).stdout)
        site.stop_processes("etcd-0")
    site.erase_data("etcd-2")
    site.prepare_etcd(2, "--join")
    start_members(site, [2])
    terminate_members(site, [2])
    site.stop_processes("etcd-1")
    first_index, second_index = start_order
    (site.directory / f"etcd-{first_index}.log").write_text("")
    site.start_processes(f"etcd-{first_index}")
    wait_until(lambda: "prober detected unhealthy" in read_log(site, f"etcd-{first_index}"))

    site.start_processes(f"etcd-{second_index}")

    wait_until_writable(site)


def test_unstarted_member_joins_through_a_restarted_replaced_member(site):  # noqa: F811
    create_etcd(site)
    replace_member(site, 1)
    terminate_members(site, [2])
    remove_member(site, 2)
    request_addition(site, 2)
    wait_until_writable(site, 1)
    terminate_members(site, [0, 1])
    site.erase_data("etcd-2")
    site.prepare_etcd(2, "--join")

    start_members(site, [1, 2])


def test_members_restart_after_a_crash_that_follows_member_add(site):  # noqa: F811
    create_etcd(site)
    terminate_members(site, [2])
    remove_member(site, 2)
    request_addition(site, 2)
    site.stop_processes()

    start_members(site, [0, 1])


def test_uncommitted_addition_does_not_raise_the_quorum(site):  # noqa: F811
    create_etcd(site, member_count=5)
    for index in (3, 4):
        terminate_members(site, [index])
        remove_member(site, index)
    request_addition(site, 3)
    for index in (0, 1):
        wait_until(lambda: get_peer_url(3) in run_member_etcdctl(
            site, index, "member", "list", text=True).stdout)
        # Commits the database, but does not flush the commit index to the write-ahead log.
        wait_until(lambda: run_member_etcdctl(site, index, "defrag").returncode == 0)
    site.stop_processes()

    site.start_processes("etcd-0", "etcd-1")

    site.erase_data("etcd-3")
    site.prepare_etcd(3, "--join")
    start_members(site, [3])


def test_up_starts_no_member_that_has_lost_its_data(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd-0")

    cluster.start()

    assert cluster.api.request("PUT", "/v1/feeds/9").status == 200
    assert not (cluster.directory / "etcd-0").exists()
    assert "etcd runs with 2 of 3 members" in cluster.directory.with_suffix(".log").read_text()
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd-1")
    result = run_trafmat("up", "--data-dir", cluster.directory, "--base-port", 0, check=False)
    assert result.returncode == 1 and "trafmat recover --data-dir" in result.stderr

    shutil.rmtree(cluster.directory / "etcd-2")
    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()
    assert 9 in [feed["feed"] for feed in cluster.api.get_status()["feeds"]]


@pytest.mark.parametrize("node_count", [1, 3])
def test_up_opens_a_copy_of_its_directory_at_another_path(start_cluster, tmp_path, node_count):
    cluster = start_cluster(node_count=node_count)
    assert cluster.api.request("PUT", "/v1/feeds/9").status == 200
    cluster.stop()
    copy_data(cluster.directory, tmp_path / "copy")
    shutil.rmtree(cluster.directory)
    cluster.directory = tmp_path / "copy"
    cluster.cluster_file = cluster.directory / "cluster.json"

    cluster.start()

    status = cluster.api.get_status()
    assert 9 in [feed["feed"] for feed in status["feeds"]]
    assert all(member["pid"] for member in json.loads(cluster.cluster_file.read_text())["etcd"])

"""`trafmat etcd` keeps emptied members from voting, and old members from overwriting etcd."""

import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from harness.processes import BASE_PORT, run_trafmat, wait_until
from system.test_etcd_loss import FIRST_COUNT, site  # noqa: F401

MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]
EXISTING_STATE = "ETCD_INITIAL_CLUSTER_STATE=existing"
PEER_PORT = BASE_PORT + 5  # Of etcd-2.
MOVED_PEER_PORT = BASE_PORT + 7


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


def start_all_members(cluster):
    cluster.start_processes(*MEMBERS)
    wait_for_all_members(cluster)


def replace_last_member(cluster, peer_port):
    cluster.stop_processes("etcd-2")
    lines = wait_until(lambda: cluster.run_etcdctl("member", "list").stdout).splitlines()
    (member_id,) = [line.split(",")[0] for line in lines if ", etcd-2, " in line]
    for arguments in [["remove", member_id],
                      ["add", "etcd-2", "--peer-urls", f"https://127.0.0.1:{peer_port}"]]:
        wait_until(lambda: cluster.run_etcdctl("member", *arguments).returncode == 0)
    cluster.erase_data("etcd-2")
    append_setting(cluster, EXISTING_STATE, ["etcd-2"])
    cluster.start_processes("etcd-2")
    wait_for_all_members(cluster)


def move_last_member(cluster):
    """Changes the member's peer URL, as a repeated `trafmat init` does."""
    for member in MEMBERS:
        path = cluster.site / member / "etcd.env"
        path.write_text(path.read_text().replace(f":{PEER_PORT}", f":{MOVED_PEER_PORT}"))
    replace_last_member(cluster, MOVED_PEER_PORT)


def rebuild_etcd_without_last_member(cluster):
    cluster.erase_data("etcd-0", "etcd-1")
    check_member_is_refused(cluster, "etcd-0", "set the same new ETCD_INITIAL_CLUSTER_TOKEN")
    append_setting(cluster, "ETCD_INITIAL_CLUSTER_TOKEN=rebuild-1", MEMBERS[:2])
    cluster.start_processes(*MEMBERS[:2])
    cluster.recover_etcd(cluster.write_inventories(range(3)))


def check_last_member_has_no_effect(cluster):
    (cluster.directory / "etcd-2.log").write_text("")
    cluster.start_processes("etcd-2")
    wait_until(lambda: "cluster ID mismatch" in read_log(cluster, "etcd-2"))
    cluster.start_nodes(range(3))
    cluster.check_feed(FIRST_COUNT)


def copy_data(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


@pytest.mark.parametrize("trigger", ["lost_disk", "reinstalled_host", "existing_state"])
def test_emptied_etcd_member_does_not_vote(cluster, trigger):
    cluster.stop_processes("etcd-1")
    cluster.run_as("operator", "admin", "retire-feed", 1)
    cluster.stop_processes("etcd-0", "etcd-2")
    cluster.erase_data("etcd-0")
    if trigger == "reinstalled_host":
        (cluster.site / "etcd-0" / "etcd.env.state").unlink(missing_ok=True)
    elif trigger == "existing_state":
        append_setting(cluster, EXISTING_STATE, ["etcd-0"])
        cluster.start_processes("etcd-1")
        wait_until(lambda: "failed to reach the peer URL" in read_log(cluster, "etcd-1")
                   or "prober detected unhealthy" in read_log(cluster, "etcd-1"))
    (cluster.directory / "etcd-0.log").write_text("")
    cluster.start_processes("etcd-0")
    member = cluster.running["etcd-0"]
    wait_until(lambda: (cluster.data / "etcd-0/member/wal").exists() or member.poll() is not None
               or "waiting for 1 of the members" in read_log(cluster, "etcd-0"))

    if "etcd-1" not in cluster.running:
        cluster.start_processes("etcd-1")

    assert wait_until(lambda: [name for name, process in cluster.running.items()
                               if process.poll() is not None]) == ["etcd-0"]
    cluster.start_processes("etcd-2")
    cluster.run_as("operator", "admin", "add-feed", 2)
    assert [feed["retired"] for feed in cluster.get_status()["feeds"]] == [False, True, False]


def test_member_with_a_wal_directory_restarts_only_with_both_directories(site):  # noqa: F811
    wal_directory = site.data / "wal-0"
    site.create_cluster(etcd_count=3)
    wait_for_all_members(site)
    site.stop_processes("etcd-0")
    (site.data / "etcd-0/member/wal").rename(wal_directory)
    append_setting(site, f"ETCD_WAL_DIR={wal_directory}", ["etcd-0"])

    for directory, expected_text in [(wal_directory, "has already been bootstrapped"),
                                     (site.data / "etcd-0", "erase both")]:
        moved_directory = directory.rename(site.data / "moved")
        check_member_is_refused(site, "etcd-0", expected_text)
        moved_directory.rename(directory)

    site.start_processes("etcd-0")
    wait_for_all_members(site)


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
    start_all_members(cluster)


def test_emptied_etcd_member_waits_for_a_paused_peer(cluster):
    cluster.stop_processes("etcd-0", "etcd-2")
    cluster.erase_data("etcd-0")
    (cluster.site / "etcd-0" / "etcd.env.state").unlink()
    cluster.running["etcd-1"].send_signal(signal.SIGSTOP)
    cluster.start_processes("etcd-0")
    try:
        with pytest.raises(subprocess.TimeoutExpired):
            cluster.running["etcd-0"].wait(6)  # Longer than the timeout of etcd's own check.
        assert not (cluster.data / "etcd-0/member/wal").exists()
    finally:
        cluster.running["etcd-1"].send_signal(signal.SIGCONT)

    assert wait_until(cluster.running["etcd-0"].poll) == 1
    assert "has already been bootstrapped" in read_log(cluster, "etcd-0")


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


def test_replaced_member_cannot_overwrite_a_rebuilt_etcd(cluster):
    replace_last_member(cluster, PEER_PORT)
    cluster.stop_processes()

    rebuild_etcd_without_last_member(cluster)

    check_last_member_has_no_effect(cluster)


def test_member_that_moved_after_a_backup_cannot_overwrite_the_restore(cluster, tmp_path):
    cluster.stop_processes()
    copy_data(cluster.data, tmp_path / "backup")
    start_all_members(cluster)
    move_last_member(cluster)
    cluster.stop_processes()
    copy_data(cluster.data / "etcd-2", tmp_path / "backup" / "etcd-2")  # The new host keeps it.
    copy_data(tmp_path / "backup", cluster.data)
    shutil.rmtree(tmp_path / "backup")

    for member in MEMBERS[:2]:
        check_member_is_refused(cluster, member, "predates the move of a member")

    rebuild_etcd_without_last_member(cluster)
    check_last_member_has_no_effect(cluster)


def test_backup_from_after_a_move_is_restored(cluster, tmp_path):
    move_last_member(cluster)
    cluster.stop_processes()
    copy_data(cluster.data, tmp_path / "backup")
    start_all_members(cluster)
    cluster.stop_processes()
    copy_data(tmp_path / "backup", cluster.data)
    shutil.rmtree(tmp_path / "backup")

    cluster.start_processes(*MEMBERS)

    cluster.start_nodes(range(3))
    cluster.check_feed(FIRST_COUNT)


def test_backup_without_a_removed_member_is_restored(cluster, tmp_path):
    cluster.stop_processes("etcd-2")
    lines = wait_until(lambda: cluster.run_etcdctl("member", "list").stdout).splitlines()
    (member_id,) = [line.split(",")[0] for line in lines if ", etcd-2, " in line]
    wait_until(lambda: cluster.run_etcdctl("member", "remove", member_id).returncode == 0)
    # Free pages of the database still have the member's URL.
    wait_until(lambda: cluster.run_etcdctl("defrag", "--cluster").returncode == 0)
    cluster.stop_processes()
    copy_data(cluster.data, tmp_path / "backup")
    cluster.start_processes(*MEMBERS[:2])
    wait_until(lambda: cluster.run_etcdctl("put", "a", "b").returncode == 0)
    cluster.stop_processes()
    copy_data(tmp_path / "backup", cluster.data)
    shutil.rmtree(tmp_path / "backup")

    cluster.start_processes(*MEMBERS[:2])

    wait_until(lambda: any(process.poll() for process in cluster.running.values())
               or cluster.run_etcdctl("put", "a", "b").returncode == 0)
    assert not any(process.poll() for process in cluster.running.values())
    cluster.start_nodes(range(3))
    cluster.check_feed(FIRST_COUNT)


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


def start_member_without_quorum(cluster, index):
    """Returns once the member waits for its peers, or its etcd answers them."""
    name = f"etcd-{index}"
    (cluster.directory / f"{name}.log").write_text("")
    cluster.start_processes(name)
    wait_until(lambda: any(text in read_log(cluster, name)
                           for text in ["waiting", "prober detected unhealthy"]))


def wait_until_etcd_executes(cluster, name):
    """Returns once etcd has replaced the launcher of the member `name`."""
    command_file = Path(f"/proc/{cluster.running[name].pid}/comm")
    wait_until(lambda: command_file.read_text() == "etcd\n")


def create_etcd(cluster, member_count=3):
    cluster.write_files(3, "--etcd-hosts", ",".join(["127.0.0.1"] * member_count))
    start_members(cluster, range(member_count))


def remove_member(cluster, index):
    lines = wait_until(lambda: cluster.run_etcdctl("member", "list").stdout).splitlines()
    (member_id,) = [line.split(",")[0] for line in lines if get_peer_url(index) + "," in line]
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
    path = cluster.site / f"etcd-{index}" / "etcd.env"
    settings = path.read_text()
    append_setting(cluster, EXISTING_STATE, [f"etcd-{index}"])
    start_members(cluster, [index])
    path.write_text(settings)


def copy_members(source, target, indexes):
    for index in indexes:
        copy_data(source / f"etcd-{index}", target / f"etcd-{index}")


def restore_backup_from_before_an_addition(cluster, was_removed=True, stopped_indexes=(0, 1, 2)):
    """The host of etcd-2 is down during the backup, and keeps its later data."""
    create_etcd(cluster)
    terminate_members(cluster, [2])
    if was_removed:
        remove_member(cluster, 2)
    terminate_members(cluster, [0, 1])
    (cluster.data / "backup").mkdir()
    copy_members(cluster.data, cluster.data / "backup", [0, 1])
    start_members(cluster, [0, 1])
    if not was_removed:
        remove_member(cluster, 2)
    add_member(cluster, 2)
    wait_until(lambda: cluster.run_etcdctl("put", "after_backup", "1").returncode == 0)
    wait_until_writable(cluster, 2)
    terminate_members(cluster, stopped_indexes)
    copy_members(cluster.data / "backup", cluster.data, [0, 1])


def check_backup_is_served(cluster):
    wait_until_writable(cluster)
    keys = wait_until(lambda: cluster.run_etcdctl("get", "a", "--prefix", "--keys-only").stdout)
    assert keys.split() == ["a"]


@pytest.mark.parametrize("was_removed", [True, False])
def test_member_that_was_added_after_a_backup_cannot_overwrite_the_restore(
        site, was_removed):  # noqa: F811
    restore_backup_from_before_an_addition(site, was_removed)
    start_member_without_quorum(site, 2)

    site.start_processes("etcd-0")

    wait_until(lambda: "does not know this member" in read_log(site, "etcd-2")
               or site.run_etcdctl("--command-timeout=1s", "get", "a").returncode == 0)
    site.start_processes("etcd-1")
    check_backup_is_served(site)

    site.stop_processes("etcd-2")
    if not was_removed:
        remove_member(site, 2)
    add_member(site, 2)
    check_backup_is_served(site)


def test_restore_is_refused_while_a_later_member_runs(site):  # noqa: F811
    restore_backup_from_before_an_addition(site, stopped_indexes=[0, 1])

    check_member_is_refused(site, "etcd-0", "predates the running member")

    site.stop_processes("etcd-2")
    start_members(site, [0, 1])
    check_backup_is_served(site)


@pytest.mark.parametrize("was_added", [False, True])
def test_running_member_with_old_data_does_not_block_a_rebuild(cluster, was_added):
    if was_added:
        replace_last_member(cluster, PEER_PORT)
    cluster.stop_processes("node-0", "node-1", "node-2", *MEMBERS[:2])
    if was_added:
        cluster.stop_processes("etcd-2")
        start_member_without_quorum(cluster, 2)
    cluster.erase_data(*MEMBERS[:2])
    append_setting(cluster, "ETCD_INITIAL_CLUSTER_TOKEN=rebuild-1", MEMBERS[:2])

    start_members(cluster, [0, 1])

    cluster.recover_etcd(cluster.write_inventories(range(3)))
    cluster.start_nodes(range(3))
    cluster.check_feed(FIRST_COUNT)


def test_two_members_that_missed_a_rebuild_return(site):  # noqa: F811
    create_etcd(site, member_count=5)
    site.stop_processes(*MEMBERS)
    site.erase_data(*MEMBERS)
    append_setting(site, "ETCD_INITIAL_CLUSTER_TOKEN=rebuild-1", MEMBERS)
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
    terminate_members(site, [0])
    copy_data(site.data / "etcd-0", site.data / "backup")
    start_members(site, [0])

    for index in (1, 2):
        add_member(site, index)

    for _ in range(2):  # The first restart replays the changes of members.
        site.stop_processes()
        start_members(site, [1, 2])

    site.stop_processes()
    copy_data(site.data / "backup", site.data / "etcd-0")
    check_member_is_refused(site, "etcd-0", "lacks the majority of the members")


def test_loss_of_two_hosts_with_their_members_leads_to_a_rebuild(cluster):
    lost_names = ["etcd-1", "etcd-2", "node-1", "node-2"]
    cluster.stop_processes(*lost_names)
    cluster.erase_data(*lost_names)
    command = ["recover", "--config", cluster.get_config(0), "--accept-data-loss"]

    assert "Rebuilding etcd" in run_trafmat(*command, "--force-takeover", 0, check=False).stderr

    cluster.stop_processes()
    cluster.erase_data("etcd-0")
    append_setting(cluster, "ETCD_INITIAL_CLUSTER_TOKEN=rebuild-1", MEMBERS)
    start_members(cluster, range(3))
    run_trafmat(*command, "--inventory", *cluster.write_inventories(range(3)))
    cluster.start_nodes(range(3))
    cluster.send_headers(end=FIRST_COUNT)  # Node 0 may have lacked the last batch.
    cluster.check_feed(FIRST_COUNT)


def is_port_open(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def reinstall_members(cluster, members, token):
    """Leaves `members` without data and without a record of their earlier starts."""
    cluster.erase_data(*members)
    append_setting(cluster, f"ETCD_INITIAL_CLUSTER_TOKEN={token}", members)
    for member in members:
        (cluster.site / member / "etcd.env.state").unlink()


@pytest.mark.parametrize("is_peer_waiting, peer_token, token", [
    (True, "etcd-cluster", "etcd-cluster"), (True, "rebuild-2", "rebuild-1"),
    (False, "rebuild-1", "etcd-cluster"), (False, "rebuild-2", "rebuild-1")])
def test_reinstalled_members_create_no_second_etcd(
        site, is_peer_waiting, peer_token, token):  # noqa: F811
    site.write_files(3)
    append_setting(site, f"ETCD_INITIAL_CLUSTER_TOKEN={peer_token}", MEMBERS)
    start_members(site, range(3))
    if is_peer_waiting:
        replace_last_member(site, PEER_PORT)
        terminate_members(site, [2])
    site.stop_processes(*MEMBERS[:2])
    if is_peer_waiting:
        site.start_processes("etcd-2")
        wait_until(lambda: is_port_open(PEER_PORT))
    reinstall_members(site, MEMBERS[:2], token)

    site.start_processes("etcd-1")

    check_member_is_refused(site, "etcd-0", "has already been bootstrapped")
    assert wait_until(site.running["etcd-1"].poll) == 1


def test_member_of_the_first_etcd_does_not_block_a_rebuild_on_reinstalled_hosts(site):  # noqa: F811
    create_etcd(site)
    site.stop_processes(*MEMBERS[:2])
    reinstall_members(site, MEMBERS[:2], "rebuild-1")

    start_members(site, [0, 1])


def restart_added_member_with_outdated_peer(
        cluster, is_addition_stored, peer_command=None, start_order=("etcd-2", "etcd-0")):
    """etcd-0 is down from `member add` until etcd-1 is lost and the added etcd-2 restarts."""
    create_etcd(cluster)
    terminate_members(cluster, [2])
    remove_member(cluster, 2)
    request_addition(cluster, 2)
    if is_addition_stored:
        wait_until_writable(cluster, 1)
        terminate_members(cluster, [0])
    else:  # Without a later write, etcd-0 has not stored that the addition is committed.
        wait_until(lambda: get_peer_url(2) in run_member_etcdctl(
            cluster, 1, "member", "list", text=True).stdout)
        cluster.stop_processes("etcd-0")
    cluster.erase_data("etcd-2")
    append_setting(cluster, EXISTING_STATE, ["etcd-2"])
    start_members(cluster, [2])
    terminate_members(cluster, [2])
    cluster.stop_processes("etcd-1")
    commands = {"etcd-0": peer_command or cluster.etcd_command, "etcd-2": cluster.etcd_command}
    for name in start_order:
        cluster.etcd_command = commands[name]
        cluster.start_processes(name)


@pytest.mark.parametrize("start_order", [["etcd-0", "etcd-2"], ["etcd-2", "etcd-0"]])
def test_added_member_restarts_with_a_peer_that_missed_its_first_start(
        site, start_order):  # noqa: F811
    restart_added_member_with_outdated_peer(site, is_addition_stored=True, start_order=start_order)

    wait_until_writable(site)


def test_added_member_restarts_with_a_peer_that_missed_its_addition(site):  # noqa: F811
    restart_added_member_with_outdated_peer(site, is_addition_stored=False)

    wait_until_writable(site)
    assert "does not know this member" not in read_log(site, "etcd-2")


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

    for name in MEMBERS[:2]:
        wait_until_etcd_executes(site, name)
    site.erase_data("etcd-3")
    append_setting(site, EXISTING_STATE, ["etcd-3"])

    def join_and_write():
        """Restarts etcd-3 like its service, because it exits until a peer lists it."""
        if "etcd-3" not in site.running or site.running["etcd-3"].poll() is not None:
            site.start_processes("etcd-3")
        return run_member_etcdctl(site, 3, "put", "a", "b").returncode == 0

    wait_until(join_and_write)

"""`trafmat etcd` keeps emptied members from voting, and old members from overwriting etcd."""

import shutil
import signal
import subprocess

import pytest
from harness.processes import BASE_PORT, wait_until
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

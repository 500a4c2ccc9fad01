"""etcd is never restored: `trafmat etcd` refuses a backup, and a rebuild excludes old members."""

import signal
import subprocess
from contextlib import contextmanager, nullcontext

import pytest
from harness.processes import BINARY, wait_until
from system.metadata import test_etcd_startup as members
from system.metadata.test_etcd_loss import FIRST_COUNT, site  # noqa: F401

REFUSAL = "is a copy or a backup"


def create_backup(cluster):
    """Stops all processes."""
    cluster.stop_processes()
    members.copy_data(cluster.data, cluster.directory / "backup")
    (cluster.directory / "backup").rename(cluster.data / "backup")


def restore_backup(cluster, names):
    for name in names:
        members.copy_data(cluster.data / "backup" / name, cluster.data / name)


def write_after_backup(cluster):
    """Gives all members the key after_backup."""
    wait_until(lambda: cluster.run_etcdctl("put", "after_backup", "1").returncode == 0)
    members.wait_until_writable(cluster, 2)


def list_keys(cluster, index):
    return wait_until(lambda: members.run_member_etcdctl(
        cluster, index, "get", "a", "--prefix", "--keys-only", text=True).stdout).split()


@contextmanager
def pause_last_member(cluster):
    cluster.running["etcd-2"].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.running["etcd-2"].send_signal(signal.SIGCONT)


@pytest.mark.parametrize("method", ["copy", "copy_with_state_file", "reinstalled_host", "in_place"])
@pytest.mark.parametrize("member_count", [1, 3])
def test_restored_members_are_refused(site, member_count, method):  # noqa: F811
    names = members.MEMBERS[:member_count]
    members.create_etcd(site, member_count)
    create_backup(site)
    state_paths = [site.site / name / "etcd.env.state" for name in names]
    states = [path.read_text() for path in state_paths]
    members.start_members(site, range(member_count))
    site.stop_processes()

    if method == "in_place":
        subprocess.run(["cp", "-a", *site.data.glob("backup/*"), site.data], check=True)
    else:
        restore_backup(site, names)
    if method == "copy_with_state_file":
        for path, state in zip(state_paths, states):
            path.write_text(state)
    elif method == "reinstalled_host":
        members.delete_state_files(site, range(member_count))

    for name in names:
        for _ in range(2):  # A refusal must not record the directory as current.
            members.check_member_is_refused(site, name, REFUSAL)


@pytest.mark.parametrize("state", ["stopped", "paused", "running"])
@pytest.mark.parametrize("origin", ["listed", "replaced", "plain_etcd"])
def test_member_that_is_left_out_cannot_overwrite_a_restore(site, origin, state):  # noqa: F811
    site.create_cluster(etcd_count=3)
    members.wait_for_all_members(site)
    create_backup(site)
    members.start_members(site, range(3))
    if origin != "listed":
        site.stop_processes("etcd-2")
        members.remove_member(site, 2)
        members.request_addition(site, 2)
        site.erase_data("etcd-2")
    last_command = ["etcd"] if origin == "plain_etcd" else [BINARY, "etcd"]

    def start_last_member():
        site.etcd_command = last_command
        site.start_processes("etcd-2")
        site.etcd_command = [BINARY, "etcd"]

    if origin == "replaced":
        site.prepare_etcd(2, "--join")
        start_last_member()
    elif origin == "plain_etcd":
        members.append_setting(site, "ETCD_INITIAL_CLUSTER_STATE=existing", ["etcd-2"])
        start_last_member()
    write_after_backup(site)
    site.stop_processes(*members.MEMBERS[:3 if state == "stopped" else 2])
    restore_backup(site, ["node-0", "node-1", "node-2", "etcd-0", "etcd-1"])

    with pause_last_member(site) if state == "paused" else nullcontext():
        for name in members.MEMBERS[:2]:
            members.check_member_is_refused(site, name, REFUSAL)
        members.format_members(site, [0, 1])
        members.start_members(site, [0, 1])
        site.recover_backup(site.write_inventories(range(3)))
    if state == "stopped":
        start_last_member()

    wait_until(lambda: "cluster ID mismatch" in members.read_log(site, "etcd-2"))
    assert list_keys(site, 0) == ["a"]
    site.start_nodes(range(3))
    site.check_feed(FIRST_COUNT)


@pytest.mark.parametrize("lost_indexes, started_indexes", [([0], [0, 1]), ([0, 1], [0, 1, 2])])
def test_members_restart_without_their_state_files(
        site, lost_indexes, started_indexes):  # noqa: F811
    members.create_etcd(site)
    site.stop_processes()
    members.delete_state_files(site, lost_indexes)

    members.start_members(site, started_indexes)


def test_member_with_an_old_disk_is_replaced_beside_current_peers(site):  # noqa: F811
    members.create_etcd(site)
    create_backup(site)
    members.start_members(site, range(3))
    write_after_backup(site)
    site.stop_processes("etcd-2")
    restore_backup(site, ["etcd-2"])

    members.check_member_is_refused(site, "etcd-2", "Replace an etcd member")

    members.remove_member(site, 2)
    members.add_member(site, 2)
    assert list_keys(site, 2) == ["a", "after_backup"]


@pytest.mark.parametrize("member_count", [1, 3])
@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
def test_directories_of_an_earlier_release_open(site, version, member_count):  # noqa: F811
    """Releases up to 0.2.0 ran plain etcd. The launcher of 0.3.0 added files to several members."""
    site.etcd_command = ["etcd"]
    members.create_etcd(site, member_count)
    create_backup(site)
    has_state_files = version == "0.3.0" and member_count > 1
    if has_state_files:
        for name in members.MEMBERS:
            (site.data / name / "member/trafmat-start-id").write_text("7000000000000001")
            (site.site / name / "etcd.env.state").write_text(
                "format_version=1\n7000000000000001\netcd-cluster\nrebuild-1\n")
    site.etcd_command = [BINARY, "etcd"]

    for _ in range(2):
        site.start_processes(*members.MEMBERS[:member_count])
        assert list_keys(site, 0) == ["a"]
        members.wait_until_writable(site, member_count - 1)
        site.stop_processes()

    restore_backup(site, ["etcd-0"])
    members.check_member_is_refused(site, "etcd-0", REFUSAL)
    site.erase_data("etcd-0")
    result = site.prepare_etcd(0, "--format", "rebuild-1", check=False)
    assert ("an earlier etcd" in result.stderr) == has_state_files


def test_node_that_was_added_after_a_backup_is_refused_after_its_recovery(site):  # noqa: F811
    site.create_cluster()
    create_backup(site)
    site.write_files(4, *site.etcd_option)
    site.start_processes("etcd-0")
    site.start_nodes(range(4))
    wait_until(lambda: len(site.get_status()["nodes"]) == 4)
    site.send_headers(begin=FIRST_COUNT)
    site.stop_processes("node-0", "node-1", "node-2", "node-3")
    restore_backup(site, ["node-0", "node-1", "node-2"])
    site.replace_etcd()
    site.recover_backup(site.write_inventories(range(3)))
    site.start_nodes(range(3))

    site.check_refusal(3, "erase this node's data_directory")

    site.check_feed(FIRST_COUNT)


@pytest.mark.parametrize("is_rebuilt_before_restore", [False, True])
def test_disk_that_missed_a_restore_is_refused_until_it_is_erased(
        site, is_rebuilt_before_restore):  # noqa: F811
    nodes = ["node-0", "node-1", "node-2"]

    def rebuild_etcd(inventory_nodes, check=True):
        site.replace_etcd()
        return site.recover_etcd(site.write_inventories(inventory_nodes), check)

    site.create_cluster()
    create_backup(site)
    site.start_processes("etcd-0")
    site.start_nodes(range(3))
    if is_rebuilt_before_restore:
        site.wait_until_healthy()
        site.stop_processes(*nodes)
        rebuild_etcd(range(3))
        site.start_nodes(range(3))
    site.send_headers(begin=FIRST_COUNT)
    site.wait_until_healthy()
    site.stop_processes(*nodes)
    restore_backup(site, nodes[:2])
    site.replace_etcd()
    site.recover_backup(site.write_inventories(range(2)))
    site.start_nodes(range(2))
    wait_until(lambda: site.get_status()["feeds"][0].get("next_sequence") == FIRST_COUNT)

    site.check_refusal(2, "erase this node's data_directory")
    site.stop_processes(*nodes[:2])
    assert "nodes 2 missed the restore" in rebuild_etcd(range(3), check=False).stderr
    rebuild_etcd(range(2))
    site.check_refusal(2, "erase this node's data_directory")

    site.erase_data("node-2")
    site.start_nodes(range(3))
    site.check_feed(FIRST_COUNT)

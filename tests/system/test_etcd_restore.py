"""Restores of etcd's data, and restarts that resemble one."""

import signal
from contextlib import contextmanager, nullcontext

import pytest
from harness.processes import wait_until
from system import test_etcd_startup as members
from system.test_etcd_loss import FIRST_COUNT, site  # noqa: F401


def create_backup(cluster):
    members.create_etcd(cluster)
    cluster.stop_processes()
    (cluster.data / "backup").mkdir()
    members.copy_members(cluster.data, cluster.data / "backup", range(3))


def restore_after_write(cluster, indexes):
    """Gives all members the key after_backup, stops them, and restores those with `indexes`."""
    members.start_members(cluster, range(3))
    wait_until(lambda: cluster.run_etcdctl("put", "after_backup", "1").returncode == 0)
    members.wait_until_writable(cluster, 2)
    cluster.stop_processes()
    members.copy_members(cluster.data / "backup", cluster.data, indexes)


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


def delete_state_files(cluster, indexes):
    for index in indexes:
        (cluster.site / f"etcd-{index}" / "etcd.env.state").unlink()


@pytest.mark.parametrize("is_paused", [False, True])
def test_rebuild_after_a_restore_excludes_a_member_with_later_data(site, is_paused):  # noqa: F811
    site.create_cluster(etcd_count=3)
    members.wait_for_all_members(site)
    site.stop_processes()
    names = ["node-0", "node-1", "node-2", "etcd-0", "etcd-1"]
    for name in names:
        members.copy_data(site.data / name, site.data / f"backup-{name}")
    members.start_members(site, range(3))
    wait_until(lambda: site.run_etcdctl("put", "after_backup", "1").returncode == 0)
    members.wait_until_writable(site, 2)
    site.stop_processes("etcd-0", "etcd-1")
    for name in names:
        members.copy_data(site.data / f"backup-{name}", site.data / name)

    with pause_last_member(site) if is_paused else nullcontext():
        members.rebuild_etcd_without_last_member(site)

    wait_until(lambda: "cluster ID mismatch" in members.read_log(site, "etcd-2"))
    members.check_backup_is_served(site)
    site.start_nodes(range(3))
    site.check_feed(FIRST_COUNT)


def test_added_member_cannot_overwrite_a_restore_that_includes_the_state_file(site):  # noqa: F811
    members.restore_backup_from_before_an_addition(site)
    start_id = (site.data / "etcd-0/member/trafmat-start-id").read_text()
    (site.site / "etcd-0/etcd.env.state").write_text(
        f"format_version=1\n{start_id}\netcd-cluster\n")
    members.start_member_without_quorum(site, 0)

    site.start_processes("etcd-2")

    wait_until(lambda: "does not know this member" in members.read_log(site, "etcd-2")
               or site.run_etcdctl("--command-timeout=1s", "get", "a").returncode == 0)
    site.start_processes("etcd-1")
    members.check_backup_is_served(site)


def test_backup_without_start_ids_is_restored_with_a_reinstalled_host(site):  # noqa: F811
    create_backup(site)
    restore_after_write(site, range(3))
    for member in members.MEMBERS:  # As in a backup of 0.2.0.
        (site.data / member / "member/trafmat-start-id").unlink()
    delete_state_files(site, [2])

    members.start_members(site, range(3))

    assert list_keys(site, 2) == ["a"]


@pytest.mark.parametrize("lost_indexes, started_indexes", [([0], [0, 1]), ([0, 1], [0, 1, 2])])
def test_members_restart_without_their_state_files(
        site, lost_indexes, started_indexes):  # noqa: F811
    members.create_etcd(site)
    site.stop_processes()
    delete_state_files(site, lost_indexes)

    members.start_members(site, started_indexes)


def test_restored_member_that_starts_late_joins_the_others(site):  # noqa: F811
    create_backup(site)
    restore_after_write(site, range(3))
    members.start_members(site, [0, 1])

    members.start_members(site, [2])

    assert list_keys(site, 2) == ["a"]


@pytest.mark.parametrize("trigger", ["old_disk", "lost_state_file"])
def test_single_member_rejoins_peers_that_were_not_restored(site, trigger):  # noqa: F811
    create_backup(site)
    restore_after_write(site, [0] if trigger == "old_disk" else [])
    if trigger == "lost_state_file":
        delete_state_files(site, [0])

    members.start_members(site, range(3))

    assert list_keys(site, 0) == ["a", "after_backup"]

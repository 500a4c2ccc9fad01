"""Restored etcd members take a new cluster id, which excludes the members with later data."""

import signal
from contextlib import contextmanager, nullcontext
from pathlib import Path

import pytest
from harness.processes import wait_until
from system import test_etcd_startup as members
from system.test_etcd_loss import site  # noqa: F401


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


def start_first_member(cluster):
    """Returns once etcd-0 listens for its peers."""
    cluster.start_processes("etcd-0")
    wait_until(lambda: members.is_port_open(members.BASE_PORT + 1))


def check_restore_is_intact(cluster, was_added):
    """etcd-0 is restored and started, etcd-1 is restored, and etcd-2 runs with its later data."""
    wait_until(lambda: members.is_port_open(members.PEER_PORT))
    if Path(f"/proc/{cluster.running['etcd-0'].pid}/comm").read_text() == "etcd\n":
        assert list_keys(cluster, 0) == ["a"]
    # A restored member refuses to start beside an added one that answers.
    with pause_last_member(cluster) if was_added else nullcontext():
        members.start_members(cluster, [1])
    wait_until(lambda: "cluster ID mismatch" in members.read_log(cluster, "etcd-2"))
    assert list_keys(cluster, 0) == ["a"]


@pytest.mark.parametrize("trigger", ["listed", "added", "reinstalled_hosts", "second_restore"])
def test_member_that_was_not_restored_cannot_overwrite_a_restore(site, trigger):  # noqa: F811
    if trigger == "added":
        members.restore_backup_from_before_an_addition(site)
        # A member that joined without `trafmat etcd` lacks this file.
        (site.data / "etcd-2/member/trafmat-added-member").unlink()
    else:
        create_backup(site)
        if trigger == "second_restore":
            restore_after_write(site, range(3))
        restore_after_write(site, [0, 1])
    if trigger == "reinstalled_hosts":
        for member in members.MEMBERS[:2]:
            (site.site / member / "etcd.env.state").unlink()

    start_first_member(site)
    site.start_processes("etcd-2")

    check_restore_is_intact(site, was_added=trigger == "added")


def test_paused_member_cannot_overwrite_a_restore(site):  # noqa: F811
    members.restore_backup_from_before_an_addition(site, stopped_indexes=[0, 1])
    with pause_last_member(site):
        start_first_member(site)

    check_restore_is_intact(site, was_added=True)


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
        (site.site / "etcd-0" / "etcd.env.state").unlink()

    members.start_members(site, range(3))

    assert list_keys(site, 0) == ["a", "after_backup"]

"""Members and disks that missed a restore, a recovery or a change of etcd's members."""

import shutil
import signal

import pytest
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_failure
from system import test_etcd_startup as members
from system.test_forced_takeover import save_first_disk


def check_restore_is_intact(site):
    """etcd-0 is restored, and etcd-2 has the key after_backup."""
    keys = wait_until(lambda: site.run_etcdctl("get", "a", "--prefix", "--keys-only").stdout
                      or site.running["etcd-0"].poll()
                      or "does not know this member" in members.read_log(site, "etcd-2"))
    check_promise("after_backup" not in str(keys), keys)


@expect_failure("only a member that `trafmat etcd` added after the backup waits for its peers")
@pytest.mark.parametrize("was_added", [False, True])
def test_member_that_was_not_restored_cannot_overwrite_a_restore(site, was_added):
    if was_added:
        members.restore_backup_from_before_an_addition(site)
        # A member that joined without `trafmat etcd` lacks this file.
        (site.data / "etcd-2/member/trafmat-added-member").unlink()
    else:
        members.create_etcd(site)
        site.stop_processes()
        members.copy_data(site.data / "etcd-0", site.data / "backup")
        members.start_members(site, range(3))
        wait_until(lambda: site.run_etcdctl("put", "after_backup", "1").returncode == 0)
        members.wait_until_writable(site, 2)
        site.stop_processes()
        members.copy_data(site.data / "backup", site.data / "etcd-0")

    site.start_processes("etcd-0")
    wait_until(lambda: site.running["etcd-0"].poll() or is_etcd_executing(site))
    site.start_processes("etcd-2")

    check_restore_is_intact(site)


def is_etcd_executing(site):
    """Returns whether etcd has replaced the launcher of etcd-0."""
    with open(f"/proc/{site.running['etcd-0'].pid}/comm") as command:
        return command.read() == "etcd\n"


@expect_failure("a member checks its peers only when it starts", strict=False)
def test_paused_member_cannot_overwrite_a_restore(site):
    members.restore_backup_from_before_an_addition(site, stopped_indexes=[0, 1])
    site.running["etcd-2"].send_signal(signal.SIGSTOP)
    try:
        site.start_processes("etcd-0")
        wait_until(lambda: site.running["etcd-0"].poll() or is_etcd_executing(site))
    finally:
        site.running["etcd-2"].send_signal(signal.SIGCONT)

    check_restore_is_intact(site)


@expect_failure("a peer that lacks an addition looks like a restored one", strict=False)
def test_added_member_restarts_with_a_peer_that_missed_its_addition(site):
    members.restart_added_member_with_outdated_peer(site, is_addition_stored=False)

    wait_until(lambda: "does not know this member" in members.read_log(site, "etcd-2")
               or site.run_etcdctl("--command-timeout=1s", "get", "a").returncode == 0)
    result = site.run_etcdctl("get", "a")
    check_promise(result.returncode == 0, result.stderr)


@expect_failure("a disk that missed a recovery still lists the feeds that it lost")
def test_disk_that_never_rejoined_restores_no_lost_feed(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=1)
    disks = [node["data_directory"] for node in cluster.nodes]

    def recover_feed_count():
        for directory in cluster.directory.glob("etcd-*"):
            shutil.rmtree(directory)
        run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
        cluster.start()
        wait_until(lambda: cluster.api.get_status()["healthy"])
        feed_count = len(cluster.api.get_status()["feeds"])
        cluster.stop()
        return feed_count

    save_first_disk(cluster, tmp_path / "old_disk")
    cluster.start()
    assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
    cluster.api.send_headers(1, make_headers(1, 1000))
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    shutil.move(disks[2], tmp_path / "missing_disk")
    for disk in disks[:2]:
        shutil.rmtree(disk)
    shutil.move(tmp_path / "old_disk", disks[0])
    assert recover_feed_count() == 1
    shutil.rmtree(disks[2])
    shutil.move(tmp_path / "missing_disk", disks[2])

    feed_count = recover_feed_count()

    check_promise(feed_count == 1, feed_count)

"""A feed that `recover --accept-data-loss` lost is added again while a disk has its segments."""

import shutil
import time

from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.test_forced_takeover import save_first_disk


def rebuild_etcd(cluster, *options, check=True):
    for directory in cluster.directory.glob("etcd-*"):
        shutil.rmtree(directory)
    return run_trafmat("recover", "--data-dir", cluster.directory, *options, check=check)


def wait_until_healthy(cluster):
    wait_until(lambda: cluster.api.get_status()["healthy"])


def recover_from_all_disks(cluster):
    time.sleep(10)  # Lets the nodes record that their disks are repaired.
    cluster.stop()
    rebuild_etcd(cluster)
    cluster.start()
    wait_until_healthy(cluster)


def lose_feed(cluster, tmp_path):
    """Leaves the cluster running without feed 1, whose segments are on node 2."""
    disks = [node["data_directory"] for node in cluster.nodes]
    save_first_disk(cluster, tmp_path / "old_disk")
    cluster.start()
    assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
    cluster.api.send_headers(1, make_headers(1, 1000))
    wait_until_healthy(cluster)
    cluster.stop()
    shutil.move(disks[2], tmp_path / "missing_disk")
    for disk in disks[:2]:
        shutil.rmtree(disk)
    shutil.move(tmp_path / "old_disk", disks[0])
    rebuild_etcd(cluster, "--accept-data-loss")
    cluster.start()  # The logs begin new epochs before the missing disk returns.
    wait_until_healthy(cluster)
    cluster.stop()
    shutil.rmtree(disks[2])
    shutil.move(tmp_path / "missing_disk", disks[2])
    cluster.start()
    wait_until_healthy(cluster)


@expect_slow_failure("the disks record an accepted loss only until the next recovery")
def test_lost_feed_is_added_again_after_two_further_recoveries(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=1)
    lose_feed(cluster, tmp_path)
    recover_from_all_disks(cluster)
    recover_from_all_disks(cluster)

    cluster.api.request_once("PUT", "/v1/feeds/1")

    def get_outcome():
        status = cluster.api.get_status()
        return (status["healthy"] or "ahead of etcd" in str(status)) and status

    wait_until(lambda: len(cluster.api.get_status()["feeds"]) == 2)
    status = wait_until(get_outcome)
    check_promise(status["healthy"], status)


@expect_slow_failure("a node records the repair of its disk after the status has become healthy")
def test_repaired_disks_count_as_soon_as_the_cluster_is_healthy(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=1)
    lose_feed(cluster, tmp_path)
    cluster.stop()

    result = rebuild_etcd(cluster, check=False)
    check_promise(result.returncode == 0, result.stderr)

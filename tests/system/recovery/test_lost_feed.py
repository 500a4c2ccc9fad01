"""A disk returns with the segments of a feed that `recover --accept-data-loss` has lost."""

import shutil

from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from system.recovery.test_forced_takeover import save_first_disk


def rebuild_etcd(cluster, *options, check=True):
    for directory in cluster.directory.glob("etcd-*"):
        shutil.rmtree(directory)
    return run_trafmat("recover", "--data-dir", cluster.directory, *options, check=check)


def remove_first_disk(cluster, path):
    """Moves the disk of node 0 to `path`, and leaves a copy. The original needs no --restore."""
    disk = cluster.nodes[0]["data_directory"]
    copy_path = path.with_suffix(".copy")
    save_first_disk(cluster, copy_path)
    shutil.move(disk, path)
    shutil.move(copy_path, disk)


def wait_until_healthy(cluster):
    wait_until(lambda: cluster.api.get_status()["healthy"])


def recover_from_all_disks(cluster):
    cluster.stop()
    rebuild_etcd(cluster)
    cluster.start()
    wait_until_healthy(cluster)


def lose_feed(cluster, tmp_path):
    """Leaves the cluster running without feed 1, whose segments are on node 2."""
    disks = [node["data_directory"] for node in cluster.nodes]
    remove_first_disk(cluster, tmp_path / "old_disk")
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
    assert status["healthy"], status


def test_repaired_disks_count_as_soon_as_the_cluster_is_healthy(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=1)
    lose_feed(cluster, tmp_path)
    cluster.stop()

    result = rebuild_etcd(cluster, check=False)
    assert result.returncode == 0, result.stderr


def test_disk_that_never_rejoined_restores_no_lost_feed(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=1)
    disks = [node["data_directory"] for node in cluster.nodes]

    def recover_feed_count():
        rebuild_etcd(cluster, "--accept-data-loss")
        cluster.start()
        wait_until(lambda: cluster.api.get_status()["healthy"])
        feed_count = len(cluster.api.get_status()["feeds"])
        cluster.stop()
        return feed_count

    remove_first_disk(cluster, tmp_path / "old_disk")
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

    assert feed_count == 1, feed_count


def test_replaced_disk_counts_as_soon_as_the_cluster_is_healthy(start_cluster):
    cluster = start_cluster(feed_count=1)
    cluster.api.send_headers(0, make_headers(0, 1000))
    wait_until_healthy(cluster)
    cluster.stop()
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    cluster.start()
    wait_until_healthy(cluster)
    cluster.stop()
    shutil.rmtree(cluster.nodes[1]["data_directory"])

    rebuild_etcd(cluster)

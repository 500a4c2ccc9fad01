"""A rebuild of etcd beside data that the cluster has lost."""

import time

import pytest
from harness.processes import SOURCE_DIRECTORY, run_trafmat, wait_until
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from system.recovery.test_backup import write_closed_segments
from system.recovery.test_loss_records import accept_loss, delete_parts, rebuild_etcd
from system.recovery.test_records_beside_losses import (HEADERS, WINDOW_SIZE, check_windows,
                                                        list_copies, write_segments)
from system.recovery.test_recover import delete_etcd

RELEASE_BINARY = SOURCE_DIRECTORY / "build" / "trafmat-0.4.0"
AUDIT_TIMEOUT_SECONDS = 20
MAX_RANGE_COUNT = 128  # PartLosses::kMaxRangeCount


@pytest.mark.skipif(not RELEASE_BINARY.exists(), reason=f"needs {RELEASE_BINARY}")
@expect_failure("at feature version 4, a rebuilt log begins after its last lost segment")
def test_rebuild_at_feature_version_4_keeps_the_windows_before_a_lost_segment(
        start_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("harness.processes.BINARY", str(RELEASE_BINARY))
        cluster = start_cluster(node_count=1)
        cluster.stop()
    cluster.start()
    assert cluster.api.get_status()["feature_version"] == 4
    name = write_segments(cluster, 2**16)
    check_windows(cluster, [1])
    delete_etcd(cluster)
    list_copies(cluster, name)[0].unlink()

    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")

    cluster.start()
    check_windows(cluster, [11])
    response = cluster.api.request("GET", "/v1/export?level=17&index=1")
    assert response.status in (200, 410), response.body
    check_promise(response.status == 200, response.body)


@expect_slow_failure("a gap that a rebuild finds has only the id of its first segment")
def test_segments_that_return_after_a_rebuild_end_their_loss(start_cluster):
    cluster = start_cluster(node_count=1)
    paths = [max(paths, key=lambda path: path.stat().st_size if path.exists() else 0)
             for paths in write_closed_segments(cluster, HEADERS, 5)]
    delete_etcd(cluster)
    contents = {path: path.read_bytes() for path in paths[1:4]}
    for path in contents:
        path.unlink()
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()
    wait_until(lambda: cluster.api.get_status()["healthy"])
    assert cluster.api.get_status()["feeds"][0]["lost_ranges"]
    cluster.stop()

    for path, content in contents.items():
        path.write_bytes(content)
    cluster.start()

    def list_lost_ranges():
        wait_until(lambda: cluster.api.get_status()["healthy"])
        return cluster.api.get_status()["feeds"][0].get("lost_ranges")

    deadline = time.monotonic() + AUDIT_TIMEOUT_SECONDS
    while (lost_ranges := list_lost_ranges()) and time.monotonic() < deadline:
        time.sleep(0.1)
    rebuild_etcd(cluster)
    check_windows(cluster, range(5))
    check_promise(not lost_ranges, lost_ranges)


@expect_slow_failure("a log stores 128 ranges of lost parts")
def test_every_window_of_129_accepted_losses_gets_410(start_cluster):
    cluster = start_cluster(node_count=5)
    for index in range(MAX_RANGE_COUNT + 1):  # Only the larger batch is stored as parts.
        for begin, end in [(0, WINDOW_SIZE - 1), (WINDOW_SIZE - 1, WINDOW_SIZE)]:
            sequence = index * WINDOW_SIZE + begin
            assert cluster.api.post_batch(0, sequence, HEADERS[begin:end]).status == 200
    cluster.stop()
    delete_parts(cluster)
    cluster.start()

    accept_loss(cluster, 0)

    assert cluster.api.request("GET", "/v1/export?level=17&index=0").status == 410
    response = cluster.api.request("GET", f"/v1/export?level=17&index={MAX_RANGE_COUNT}")
    check_promise(response.status == 410, response.body)

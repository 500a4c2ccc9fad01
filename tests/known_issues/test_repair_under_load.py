"""Saturated nodes repair the copies of a zone."""

import contextlib
import os
import shutil
import time

from harness.processes import start_trafmat, wait_until
from known_issues.expected_failures import check_promise, expect_slow_failure

STORED_BYTES = 500 << 20
MIN_BYTES_PER_SECOND = 16 << 20  # A quarter of the repair_rate of one node.


@contextlib.contextmanager
def send_scans(cluster):
    with start_trafmat("simulate", "--cluster", cluster.cluster_file, "--profile", "scan", "--rate",
                       "40M", "--duration", "600s",
                       log_path=cluster.directory / "simulate.log") as sender:
        try:
            yield
            assert sender.poll() is None
        finally:
            sender.kill()


def sum_feed_field(cluster, name):
    return sum(feed.get(name, 0) for feed in cluster.api.get_status()["feeds"])


@expect_slow_failure("repair shares saturated processors with ingest")
def test_saturated_nodes_repair_a_zone_at_a_quarter_of_the_repair_rate(start_cluster):
    cluster = start_cluster("--zones", 3, "--memory-limit", "512MiB", node_count=8, feed_count=4)
    with send_scans(cluster):
        wait_until(lambda: sum_feed_field(cluster, "stored_bytes") >= STORED_BYTES)
    cluster.stop()
    for node in cluster.nodes[::3]:
        shutil.rmtree(node["data_directory"])
    processors = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(processors)})
    try:
        cluster.start()
    finally:
        os.sched_setaffinity(0, processors)

    with send_scans(cluster):
        start_time, initial_bytes = time.monotonic(), sum_feed_field(cluster, "repaired_bytes")
        wait_until(lambda: cluster.api.get_status()["healthy"])
        repaired_bytes = sum_feed_field(cluster, "repaired_bytes") - initial_bytes
        seconds = time.monotonic() - start_time

    assert repaired_bytes > 0
    check_promise(repaired_bytes / seconds >= MIN_BYTES_PER_SECOND,
                  f"{repaired_bytes=} took {seconds:.1f} s")

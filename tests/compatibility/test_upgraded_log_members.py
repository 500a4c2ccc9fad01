"""A cluster of seven nodes from release 0.3.0, whose open segments have a write quorum of two."""

import os
import signal

import pytest
from harness.processes import SOURCE_DIRECTORY
from system.failover.test_zones import (
    BATCH_SIZES, OPTIONS, check_windows, destroy_machines, send_window, wait_until_healthy)

RELEASE_BINARY = SOURCE_DIRECTORY / "build" / "trafmat-0.3.0"


@pytest.mark.skipif(not RELEASE_BINARY.exists(), reason=f"needs {RELEASE_BINARY}")
def test_upgraded_cluster_outlasts_two_nodes(start_cluster, monkeypatch):
    with monkeypatch.context() as release:
        release.setattr("harness.processes.BINARY", str(RELEASE_BINARY))
        cluster = start_cluster(*OPTIONS, node_count=7, feed_count=len(BATCH_SIZES))
    send_window(cluster, 0)
    for node in cluster.nodes:
        os.kill(node["pid"], signal.SIGKILL)
    cluster.stop()

    cluster.start()
    wait_until_healthy(cluster)
    destroy_machines(cluster, cluster.api.get_status()["feeds"][1]["replicas"][:2], [])

    send_window(cluster, 1)
    check_windows(cluster, 2)

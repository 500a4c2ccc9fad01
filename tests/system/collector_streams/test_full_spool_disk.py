"""A spool that has filled its file system."""

import os
import subprocess
from pathlib import Path

import pytest
from harness.processes import wait_until
from harness.sflow import SflowAgent
from system.storage.test_corruption_on_full_disks import UNSHARE_COMMAND
from system.collector_streams.test_loss import (  # noqa: F401
    get_feed, make_valid_headers, start_collector)


@pytest.fixture
def small_disk(tmp_path):
    """A tmpfs of 32 KiB, in the mount namespace of a process that lives as long as the test."""
    path = tmp_path / "disk"
    path.mkdir()
    script = 'mount -t tmpfs -o size=32k tmpfs "$1"; echo mounted; cat'
    with subprocess.Popen([*UNSHARE_COMMAND, "sh", "-ec", script, "sh", path],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        if not process.stdout.readline():
            pytest.skip("needs user and mount namespaces")
        yield Path(f"/proc/{process.pid}/root{path}")


def test_spool_on_a_full_disk_is_delivered(
        small_disk, start_cluster, start_collector):  # noqa: F811
    cluster = start_cluster(node_count=1)
    spool = small_disk / "spool"
    collector = start_collector(cluster, "--spool-dir", spool).wait_for_session()
    cluster.kill_node(0)
    agent = SflowAgent(1)

    def fill_disk():
        agent.send_headers(collector.port, make_valid_headers(0, 1))
        return os.statvfs(small_disk).f_bavail == 0

    wait_until(fill_disk)
    fill_disk()  # This sample finds no space.
    collector.stop(expected_status=1)
    assert os.statvfs(small_disk).f_bavail == 0 and list(spool.glob("*.group"))
    cluster.restart_node(0)

    collector = start_collector(cluster, "--spool-dir", spool)
    wait_until(lambda: collector.process.poll() is not None or not list(spool.glob("*.group")))

    assert collector.stop()["recovered_packets"] == get_feed(cluster)["valid_packets"] > 0
    assert not list(spool.glob("*.group"))

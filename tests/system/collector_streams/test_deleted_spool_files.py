"""The spool of an ended stream whose last frames are deleted."""

import pytest
from harness.collection import open_collector, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS
from harness.streams import (
    HDR_PIPE, deliver_spool, list_spool_files, make_hdr_content, wait_for_spool_files,
    wait_for_totals)
from system.collector_streams.test_collector_handovers import cluster  # noqa: F401


@pytest.mark.parametrize("deleted_count", [0, 1, 2])
def test_deleted_last_frames_are_one_loss(cluster, tmp_path, deleted_count):  # noqa: F811
    spool_directory = tmp_path / "spool"
    with open_collector(cluster, "--spool-dir", spool_directory, *HDR_PIPE) as collector:
        write_input(collector, make_hdr_content(100))
        assert any(line.startswith(b"100 packets acknowledged") for line in collector.stderr)
        cluster.kill_node(0)
        for index in (1, 2):
            write_input(collector, make_hdr_content(100))
            wait_for_spool_files(spool_directory, f"*-{index:016x}.group")
        collector.terminate()
        collector.wait(TIMEOUT_SECONDS)
    cluster.restart_node(0)
    wait_for_seen_packets(cluster, 100)
    for path in wait_for_spool_files(spool_directory, "*.group")[2 - deleted_count:]:
        path.unlink()

    for _ in range(2):
        deliver_spool(cluster, spool_directory)

    valid_count = 300 - 100 * deleted_count
    assert wait_for_totals(cluster, valid_count) == [valid_count, 0, min(deleted_count, 1)]
    assert list_spool_files(spool_directory) == []

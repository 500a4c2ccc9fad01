"""A follower that replaces one of release 0.4.0 in another directory."""

import subprocess

import pytest
from harness import collection
from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS
from system.collector_files.test_rotated_files import FILE_HEADER, get_feed_status
from system.collector_streams.test_repeated_handover_packets import (
    follow_capture, get_start_microseconds, make_packet, make_records)

RELEASE_BINARY = SOURCE_DIRECTORY / "build" / "trafmat-0.4.0"


def collect_with_release(cluster, path, content):
    path.write_bytes(content)
    subprocess.run([RELEASE_BINARY, "collect", "--cluster", cluster.cluster_file, "--feed=0", path],
                   check=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.skipif(not RELEASE_BINARY.exists(), reason=f"needs {RELEASE_BINARY}")
@pytest.mark.parametrize("is_closed, first_index, delay, expected_loss_count", [
    (False, 14_100, 600_000, 1), (True, 14_100, 600_000, 1), (True, 20_000, 0, 0),
    (False, 20_000, 1_000_000, 0)])
def test_repeated_packets_after_a_follower_of_release_0_4_0_are_stated(
        start_cluster, tmp_path, monkeypatch, is_closed, first_index, delay, expected_loss_count):
    cluster = start_cluster(node_count=1)
    start = get_start_microseconds()
    content = FILE_HEADER + make_records(range(20_000), start)
    with monkeypatch.context() as patch:
        patch.setattr(collection, "BINARY", RELEASE_BINARY)
        if is_closed:
            collect_with_release(cluster, tmp_path / "0.pcap", content)
        else:
            follow_capture(cluster, tmp_path / "first", content, 20_000)
    valid_count = 41_000 - first_index

    follow_capture(cluster, tmp_path / "second", FILE_HEADER + make_records(
        range(first_index, 21_000), start + delay), valid_count)

    status = get_feed_status(cluster, valid_count)
    assert (status["valid_packets"], status["unknown_losses"]) == (valid_count, expected_loss_count)


@pytest.mark.skipif(not RELEASE_BINARY.exists(), reason=f"needs {RELEASE_BINARY}")
def test_traffic_that_recurs_every_3_seconds_after_release_0_4_0_is_no_loss(
        start_cluster, tmp_path):
    def make_capture(indexes):
        return FILE_HEADER + make_records(
            indexes, start, lambda index: make_packet(index % 30_000))

    cluster = start_cluster(node_count=1)
    start = get_start_microseconds()
    collect_with_release(cluster, tmp_path / "0.pcap", make_capture(range(60_000)))

    follow_capture(cluster, tmp_path / "second", make_capture(range(60_000, 91_000)), 91_000)

    status = get_feed_status(cluster, 91_000)
    assert (status["valid_packets"], status["unknown_losses"]) == (91_000, 0)

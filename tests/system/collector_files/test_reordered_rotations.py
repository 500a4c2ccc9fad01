"""Rotated and overlapping captures whose timestamps are out of order."""

import pytest
from harness.collection import run_collect, wait_for_seen_packets
from system.collector_files.test_overlapping_captures import (
    collect_pair, get_count, make_pcap, make_pcapng)
from system.collector_files.test_rotated_files import cluster  # noqa: F401


def make_blocks(millisecond_ranges, link_count=1, run_size=1):
    """Each millisecond has `run_size` identical packets."""
    return [(1000 * time, time % link_count) for begin, end in millisecond_ranges
            for time in range(begin, end) for _ in range(run_size)]


def make_packets(begin, end, delayed_times=None):
    """Two packets share each microsecond. `delayed_times` maps indexes to time offsets."""
    return [(10 + index // 2 + (delayed_times or {}).get(index, 0), index)
            for index in range(begin, end)]


# The blocks of each file, as (interface, first millisecond, end millisecond).
ROTATIONS = {
    "within_a_timestamp_of_the_lagging_interface": (
        [("eth0", 0, 1000), ("eth1", 800, 870)], [("eth1", 869, 1050), ("eth0", 1000, 1300)]),
    "within_a_timestamp_of_the_leading_interface": (
        [("eth0", 0, 1000)], [("eth0", 999, 1000), ("eth1", 800, 900), ("eth0", 1000, 1300)]),
    "lagging_into_the_first_file": (
        [("eth0", 300, 500), ("eth1", 0, 200)], [("eth0", 500, 700), ("eth1", 200, 400)]),
    "lagging_by_one_block": (
        [("eth0", 200, 400), ("eth1", 0, 200)], [("eth0", 400, 600), ("eth1", 200, 400)]),
    "lagging_by_one_file": ([("eth0", 300, 700)], [("eth0", 700, 800), ("eth1", 100, 400)]),
}


@pytest.mark.parametrize("link_count, run_size", [(1, 1), (2, 1), (100, 3), (100, 45)])
@pytest.mark.parametrize("name", ROTATIONS)
def test_rotation_of_two_interfaces_counts_every_packet_once(
        cluster, tmp_path, name, link_count, run_size):  # noqa: F811
    paths = [tmp_path / "0.pcapng", tmp_path / "1.pcapng"]
    for path, blocks in zip(paths, ROTATIONS[name]):
        parts = [(interface, make_blocks([(begin, end)], link_count, run_size))
                 for interface, begin, end in blocks]
        path.write_bytes(make_pcapng(*parts))
        assert get_count(run_collect(cluster, path)) == sum(len(packets) for _, packets in parts)

    assert get_count(run_collect(cluster, *paths)) == 0


# The packets of both files, and the number of new ones.
PAIRS = {
    "successor_with_older_timestamps": (
        make_packets(0, 1000), make_packets(1000, 1040, {1000: -9, 1001: -1}), 40),
    "overlap_with_a_reordered_last_packet": (
        make_packets(0, 200, {199: -5}), make_packets(100, 300, {199: -5}), 100),
    "successor_of_a_clock_error": (
        make_packets(0, 1000, {999: 3600 * 10**6}), make_packets(1000, 1900), 900),
    "truncated_copy_after_earlier_packets": (
        make_blocks([(300, 700)]), make_blocks([(100, 400)]), 200),
}


@pytest.mark.parametrize("name", PAIRS)
def test_second_file_adds_only_its_new_packets(cluster, tmp_path, name):  # noqa: F811
    first_packets, second_packets, new_count = PAIRS[name]

    result = collect_pair(
        cluster, tmp_path, make_pcap(first_packets), make_pcap(second_packets), deletes_first=False)

    assert get_count(result) == new_count
    assert wait_for_seen_packets(cluster, len(first_packets) + new_count)["unknown_losses"] == 0


def test_overlap_of_two_packets_of_a_lagging_interface_is_sent_and_reported(
        cluster, tmp_path):  # noqa: F811
    """An undecidable case of docs/operators/input.md: a rotation can separate identical packets."""
    result = collect_pair(cluster, tmp_path, make_pcap(make_blocks([(0, 1000), (800, 870)])),
                          make_pcap(make_blocks([(868, 1100)])), deletes_first=False)

    assert get_count(result) == 232 and get_count(result, "ambiguous_packets") >= 2


# The same bytes can be an overlapping export, or the next file of two interfaces.
UNNAMED_ROTATIONS = {
    **{name: [make_blocks(block[1:] for block in blocks) for blocks in ROTATIONS[name]]
       for name in ("lagging_into_the_first_file", "lagging_by_one_block", "lagging_by_one_file")},
    "lagging_in_the_first_file_only": [
        make_blocks([(100, 200), (0, 90), (1000, 1300)], 1000), make_blocks([(1000, 1400)], 1000)],
    "lagging_into_the_beginning_of_the_first_file": [
        make_blocks([(300, 700)]), make_blocks([(700, 800), (300, 400)])],
    "lagging_by_less_than_a_millisecond": [
        make_packets(0, 10) * 2 + make_packets(10, 300), make_packets(10, 400)],
}


@pytest.mark.parametrize("policy", ["append", "skip"])
@pytest.mark.parametrize("name", UNNAMED_ROTATIONS)
def test_equal_packets_of_two_unnamed_interfaces_are_refused(
        cluster, tmp_path, name, policy):  # noqa: F811
    first_packets, second_packets = UNNAMED_ROTATIONS[name]

    result = collect_pair(
        cluster, tmp_path, make_pcap(first_packets), make_pcap(second_packets), deletes_first=False)

    assert result.returncode == 1
    assert "second interface" in result.stderr and "--overlap append" in result.stderr
    for _ in range(2):
        run_collect(cluster, "--overlap", policy, tmp_path / "1.pcap")
    omitted_packets = set(first_packets if policy == "skip" else [])
    new_count = sum(packet not in omitted_packets for packet in second_packets)
    assert wait_for_seen_packets(cluster, len(first_packets) + new_count)["unknown_losses"] == 0

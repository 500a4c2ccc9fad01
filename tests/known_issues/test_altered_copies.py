"""Files that repeat collected packets, and that `collect` takes for new ones."""

import random

import pytest
from compatibility.collected_inputs import write_capture
from harness.collection import run_collect
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import wait_for_command_counts
from system.collector_files.test_overlapping_captures import collect_pair, get_count, make_pcap
from system.collector_files.test_reordered_rotations import make_blocks
from system.collector_files.test_repeated_inputs import (
    needs_first_release, upgrade_from_first_release)
from system.collector_files.test_rotated_files import FILE_HEADER, make_record


def check_no_silent_duplicate(cluster, path, max_new_count):
    """Collects `path`. A refusal and an unknown loss both keep the promise."""
    result = run_collect(cluster, path, check=False)
    if result.returncode != 0:
        assert "--overlap" in result.stderr, result.stderr
        return
    counts = wait_for_command_counts(cluster, result)
    check_promise(get_count(result) <= max_new_count or counts["unknown_losses"], counts)


@expect_failure("a key includes the timestamp and the addresses")
@pytest.mark.parametrize("time_offset, address_offset", [(3600 * 10**6, 0), (0, 1 << 24)],
                         ids=["shifted_times", "rewritten_addresses"])
def test_altered_copy_counts_once_or_is_stated(cluster, directory, time_offset, address_offset):
    times = sorted(random.Random(1).sample(range(10**7), 5000))
    (directory / "0.pcap").write_bytes(FILE_HEADER + b"".join(map(make_record, times, range(5000))))
    (directory / "1.pcap").write_bytes(FILE_HEADER + b"".join(
        make_record(time + time_offset, index + address_offset)
        for index, time in enumerate(times)))
    run_collect(cluster, directory / "0.pcap")

    check_no_silent_duplicate(cluster, directory / "1.pcap", 0)


@expect_failure("a rotation can separate identical packets")
def test_export_that_overlaps_a_flood_by_two_packets_adds_only_its_new_ones(cluster, tmp_path):
    result = collect_pair(cluster, tmp_path, make_pcap(make_blocks([(0, 1000), (800, 870)])),
                          make_pcap(make_blocks([(868, 1100)])), deletes_first=False)

    check_promise(get_count(result) == 230, result.stdout)


@needs_first_release
@expect_failure("release 0.1.0 stored only a hash of each file's first timestamp")
@pytest.mark.parametrize("later_begin, omitted_count, has_nanoseconds", [
    (600, 3, False), (135_000, 0, True)], ids=["without_first_packet", "late_first_packet"])
def test_merged_file_adds_no_packet_of_a_deleted_file_of_release_0_1_0(
        start_cluster, monkeypatch, directory, later_begin, omitted_count, has_nanoseconds):
    """Three packets share each timestamp."""
    def write_file(name, indexes):
        # write_capture() takes quadratic time.
        parts = [write_capture(directory / name, indexes[begin:begin + 1000],
                               has_nanoseconds=has_nanoseconds).read_bytes()
                 for begin in range(0, len(indexes), 1000)]
        (directory / name).write_bytes(
            parts[0] + b"".join(part[len(FILE_HEADER):] for part in parts[1:]))
        return directory / name

    def collect_out_of_order(cluster):
        run_collect(cluster, write_file("2.pcap", range(later_begin, later_begin + 300)))
        run_collect(cluster, write_file("0.pcap", range(300)))
        (directory / "2.pcap").unlink()

    cluster = upgrade_from_first_release(start_cluster, monkeypatch, collect_out_of_order)
    path = write_file("merged.pcap", [*range(300, later_begin),
                                      *range(later_begin + omitted_count, later_begin + 300)])

    check_no_silent_duplicate(cluster, path, later_begin - 300)

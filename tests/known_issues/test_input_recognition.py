"""Files whose packets `collect` counts twice, omits or refuses."""

import json
import random
import shutil
import struct

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from system.test_piped_samples import IPFIX_OPTIONS, make_ipfix_capture
from system.test_repeated_inputs import (
    collect_file, collect_pipe, expire_first_window, make_hdr_records, needs_first_release,
    upgrade_from_first_release)
from system.test_rotated_files import (
    FILE_HEADER, make_capture, make_record, make_records, write_idle_file)


def check_only_new_packets_are_sent(result, new_count):
    """A refusal is correct too."""
    if result.returncode == 0:
        sent_count = json.loads(result.stdout)["valid_packets"]
        check_promise(sent_count == new_count, f"sent_count={sent_count}, new_count={new_count}")


def wait_for_loss_count(cluster, valid_count):
    def get_feed_status():
        status = cluster.api.get_status()["feeds"][0]
        return status if status.get("valid_packets", 0) >= valid_count else None

    status = wait_until(get_feed_status)
    return status["unknown_losses"] + status["lost_packets"]


@expect_slow_failure("without its cursor, a grown .hdr file looks like a rewritten one")
def test_grown_hdr_file_counts_once_after_retention(start_cluster, tmp_path):
    cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    for number in range(20):
        collect_file(cluster, tmp_path / f"{number}.hdr", make_hdr_records(number, number + 100))
    expire_first_window(cluster)

    result = collect_file(cluster, tmp_path / "0.hdr", make_hdr_records(0, 150), check=False)

    check_only_new_packets_are_sent(result, 50)


@expect_failure("an overlap within one timestamp looks like a rotation")
def test_overlap_within_one_timestamp_counts_once(cluster, tmp_path):
    burst = b"".join(make_record(10_000, source) for source in range(100, 110))
    collect_file(cluster, tmp_path / "0.pcap", make_capture(0) + burst)

    result = collect_file(
        cluster, tmp_path / "1.pcap", FILE_HEADER + burst + make_records(110, 200), check=False)

    check_only_new_packets_are_sent(result, 90)


@expect_failure("a filtered copy without the first and last packets looks like a second tap")
def test_filtered_copy_counts_once(cluster, tmp_path):
    collect_file(cluster, tmp_path / "original.pcap", make_capture(0))
    (tmp_path / "original.pcap").unlink()
    records = b"".join(make_record(100 * index, index) for index in range(10, 200, 2))

    result = collect_file(cluster, tmp_path / "filtered.pcap", FILE_HEADER + records, check=False)

    check_only_new_packets_are_sent(result, 50)


@needs_first_release
@expect_failure("release 0.1.0 recorded no cursor for a pipe")
def test_pipe_of_release_0_1_0_counts_once(start_cluster, monkeypatch, tmp_path):
    path = tmp_path / "0.pcap"
    path.write_bytes(make_capture(0))
    cluster = upgrade_from_first_release(
        start_cluster, monkeypatch, lambda cluster: collect_pipe(cluster, ["cat", path]))

    check_only_new_packets_are_sent(run_collect(cluster, path, check=False), 0)


@expect_failure("a file within the time range of an earlier one looks like an excerpt")
def test_capture_after_a_clock_correction_is_accepted(cluster, tmp_path):
    records = b"".join(make_record(index * 10**5, index) for index in range(100))
    collect_file(cluster, tmp_path / "0.pcap", FILE_HEADER + records)
    (tmp_path / "0.pcap").unlink()
    records = b"".join(make_record(4_000_001 + index * 10**4, 1000 + index) for index in range(50))

    result = collect_file(cluster, tmp_path / "1.pcap", FILE_HEADER + records, check=False)

    check_promise(result.returncode == 0, result.stderr)
    wait_for_seen_packets(cluster, 150)


@expect_failure("a .hdr file has no timestamps that show a gap")
def test_hdr_file_deleted_while_no_collector_runs_is_a_loss(cluster, directory):
    write_idle_file(directory / "0.hdr", make_hdr_records(0, 100))
    with open_collector(cluster, "--follow", directory):
        wait_for_seen_packets(cluster, 100)
    for number in (1, 2):
        write_idle_file(directory / f"{number}.hdr",
                        make_hdr_records(100 * number, 100 * number + 100))
        (directory / f"{number - 1}.hdr").unlink()

    with open_collector(cluster, "--follow", directory):
        check_promise(wait_for_loss_count(cluster, 200) > 0, "no loss is stated")


@expect_failure("a restart looks for a gap only if the last collected capture is gone")
def test_capture_deleted_while_its_predecessor_remains_is_a_loss(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory):
        wait_for_seen_packets(cluster, 100)
    for number in (1, 2):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    (directory / "1.pcap").unlink()

    with open_collector(cluster, "--follow", directory):
        check_promise(wait_for_loss_count(cluster, 200) > 0, "no loss is stated")


@expect_slow_failure("after a deletion, the listing's digest no longer identifies a renamed file")
def test_renamed_capture_is_recognized_after_retention(start_cluster, directory):
    cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    for number in range(40):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    run_collect(cluster, directory)
    expire_first_window(cluster)
    (directory / "0.pcap").rename(directory / "renamed.pcap")
    (directory / "1.pcap").unlink()

    result = run_collect(cluster, directory, check=False)

    check_promise(result.returncode == 0, result.stderr)
    check_only_new_packets_are_sent(result, 0)


@expect_failure("a lagging interface with the same packets and timestamps looks like an overlap")
def test_packets_of_two_interfaces_count_twice_across_a_rotation(cluster, tmp_path):
    collect_file(cluster, tmp_path / "0.pcap",
                 FILE_HEADER + make_records(0, 90) + make_records(0, 90) + make_records(1000, 1300))

    result = collect_file(cluster, tmp_path / "1.pcap", FILE_HEADER + make_records(1000, 1400))

    check_only_new_packets_are_sent(result, 400)


@expect_failure("two packets with the same link and timestamp look like a merged copy")
def test_rotated_flood_of_two_links_on_two_interfaces_is_accepted(cluster, tmp_path):
    def make_flood(times):
        return FILE_HEADER + b"".join(make_record(time, time % 2) for time in times)

    collect_file(cluster, tmp_path / "0.pcap", make_flood([1000, 1001, *range(1005, 2000, 7)]))

    result = collect_file(cluster, tmp_path / "1.pcap",
                          make_flood([*range(0, 1001, 5), *range(1001, 3000, 5)]), check=False)

    check_promise(result.returncode == 0, result.stderr)


def make_block_records(link_count):
    """Two interfaces write blocks of 100 packets in turn, so the timestamps step back by 10 ms."""
    generator = random.Random(1)
    return [make_record(10_000 * (index // 200) + 100 * (index % 100) + generator.randrange(100),
                        index % link_count) for index in range(3000)]


@expect_failure("rotated files of two interfaces can have the same packets in that period")
@pytest.mark.parametrize("begin, end, new_count", [(0, 1090, 1050), (2040, 3000, 950)],
                         ids=["first_timestamps", "last_timestamps"])
def test_overlap_within_reordered_timestamps_counts_once(cluster, tmp_path, begin, end, new_count):
    records = make_block_records(2)
    collect_file(cluster, tmp_path / "0.pcap", FILE_HEADER + b"".join(records[1050:2050]))

    result = collect_file(
        cluster, tmp_path / "1.pcap", FILE_HEADER + b"".join(records[begin:end]), check=False)

    check_only_new_packets_are_sent(result, new_count)


@expect_failure("a capture of one link has no packet that identifies it among others")
def test_merged_copy_of_a_capture_of_one_link_counts_once(cluster, tmp_path):
    collect_file(cluster, tmp_path / "0.pcap",
                 FILE_HEADER + b"".join(make_record(100 * index, 0) for index in range(100, 200)))
    records = b"".join(make_record(50 * index, index % 2) for index in range(600))

    result = collect_file(cluster, tmp_path / "merged.pcap", FILE_HEADER + records, check=False)

    check_only_new_packets_are_sent(result, 500)


@expect_failure("sorting separates the first and the last packets that a cursor has digests of")
def test_sorted_copy_of_a_reordered_capture_counts_once(cluster, tmp_path):
    records = make_block_records(1)
    collect_file(cluster, tmp_path / "0.pcap", FILE_HEADER + b"".join(records[1050:2050]))
    (tmp_path / "0.pcap").unlink()
    records.sort(key=lambda record: struct.unpack_from("<II", record))

    result = collect_file(
        cluster, tmp_path / "sorted.pcap", FILE_HEADER + b"".join(records), check=False)

    check_only_new_packets_are_sent(result, 2000)


@expect_failure("such a concatenation has the timestamps of a lagging interface")
def test_truncated_copy_of_a_flood_after_later_packets_counts_once(cluster, tmp_path):
    def make_flood(indexes):
        return FILE_HEADER + b"".join(make_record(1000 * index, 1) for index in indexes)

    collect_file(cluster, tmp_path / "0.pcap", make_flood(range(300, 700)))

    result = collect_file(cluster, tmp_path / "1.pcap",
                          make_flood([*range(700, 800), *range(100, 400)]), check=False)

    check_only_new_packets_are_sent(result, 300)


@expect_failure("an interface that has a part of another one's packets looks like a filtered copy")
def test_rotated_file_with_packets_of_both_interfaces_is_accepted(cluster, tmp_path):
    collect_file(cluster, tmp_path / "0.pcap", make_capture(0))
    records = b"".join(make_record(100 * index, index) for index in range(10, 200, 2))

    result = collect_file(cluster, tmp_path / "1.pcap", FILE_HEADER + records, check=False)

    check_promise(result.returncode == 0, result.stderr)


@expect_slow_failure("cursors beyond kMaxRepeatedCursorBytes expire with their records")
def test_copied_directory_of_12_ipfix_captures_is_accepted_after_retention(
        start_cluster, directory, tmp_path):
    cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    captures = [make_ipfix_capture(range(begin, begin + 1000)) for begin in range(0, 13000, 1000)]
    for number, capture in enumerate(captures[:-1]):
        write_idle_file(directory / f"{number}.pcap", capture)
    run_collect(cluster, *IPFIX_OPTIONS, directory)
    expire_first_window(cluster)
    copied_directory = shutil.copytree(directory, tmp_path / "copy")
    write_idle_file(copied_directory / "12.pcap", captures[-1])

    result = run_collect(cluster, *IPFIX_OPTIONS, copied_directory, check=False)

    check_promise(result.returncode == 0, result.stderr)
    check_only_new_packets_are_sent(result, 1000)

"""Captures that overlap a collected capture in time, with its packets or with others."""

import json
import random
import struct

import pytest
from harness.collection import run_collect, wait_for_seen_packets
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, make_record)


def make_pcap(packets):
    return FILE_HEADER + b"".join(make_record(time, source) for time, source in packets)


def make_pcapng(*interface_packets):
    """Each argument is the name of an interface and its packets."""
    def make_block(block_type, body):
        size = struct.pack("<I", len(body) + 12)
        return struct.pack("<I", block_type) + size + body + size

    content = make_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
    for index, (name, packets) in enumerate(interface_packets):
        content += make_block(1, struct.pack("<HHIHH4s", 101, 0, 0, 2, len(name), name.encode()))
        for time, source in packets:
            high, low = divmod(1_700_000_000 * 10**6 + time, 2**32)
            content += make_block(
                6, struct.pack("<5I", index, high, low, 20, 20) + make_record(time, source)[16:])
    return content


def make_packets(*index_range):
    return [(100 * index, index) for index in range(*index_range)]


def make_flood(times, link_count=1):
    return [(time, time % link_count) for time in times]


def make_random_packets(seed, link_count, max_step, count):
    generator = random.Random(seed)
    return [(max_step * index + generator.randrange(max_step), generator.randrange(link_count))
            for index in range(count)]


def make_block_packets(link_count):
    """Two interfaces write blocks of 100 packets in turn, so the timestamps step back by 10 ms."""
    generator = random.Random(1)
    return [(10_000 * (index // 200) + 100 * (index % 100) + generator.randrange(100),
             index % link_count) for index in range(3000)]


def collect_pair(cluster, directory, first_content, second_content, deletes_first):  # noqa: F811
    (directory / "0.pcap").write_bytes(first_content)
    run_collect(cluster, directory / "0.pcap")
    if deletes_first:
        (directory / "0.pcap").unlink()
    (directory / "1.pcap").write_bytes(second_content)
    return run_collect(cluster, directory / "1.pcap", check=False)


def get_count(result, name="valid_packets"):
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)[name]


BURST = [(10_000, source) for source in range(100, 110)]
DENSE_FLOOD = make_flood(range(10_001, 20_000)), make_random_packets(1, 1, 100, 300)
SAME_LINKS = make_random_packets(1, 4, 3, 2000)[1000:], make_random_packets(2, 4, 3, 3000)
TWO_LINK_FLOOD = (make_flood([1000, 1001, *range(1005, 2000, 7)], 2),
                  make_flood([*range(0, 1001, 5), *range(1001, 3000, 5)], 2))

# The packets of both files, the number of new ones, and whether the first file is deleted.
DECIDABLE_PAIRS = {
    "overlap_within_one_timestamp": (make_packets(100) + BURST, BURST + make_packets(110, 200),
                                     90, False),
    "overlap_with_a_large_file": (make_packets(10_000), make_packets(3000, 11_000), 1000, False),
    "clock_correction": ([(index * 10**5, index) for index in range(100)],
                         [(4_000_001 + index * 10**4, 1000 + index) for index in range(50)],
                         50, True),
    "burst_across_a_rotation": ([(0, 0)] * 3, [(0, 0)] * 3 + make_packets(1, 101), 103, True),
    "second_tap": (make_packets(100),
                   [(time, 1000 + source) for time, source in make_packets(10, 200, 2)], 95, False),
    "second_tap_with_one_equal_packet": (
        make_packets(100), [(time, source if source == 98 else 1000 + source)
                            for time, source in make_packets(10, 200, 2)], 95, False),
}

# The packets of both files, and whether the first file is deleted.
AMBIGUOUS_PAIRS = {
    "filtered_copy": (make_packets(100), make_packets(10, 200, 2), False),
    "filtered_copy_of_a_deleted_file": (make_packets(100), make_packets(10, 200, 2), True),
    "overlap_with_a_large_deleted_file": (make_packets(10_000), make_packets(3000, 11_000), True),
    "reordered_beginning": (make_block_packets(2)[1050:2050], make_block_packets(2)[:1090], False),
    "reordered_end": (make_block_packets(2)[1050:2050], make_block_packets(2)[2040:], False),
    "merged_copy_of_one_link": (make_flood(range(10_000, 20_000, 100)),
                                [(50 * index, index % 2) for index in range(600)], False),
    "truncated_flood_after_later_packets": (
        make_flood(range(300_000, 700_000, 1000)),
        make_flood([*range(700_000, 800_000, 1000), *range(100_000, 400_000, 1000)]), False),
    "sorted_copy": (make_block_packets(1)[1050:2050], sorted(make_block_packets(1)), True),
}
for link_count in (1, 1000):
    for begin in (100, 50_000):
        packets = make_random_packets(1, link_count, 100, begin + 1000)
        AMBIGUOUS_PAIRS[f"filtered_copy_of_{link_count}_links_that_begins_{begin}_earlier"] = (
            packets[begin:begin + 501], packets[1::2], False)


@pytest.mark.parametrize("name", DECIDABLE_PAIRS)
def test_only_new_packets_are_sent(cluster, tmp_path, name):  # noqa: F811
    first_packets, second_packets, new_count, deletes_first = DECIDABLE_PAIRS[name]

    result = collect_pair(
        cluster, tmp_path, make_pcap(first_packets), make_pcap(second_packets), deletes_first)

    assert get_count(result) == new_count
    assert get_count(run_collect(cluster, tmp_path / "1.pcap")) == 0
    assert wait_for_seen_packets(cluster, len(first_packets) + new_count)["unknown_losses"] == 0


@pytest.mark.parametrize("name", AMBIGUOUS_PAIRS)
def test_ambiguous_file_is_refused_and_counts_once_with_overlap_skip(
        cluster, tmp_path, name):  # noqa: F811
    first_packets, second_packets, deletes_first = AMBIGUOUS_PAIRS[name]
    collected_packets = set(first_packets)
    new_count = sum(packet not in collected_packets for packet in second_packets)

    first_result = collect_pair(
        cluster, tmp_path, make_pcap(first_packets), make_pcap(second_packets), deletes_first)

    for result in (first_result, run_collect(cluster, tmp_path / "1.pcap", check=False)):
        assert result.returncode == 1
        for text in (str(tmp_path / "0.pcap"), "from 2023-11-14T22:13:2", "--overlap skip"):
            assert text in result.stderr
    for _ in range(2):
        run_collect(cluster, "--overlap", "skip", tmp_path / "1.pcap")
    assert wait_for_seen_packets(cluster, len(first_packets) + new_count)["unknown_losses"] == 0


@pytest.mark.parametrize("first_interfaces, second_packets", [
    ([("eth0", make_packets(90) + make_packets(1000, 1300)), ("any", make_packets(90))],
     make_packets(1000, 1400)),
    ([("eth0", make_packets(100))], make_packets(10, 200, 2)),
    ([("eth0", make_packets(100))], make_packets(100)),
    *[([("eth0", first)], second) for first, second in (TWO_LINK_FLOOD, DENSE_FLOOD, SAME_LINKS)]],
    ids=["lagging", "subset", "equal", "two_link_flood", "dense_flood", "same_links"])
def test_packets_of_another_named_interface_are_accepted_whole(
        cluster, tmp_path, first_interfaces, second_packets):  # noqa: F811
    result = collect_pair(cluster, tmp_path, make_pcapng(*first_interfaces),
                          make_pcapng(("any", second_packets)), deletes_first=True)

    assert get_count(result) == len(second_packets)
    assert get_count(result, "ambiguous_packets") == 0


@pytest.mark.parametrize("first_packets, second_packets", [TWO_LINK_FLOOD, DENSE_FLOOD, SAME_LINKS],
                         ids=["two_link_flood", "dense_flood", "same_links"])
def test_equal_packets_of_an_unnamed_interface_need_overlap_append(
        cluster, tmp_path, first_packets, second_packets):  # noqa: F811
    result = collect_pair(
        cluster, tmp_path, make_pcap(first_packets), make_pcap(second_packets), deletes_first=False)

    assert result.returncode == 1 and "--overlap append" in result.stderr
    for _ in range(2):
        run_collect(cluster, "--overlap", "append", tmp_path / "1.pcap")
    wait_for_seen_packets(cluster, len(first_packets) + len(second_packets))


def test_equal_packet_at_a_rotation_is_sent_and_reported_unless_refused(
        cluster, tmp_path):  # noqa: F811
    (tmp_path / "0.pcap").write_bytes(make_pcap(make_packets(100)))
    (tmp_path / "1.pcap").write_bytes(make_pcap(make_packets(99, 200)))
    run_collect(cluster, tmp_path / "0.pcap")

    refusal = run_collect(cluster, "--overlap", "refuse", tmp_path / "1.pcap", check=False)
    result = run_collect(cluster, tmp_path / "1.pcap")

    assert refusal.returncode == 1 and "too few packets are equal" in refusal.stderr
    assert (get_count(result), get_count(result, "ambiguous_packets")) == (101, 1)

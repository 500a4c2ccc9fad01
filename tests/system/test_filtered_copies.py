"""Captures that overlap a collected capture in time, with its packets or with others."""

import json
import random

import pytest
from system.test_repeated_inputs import collect_file
from system.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, get_feed_status, make_record)


def make_pcap(packets):
    return FILE_HEADER + b"".join(make_record(time, source) for time, source in packets)


def make_random_packets(seed, link_count, max_step, count):
    generator = random.Random(seed)
    return [(max_step * index + generator.randrange(max_step), generator.randrange(link_count))
            for index in range(count)]


@pytest.mark.parametrize("link_count", [1, 1000])
@pytest.mark.parametrize("begin", [100, 50_000])
def test_filtered_copy_that_begins_before_its_original_is_refused(
        cluster, tmp_path, link_count, begin):  # noqa: F811
    packets = make_random_packets(1, link_count, 100, begin + 1000)
    collect_file(cluster, tmp_path / "original.pcap", make_pcap(packets[begin:begin + 501]))

    for _ in range(2):
        result = collect_file(
            cluster, tmp_path / "filtered.pcap", make_pcap(packets[1::2]), check=False)

        assert "as a filtered copy does" in result.stderr
        assert get_feed_status(cluster, 501)["valid_packets"] <= 501 + begin // 2


@pytest.mark.parametrize("first_packets, second_packets", [
    ([(time, 0) for time in range(10_001, 20_000)], make_random_packets(1, 1, 100, 300)),
    (make_random_packets(1, 4, 3, 2000)[1000:], make_random_packets(2, 4, 3, 3000)),
    ([(100 * index, index) for index in range(100)],
     [(100 * index, index if index == 98 else 1000 + index) for index in range(10, 200, 2)])],
    ids=["dense_flood", "same_links", "one_equal_packet"])
def test_capture_of_another_interface_in_the_same_period_is_accepted_whole(
        cluster, tmp_path, first_packets, second_packets):  # noqa: F811
    collect_file(cluster, tmp_path / "0.pcap", make_pcap(first_packets))

    result = collect_file(cluster, tmp_path / "1.pcap", make_pcap(second_packets))

    assert json.loads(result.stdout)["valid_packets"] == len(second_packets)

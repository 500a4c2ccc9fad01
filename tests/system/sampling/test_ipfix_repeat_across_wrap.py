"""An IPFIX message that arrives again after a crash, within its second of export."""

import struct

import pytest
from harness.collection import open_collector, run_collect
from known_issues.feed_counts import (
    check_exact_or_stated, wait_for_command_counts, wait_for_feed_counts)
from system.collector_files.test_rotated_files import cluster, directory  # noqa: F401
from system.sampling.test_sampled_captures import make_ip_packet, make_ipfix_message, write_capture

RECORD_COUNT = 20


def make_message(first_sequence, index):
    records = b"".join(make_ip_packet(RECORD_COUNT * index + offset)[:20] + struct.pack(">I", 100)
                       for offset in range(RECORD_COUNT))
    return make_ipfix_message((first_sequence + RECORD_COUNT * index) % 2**32,
                              (2, struct.pack(">6H", 256, 2, 313, 20, 34, 4)), (256, records))


@pytest.mark.parametrize("first_sequence", [2**32 - 3000, 2**31])
def test_message_that_repeats_after_the_sequence_wraps_counts_once_or_is_stated(
        cluster, directory, first_sequence):  # noqa: F811
    messages = [make_message(first_sequence, index) for index in range(201)]
    path = write_capture(directory / "0.pcap", messages[:200])
    with open_collector(cluster, "--input-format=ipfix", "--follow", directory):
        wait_for_feed_counts(cluster, 200 * RECORD_COUNT)
    path.unlink()

    result = run_collect(cluster, "--input-format=ipfix",
                         write_capture(directory / "1.pcap", [messages[200], messages[50]], 1))

    check_exact_or_stated(wait_for_command_counts(cluster, result), 201 * RECORD_COUNT)

"""Followed files without their header, as after `copytruncate`."""

import os
import struct

from harness.collection import open_collector
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_rotated_files import (
    FILE_HEADER, get_feed_status, make_records, write_idle_file)
from system.collector_files.test_unproven_continuity import wait_for_losses
from system.collector_streams.test_repeated_handover_packets import make_packet, make_pcapng


@expect_failure("only the records of pcap are searched after a hole")
def test_pcapng_packets_after_copytruncate_count(cluster, directory):
    start = 1_700_000_000 * 10**6
    header_size = len(make_pcapng(b"eth0", [], start))
    write_idle_file(directory / "0.pcapng",
                    bytes(header_size) + make_pcapng(b"eth0", range(100), start)[header_size:])

    with open_collector(cluster, "--follow", directory):
        wait_for_losses(cluster, 1)
        write_idle_file(directory / "1.pcapng", make_pcapng(b"eth0", range(100, 300), start))
        status = wait_until(lambda: get_feed_status(cluster, 200))

    check_promise(status["valid_packets"] == 300, status)


@expect_failure("whole records at the end of a cut packet's payload continue into the true ones")
def test_capture_that_ends_with_the_cut_packet_is_not_sent(cluster, directory):
    payload = make_records(0, 33)
    write_idle_file(directory / "0.pcap", bytes(9000) + payload + make_records(1000, 1100))

    with open_collector(cluster, "--follow", directory):
        status = wait_until(lambda: get_feed_status(cluster, 100))

    check_promise(status["valid_packets"] == 100, status)


@expect_failure("a hole that a follower finds at its start is taken for a truncation's")
def test_upload_with_a_hole_at_the_start_of_the_follower_is_no_loss(cluster, directory):
    content = FILE_HEADER + make_records(0, 1000)
    with open(directory / "0.pcap", "wb") as file:
        os.pwrite(file.fileno(), content[20_000:], 20_000)
        with open_collector(cluster, "--follow", directory):
            wait_until(lambda: get_feed_status(cluster, 1))
            os.pwrite(file.fileno(), content[:20_000], 0)
            file.close()
            status = wait_until(lambda: get_feed_status(cluster, 1000))

    check_promise(status["unknown_losses"] == 0, status)


@expect_failure("nanoseconds below 1 ms after a hole are read as microseconds", strict=False)
def test_nanosecond_upload_whose_hole_is_filled_counts_once(cluster, directory):
    content = struct.pack("<I", 0xA1B23C4D) + FILE_HEADER[4:] + b"".join(
        struct.pack("<4I", 1_700_000_000, 2000 * index, 20, 20) + make_packet(index)
        for index in range(1000))
    offset = len(FILE_HEADER) + 36 * 491
    with open(directory / "0.pcap", "wb") as file:
        os.pwrite(file.fileno(), content[offset:], offset)
        with open_collector(cluster, "--follow", directory):
            wait_until(lambda: get_feed_status(cluster, 1))
            os.pwrite(file.fileno(), content[:offset], 0)
            file.close()
            status = wait_until(lambda: get_feed_status(cluster, 1000))

    check_promise(status["valid_packets"] == 1000, status)

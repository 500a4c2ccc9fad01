"""Files whose packets `collect` delays, refuses, or states as a loss without need."""

import signal
import time

from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from system.collector_files.test_reused_files import make_header
from system.collector_files.test_rotated_files import (
    FILE_HEADER, compress_file, get_feed_status, make_record, make_records, write_idle_file)


@expect_failure("one ambiguous packet refuses the rest of a file that is no running capture")
def test_one_late_packet_does_not_discard_the_rest_of_its_file(cluster, directory):
    def write_capture(number):
        write_idle_file(directory / f"{number}.pcap", FILE_HEADER + b"".join(
            make_record(index - (2000 if index == 5010 else 0), index)
            for index in range(5000 * number, 5000 * number + 5000)))

    write_capture(0)
    run_collect(cluster, directory)
    (directory / "0.pcap").unlink()
    write_capture(1)
    write_capture(2)

    with open_collector(cluster, "--follow", directory):
        status = wait_until(lambda: get_feed_status(cluster, 10_010))
        if status["valid_packets"] < 14_999 and not status["unknown_losses"]:
            status = wait_until(lambda: get_feed_status(cluster, 14_999))

    check_promise(status["valid_packets"] >= 14_999, status)


@expect_failure("a .hdr file of under 64 headers is identified by its name or inode")
def test_short_hdr_file_that_is_renamed_and_compressed_is_no_loss(cluster, directory):
    content = b"".join(make_header(source) for source in range(1, 21))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying") as collector:
        with open(directory / "current.hdr", "wb", buffering=0) as file:
            file.write(content[:90])
            time.sleep(1)  # Includes a listing.
            collector.send_signal(signal.SIGSTOP)
            file.write(content[90:])
        compress_file((directory / "current.hdr").rename(directory / "0.hdr"))
        collector.send_signal(signal.SIGCONT)
        cluster.restart_node(0)
        wait_until(lambda: get_feed_status(cluster, 20))
        collector.terminate()
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    check_promise(b"recording a loss" not in messages, messages)


@expect_slow_failure("a packet that equals a later file's first one waits for the end of its file")
def test_last_packet_of_a_late_upload_is_sent_without_another_file(cluster, directory):
    with open_collector(cluster, "--follow", directory):
        write_idle_file(directory / "1.pcap", FILE_HEADER + make_records(100, 200))
        wait_until(lambda: get_feed_status(cluster, 100))
        write_idle_file(directory / "0.pcap", FILE_HEADER + make_records(0, 101))
        wait_until(lambda: get_feed_status(cluster, 200))
        time.sleep(5)

        check_promise(get_feed_status(cluster, 201), "the last packet is not sent after 5 s")

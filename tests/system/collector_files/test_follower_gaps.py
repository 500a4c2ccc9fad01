"""What a follower states about files that fail while they grow, and about the gaps at its start."""

import gzip
import itertools
import signal
import time

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.collector_files.test_reused_files import make_headers
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, compress_file, make_capture, make_records, wait_for_counts,
    wait_for_gap, write_idle_file)

CORRUPT_RECORD = b"\xff" * 40


@pytest.mark.parametrize("intact_count", [0, 100])
def test_damaged_file_that_keeps_growing_is_one_loss(
        cluster, directory, intact_count):  # noqa: F811
    write_idle_file(directory / "0.pcap", make_capture(0))
    with (open_collector(cluster, "--follow", directory),
          open(directory / "1.pcap", "wb", buffering=0) as file):
        file.write(FILE_HEADER + make_records(100, 100 + intact_count) + CORRUPT_RECORD
                   + make_records(200, 400))
        indexes = itertools.count(400)

        def append_and_get_losses():
            index = next(indexes)
            file.write(make_records(index, index + 1))
            return cluster.api.get_status()["feeds"][0].get("unknown_losses")

        wait_until(append_and_get_losses)
        file.close()
        write_idle_file(directory / "2.pcap", make_capture(1000))
        wait_for_counts(cluster, 200 + intact_count, 1)


def test_damaged_file_is_a_loss_at_a_stop(cluster, directory):  # noqa: F811
    with (open_collector(cluster, "--follow", directory) as collector,
          open(directory / "0.pcap", "wb", buffering=0) as file):
        file.write(make_capture(0) + CORRUPT_RECORD)
        for index in itertools.count(100):
            file.write(make_records(index, index + 1))
            if index == 110:
                collector.terminate()
            if collector.poll() is not None:
                break
            time.sleep(0.05)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0 and b"recording a loss" in messages
    wait_for_counts(cluster, 100, 1)


def test_restart_reads_a_longer_compressed_version_before_later_captures(
        cluster, directory):  # noqa: F811
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory) as collector:
        wait_for_counts(cluster, 100, 0)
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 0
    (directory / "0.pcap.gz").write_bytes(gzip.compress(FILE_HEADER + make_records(0, 300)))
    (directory / "1.pcap").write_bytes(make_capture(3))

    with open_collector(cluster, "--follow", directory):
        wait_for_gap(cluster, 400, 0)


def test_stop_within_a_record_is_no_truncation(cluster, directory):  # noqa: F811
    (directory / "0.pcap").write_bytes(make_capture(0) + make_records(100, 101)[:-5])
    with open_collector(cluster, "--follow", directory) as collector:
        wait_for_counts(cluster, 100, 0)
        collector.terminate()
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0 and b"truncated" not in messages


def test_gap_before_a_capture_from_another_directory_is_stated_once(
        cluster, directory, tmp_path):  # noqa: F811
    write_idle_file(directory / "0.pcap", make_capture(0))
    run_collect(cluster, directory)
    (directory / "0.pcap").unlink()
    write_idle_file(tmp_path / "2.pcap", make_capture(2))
    run_collect(cluster, tmp_path / "2.pcap")

    for number in (3, 4):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
        with open_collector(cluster, "--follow", directory):
            wait_for_gap(cluster, 100 * number, 100)


@pytest.mark.parametrize("zeros_name, loss_count", [("0.pcap", 1), ("2.pcap", 0)])
def test_file_of_zeros_is_a_loss_only_before_the_first_capture_of_a_feed(
        cluster, directory, zeros_name, loss_count):  # noqa: F811
    write_idle_file(directory / zeros_name, bytes(1 << 20))
    write_idle_file(directory / "1.pcap", make_capture(2))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 100, loss_count, unobserved_count=0)


def test_short_hdr_file_that_is_renamed_and_compressed_is_no_loss(
        cluster, directory):  # noqa: F811
    content = make_headers(1, 21)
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
        wait_for_counts(cluster, 20, 0)
        collector.terminate()
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    assert b"recording a loss" not in messages

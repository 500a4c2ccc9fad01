"""A followed capture that logrotate copies and truncates under its writer."""

import itertools
import os
import shutil
import subprocess
import time

import pytest
from harness.collection import open_collector
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.collector_files.test_directory_listings import pause_process
from system.collector_files.test_replaced_files import wait_for_listing
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, get_feed_status, make_records, wait_for_counts,
    write_idle_file)
from system.collector_files.test_unproven_continuity import wait_for_losses
from system.collector_streams.test_repeated_handover_packets import make_pcapng

pytestmark = pytest.mark.skipif(shutil.which("logrotate") is None, reason="needs logrotate")

RECORD_BYTES = len(make_records(0, 1))


def rotate_file(path, follower, directives=""):
    config_path = path.parent.parent / "logrotate.conf"
    config_path.write_text(f"{path} {{\ncopytruncate\nrotate 1\n{directives}\n}}\n")
    config_path.chmod(0o644)
    wait_for_listing(path.parent)
    with pause_process(follower):
        subprocess.run(["logrotate", "--force", "--state", config_path.with_suffix(".state"),
                        config_path], check=True, timeout=TIMEOUT_SECONDS)
    wait_for_listing(path.parent)


@pytest.mark.parametrize("mode, cut_bytes, directives", [
    ("wb", 0, ""), ("wb", 2, "compress"), ("ab", 20, "")])
def test_packets_after_copytruncate_count_once(
        cluster, directory, mode, cut_bytes, directives):  # noqa: F811
    """A rotation is `cut_bytes` into a record. The last follower sees no file header."""
    path = directory / "0.pcap"
    content = make_records(0, 4601)
    ends = [1000, 2100, 3300, 4600]
    offsets = [0] + [end * RECORD_BYTES + cut_bytes for end in ends]
    parts = [content[begin:end] for begin, end in itertools.pairwise(offsets)]
    # The record that a rotation cuts is lost.
    counts = [end - (number if cut_bytes else 0) for number, end in enumerate(ends)]
    with open(path, mode, buffering=0) as file:
        with open_collector(cluster, "--follow", directory) as follower:
            file.write(FILE_HEADER + parts[0])
            wait_for_counts(cluster, counts[0], 0)
            for number in (1, 2):
                rotate_file(path, follower, directives)
                if number == 1:
                    wait_for_listing(directory, 15)  # Exceeds the idle timeout.
                    wait_for_counts(cluster, counts[0], 0)
                file.write(parts[number])
                wait_for_counts(cluster, counts[number], number)
            rotate_file(path, follower, directives)
        file.write(parts[3])
        with open_collector(cluster, "--follow", directory):
            wait_for_counts(cluster, counts[3], 3)

    answer = wait_until(lambda: query_packets(cluster, counts[3]))
    assert answer["valid_packets"] == answer["unique_links"]


def query_packets(cluster, min_count):  # noqa: F811
    answer = cluster.api.query(level=27, index="open", feeds=0, metrics="all")
    return answer if answer["valid_packets"] >= min_count else None


def test_hole_of_a_terabyte_is_skipped(cluster, directory, tmp_path):  # noqa: F811
    with open(tmp_path / "0.pcap", "wb", buffering=0) as file:
        file.seek(1 << 40)
        file.write(make_records(0, 100))
        if file.seek(0, os.SEEK_DATA) == 0:
            pytest.skip("needs a file system that reports holes")
    (tmp_path / "0.pcap").rename(directory / "0.pcap")

    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 100, 1)
    (directory / "0.pcap").unlink()


def test_records_that_prove_no_link_type_are_a_loss(cluster, directory):  # noqa: F811
    records = make_records(0, 100).replace(b"\x45\0\0\x14", b"\x45\0\0\x15")
    write_idle_file(directory / "0.pcap", bytes(9000) + records)

    with open_collector(cluster, "--follow", directory):
        wait_for_losses(cluster, 1)
        wait_for_counts(cluster, 0, 1)


def test_upload_that_writes_its_last_range_first_counts_once(cluster, directory):  # noqa: F811
    content = FILE_HEADER + make_records(0, 1000)
    with open_collector(cluster, "--follow", directory):
        wait_for_listing(directory)
        with open(directory / "0.pcap", "wb") as file:
            begin_time = time.monotonic()
            for begin, end in [(20_000, len(content)), (10_000, 20_000)]:
                os.pwrite(file.fileno(), content[begin:end], begin)
                wait_for_listing(directory, 2)
            os.pwrite(file.fileno(), content[:10_000], 0)
            is_timely = time.monotonic() - begin_time < 20  # The follower's timeout.

        status = wait_until(lambda: get_feed_status(cluster, 1000))

    assert status["valid_packets"] == 1000
    assert status["unknown_losses"] == 0 or not is_timely


def test_hole_that_is_filled_after_it_was_read_loses_no_packet(cluster, directory):  # noqa: F811
    content = FILE_HEADER + make_records(0, 1000)
    offset = len(FILE_HEADER) + 601 * RECORD_BYTES
    with open(directory / "0.pcap", "wb") as file:
        os.pwrite(file.fileno(), content[offset:], offset)
        with open_collector(cluster, "--follow", directory):
            wait_until(lambda: get_feed_status(cluster, 399))
            os.pwrite(file.fileno(), content[:offset], 0)
            file.close()

            assert wait_until(lambda: get_feed_status(cluster, 1000))["valid_packets"] == 1000


def test_capture_in_the_payload_of_the_cut_record_is_not_sent(cluster, directory):  # noqa: F811
    payload = make_records(0, 33)[:-10]
    write_idle_file(directory / "0.pcap", bytes(9000) + payload + make_records(1000, 1100))

    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 100, 1)


def test_pcapng_block_is_no_pcap_record(cluster, directory):  # noqa: F811
    start = 400_000 << 32
    header_size = len(make_pcapng(b"eth0", [], start))
    write_idle_file(directory / "0.pcapng",
                    bytes(9000) + make_pcapng(b"eth0", range(10), start)[header_size:])

    with open_collector(cluster, "--follow", directory):
        wait_for_losses(cluster, 1)
        wait_for_counts(cluster, 0, 1)

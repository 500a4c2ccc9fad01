"""Followed files that are truncated, removed under their writer, damaged, renamed or mapped."""

import json
import lzma
import mmap
import os
import struct
import subprocess
import time

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.collector_files.test_directory_listings import pause_process
from system.collector_files.test_repeated_inputs import make_hdr_records
from system.collector_files.test_replaced_files import wait_for_listing
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, make_capture, make_record, make_records, wait_for_counts,
    wait_for_gap, write_idle_file)


def wait_for_losses(cluster, loss_count):  # noqa: F811
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("unknown_losses", 0) >= loss_count)


def test_hole_of_a_truncated_hdr_file_is_not_sent(cluster, directory):  # noqa: F811
    (directory / "0.hdr").write_bytes(bytes(9000) + make_hdr_records(1000, 1100))

    result = run_collect(cluster, directory / "0.hdr", check=False)

    assert result.returncode == 1 and "begins with 1000 records of zeros" in result.stderr


def test_short_hole_of_a_followed_hdr_file_is_a_loss(cluster, directory):  # noqa: F811
    write_idle_file(directory / "0.hdr", bytes(90) + make_hdr_records(1000, 1100))
    with open_collector(cluster, "--follow", directory):
        wait_for_losses(cluster, 1)
        wait_for_counts(cluster, 0, 1)


def test_file_that_is_compressed_under_its_writer_is_read_to_its_end(
        cluster, directory):  # noqa: F811
    with open_collector(cluster, "--follow", directory):
        with open(directory / "0.pcap", "wb", buffering=0) as file:
            file.write(make_capture(0))
            wait_for_counts(cluster, 100, 0)
            subprocess.run(["gzip", directory / "0.pcap"], check=True)
            wait_for_listing(directory, 15)  # Exceeds the idle timeout.
            file.write(make_records(100, 200))
        (directory / "2.pcap").write_bytes(make_capture(2))
        wait_for_gap(cluster, 300, 0)


@pytest.mark.parametrize("is_rotation", [False, True])
def test_time_without_a_capture_program_is_unobserved(
        cluster, directory, is_rotation):  # noqa: F811
    with open_collector(cluster, "--follow", directory):
        with open(directory / "0.pcap", "wb", buffering=0) as file:
            file.write(make_capture(0))
            wait_for_listing(directory, 3)
            next_file = open(directory / "9.pcap", "wb") if is_rotation else None
        wait_for_listing(directory, 3)
        with next_file or open(directory / "9.pcap", "wb") as file:
            file.write(make_capture(9))
        wait_for_gap(cluster, 200, 0 if is_rotation else 800)


def make_current_capture():
    return FILE_HEADER + make_record(time.time_ns() // 1000 - 1_700_000_000 * 10**6, 1)


@pytest.mark.parametrize("is_rotation", [False, True])
def test_restart_of_the_capture_program_during_a_pause_of_the_follower_is_unobserved(
        cluster, directory, is_rotation):  # noqa: F811
    """tcpdump rotates its file for a packet that it has already captured."""
    with open_collector(cluster, "--follow", directory) as follower:
        with open(directory / "0.pcap", "wb", buffering=0) as file:
            file.write(make_current_capture())
            wait_for_listing(directory, 3)
            waiting_content = make_current_capture()
            wait_for_listing(directory)
            with pause_process(follower):
                file.close()
                time.sleep(0.3)  # The duration of the pause.
                (directory / "1.pcap").write_bytes(
                    waiting_content if is_rotation else make_current_capture())
        unobserved_seconds = wait_for_counts(cluster, 2, 0)["unobserved_seconds"]

    assert unobserved_seconds == 0 if is_rotation else unobserved_seconds >= 0.3


@pytest.mark.parametrize("is_completed", [False, True])
def test_file_that_ends_within_a_record_precedes_a_gap(
        cluster, directory, is_completed):  # noqa: F811
    with open_collector(cluster, "--follow", directory):
        write_idle_file(directory / "0.pcap", make_capture(0)[:len(FILE_HEADER) + 36 * 30 + 20])
        wait_for_counts(cluster, 30, 0)
        if is_completed:
            write_idle_file(directory / "0.pcap", make_capture(0))
        write_idle_file(directory / "1.pcap", make_capture(1))
        wait_for_gap(cluster, *((200, 0) if is_completed else (130, 70)))


def test_late_upload_that_ends_within_a_record_is_a_loss(cluster, directory):  # noqa: F811
    with open_collector(cluster, "--follow", directory) as follower:
        write_idle_file(directory / "1.pcap", make_capture(1))
        wait_for_counts(cluster, 100, 0)
        write_idle_file(directory / "0.pcap", make_capture(0)[:len(FILE_HEADER) + 36 * 30 + 20])
        wait_until(lambda: cluster.api.get_status()["feeds"][0]["valid_packets"] == 130)
        follower.terminate()
        assert follower.wait(TIMEOUT_SECONDS) == 0
    wait_for_losses(cluster, 1)


@pytest.mark.parametrize("ending", ["stop", "crash", "absent"])
def test_truncated_late_upload_is_a_loss_after_a_restart(cluster, directory, ending):  # noqa: F811
    """The upload is open when the follower ends, or is written while none runs."""
    def write_upload():
        file.write(make_capture(0)[:len(FILE_HEADER) + 36 * 30 + 20])

    with open(directory / "0.pcap", "wb", buffering=0) as file:
        with open_collector(cluster, "--follow", directory) as follower:
            write_idle_file(directory / "1.pcap", make_capture(1))
            wait_for_counts(cluster, 100, 0)
            if ending != "absent":
                write_upload()
                wait_for_counts(cluster, 130, 0)
            if ending == "stop":
                follower.terminate()
                assert follower.wait(TIMEOUT_SECONDS) == 0
        if ending == "absent":
            write_upload()
    os.utime(directory / "0.pcap", (1, 1))  # Exceeds the timeout of an upload.

    for valid_count in (230, 330):
        with open_collector(cluster, "--follow", directory):
            wait_for_losses(cluster, 1)
            write_idle_file(directory / f"{valid_count}.pcap", make_capture(valid_count // 100))
            wait_for_counts(cluster, valid_count, 1)


def test_late_upload_that_is_resumed_is_no_loss(cluster, directory):  # noqa: F811
    content = make_capture(0)
    split_offset = len(FILE_HEADER) + 36 * 30 + 20
    with open_collector(cluster, "--follow", directory):
        write_idle_file(directory / "1.pcap", make_capture(1))
        wait_for_counts(cluster, 100, 0)
        (directory / "0.pcap").write_bytes(content[:split_offset])
        wait_until(lambda: cluster.api.get_status()["feeds"][0]["valid_packets"] == 130)
        wait_for_listing(directory, 15)  # Exceeds the idle timeout.
        with open(directory / "0.pcap", "ab") as file:
            file.write(content[split_offset:])
        wait_for_counts(cluster, 200, 0)


def test_burst_that_is_renamed_and_compressed_counts_once(cluster, directory):  # noqa: F811
    (directory / "0.pcap").write_bytes(FILE_HEADER + 3 * make_record(0, 1))
    os.utime(directory / "0.pcap", (1000.5, 1000.5))
    run_collect(cluster, directory / "0.pcap")
    subprocess.run(["gzip", (directory / "0.pcap").rename(directory / "1.pcap")], check=True)

    assert json.loads(run_collect(cluster, directory / "1.pcap.gz").stdout)["next_sequence"] == 3


def test_damaged_longer_version_of_a_collected_capture_is_a_loss(cluster, directory):  # noqa: F811
    content = bytearray(lzma.compress(FILE_HEADER + make_records(0, 20_000), preset=0))
    content[len(content) * 9 // 10] ^= 1
    with open_collector(cluster, "--follow", directory):
        write_idle_file(directory / "0.pcap", make_capture(0))
        wait_for_counts(cluster, 100, 0)
        write_idle_file(directory / "0.pcap.xz", content)
        (directory / "0.pcap").unlink()
        write_idle_file(directory / "1.pcap", make_capture(200))
        wait_for_counts(cluster, 200, 0)
        (directory / "0.pcap.xz").unlink()  # Otherwise it counts as damaged after 20 s.
        wait_for_losses(cluster, 1)


def test_each_file_that_begins_with_zeros_is_one_loss(cluster, directory):  # noqa: F811
    with open_collector(cluster, "--follow", directory):
        for number in (0, 1):
            write_idle_file(directory / f"{number}.pcap", bytes(4096) + make_capture(number))
            wait_for_losses(cluster, number + 1)
    write_idle_file(directory / "copy.pcap", (directory / "0.pcap").read_bytes())
    write_idle_file(directory / "2.pcap", make_capture(2))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 100, 2)


@pytest.mark.parametrize("name, loss_count", [("0.hdr.part", 0), ("upload", 1)])
def test_hdr_file_is_read_once_it_has_its_name(cluster, directory, name, loss_count):  # noqa: F811
    with open_collector(cluster, "--follow", directory):
        (directory / name).write_bytes(make_hdr_records(0, 1000))
        wait_for_listing(directory, 5)
        wait_for_losses(cluster, loss_count)
        (directory / name).rename(directory / "0.hdr")
        wait_for_counts(cluster, 1000, loss_count)


def test_writes_to_a_dirty_mapped_page_are_read(cluster, directory):  # noqa: F811
    with open_collector(cluster, "--follow", directory), open(directory / "0.pcap", "w+b") as file:
        os.truncate(file.fileno(), 1 << 16)
        with mmap.mmap(file.fileno(), 0) as memory:
            memory.write(FILE_HEADER)
            wait_for_listing(directory, 3)
            memory.write(make_records(0, 40))
            wait_for_counts(cluster, 40, 0)


def test_refused_file_is_continued_once_it_grows(cluster, directory, tmp_path):  # noqa: F811
    (tmp_path / "0.pcap").write_bytes(make_capture(0))
    run_collect(cluster, tmp_path / "0.pcap")
    filtered_records = b"".join(make_records(index, index + 1) for index in range(50, 100, 2))
    with (open_collector(cluster, "--follow", directory),
          open(directory / "1.pcap", "wb", buffering=0) as file):
        file.write(FILE_HEADER + filtered_records + make_records(20_000, 20_100))
        wait_for_losses(cluster, 1)
        file.write(make_records(20_100, 20_200))
        wait_until(lambda: cluster.api.get_status()["feeds"][0]["valid_packets"] == 300)


@pytest.mark.parametrize("options", [[], ["--detail=packets"]])
def test_hdrx_files_that_differ_only_in_their_ports_count_once(
        cluster, directory, options):  # noqa: F811
    for number, count in enumerate((1000, 1000, 900, 1100)):
        content = b"".join(
            struct.pack("<IIBBBBHHI", 1, 2, 0, 1, 0, 17, 40_000 + 2000 * number + index, 4789, 100)
            for index in range(count))
        for _ in range(2):
            write_idle_file(directory / "current.hdrx", content)
            run_collect(cluster, *options, directory / "current.hdrx")

    wait_for_counts(cluster, 4000, 0)

"""Whether the removal of a followed file is a loss."""

import bz2
import contextlib
import gzip
import lzma
import os
import random
import struct

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import RUNS_SLOW_TESTS
from system.security.test_delayed_admin_requests import pause_process
from system.collector_files.test_directory_listings import block_listing
from system.collector_files.test_replaced_files import follow_during_outage, wait_for_listing
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, make_capture, make_record, make_records, wait_for_counts,
    wait_for_gap, write_idle_file)


def compress_as_two_members(content):
    return gzip.compress(content[:1000]) + gzip.compress(content[1000:])


@pytest.mark.parametrize("is_compressed", [False, True])
def test_deleted_file_is_a_loss_if_the_follower_stops_before_its_turn(
        cluster, directory, is_compressed):  # noqa: F811
    """Later files wait for the incomplete upload."""
    content = gzip.compress(FILE_HEADER + make_records(10, 100))
    write_idle_file(directory / "first.pcap", FILE_HEADER + make_records(0, 10))
    with (open_collector(cluster, "--follow", directory) as follower,
          open(directory / "0.pcap.gz", "wb", buffering=0) as upload):
        upload.write(content[:-20])
        wait_for_listing(directory)
        for number in (1, 2):
            write_idle_file(directory / f"{number}.pcap", make_capture(number))
        wait_for_listing(directory)
        if is_compressed:
            write_idle_file(directory / "1.pcap.gz", gzip.compress(make_capture(1)))
        (directory / "1.pcap").unlink()
        follower.terminate()
        assert follower.wait(TIMEOUT_SECONDS) == 0
        upload.write(content[-20:])

    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, *((300, 0) if is_compressed else (200, 1)))


@pytest.mark.parametrize("is_paused", [True, pytest.param(
    False, marks=pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1"))])
def test_deleted_file_is_a_loss_if_the_follower_stops_during_an_outage(
        cluster, directory, is_paused):  # noqa: F811
    """Unless the follower is paused, the node must restart within kShutdownTimeout."""
    for number in range(3):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying") as follower:
        wait_for_listing(directory)
        (directory / "1.pcap").unlink()
        wait_for_listing(directory)
        with pause_process(follower.pid) if is_paused else contextlib.nullcontext():
            follower.terminate()
            cluster.restart_node(0)
            wait_until(lambda: cluster.api.get_status()["healthy"])
        follower.communicate(timeout=TIMEOUT_SECONDS)

    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 200, 1)


def test_deleted_file_of_an_earlier_run_is_no_loss_when_the_follower_stops(
        cluster, directory):  # noqa: F811
    for number in (1, 2):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    run_collect(cluster, directory)
    (directory / "upload.pcap.gz").write_bytes(gzip.compress(make_capture(0))[:-20])
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying") as follower:
        cluster.restart_node(0)
        wait_for_counts(cluster, 200, 0)
        wait_for_listing(directory, 10)
        (directory / "1.pcap").unlink()
        follower.terminate()
        assert follower.wait(TIMEOUT_SECONDS) == 0

    write_idle_file(directory / "3.pcap", make_capture(3))
    run_collect(cluster, directory / "3.pcap")
    wait_for_counts(cluster, 300, 0)


@pytest.mark.parametrize("is_closed, listing_count, original_count", [
    (False, 1, 50), (True, 1, 50), (True, 15, 50), (False, 1, 100), (True, 15, 100)])
def test_deleted_incomplete_upload_that_exceeds_its_original_is_a_gap(
        cluster, directory, is_closed, listing_count, original_count):  # noqa: F811
    """Within 15 listings, the follower tries to read the upload."""
    write_idle_file(directory / "0.pcap", FILE_HEADER + make_records(0, original_count))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, original_count, 0)
        with open(directory / "0.pcap.gz", "wb", buffering=0) as upload:
            upload.write(gzip.compress(make_capture(0))[:-20])
            if is_closed:
                upload.close()
            wait_for_listing(directory, listing_count)
            (directory / "0.pcap.gz").unlink()
            wait_for_listing(directory)
        write_idle_file(directory / "1.pcap", make_capture(1))
        wait_for_gap(cluster, original_count + 100, 100 - original_count)


@pytest.mark.parametrize("suffix, compress", [
    ("gz", compress_as_two_members), ("xz", lzma.compress)], ids=["gz", "xz"])
def test_deleted_unread_copy_of_a_read_file_is_no_loss(
        cluster, directory, suffix, compress):  # noqa: F811
    copy = directory / f"0.pcap.{suffix}"
    write_idle_file(directory / "0.pcap", make_capture(0))
    with follow_during_outage(cluster, directory, 200, 0):
        copy.write_bytes(compress(make_capture(0)))
        wait_for_listing(directory)
        copy.unlink()
        wait_for_listing(directory)
        write_idle_file(directory / "1.pcap", make_capture(1))


@pytest.mark.parametrize("modification_seconds", [1, 2])
def test_deleted_archive_that_exceeds_a_later_file_is_a_gap(
        cluster, directory, modification_seconds):  # noqa: F811
    files = [("1.pcap.bz2", bz2.compress(make_capture(1)), 1.5),
             ("1.pcap", FILE_HEADER + make_records(100, 150), modification_seconds)]
    write_idle_file(directory / "0.pcap", make_capture(0))
    with follow_during_outage(cluster, directory, 250, 0, 50):
        for name, content, seconds in files:
            write_idle_file(directory / name, content)
            os.utime(directory / name, (seconds, seconds))
            wait_for_listing(directory)
        (directory / "1.pcap.bz2").unlink()
        write_idle_file(directory / "2.pcap", make_capture(2))


@pytest.mark.parametrize("writes", [
    [("wb", b"")], [("ab", make_records(200, 300))],
    [("ab", make_records(200, 300)), ("wb", b"")], [("wb", make_capture(2))]],
    ids=["truncate", "append", "append_truncate", "reuse"])
def test_collected_capture_that_is_written_and_deleted_between_listings_is_a_gap(
        cluster, directory, writes):  # noqa: F811
    with open_collector(cluster, "--follow", directory):
        for number in range(2):
            write_idle_file(directory / f"{number}.pcap", make_capture(number))
        wait_for_counts(cluster, 200, 0)
        wait_for_listing(directory)
        with block_listing(directory / "empty"):
            for mode, content in writes:
                with open(directory / "0.pcap", mode) as file:
                    file.write(content)
            (directory / "0.pcap").unlink()
        wait_for_listing(directory)
        write_idle_file(directory / "3.pcap", make_capture(3))
        wait_for_gap(cluster, 300, 100)


def test_collected_capture_that_is_shredded_during_several_listings_is_no_loss(
        cluster, directory):  # noqa: F811
    generator = random.Random(1)
    for number in range(2):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 200, 0)
        with open(directory / "0.pcap", "r+b", buffering=0) as file:
            for content in (generator.randbytes(4096), generator.randbytes(4096), bytes(4096)):
                os.pwrite(file.fileno(), content, 0)
                wait_for_listing(directory)
            file.truncate(0)
        (directory / "0.pcap").rename(directory / "000000").unlink()
        wait_for_listing(directory)
        write_idle_file(directory / "2.pcap", make_capture(2))
        wait_for_counts(cluster, 300, 0)


@pytest.mark.parametrize("indexes, listing_count, missing_count", [
    (range(100, 200), 0, 0), (range(100, 200), 1, 0), (range(100, 199), 0, 1),
    ([*range(100, 199), 198], 0, 1)], ids=["complete", "listed", "shorter", "different"])
def test_unread_capture_replaced_by_a_copy_without_payloads_is_no_loss(
        cluster, directory, indexes, listing_count, missing_count):  # noqa: F811
    records = (make_record(100 * index, index) for index in range(100, 200))
    write_idle_file(directory / "0.pcap", make_capture(0))
    write_idle_file(directory / "1.pcap", FILE_HEADER + b"".join(
        record[:8] + struct.pack("<2I", 60, 60) + record[16:] + bytes(40) for record in records))
    # The two file boundaries of a first run add the period of one packet each.
    with follow_during_outage(cluster, directory, 200 + len(indexes), 0,
                              2 + missing_count if missing_count else 0):
        write_idle_file(directory / "1-headers.pcap", FILE_HEADER + b"".join(
            make_record(100 * index, index) for index in indexes))
        if listing_count:
            wait_for_listing(directory, listing_count)
        (directory / "1.pcap").unlink()
        wait_for_listing(directory)
        write_idle_file(directory / "2.pcap", make_capture(2))


@pytest.mark.parametrize("ending", ["kill", "terminate"])
def test_deleted_file_is_a_gap_if_the_follower_ends_during_an_outage(
        cluster, directory, ending):  # noqa: F811
    for number in range(3):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying") as follower:
        wait_for_listing(directory)
        (directory / "1.pcap").unlink()
        wait_for_listing(directory)
        getattr(follower, ending)()
        follower.communicate(timeout=TIMEOUT_SECONDS)
    cluster.restart_node(0)

    with open_collector(cluster, "--follow", directory):
        wait_for_gap(cluster, 200, 100)

"""Followed files that are uploaded, mirrored or overwritten under the same name."""

import bz2
import contextlib
import gzip
import itertools
import json
import lzma
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.capture.test_capture_input import make_pcapng
from system.collector_files.test_directory_listings import block_listing, make_sflow_capture
from system.collector_files.test_repeated_inputs import make_hdr_records
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, get_feed_status, make_capture, make_records, wait_for_counts,
    wait_for_gap, write_idle_file)


def wait_for_listing(directory, listing_count=1):  # noqa: F811
    """Returns after `listing_count` whole listings of `directory`."""
    for _ in range(listing_count + 2):
        with block_listing(directory / "empty"):
            pass


@pytest.mark.parametrize("replacement", [b"", make_hdr_records(200, 300)], ids=["empty", "other"])
def test_unread_compressed_hdr_file_whose_name_is_reused_is_a_loss(
        cluster, directory, replacement):  # noqa: F811
    write_idle_file(directory / "0.hdr", make_hdr_records(0, 100))
    write_idle_file(directory / "1.hdr.gz", gzip.compress(make_hdr_records(100, 200)))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying"):
        wait_for_listing(directory)
        write_idle_file(directory / "1.hdr", replacement)
        wait_for_listing(directory)
        (directory / "1.hdr.gz").unlink()
        wait_for_listing(directory)
        write_idle_file(directory / "2.hdr", make_hdr_records(300, 400))
        cluster.restart_node(0)
        wait_for_counts(cluster, 300 if replacement else 200, 1)


def test_longer_version_of_an_unread_hdr_file_is_no_loss(cluster, directory):  # noqa: F811
    write_idle_file(directory / "0.hdr", make_hdr_records(0, 100))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying"):
        for end in (200, 300, 400):
            wait_for_listing(directory)
            write_idle_file(directory / "1.hdr", make_hdr_records(100, end))
        cluster.restart_node(0)
        wait_for_counts(cluster, 400, 0)


def test_empty_file_that_was_moved_in_is_no_loss(cluster, directory, tmp_path):  # noqa: F811
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory):
        (tmp_path / "1.pcap").touch()
        (tmp_path / "1.pcap").rename(directory / "1.pcap")
        wait_for_listing(directory)
        write_idle_file(directory / "1.pcap", make_capture(1))
        wait_for_counts(cluster, 200, 0)


def test_compressed_file_precedes_the_successor_of_its_shorter_original(
        cluster, directory, tmp_path):  # noqa: F811
    write_idle_file(directory / "0.pcap", FILE_HEADER + make_records(0, 50))
    with open_collector(cluster, "--follow", "--format=json", directory) as follower:
        wait_for_counts(cluster, 50, 0)
        with block_listing(directory / "empty"):
            (tmp_path / "copy").write_bytes(gzip.compress(make_capture(0)))
            (tmp_path / "copy").rename(directory / "0.pcap.gz")
            write_idle_file(directory / "1.pcap", make_capture(1))
        wait_for_counts(cluster, 200, 0)
        follower.terminate()
        report = json.loads(follower.communicate(timeout=TIMEOUT_SECONDS)[0])
    names = [entry["name"].rpartition("/")[2] for entry in report["inputs"]]
    assert names.index("0.pcap.gz") < names.index("1.pcap")


def test_upload_that_is_repeated_from_its_start_is_no_loss(cluster, directory):  # noqa: F811
    content = make_capture(0)
    (directory / "0.pcap").write_bytes(FILE_HEADER + make_records(0, 50))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 50, 0)
        with open(directory / "0.pcap", "ab") as file:
            file.truncate(100)
            wait_for_listing(directory, 2)
            file.write(content[100:])
        wait_for_counts(cluster, 100, 0)


def test_hdr_upload_that_is_repeated_from_its_start_is_no_loss(cluster, directory):  # noqa: F811
    write_idle_file(directory / "0.hdr", make_hdr_records(0, 6000))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 6000, 0)
        with open(directory / "0.hdr", "wb", buffering=0) as upload:
            wait_for_listing(directory)
            upload.write(make_hdr_records(0, 2000))
            wait_for_listing(directory)
            upload.write(make_hdr_records(2000, 10_000))
        wait_for_counts(cluster, 10_000, 0)


@pytest.mark.parametrize("link_count", [6000, 2])
def test_hdr_upload_that_is_repeated_from_an_earlier_offset_is_no_loss(
        cluster, directory, link_count):  # noqa: F811
    content = make_hdr_records(0, link_count) * (6000 // link_count)
    write_idle_file(directory / "0.hdr", content)
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 6000, 0)
        with open(directory / "0.hdr", "ab") as file:
            file.truncate(18_000)
            wait_for_listing(directory, 2)
            file.write(content[18_000:] + make_hdr_records(6000, 10_000))
        wait_for_counts(cluster, 10_000, 0)


def test_unfinished_copy_that_a_mirror_replaces_is_no_loss(cluster, directory):  # noqa: F811
    content = gzip.compress(make_capture(0))
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 100, 0)
        write_idle_file(directory / "0.pcap.gz", content[:-20])
        (directory / "0.pcap").unlink()
        wait_for_listing(directory, 5)
        write_idle_file(directory / "0.pcap.gz", content)
        write_idle_file(directory / "1.pcap", make_capture(1))
        wait_for_counts(cluster, 200, 0)


@pytest.mark.parametrize(
    "archived_numbers, missing_count", [((1, 2), 0), ((2, 1), 0), ((1,), 100)])
def test_captures_that_were_collected_from_another_directory_are_no_gap(
        cluster, directory, tmp_path, archived_numbers, missing_count):  # noqa: F811
    write_idle_file(directory / "0.pcap", make_capture(0))
    run_collect(cluster, directory)
    (directory / "0.pcap").unlink()
    for number in archived_numbers:
        write_idle_file(tmp_path / f"{number}.pcap", make_capture(number))
        run_collect(cluster, tmp_path / f"{number}.pcap")
    write_idle_file(directory / "3.pcap", make_capture(3))

    with open_collector(cluster, "--follow", directory):
        wait_for_gap(cluster, 200 + 100 * len(archived_numbers), missing_count)


@pytest.mark.parametrize("input_format", ["pcap", "sflow"])
def test_partly_written_record_of_a_preallocated_file_is_not_sent(
        cluster, directory, input_format):  # noqa: F811
    content = make_capture(0) if input_format == "pcap" else make_sflow_capture(range(1, 101))
    written_size = (len(content) + len(FILE_HEADER)) // 2 - 1  # Within the 50th destination.
    (directory / "0.pcap").write_bytes(content[:written_size].ljust(len(content), b"\0"))
    result = run_collect(cluster, f"--input-format={input_format}", directory, check=False)
    assert "; 49 headers were acknowledged" in result.stderr

    (directory / "0.pcap").write_bytes(content)
    run_collect(cluster, f"--input-format={input_format}", directory)

    wait_for_counts(cluster, 100, 0)


def test_collected_hdr_file_that_is_deleted_after_a_restart_is_no_loss(
        cluster, directory):  # noqa: F811
    for number in range(6):
        write_idle_file(directory / f"{number}.hdr", make_hdr_records(number, number + 100))
        if number == 3:
            run_collect(cluster, directory)
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying"):
        wait_for_listing(directory)
        for number in (1, 2, 4):  # Only 4.hdr is lost.
            (directory / f"{number}.hdr").unlink()
        wait_for_listing(directory)
        cluster.restart_node(0)
        wait_for_counts(cluster, 500, 1)


def test_deleted_copy_of_a_hdr_file_that_was_read_is_no_loss(cluster, directory):  # noqa: F811
    write_idle_file(directory / "0.hdr", make_hdr_records(0, 100))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 100, 0)
        (directory / "0.hdr.gz").write_bytes(gzip.compress(make_hdr_records(0, 100)))
        for name in ("0.hdr", "0.hdr.gz"):
            (directory / name).unlink()
            wait_for_listing(directory)
        write_idle_file(directory / "1.hdr", make_hdr_records(100, 200))
        wait_for_counts(cluster, 200, 0)


def test_deleted_capture_with_only_a_file_header_is_no_loss(cluster, directory):  # noqa: F811
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory):
        (directory / "1.pcap").write_bytes(FILE_HEADER)
        wait_for_listing(directory, 2)
        (directory / "1.pcap").unlink()
        wait_for_listing(directory)
        write_idle_file(directory / "2.pcap", make_capture(1))
        wait_for_counts(cluster, 200, 0)


def test_partial_file_of_rsync_that_is_completed_is_no_loss(cluster, directory):  # noqa: F811
    content = gzip.compress(make_capture(1))
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 100, 0)
        (directory / "1.pcap.gz").write_bytes(content[:-20])
        os.utime(directory / "1.pcap.gz", (0, 0))
        wait_for_listing(directory)
        write_idle_file(directory / "1.pcap.gz", content)
        wait_for_counts(cluster, 200, 0)


@contextlib.contextmanager
def follow_during_outage(cluster, directory, packet_count, loss_count,  # noqa: F811
                         unobserved_count=None):
    """Runs the block while the follower waits at its first file, and then expects the counts."""
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying"):
        wait_for_listing(directory)
        yield
        wait_for_listing(directory)
        cluster.restart_node(0)
        wait_for_counts(cluster, packet_count, loss_count, unobserved_count=unobserved_count)


@pytest.mark.parametrize("lists_empty_file", [False, True])
@pytest.mark.parametrize("is_completed", [False, True])
def test_shorter_version_of_an_unread_capture_is_a_gap_unless_it_is_completed(
        cluster, directory, lists_empty_file, is_completed):  # noqa: F811
    content = make_capture(1)
    partial_size = (len(content) + len(FILE_HEADER)) // 2
    for number in range(3):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    with follow_during_outage(cluster, directory, *((300, 0, 0) if is_completed else (250, 0, 50))):
        with open(directory / "1.pcap", "r+b", buffering=0) as file:
            file.truncate(0 if lists_empty_file else partial_size)
            wait_for_listing(directory)
            file.write(content[:partial_size])
            wait_for_listing(directory)
            if is_completed:
                file.write(content[partial_size:])


def test_deleted_hdr_file_with_a_smaller_name_than_its_predecessor_is_a_loss(
        cluster, directory):  # noqa: F811
    write_idle_file(directory / "2358.hdr", make_hdr_records(0, 100))
    with follow_during_outage(cluster, directory, 300, 1):
        for start, name in [(100, "2359"), (200, "0000"), (300, "0001")]:
            write_idle_file(directory / f"{name}.hdr", make_hdr_records(start, start + 100))
            wait_for_listing(directory)
        (directory / "0000.hdr").unlink()


@pytest.mark.parametrize("name, keeps_original", [
    ("0.hdr.gz", False), ("0.pcap.gz", False), ("0.pcap.gz", True), ("0.pcap.xz", False)])
def test_deleted_compressed_file_that_exceeds_its_original_is_stated(
        cluster, directory, name, keeps_original):  # noqa: F811
    copy = directory / name
    partial, complete = (
        make_hdr_records(0, count) if ".hdr" in name else FILE_HEADER + make_records(0, count)
        for count in (50, 100))
    write_idle_file(copy.with_suffix(""), partial)
    run_collect(cluster, directory)
    with follow_during_outage(cluster, directory, 150, 0, None if ".hdr" in name else 50):
        copy.write_bytes((gzip if copy.suffix == ".gz" else lzma).compress(complete))
        wait_for_listing(directory)
        if not keeps_original:
            copy.with_suffix("").unlink()
            wait_for_listing(directory)
        copy.unlink()
        write_idle_file(*((directory / "1.hdr", make_hdr_records(100, 200)) if ".hdr" in name
                          else (directory / "1.pcap", make_capture(1))))
    assert cluster.api.get_status()["feeds"][0]["unobserved_seconds"] > 0


@pytest.mark.parametrize("name", ["0.hdr.gz", "0.pcap.gz", "0.pcap.xz"])
def test_unread_file_that_is_deleted_with_its_longer_compressed_version_is_one_loss(
        cluster, directory, name):  # noqa: F811
    copy = directory / name
    partial, complete = (
        make_hdr_records(0, count) if ".hdr" in name else FILE_HEADER + make_records(0, count)
        for count in (50, 100))
    write_idle_file(copy.with_suffix(""), partial)
    with follow_during_outage(cluster, directory, 100, 1):
        copy.write_bytes((gzip if copy.suffix == ".gz" else lzma).compress(complete))
        for path in (copy.with_suffix(""), copy):
            wait_for_listing(directory)
            path.unlink()
        write_idle_file(directory / "1.pcap", make_capture(1))


@pytest.mark.parametrize("is_decompressed", [False, True])
def test_shorter_version_of_a_deleted_archive_leaves_a_gap(
        cluster, directory, is_decompressed):  # noqa: F811
    """`bzip2 -d` gives its output the modification time of the archive in whole seconds."""
    packet_count = 200 if is_decompressed else 150
    files = [("1.pcap.bz2", bz2.compress(make_capture(1)), 1_500_000_000),
             ("1.pcap", FILE_HEADER + make_records(100, packet_count), 1_000_000_000)]
    write_idle_file(directory / "0.pcap", make_capture(0))
    with follow_during_outage(cluster, directory, packet_count + 100, 0, 200 - packet_count):
        for name, content, modification_time in files if is_decompressed else reversed(files):
            (directory / ".partial").write_bytes(content)
            os.utime(directory / ".partial", ns=(modification_time, modification_time))
            (directory / ".partial").rename(directory / name)
            wait_for_listing(directory)
        (directory / "1.pcap.bz2").unlink()
        write_idle_file(directory / "2.pcap", make_capture(2))


def test_capture_that_gets_its_packets_and_is_removed_between_listings_is_a_loss(
        cluster, directory, tmp_path):  # noqa: F811
    write_idle_file(directory / "0.pcap", make_capture(0))
    with follow_during_outage(cluster, directory, 200, 1):
        write_idle_file(directory / "1.pcap", FILE_HEADER)
        wait_for_listing(directory, 2)
        with block_listing(directory / "empty"):
            with open(directory / "1.pcap", "ab") as file:
                file.write(make_capture(1)[len(FILE_HEADER):])
            (directory / "1.pcap").rename(tmp_path / "1.pcap")
        write_idle_file(directory / "2.pcap", make_capture(2))


def test_capture_that_is_closed_and_truncated_between_listings_is_a_gap(
        cluster, directory):  # noqa: F811
    write_idle_file(directory / "0.pcap", make_capture(0))
    (directory / "1.pcap").touch()
    with follow_during_outage(cluster, directory, 200, 0, 200):
        for number in (1, 2):
            with block_listing(directory / "empty"):
                (directory / "1.pcap").write_bytes(make_capture(number))
                (directory / "1.pcap").write_bytes(b"")
            wait_for_listing(directory)
        write_idle_file(directory / "2.pcap", make_capture(3))


@pytest.mark.parametrize("has_original", [False, True])
def test_compressed_file_that_is_never_idle_does_not_block_later_files(
        cluster, directory, tmp_path, has_original):  # noqa: F811
    stop = threading.Event()

    def upload_copy():
        (tmp_path / "copy").write_bytes(gzip.compress(make_capture(1), mtime=0))
        (tmp_path / "copy").rename(directory / "1.pcap.gz")

    def run_mirror():
        while not stop.wait(0.2):
            with block_listing(directory / "empty"):
                upload_copy()
            wait_for_listing(directory, 0)

    write_idle_file(directory / "0.pcap", make_capture(0))
    if has_original:
        content = make_capture(1)
        write_idle_file(directory / "1.pcap", content[:(len(content) + len(FILE_HEADER)) // 2])
    with open_collector(cluster, "--follow", directory), ThreadPoolExecutor(1) as executor:
        wait_for_counts(cluster, 150 if has_original else 100, 0)
        upload_copy()
        write_idle_file(directory / "2.pcap", make_capture(2))
        wait_for_listing(directory)
        mirror = executor.submit(run_mirror)
        try:
            wait_for_counts(cluster, 300, 0)
        finally:
            stop.set()
        mirror.result()


@pytest.mark.parametrize("restarts_follower", [False, True])
def test_ring_file_that_is_overwritten_in_place_is_read_once_it_is_complete(
        cluster, directory, restarts_follower):  # noqa: F811
    """As by `rsync --inplace`, which leaves the earlier content after its write offset."""
    content = make_capture(2)
    offset = len(content) // 2 + 18  # Within a record.
    for number in range(2):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    with contextlib.ExitStack() as stack, open(directory / "0.pcap", "r+b", buffering=0) as upload:
        stack.enter_context(open_collector(cluster, "--follow", directory))
        wait_for_counts(cluster, 200, 0)
        if restarts_follower:
            stack.close()
        upload.write(content[:offset])
        if restarts_follower:
            cluster.kill_node(0)
            stack.enter_context(
                open_collector(cluster, "--follow", directory, first_message=b"retrying"))
            upload.write(content[offset:offset + 1])
            offset += 1
            cluster.restart_node(0)
            wait_for_counts(cluster, 200, 0)
        wait_for_listing(directory, 10)
        upload.write(content[offset:])
        upload.close()
        assert wait_for_counts(cluster, 300, 0)["seen_packets"] == 300


@pytest.mark.parametrize("deletes_files", [False, True])
def test_follower_catches_up_with_a_ring_that_has_overtaken_it(
        cluster, directory, deletes_files):  # noqa: F811
    ring_size = 5

    def rotate_ring(number):
        name = f"{number if deletes_files else number % ring_size}.pcap"
        (directory / name).write_bytes(make_capture(number))
        if deletes_files:
            (directory / f"{number - ring_size}.pcap").unlink(missing_ok=True)
        wait_for_listing(directory, 0)

    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying"):
        for number in range(ring_size + 1):
            rotate_ring(number)
        stop = threading.Event()
        numbers = itertools.takewhile(lambda _: not stop.is_set(), itertools.count(ring_size + 1))
        with ThreadPoolExecutor(1) as executor:
            writer = executor.submit(lambda: list(map(rotate_ring, numbers)))
            try:
                cluster.restart_node(0)
                wait_until(lambda: get_feed_status(cluster, 300 * ring_size))
            finally:
                stop.set()
            writer.result()


@pytest.mark.parametrize("packet_count", [0, 100])
def test_drops_that_end_a_followed_file_are_stated_without_a_further_packet(
        cluster, directory, packet_count):  # noqa: F811
    with open_collector(cluster, "--follow", directory):
        (directory / "0.pcapng").write_bytes(make_pcapng(range(packet_count)))
        wait_for_listing(directory, 3)
        with open(directory / "0.pcapng", "ab") as file:
            file.write(make_pcapng([], 777)[-36:])
        wait_until(lambda: cluster.api.get_status()["feeds"][0].get("lost_packets") == 777)

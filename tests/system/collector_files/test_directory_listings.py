"""Compressed copies and replaced files in a directory that is collected."""

import contextlib
import fcntl
import gzip
import itertools
import os
import signal
import struct
import subprocess
import time

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, get_feed_status, make_capture, make_record, make_records,
    pause_process, wait_for_counts, wait_for_gap, write_idle_file)

MODIFICATION_TIMES = itertools.count(1)


def make_udp_record(index, datagram, sender=1):
    packet = struct.pack(">BxH5xB2xII4H", 0x45, 28 + len(datagram), 17, sender, 2, 5000, 4739,
                         8 + len(datagram), 0) + datagram
    return struct.pack("<4I", 1_700_000_000 + index // 1000, index % 1000 * 1000, len(packet),
                       len(packet)) + packet


def make_sflow_capture(sequences):
    """Each datagram has one sample at the rate 1."""
    return FILE_HEADER + b"".join(make_udp_record(sequence, struct.pack(
        ">28I", 5, 1, 1, 0, sequence, sequence, 1, 1, 76, sequence, 1, 1, 0, 0, 1, 2, 1, 1, 36, 11,
        1500, 4, 20, 0x45000014, 0, 0, sequence, 1)) for sequence in sequences)


def make_hdr(begin, end):
    return b"".join(struct.pack("<IIB", 0x0A000000 + index, 1, 0) for index in range(begin, end))


@pytest.mark.parametrize("is_followed", [False, True])
def test_incomplete_copies_do_not_hide_missing_samples(
        cluster, directory, is_followed):  # noqa: F811
    for number, sequences in enumerate(([*range(1, 991), *range(996, 1001)],
                                        [*range(1011, 1991), *range(1994, 2001)])):
        capture = make_sflow_capture(sequences)
        write_idle_file(directory / f"{number}.pcap", capture)
        write_idle_file(directory / f"{number}.pcap.gz", gzip.compress(capture)[:-1000])
    if is_followed:
        write_idle_file(directory / "2.pcap", make_sflow_capture(range(2001, 2201)))
        with open_collector(cluster, "--input-format=sflow", "--follow", directory):
            status = wait_until(lambda: get_feed_status(cluster, 2182))
    else:
        run_collect(cluster, "--input-format=sflow", directory)
        status = wait_until(lambda: get_feed_status(cluster, 1982))

    assert (status["lost_packets"], status["unknown_losses"]) == (18, 0)


@pytest.mark.parametrize("damage", ["checksum", "truncation", "other_content"])
def test_damaged_file_with_packets_that_its_original_lacks_is_refused(
        cluster, directory, damage):  # noqa: F811
    name, original, content = "0.pcap", make_capture(0), FILE_HEADER + make_records(0, 50000)
    if damage == "other_content":
        name, original, content = "0.hdr", make_hdr(0, 50000), make_hdr(1, 50000)
    compressed = bytearray(gzip.compress(content))
    compressed[-6] ^= 1  # The CRC-32.
    write_idle_file(directory / name, original)
    write_idle_file(directory / f"{name}.gz",
                    compressed if damage == "checksum" else compressed[:-100])

    result = run_collect(cluster, directory, check=False)

    assert result.returncode == 1 and f"{name}.gz: " in result.stderr


@pytest.mark.parametrize("suffix", ["pcap", "pcap.gz", "hdr"])
def test_file_that_is_replaced_before_its_turn_is_refused(
        cluster, directory, suffix):  # noqa: F811
    def write_ring_file(number):
        content = (make_hdr(100 * number, 100 * number + 100) if suffix == "hdr"
                   else make_capture(number))
        write_idle_file(directory / f"{number % 3}.{suffix}",
                        gzip.compress(content) if suffix == "pcap.gz" else content)

    for number in range(3):
        write_ring_file(number)
    cluster.kill_node(0)
    with open_collector(cluster, directory, first_message=b"retrying") as collector:
        write_ring_file(4)
        cluster.restart_node(0)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    assert collector.returncode == 1 and f"1.{suffix}: the file was replaced".encode() in messages
    wait_for_counts(cluster, 100, 0)


def test_file_that_is_compressed_and_decompressed_is_no_loss(cluster, directory):  # noqa: F811
    for number in range(9):
        contents = [(f"{number}.pcap", make_capture(number)),
                    (f"{number}.pcap.gz", gzip.compress(make_capture(number)))]
        for name, content in contents[::1 if number % 2 else -1]:  # Either has the lower inode.
            write_idle_file(directory / name, content)
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying") as follower:
        with pause_process(follower):
            for number in range(1, 9):
                (directory / f"{number}.pcap").unlink()
                write_idle_file(directory / f"{number}.pcap", make_capture(number))
                (directory / f"{number}.pcap.gz").unlink()
            write_idle_file(directory / "9.pcap", make_capture(9))
        cluster.restart_node(0)
        wait_for_counts(cluster, 1000, 0)


@pytest.mark.parametrize("suffixes", [("pcap.gz", "pcap"), ("pcap", "pcap.gz"), ("pcap.gz",)])
@pytest.mark.parametrize("is_collected", [False, True])
def test_archived_compressed_copy_is_a_loss_only_if_its_original_is(
        cluster, directory, tmp_path, suffixes, is_collected):  # noqa: F811
    number = 0 if is_collected else 2
    write_idle_file(directory / "0.pcap", make_capture(0))
    write_idle_file(directory / "1.pcap", make_capture(1))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 200, 0)
        with pause_process(follower):
            if not is_collected:
                (directory / "2.pcap").write_bytes(make_capture(2))
            (directory / f"{number}.pcap.gz").write_bytes(gzip.compress(make_capture(number)))
            for suffix in suffixes:
                (directory / f"{number}.{suffix}").rename(tmp_path / f"archived.{suffix}")
            (directory / f"{number}.pcap").unlink(missing_ok=True)
            write_idle_file(directory / "3.pcap", make_capture(3))
        wait_until(lambda: get_feed_status(cluster, 300))
        write_idle_file(directory / "4.pcap", make_capture(4))
        status = wait_until(lambda: get_feed_status(cluster, 400))

    assert (status["unknown_losses"] == 0) == is_collected


def test_archived_capture_with_the_name_of_an_archived_one_is_a_gap(
        cluster, directory, tmp_path):  # noqa: F811
    write_idle_file(directory / "0.pcap", make_capture(0))
    write_idle_file(directory / "1.pcap", make_capture(1))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 200, 0)
        with pause_process(follower):
            (directory / "0.pcap").rename(tmp_path / "archived.pcap")
            (directory / "0.pcap").write_bytes(make_capture(2))
            (directory / "0.pcap.gz").write_bytes(gzip.compress(make_capture(2)))
            (directory / "0.pcap").unlink()
            (directory / "0.pcap.gz").rename(tmp_path / "archived.pcap.gz")
            write_idle_file(directory / "3.pcap", make_capture(3))
        wait_until(lambda: get_feed_status(cluster, 300))
        write_idle_file(directory / "4.pcap", make_capture(4))
        wait_for_gap(cluster, 400, 100)


@contextlib.contextmanager
def block_listing(path):
    """Waits until a lease on the empty file `path` blocks a follower's listing."""
    def try_lease():
        try:
            return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0
        except BlockingIOError:  # The follower has it open.
            return False
        except OSError:
            pytest.skip("needs file leases")

    path.touch()
    with path.open("rb") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # It is ignored by default.
        wait_until(try_lease)
        os.utime(file.fileno(), (0, next(MODIFICATION_TIMES)))  # A listing opens changed files.
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        yield


@pytest.mark.parametrize("blocking_name", ["a.pcap", "z.pcap"])  # Before and after ring.pcap.
def test_name_that_is_reused_twice_during_a_listing_is_a_gap(
        cluster, directory, blocking_name):  # noqa: F811
    write_idle_file(directory / "ring.pcap", make_capture(0))
    write_idle_file(directory / "1.pcap", make_capture(1))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 200, 0)
        with block_listing(directory / blocking_name):
            for number in (2, 3):
                write_idle_file(directory / "ring.pcap", make_capture(number))
        wait_for_gap(cluster, 300, 100)


@pytest.mark.parametrize("listed_content", [b"", FILE_HEADER], ids=["empty", "header"])
@pytest.mark.parametrize("has_idle_file", [False, True])
def test_file_that_is_listed_without_packets_does_not_precede_older_ones(
        cluster, directory, listed_content, has_idle_file):  # noqa: F811
    def write_capture(number):
        (directory / f"{number}.pcap").write_bytes(
            make_sflow_capture(range(100 * number + 1, 100 * number + 101)))

    write_capture(0)
    run_collect(cluster, "--input-format=sflow", directory)
    if has_idle_file:
        (directory / "0-idle.pcap").write_bytes(FILE_HEADER)
    write_capture(1)
    (directory / "2.pcap").write_bytes(listed_content)
    cluster.kill_node(0)
    with open_collector(cluster, "--input-format=sflow", directory,
                        first_message=b"retrying") as collector:
        write_capture(2)
        cluster.restart_node(0)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0, messages
    run_collect(cluster, "--input-format=sflow", directory)

    status = wait_until(lambda: get_feed_status(cluster, 300))
    assert (status["valid_packets"], status["lost_packets"]) == (300, 0)


@pytest.mark.parametrize("input_format", ["pcap", "sflow"])
@pytest.mark.parametrize("packet_count, has_new_packet",
                         [(100, False), (9000, False), (9000, True)])
def test_ring_file_that_is_reused_during_a_restart_is_no_loss(
        cluster, directory, input_format, packet_count, has_new_packet):  # noqa: F811
    def make_ring_capture(number, count=packet_count):
        return make_sflow_capture(range(packet_count * number + 1,
                                        packet_count * number + 1 + count))

    arguments = f"--input-format={input_format}", "--follow", directory
    missing_sample_count = int(has_new_packet and input_format == "sflow")
    write_idle_file(directory / "0.pcap", make_ring_capture(0, packet_count - has_new_packet))
    for number in (1, 2):
        write_idle_file(directory / f"{number}.pcap", make_ring_capture(number))
    with open_collector(cluster, *arguments):
        wait_for_counts(cluster, 3 * packet_count - has_new_packet, 0, missing_sample_count)
    cluster.kill_node(0)
    if has_new_packet:
        (directory / "0.pcap").write_bytes(make_ring_capture(0))
    with open_collector(cluster, *arguments, first_message=b"retrying"):
        (directory / "0.pcap").write_bytes(make_ring_capture(3))
        cluster.restart_node(0)
        status = wait_for_counts(
            cluster, 4 * packet_count - has_new_packet, 0, missing_sample_count)
    assert status["unobserved_seconds"] >= 0.001 * (3 + has_new_packet)


def test_followed_file_keeps_the_input_format_if_its_name_is_unsupported(
        cluster, directory):  # noqa: F811
    write_idle_file(directory / "0.zip", make_sflow_capture([1, 2, 5]))
    write_idle_file(directory / "1.pcap", make_sflow_capture(range(6, 1003)))
    with open_collector(cluster, "--input-format=sflow", "--follow", directory):
        assert wait_until(lambda: get_feed_status(cluster, 1000))["lost_packets"] == 2


@pytest.mark.parametrize("hook_command", [
    "mv 0.pcap ..; gzip -c ../0.pcap > 0.pcap.gz; mv 0.pcap.gz ..",
    "gzip -c 0.pcap > ../copy; mv 0.pcap ..; mv ../copy 0.pcap.gz; mv 0.pcap.gz ..",
    "gzip -k 0.pcap; mv 0.pcap ..; rm 0.pcap.gz"])
def test_unlisted_file_with_only_the_name_of_a_collected_capture_is_a_gap(
        cluster, directory, hook_command):  # noqa: F811
    """An upload of later packets under that name gives the same events."""
    with open_collector(cluster, "--follow", directory) as follower:
        (directory / "0.pcap").write_bytes(make_capture(0))
        wait_for_counts(cluster, 100, 0)
        with block_listing(directory / "empty"):
            pass
        with pause_process(follower):
            subprocess.run(["sh", "-ec", hook_command], cwd=directory, check=True)
        (directory / "1.pcap").write_bytes(make_capture(10_000))
        wait_for_gap(cluster, 200, 999_900)


@pytest.mark.parametrize("hook_command", [
    "gzip 0.pcap", "rm 0.pcap", "gzip 0.pcap; mv 0.pcap.gz ..", "gzip 0.pcap; rm 0.pcap.gz",
    "xz 0.pcap; rm 0.pcap.xz", "mv 0.pcap old.pcap; gzip old.pcap"])
def test_cleanup_of_a_collected_capture_on_a_quiet_link_raises_no_alert(
        cluster, directory, hook_command):  # noqa: F811
    """The alert's threshold is 1 s, and the captures are 100 s apart."""
    with open_collector(cluster, "--follow", directory) as follower:
        (directory / "0.pcap").write_bytes(make_capture(0))
        wait_for_counts(cluster, 100, 0)
        with block_listing(directory / "empty"):
            pass
        with pause_process(follower):
            subprocess.run(["sh", "-ec", hook_command], cwd=directory, check=True)
        for number in (1, 2):
            (directory / f"{number}.pcap").write_bytes(make_capture(10_000 * number))
            wait_for_gap(cluster, 100 * number + 100, 0)


def test_capture_that_is_written_and_compressed_between_listings_raises_no_alert(
        cluster, directory):  # noqa: F811
    """As `tcpdump -G -z gzip` does on a quiet link, where it buffers all packets of a file."""
    with open_collector(cluster, "--follow", directory) as follower:
        for number in range(3):
            with open(directory / f"{number}.pcap", "wb") as file:
                with block_listing(directory / "empty"):
                    pass
                with pause_process(follower):
                    file.write(make_capture(10_000 * number))
                    file.close()
                    subprocess.run(["gzip", file.name], check=True)
            wait_for_gap(cluster, 100 * number + 100, 0)


def test_restart_within_a_capture_raises_no_alert(cluster, directory):  # noqa: F811
    with open(directory / "0.pcap", "wb", buffering=0) as file:
        file.write(make_capture(0))
        with open_collector(cluster, "--follow", directory):
            wait_for_counts(cluster, 100, 0)
        with open_collector(cluster, "--follow", directory):
            file.write(make_records(10_000, 10_100))
            wait_for_counts(cluster, 200, 0)
            file.close()
            (directory / "1.pcap").write_bytes(make_capture(10_000))
            wait_for_gap(cluster, 300, 0)


def test_archived_capture_with_the_stem_of_a_collected_one_is_stated(
        cluster, directory, tmp_path):  # noqa: F811
    """Nothing distinguishes it from a compressed copy, so it adds the minimum."""
    with open_collector(cluster, "--follow", directory) as follower:
        write_idle_file(directory / "0.pcap", make_capture(0))
        wait_for_counts(cluster, 100, 0)
        with pause_process(follower):
            (directory / "0.pcap.gz").write_bytes(gzip.compress(make_capture(1)))
            (directory / "0.pcap.gz").rename(tmp_path / "archived.pcap.gz")
            (directory / "0.pcap").unlink()
            write_idle_file(directory / "2.pcap", make_capture(2))
        assert wait_for_counts(cluster, 200, 0)["unobserved_seconds"] > 0


def test_partial_upload_beside_its_compressed_version_blocks_no_later_file(
        cluster, directory):  # noqa: F811
    """A packet after the cut has an earlier timestamp, so no comparison could prove the prefix."""
    records = [make_record(100 * index - (250 if index == 2000 else 0), index)
               for index in range(4000)]
    write_idle_file(directory / "0.pcap", FILE_HEADER + b"".join(records[:2000]))
    run_collect(cluster, directory)
    write_idle_file(directory / "0.pcap.gz", gzip.compress(FILE_HEADER + b"".join(records)))
    run_collect(cluster, directory)
    write_idle_file(directory / "1.pcap", make_capture(40))

    run_collect(cluster, directory)

    wait_for_counts(cluster, 4100, 0)


def test_running_capture_that_overlaps_a_pipe_loses_only_the_common_period(
        cluster, directory):  # noqa: F811
    start_time = int((time.time() - 1_700_000_000 - 10) * 10**6)

    def make_running_capture(indexes, delay):
        return FILE_HEADER + b"".join(
            make_record(start_time + 10_000 * index - delay, index) for index in indexes)

    with open_collector(cluster, "-") as collector:
        collector.communicate(make_running_capture(range(100), 0), timeout=TIMEOUT_SECONDS)
    with open_collector(cluster, "--follow", directory):
        (directory / "0.pcap").write_bytes(make_running_capture(range(50, 200), 3))
        wait_for_counts(cluster, 200, 1)


def test_refused_file_is_a_loss_while_it_keeps_growing(cluster, directory, tmp_path):  # noqa: F811
    (tmp_path / "first.pcap").write_bytes(FILE_HEADER + make_records(0, 5000))
    run_collect(cluster, tmp_path / "first.pcap")
    (tmp_path / "first.pcap").unlink()
    indexes = itertools.count(6000)
    with (open_collector(cluster, "--follow", directory),
          open(directory / "0.pcap", "wb", buffering=0) as file):
        file.write(FILE_HEADER + make_records(2000, 6000))

        def append_record_and_get_losses():
            file.write(make_record(100 * (index := next(indexes)), index))
            assert index < 7000, "the loss waits for the file to fill a read"
            return get_feed_status(cluster, 5000)["unknown_losses"]

        assert wait_until(append_record_and_get_losses) == 1

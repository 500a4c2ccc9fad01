"""Files that are rotated, renamed, compressed, rewritten and deleted around a collector."""

import contextlib
import gzip
import json
import os
import random
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest
from harness.collection import (
    open_collector, query_whole_feed, run_collect, wait_for_seen_packets)
from harness.processes import BINARY, TIMEOUT_SECONDS, run_trafmat, wait_until

FILE_HEADER = struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
EVICTING_FILE_COUNT = 4200
HORIZON_MESSAGE = "--overlap"


def make_record(microseconds, source):
    return struct.pack("<4I", 1_700_000_000 + microseconds // 10**6, microseconds % 10**6, 20,
                       20) + struct.pack(">BxH8xII", 0x45, 20, source, 1)


def make_records(begin, end):
    return b"".join(make_record(100 * index, index) for index in range(begin, end))


def make_capture(number):
    return FILE_HEADER + make_records(100 * number, 100 * number + 100)


def write_idle_file(path, content):
    hidden_path = path.with_name(".partial")
    hidden_path.write_bytes(content)
    os.utime(hidden_path, (1, 1))
    hidden_path.rename(path)


def get_feed_status(cluster, min_valid_count):
    status = cluster.api.get_status()["feeds"][0]
    return status if status.get("valid_packets", 0) >= min_valid_count else None


def wait_for_counts(cluster, valid_count, loss_count, lost_packet_count=0, unobserved_count=None):
    """With `unobserved_count`, expects the period of that many packets of make_records() as
    unobserved time. Each unobserved file boundary adds the period of one more."""
    status = wait_until(lambda: get_feed_status(cluster, valid_count))
    assert (status["valid_packets"], status["unknown_losses"]) == (valid_count, loss_count)
    assert status["lost_packets"] == lost_packet_count
    if unobserved_count is not None:
        assert 0 <= round(status["unobserved_seconds"] * 10**4) - unobserved_count < 10
    return status


def wait_for_gap(cluster, valid_count, missing_count):
    return wait_for_counts(cluster, valid_count, 0, unobserved_count=missing_count)


def write_evicted_captures(directory):
    """Writes more captures than the ledger has entries, of three packets each."""
    for number in range(EVICTING_FILE_COUNT):
        write_idle_file(directory / f"{number}.pcap",
                        FILE_HEADER + make_records(3 * number, 3 * number + 3))
    return 3 * EVICTING_FILE_COUNT


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1)


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "captures").mkdir()
    return tmp_path / "captures"


@pytest.mark.parametrize("seed, burst_size, run_size", [(1, 16, 8), (2, 100, 30), (3, 3, 200)])
def test_random_rotations_are_accepted_whole_and_once(
        cluster, directory, seed, burst_size, run_size):
    generator = random.Random(seed)
    count = 0
    for number in range(60):
        end = count + generator.randint(1, generator.choice([5, 100]))
        (directory / f"{number}.pcap").write_bytes(FILE_HEADER + b"".join(
            make_record(index // run_size, index // burst_size) for index in range(count, end)))
        count = end
    for expected in (count, 0):
        assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == expected


def make_pcapng_block(block_type, body):
    size = struct.pack("<I", len(body) + 12)
    return struct.pack("<I", block_type) + size + body + size


@pytest.mark.parametrize("seed, max_step", [(1, 4), (2, 8), (3, 40)])
def test_rotated_flood_of_two_interfaces_is_accepted_whole_and_once(
        cluster, directory, seed, max_step):
    generator = random.Random(seed)
    records, interface_times = [], [0, 0]
    for block_index in range(30):
        for _ in range(generator.randint(1000, 2000)):
            interface_times[block_index % 2] += generator.randint(1, max_step)
            packet = make_record(0, 1)[16:]
            time_words = divmod(1_700_000_000 * 10**6 + interface_times[block_index % 2], 2**32)
            records.append(make_pcapng_block(
                6, struct.pack("<5I", block_index % 2, *time_words, 20, 20) + packet))
    header = make_pcapng_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1)) + b"".join(
        make_pcapng_block(1, struct.pack("<HHIHH4sI", 101, 0, 0, 2, 4, name, 0))
        for name in (b"eth0", b"eth1"))
    paths = []
    for begin in range(0, len(records), 1100):
        paths.append(directory / f"{begin}.pcapng")
        paths[-1].write_bytes(header + b"".join(records[begin:begin + 1100]))
    for expected in (len(records), 0):
        assert json.loads(run_collect(cluster, *paths).stdout)["valid_packets"] == expected


def test_rewritten_file_is_one_loss_and_is_read_from_its_start(cluster, directory):
    (directory / "0.pcap").write_bytes(make_capture(0))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 100, 0)
        with open(directory / "0.pcap", "r+b") as file:
            file.write(FILE_HEADER + make_records(200, 500))
        wait_for_counts(cluster, 400, 1)


def test_files_keep_their_order_and_identity_during_an_outage(cluster, directory):
    for number in range(4):
        write_idle_file(directory / f"capture.{3 - number}", make_capture(number))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", "--format=json", directory,
                        first_message=b"retrying") as follower:
        (directory / "capture.1").unlink()
        write_idle_file(directory / "newest", make_capture(4))  # Can reuse the inode.
        for index in (3, 2, 0):
            (directory / f"capture.{index}").rename(directory / f"capture.{index + 1}")
        (directory / "newest").rename(directory / "capture.0")
        cluster.restart_node(0)
        wait_for_counts(cluster, 400, 1)
        follower.terminate()
        report = json.loads(follower.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert [entry["name"][-1] for entry in report["inputs"]] == ["4", "3", "1", "0"]


def test_file_without_packets_does_not_precede_the_backlog(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0))
    (directory / "1.pcap").write_bytes(FILE_HEADER)

    def touch_file_and_check_backlog():
        (directory / "1.pcap").touch()
        return cluster.api.get_status()["feeds"][0].get("valid_packets") == 100

    command = [BINARY, "collect", "--cluster", cluster.cluster_file, "--feed", "0"]
    with subprocess.Popen([*command, "--follow", directory]) as follower:
        try:
            wait_until(touch_file_and_check_backlog)
            with open(directory / "1.pcap", "ab") as file:
                file.write(make_records(100, 200))
            wait_for_counts(cluster, 200, 0)
        finally:
            follower.kill()


def test_incomplete_copy_beside_its_original_is_no_loss(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0))
    write_idle_file(directory / "0.pcap.gz", gzip.compress(make_capture(0))[:-100])
    write_idle_file(directory / "1.pcap", make_capture(1))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 200, 0)


def test_damaged_file_is_one_loss_after_renaming_and_compression(cluster, directory):
    content = make_capture(0) + b"\xFF" * 100
    for number, name in enumerate(["current.pcap", "0.pcap.gz"], 1):
        write_idle_file(directory / name, content if number == 1 else gzip.compress(content))
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
        with open_collector(cluster, "--follow", directory, first_message=b"warning"):
            wait_for_counts(cluster, 100 + 100 * number, 1)
        (directory / name).unlink()


@pytest.mark.parametrize("keeps_predecessor", [False, True])
@pytest.mark.parametrize("next_number", [1, 2])
def test_file_that_was_deleted_while_stopped_is_unobserved(
        cluster, directory, next_number, keeps_predecessor):
    for number, counts in [(0, (100, 0)), (next_number, (200, 100 * next_number - 100))]:
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
        with open_collector(cluster, "--follow", directory):
            wait_for_gap(cluster, *counts)
        if not keeps_predecessor:
            (directory / f"{number}.pcap").unlink()


def test_hdr_file_that_was_deleted_while_stopped_is_unobserved(cluster, directory):
    write_idle_file(directory / "0.hdr", make_hdr_file(0))
    with open_collector(cluster, "--follow", directory):
        wait_for_gap(cluster, 100, 0)
    stop_time = time.monotonic()
    for number in (1, 2):
        write_idle_file(directory / f"{number}.hdr", make_hdr_file(number))
        (directory / f"{number - 1}.hdr").unlink()
    downtime = time.monotonic() - stop_time

    with open_collector(cluster, "--follow", directory):
        assert wait_for_counts(cluster, 200, 0)["unobserved_seconds"] >= downtime


def test_renamed_and_compressed_hdr_file_counts_once(cluster, directory):
    content = b"".join(struct.pack("<IIB", index, 1, 0) for index in range(100))
    (directory / "current.hdr").write_bytes(content)
    run_collect(cluster, directory)
    (directory / "1.hdr.gz").write_bytes(gzip.compress(content))
    (directory / "current.hdr").unlink()
    assert json.loads(run_collect(cluster, directory).stdout)["resumed_packets"] == 100
    wait_for_seen_packets(cluster, 100)


def test_directory_of_more_captures_than_ledger_entries_counts_once(cluster, directory, tmp_path):
    packet_count = write_evicted_captures(directory)
    for expected in (packet_count, 0):
        assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == expected
    (tmp_path / "overlap.pcap").write_bytes(FILE_HEADER + make_records(1, 6))
    assert HORIZON_MESSAGE in run_collect(cluster, tmp_path / "overlap.pcap", check=False).stderr
    wait_for_counts(cluster, packet_count, 0)


def count_read_bytes(process):
    return int(Path(f"/proc/{process.pid}/io").read_text().split()[1])


def test_restarted_follower_does_not_read_collected_captures(cluster, directory):
    """It still finds the packet that 3.pcap has gained."""
    file_count, packet_count = 8, 200_000
    for number in range(file_count + 1):
        if number == file_count:
            run_collect(cluster, directory)
        write_idle_file(directory / f"{number}.pcap", FILE_HEADER + make_records(
            packet_count * number, packet_count * (number + 1) - (number == 3)))
    with open(directory / "3.pcap", "ab") as file:
        file.write(make_records(4 * packet_count - 1, 4 * packet_count))

    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_gap(cluster, (file_count + 1) * packet_count, 0)
        assert count_read_bytes(follower) < 6 * (directory / "0.pcap").stat().st_size


def test_follower_resumes_after_more_captures_than_ledger_entries(cluster, directory):
    packet_count = write_evicted_captures(directory)
    for new_count in (3, 6):
        write_idle_file(directory / f"new-{new_count}.pcap", FILE_HEADER + make_records(
            packet_count + new_count - 3, packet_count + new_count))
        with open_collector(cluster, "--follow", directory):
            wait_for_counts(cluster, packet_count + new_count, 0)


@pytest.mark.parametrize("error", [7200 * 10**6, 20 * 365 * 86400 * 10**6])
def test_clock_error_and_link_after_more_captures_than_ledger_entries(
        cluster, directory, tmp_path, error):
    for number in range(EVICTING_FILE_COUNT):
        records = [make_record(100 * index + (error if index == 4 else 0), index)
                   for index in range(3 * number, 3 * number + 3)]
        ((tmp_path if number in (2, 4190) else directory) / f"{number}.pcap").write_bytes(
            FILE_HEADER + b"".join(records))
    run_collect(cluster, directory)
    (directory / "4190.pcap").symlink_to(tmp_path / "4190.pcap")
    assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == 3
    (directory / "2.pcap").symlink_to(tmp_path / "2.pcap")
    assert HORIZON_MESSAGE in run_collect(cluster, directory, check=False).stderr


def test_compressed_copy_of_an_evicted_capture_is_no_loss(cluster, directory):
    count = write_evicted_captures(directory)
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, count, 0)
        compress_file(directory / "0.pcap")
        write_idle_file(directory / "new.pcap", FILE_HEADER + make_records(count, count + 3))
        wait_for_counts(cluster, count + 3, 0)


@pytest.mark.parametrize("recreates_directory", [False, True])
def test_gap_is_unobserved_after_an_older_capture_or_in_a_new_directory(
        cluster, directory, recreates_directory):
    for number in range(2):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 200, 0)
    (directory / "1.pcap").unlink()
    if recreates_directory:
        directory.rename(directory.with_name("old"))
        directory.mkdir()
    for number in (3, 5):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    with open_collector(cluster, "--follow", directory):
        wait_for_gap(cluster, 400, 200)


def test_deleted_files_without_new_packets_are_no_loss(cluster, directory):
    for number in range(3):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    run_collect(cluster, directory)
    write_idle_file(directory / "0.pcap.gz", gzip.compress(make_capture(0)))
    write_idle_file(directory / "3.pcap", make_capture(3))
    write_idle_file(directory / "4.pcap", make_capture(4))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying"):
        for name in ("0.pcap", "0.pcap.gz", "1.pcap", "3.pcap"):
            (directory / name).unlink()
        cluster.restart_node(0)
        wait_for_counts(cluster, 400, 1)


def test_deleted_file_without_packets_is_no_loss(cluster, directory):
    for number in range(3):
        write_idle_file(directory / f"{number}.pcap", FILE_HEADER)
    write_idle_file(directory / "3.pcap", make_capture(0))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying"):
        for number in range(3):
            (directory / f"{number}.pcap").unlink()
        cluster.restart_node(0)
        wait_for_counts(cluster, 100, 0)


def test_unreadable_copy_beside_its_original_does_not_stop_the_follower(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0))
    write_idle_file(directory / "0.pcap.gz", gzip.compress(make_capture(0)))
    (directory / "0.pcap.gz").chmod(0)
    # Root can read any file unless it drops these capabilities.
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    command = [*prefix, BINARY, "collect", "--cluster", cluster.cluster_file, "--feed", "0"]
    with subprocess.Popen([*command, "--follow", directory], stderr=subprocess.PIPE) as follower:
        try:
            wait_for_counts(cluster, 100, 0)
            (directory / "1.pcap").touch(0)
            assert b"1.pcap: Permission denied" in follower.communicate(timeout=TIMEOUT_SECONDS)[1]
        finally:
            follower.kill()


def test_file_within_the_period_of_its_neighbor_is_sent_unless_it_is_an_excerpt(cluster, directory):
    (directory / "0.pcap").write_bytes(make_capture(0))
    (directory / "1.pcap").write_bytes(FILE_HEADER + b"".join(
        make_record(100 * index, 1000 + index) for index in range(10, 50)))
    for expected in (140, 0):
        assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == expected
    (directory / "2.pcap").write_bytes(FILE_HEADER + make_records(20, 30))
    assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == 0
    wait_for_counts(cluster, 140, 0)


@pytest.mark.parametrize("rounding_error", [-1, 0, 1])
def test_excerpt_of_a_reordered_flood_adds_no_packets(cluster, directory, rounding_error):
    times = [10 * index + offset for index in range(1000) for offset in (1, 2, 0)]
    (directory / "0.pcap").write_bytes(FILE_HEADER + b"".join(
        make_record(microseconds, 2) for microseconds in times))
    run_collect(cluster, directory)
    (directory / "1.pcap").write_bytes(FILE_HEADER + b"".join(
        make_record(microseconds + rounding_error, 2) for microseconds in times[300:900]))
    result = run_collect(cluster, directory, check=False)
    assert "--overlap" in result.stderr if rounding_error else result.returncode == 0
    wait_for_counts(cluster, len(times), 0)


def test_newest_file_within_the_period_of_its_neighbor_is_sent_without_a_rotation(
        cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0))
    write_idle_file(directory / "1.pcap", FILE_HEADER + b"".join(
        make_record(100 * index, 1000 + index) for index in range(10, 50)))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 140, 0)


@contextlib.contextmanager
def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def compress_file(path):
    copy = path.with_name(path.name + ".gz")
    write_idle_file(copy, gzip.compress(path.read_bytes()))
    path.unlink()
    return copy


def test_file_deleted_between_two_listings_is_a_loss(cluster, directory, tmp_path):
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 100, 0)
        with pause_process(follower):
            write_idle_file(directory / "1.pcap", make_capture(1))
            for number in (2, 3, 4):
                (directory / f"{number}.pcap").write_bytes(make_capture(number))
            (directory / "1.pcap").unlink()
            (directory / "2.pcap").rename(tmp_path / "archived.pcap")
            compress_file(directory / "3.pcap").unlink()
        wait_until(lambda: cluster.api.get_status()["feeds"][0]["unknown_losses"] >= 3)
        write_idle_file(directory / "5.pcap", make_capture(5))
        wait_for_counts(cluster, 300, 3)


def test_renaming_and_compression_between_two_listings_are_no_loss(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 100, 0)
        with pause_process(follower):
            compress_file((directory / "0.pcap").rename(directory / "old.pcap")).unlink()
            for name, content in [("lock", b""), (".hidden", b"text")]:
                (directory / name).write_bytes(content)
                (directory / name).unlink()
            (directory / "new.pcap").write_bytes(make_capture(1))
            compress_file(directory / "new.pcap").rename(directory / "1.pcap.gz")
            write_idle_file(directory / "2.pcap", make_capture(2))
        wait_for_counts(cluster, 300, 0)


def test_temporary_file_that_is_renamed_between_two_listings_is_no_loss(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 100, 0)
        with pause_process(follower):
            for number, name in enumerate(["upload.tmp", "upload.tmp", ".upload"], 1):
                (directory / name).write_bytes(make_capture(number))
                (directory / name).rename(directory / f"{number}.pcap")
        wait_for_counts(cluster, 400, 0)


def test_follower_uses_one_inotify_instance(cluster, directory):
    """A user has 128 by default, and 64 followers must leave some for other programs."""
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 100, 0)
        with pause_process(follower):
            targets = [os.readlink(path) for path in Path(f"/proc/{follower.pid}/fd").iterdir()]
    assert targets.count("anon_inode:inotify") == 1


def test_writes_that_overflow_the_inotify_queue_are_no_loss(cluster, directory):
    event_count = int(Path("/proc/sys/fs/inotify/max_queued_events").read_text())
    write_idle_file(directory / "0.pcap", make_capture(0))
    with (open(directory / "0.pcap", "ab", buffering=0) as capture,
          open(directory / ".log", "wb", buffering=0) as log,
          open_collector(cluster, "--follow", directory) as follower):
        wait_for_counts(cluster, 100, 0)
        with pause_process(follower):
            for index in range(100, 100 + event_count):
                capture.write(make_records(index, index + 1))
                log.write(b".")
        wait_for_counts(cluster, 100 + event_count, 0)
        write_idle_file(directory / "1.pcap", make_capture(event_count))
        wait_for_counts(cluster, 200 + event_count, 0)


@pytest.mark.parametrize("reopens_file", [False, True])
def test_paused_upload_of_a_compressed_capture_is_no_loss(cluster, directory, reopens_file):
    content = gzip.compress(FILE_HEADER + make_records(100, 10_000))
    write_idle_file(directory / "0.pcap", make_capture(0))
    with (open_collector(cluster, "--follow", directory),
          open(directory / "1.pcap.gz", "wb", buffering=0) as file):
        file.write(content[:len(content) // 2])
        if reopens_file:
            file.close()
        else:
            write_idle_file(directory / "2.pcap", make_capture(100))
        time.sleep(3)
        with open(directory / "1.pcap.gz", "ab") as appended_file:
            appended_file.write(content[len(content) // 2:])
        if reopens_file:
            write_idle_file(directory / "2.pcap", make_capture(100))
        wait_for_counts(cluster, 10_100, 0)


@pytest.mark.parametrize("ending", ["successor", "deletion", "timeout"])
def test_abandoned_upload_of_a_compressed_capture_is_one_loss(cluster, directory, ending):
    path = directory / "1.pcap.gz"
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory):
        path.write_bytes(gzip.compress(make_capture(1))[:-100])
        time.sleep(2)
        if ending == "deletion":
            path.unlink()
        elif ending == "timeout":
            os.utime(path, (1, 1))
        else:
            write_idle_file(directory / "2.pcap", make_capture(2))
        wait_until(lambda: cluster.api.get_status()["feeds"][0].get("unknown_losses"))
        write_idle_file(directory / "3.pcap", make_capture(3))
        wait_for_counts(cluster, 300 if ending == "successor" else 200, 1)


def make_hdr_file(number):
    return b"".join(struct.pack("<IIB", index, 1, 0)
                    for index in range(100 * number, 100 * number + 100))


@pytest.mark.parametrize("suffix, is_truncated", [("pcap", False), ("pcap", True), ("hdr", True)])
def test_followed_preallocated_files_are_no_loss(cluster, directory, suffix, is_truncated):
    """Both files are allocated in advance, and the writer pauses within a record."""
    make_content = make_capture if suffix == "pcap" else make_hdr_file
    write_idle_file(directory / f"0.{suffix}", make_content(0))
    paths = [directory / f"{number}.{suffix}" for number in (1, 2)]
    for path in paths:
        write_idle_file(path, bytes(1 << 20))
    with open_collector(cluster, "--follow", directory):
        for number, path in enumerate(paths, 1):
            content = make_content(number)
            with open(path, "r+b", buffering=0) as file:
                file.write(content[:-5])
                wait_until(lambda: cluster.api.get_status()["feeds"][0].get("valid_packets", 0)
                           >= 100 * number + 98)
                time.sleep(1.5)
                file.write(content[-5:])
                if is_truncated:
                    file.truncate()
        write_idle_file(directory / f"3.{suffix}", make_content(3))
        wait_for_counts(cluster, 400, 0)
    assert query_whole_feed(cluster, 400)["unique_destinations"] == 1


def test_zeros_that_packets_follow_are_a_loss(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0) + bytes(1 << 20) + make_records(100, 101))
    write_idle_file(directory / "1.pcap", make_capture(2))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 200, 1)


def test_period_of_a_file_of_zeros_is_unobserved(cluster, directory):
    for number, content in enumerate([make_capture(0), bytes(1 << 20), make_capture(2)]):
        write_idle_file(directory / f"{number}.pcap", content)
    with open_collector(cluster, "--follow", directory):
        wait_for_gap(cluster, 200, 100)


def test_only_the_padding_of_a_hdr_file_is_refused(cluster, tmp_path):
    path = tmp_path / "0.hdr"
    content = make_hdr_file(0) + bytes(9 * 100_000) + make_hdr_file(1)
    path.write_bytes(content + bytes(9 * 100_000))

    for result in (run_trafmat("analyze", path, check=False),
                   run_collect(cluster, path, check=False)):
        assert result.returncode == 1 and "as a preallocated file" in result.stderr
        assert "only those zeros" in result.stderr
    wait_for_seen_packets(cluster, 100_200)

    path.write_bytes(content + bytes(9 * 63))
    assert json.loads(run_collect(cluster, path).stdout)["valid_packets"] == 63


def test_file_with_the_period_of_an_evicted_capture_is_refused(cluster, directory, tmp_path):
    count = write_evicted_captures(directory)
    (tmp_path / "other.pcap").write_bytes(FILE_HEADER + make_record(150, 9999))
    run_collect(cluster, directory)
    (directory / "0.pcap").rename(directory / "renamed.pcap")
    assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == 0

    write_idle_file(directory / "renamed.pcap", (directory / "renamed.pcap").read_bytes())
    assert HORIZON_MESSAGE in run_collect(cluster, directory, check=False).stderr
    (tmp_path / "other.pcap").rename(directory / "renamed.pcap")
    assert HORIZON_MESSAGE in run_collect(cluster, directory, check=False).stderr
    wait_for_counts(cluster, count, 0)


@pytest.mark.parametrize("command", [
    'gzip -f "$0"', 'gzip -c "$0" > "$0.gz" && rm "$0"',
    'gzip -c "$0" > .partial && mv .partial "$0.gz" && rm "$0"'])
def test_overwritten_files_of_a_compressed_ring_are_unobserved(cluster, directory, command):
    def write_ring_file(number):
        path = directory / f"ring{number % 2}"
        path.write_bytes(make_capture(number))
        subprocess.run(["sh", "-c", command, path], cwd=directory, check=True)

    for number in range(2):
        write_ring_file(number)
    write_idle_file(directory / "2.pcap", make_capture(2))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 300, 0)
        with pause_process(follower):
            for number in range(3, 9):
                write_ring_file(number)
        wait_for_gap(cluster, 500, 400)


def test_links_decompression_and_replaced_versions_are_no_loss(cluster, directory):
    write_idle_file(directory / "0.pcap", FILE_HEADER + make_records(0, 50))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 50, 0)
        with pause_process(follower):
            for end in (75, 100):
                write_idle_file(directory / "0.pcap", FILE_HEADER + make_records(0, end))
            for number in (1, 2):
                (directory / "upload").write_bytes(make_capture(number))
                os.link(directory / "upload", directory / f"{number}.pcap")
                (directory / "upload").unlink()
            compress_file(directory / "2.pcap")
            (directory / "3.pcap.gz").write_bytes(gzip.compress(make_capture(3)))
            subprocess.run(["gunzip", directory / "3.pcap.gz"], check=True)
            write_idle_file(directory / "4.pcap", make_capture(4))
        wait_for_counts(cluster, 500, 0)


@pytest.mark.parametrize("is_written", [False, True])
def test_file_deleted_after_its_successor_is_created_is_a_loss(cluster, directory, is_written):
    write_idle_file(directory / "0.pcap", make_capture(0))
    with (open_collector(cluster, "--follow", directory) as follower,
          contextlib.ExitStack() as stack):
        wait_for_counts(cluster, 100, 0)
        with pause_process(follower):
            (directory / "1.pcap").write_bytes(make_capture(1))
            file = stack.enter_context(open(directory / "2.pcap", "wb", buffering=0))
            (directory / "1.pcap").unlink()
            if is_written:
                file.write(make_capture(2))
            write_idle_file(directory / "3.pcap", make_capture(3))
        wait_for_counts(cluster, 300 if is_written else 200, 1,
                        unobserved_count=100 if is_written else 200)


def has_open_file(process, path):
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # The descriptor was closed meanwhile.
            if descriptor.samefile(path):
                return True
    return False


@pytest.mark.parametrize(
    "ending", ["deletion", "compression", "truncation", "truncation_after_close"])
def test_packets_appended_to_an_earlier_file_during_an_outage_are_sent(cluster, directory, ending):
    path = directory / "0.pcap"
    write_idle_file(path, make_capture(0))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 100, 0)
        cluster.kill_node(0)
        with open(path, "ab", buffering=0) as file:
            file.write(make_records(100, 200))
            write_idle_file(directory / "1.pcap", make_capture(3))
            wait_until(lambda: not has_open_file(follower, path))
            file.write(make_records(200, 300))
            wait_until(lambda: has_open_file(follower, path))
            if ending != "truncation":
                file.close()
            time.sleep(1)
            if ending == "truncation":
                file.truncate(0)
            elif ending == "truncation_after_close":
                wait_until(lambda: not has_open_file(follower, path))
                path.write_bytes(b"")
            else:
                (compress_file(path) if ending == "compression" else path).unlink()
            cluster.restart_node(0)
            if ending == "truncation":  # The open writer can have appended directly before it.
                wait_until(lambda: cluster.api.get_status()["feeds"][0].get("unknown_losses"))
            wait_for_counts(cluster, 400, int(ending == "truncation"))


def test_file_without_packets_is_no_copy_of_a_deleted_one(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0))
    write_idle_file(directory / "1.pcap.gz", gzip.compress(make_capture(1)))
    write_idle_file(directory / "2.pcap", make_capture(2))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying"):
        write_idle_file(directory / "1.pcap", FILE_HEADER)
        (directory / "1.pcap.gz").unlink()
        cluster.restart_node(0)
        wait_for_counts(cluster, 200, 1)


def test_evicted_capture_that_is_renamed_while_followed_is_skipped_after_a_restart(
        cluster, directory):
    count = write_evicted_captures(directory)
    with open(directory / "current.pcap", "wb", buffering=0) as file:
        file.write(FILE_HEADER + make_records(count, count + 10))
        with open_collector(cluster, "--follow", directory):
            wait_for_counts(cluster, count + 10, 0)
            (directory / "0.pcap").rename(directory / "renamed.pcap")
            (directory / "5.pcap").unlink()
            for index in range(count + 10, count + 15):
                time.sleep(0.3)  # Includes a listing.
                file.write(make_records(index, index + 1))
                wait_for_counts(cluster, index + 1, 0)

    assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == 0


@pytest.mark.parametrize("next_seconds", [130, 600])
def test_restart_states_the_time_between_two_captures(cluster, directory, next_seconds):
    def write_packet(seconds):
        write_idle_file(directory / f"{seconds}.pcap",
                        FILE_HEADER + make_record(seconds * 10**6, seconds))

    for seconds in (0, 60):
        write_packet(seconds)
    run_collect(cluster, directory)
    (directory / "60.pcap").unlink()
    write_packet(next_seconds)
    with open_collector(cluster, "--follow", directory):
        assert wait_for_counts(cluster, 3, 0)["unobserved_seconds"] == next_seconds - 60


@pytest.mark.parametrize("change", ["compression", "incomplete_copy", "deletion"])
def test_directory_is_collected_beside_a_compressor(cluster, directory, change):
    for number in range(3):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    if change == "incomplete_copy":
        (directory / "1.pcap.gz").write_bytes(gzip.compress(make_capture(1))[:-100])
    cluster.kill_node(0)
    with open_collector(cluster, directory, first_message=b"retrying") as collector:
        if change == "compression":
            compress_file(directory / "1.pcap")
        elif change == "deletion":  # The compressed file is another capture with that name.
            write_idle_file(directory / "1.pcap.gz", gzip.compress(make_capture(5)))
            (directory / "1.pcap").unlink()
        cluster.restart_node(0)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    assert collector.returncode == (1 if change == "deletion" else 0), messages
    assert (b"1.pcap: No such file" in messages) == (change == "deletion")
    wait_for_counts(cluster, 100 if change == "deletion" else 300, 0)


def test_packets_that_overwrite_a_short_padding_are_no_loss(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0) + bytes(len(make_records(100, 200))))
    with open_collector(cluster, "--follow", directory):
        wait_until(lambda: get_feed_status(cluster, 99))
        with open(directory / "0.pcap", "r+b") as file:
            file.write(FILE_HEADER + make_records(0, 200))
        write_idle_file(directory / "1.pcap", make_capture(2))
        wait_for_counts(cluster, 300, 0)


@pytest.mark.parametrize("missing_bytes", [2, 10, 20, 24, 30])
def test_padding_does_not_complete_a_record(cluster, directory, missing_bytes):
    write_idle_file(directory / "0.pcap", make_capture(0)[:-missing_bytes] + bytes(1 << 20))
    write_idle_file(directory / "1.pcap", make_capture(1))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 199, 0)
        assert wait_for_seen_packets(cluster, 199)["valid_packets"] == 199


def test_successor_without_packets_does_not_end_a_preallocated_file(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0)[:-2] + bytes(1 << 20))
    with open_collector(cluster, "--follow", directory):
        wait_until(lambda: get_feed_status(cluster, 99))
        write_idle_file(directory / "1.pcap", FILE_HEADER + bytes(1 << 20))
        time.sleep(1.5)
        for number, content in enumerate([FILE_HEADER + make_records(0, 200), make_capture(2)]):
            with open(directory / f"{number}.pcap", "r+b") as file:
                file.write(content)
        wait_for_counts(cluster, 300, 0)


@pytest.mark.parametrize("added_count", [0, 10, 100])
def test_padding_that_changes_after_it_was_read_is_no_loss(cluster, directory, added_count):
    write_idle_file(directory / "0.pcap", make_capture(0) + bytes(760))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 100, 0)
        with open(directory / "0.pcap", "r+b") as file:
            file.write(FILE_HEADER + make_records(0, 100 + added_count))
            file.truncate()
        write_idle_file(directory / "1.pcap", make_capture(2))
        wait_for_counts(cluster, 200 + added_count, 0)


@pytest.mark.parametrize("is_written", [False, True])
def test_deleted_preallocated_file_is_a_loss_if_it_was_written(cluster, directory, is_written):
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory) as collector:
        write_idle_file(directory / "1.pcap", bytes(1 << 20))
        wait_for_counts(cluster, 100, 0)
        time.sleep(1.5)
        collector.send_signal(signal.SIGSTOP)
        os.waitpid(collector.pid, os.WUNTRACED)
        with open(directory / "1.pcap", "r+b") as file:
            file.write(make_capture(1) if is_written else b"")
        (directory / "1.pcap").unlink()
        write_idle_file(directory / "2.pcap", make_capture(2))
        collector.send_signal(signal.SIGCONT)
        wait_until(lambda: get_feed_status(cluster, 200))
        write_idle_file(directory / "3.pcap", make_capture(3))
        wait_for_counts(cluster, 300, int(is_written))


@pytest.mark.parametrize("name, age_seconds", [("1.pcap.gz.part", 0), ("1.pcap.gz", 60)])
def test_upload_that_began_before_the_follower_is_no_loss(cluster, directory, name, age_seconds):
    content = gzip.compress(FILE_HEADER + make_records(100, 10_000))
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open(directory / name, "wb", buffering=0) as file:
        file.write(content[:len(content) // 2])
        os.utime(directory / name, (time.time() - age_seconds,) * 2)
        # open_collector() waits for a message that only a growing file causes.
        with subprocess.Popen([BINARY, "collect", "--cluster", cluster.cluster_file, "--feed=0",
                               "--follow", directory]) as collector:
            try:
                wait_for_counts(cluster, 100, 0)
                time.sleep(2)
                file.write(content[len(content) // 2:])
                file.close()
                (directory / name).rename(directory / "1.pcap.gz")
                wait_for_counts(cluster, 10_000, 0)
            finally:
                collector.kill()


@pytest.mark.parametrize("change", ["compression", "rename"])
def test_change_of_an_evicted_capture_is_recorded_without_a_further_packet(
        cluster, directory, change):
    count = write_evicted_captures(directory)
    with open_collector(cluster, "--follow", directory):
        unobserved_seconds = wait_for_counts(cluster, count, 0)["unobserved_seconds"]
        if change == "compression":
            compress_file(directory / "0.pcap")
        else:
            (directory / "0.pcap").rename(directory / "renamed.pcap")
        wait_until(lambda: get_feed_status(cluster, count)["unobserved_seconds"]
                   > unobserved_seconds + (1.5e-6 if change == "compression" else 0))

    assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == 0


def test_refused_file_below_the_watermark_can_be_appended(cluster, directory):
    count = write_evicted_captures(directory)
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, count, 0)
        write_idle_file(directory / "other.pcap", FILE_HEADER + make_record(150, 9999))
        wait_until(lambda: get_feed_status(cluster, count)["unknown_losses"])
        time.sleep(0.5)  # Includes a listing.
        write_idle_file(directory / "new.pcap", FILE_HEADER + make_records(count, count + 1))
        wait_for_counts(cluster, count + 1, 1)

    for expected in (1, 0):
        result = run_collect(cluster, "--overlap=append", directory / "other.pcap")
        assert json.loads(result.stdout)["valid_packets"] == expected


def test_watermark_does_not_apply_to_another_directory_with_the_same_path(
        cluster, directory, tmp_path):
    (tmp_path / "staging").mkdir()
    (tmp_path / "staging" / "other.pcap").write_bytes(FILE_HEADER + make_record(150, 9999))
    write_evicted_captures(directory)
    run_collect(cluster, directory)
    directory.rename(tmp_path / "old")
    (tmp_path / "staging").rename(directory)

    assert HORIZON_MESSAGE in run_collect(cluster, directory, check=False).stderr

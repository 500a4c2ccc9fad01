"""The losses that a stopped follower states for deleted files, and those of the next run."""

import contextlib
import gzip
import os
import signal
from pathlib import Path

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.collector_files.test_directory_listings import block_listing
from system.collector_files.test_repeated_inputs import make_hdr_records
from system.collector_files.test_replaced_files import wait_for_listing
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, get_feed_status, make_capture, make_records, wait_for_counts,
    write_idle_file)
from system.sampling.test_sample_rotations import make_sflow_datagrams
from system.sampling.test_sampled_captures import write_capture


def write_packets(path, begin, end):
    if path.suffix == ".sflow":
        content = write_capture(path, make_sflow_datagrams(range(begin, end)), begin).read_bytes()
    elif path.suffix == ".hdr":
        content = make_hdr_records(begin, end)
    else:
        content = FILE_HEADER + make_records(begin, end)
    write_idle_file(path, gzip.compress(content) if path.suffix == ".gz" else content)


def request_stop(process):
    """Returns once the main thread of `process` has handled SIGTERM and blocks again."""
    process.terminate()
    path = Path(f"/proc/{process.pid}/status")
    for line in ("ShdPnd:\t" + 16 * "0", "State:\tS"):
        wait_until(lambda: process.poll() is not None or line in path.read_text())


def stop_follower_after_deletion(
        cluster, directory, names, *options,  # noqa: F811
        truncates_files=False, compresses_files=False):
    """The files `names` are deleted while a file without packets waits for the paused node."""
    is_hdr = names[0].endswith(".hdr")
    first_path = directory / ("0.hdr" if is_hdr else "0.pcap")
    write_idle_file(first_path, b"\1" if is_hdr else FILE_HEADER)
    os.kill(cluster.nodes[0]["pid"], signal.SIGSTOP)
    with open_collector(cluster, *options, "--follow", directory, first_message=None) as follower:
        try:
            wait_for_listing(directory)
            for name in names:
                if truncates_files:
                    os.truncate(directory / name, 0)
                if compresses_files:
                    original = directory / name
                    name += ".gz"
                    write_idle_file(directory / name, gzip.compress(original.read_bytes()))
                    original.unlink()
                    wait_for_listing(directory)
                (directory / name).unlink()
            request_stop(follower)
        finally:
            os.kill(cluster.nodes[0]["pid"], signal.SIGCONT)
        assert follower.wait(TIMEOUT_SECONDS) == 0, follower.stderr.read()
    first_path.unlink()


@pytest.mark.parametrize("unread_count", [0, 1])
@pytest.mark.parametrize("suffix, collects_directory", [
    ("pcap", True), ("pcap", False), ("pcap.gz", True), ("hdr", True), ("sflow", True)])
def test_deleted_last_file_of_an_earlier_run_is_stated_at_a_stop_only_if_it_has_grown(
        cluster, directory, suffix, collects_directory, unread_count):  # noqa: F811
    options = ["--input-format=sflow"] if suffix == "sflow" else []
    paths = [directory / f"{number}.{suffix}" for number in (1, 2, 3)]
    write_packets(paths[0], 100, 200)
    write_packets(paths[1], 200, 300)
    run_collect(cluster, *options, *([directory] if collects_directory else paths[:2]))
    if unread_count:
        write_packets(paths[2], 200, 300 + unread_count)
        paths[1].write_bytes(paths[2].read_bytes())
        paths[2].unlink()

    stop_follower_after_deletion(cluster, directory, [path.name for path in paths[:2]], *options)

    write_packets(paths[2], 300, 400)
    run_collect(cluster, *options, paths[2])
    status = wait_until(lambda: get_feed_status(cluster, 300))
    assert status["valid_packets"] == 300 and status["unknown_losses"] <= unread_count
    assert (status["unknown_losses"] + status["unobserved_seconds"] > 0) == bool(unread_count)


def test_loss_that_is_stated_at_a_stop_counts_once(cluster, directory):  # noqa: F811
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 100, 0)
        with block_listing(directory / "empty"):
            write_idle_file(directory / "1.pcap", make_capture(1))
            for number in (0, 1):
                (directory / f"{number}.pcap").unlink()
            follower.terminate()
        assert follower.wait(TIMEOUT_SECONDS) == 0

    write_idle_file(directory / "2.pcap", make_capture(2))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 200, 1)


@pytest.mark.parametrize("deletes_next_file", [False, True])
def test_gap_after_stated_losses_includes_a_file_that_is_deleted_later(
        cluster, directory, deletes_next_file):  # noqa: F811
    write_idle_file(directory / "1.pcap", make_capture(1))
    run_collect(cluster, directory)
    for number in (2, 3, 4, 5):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    stop_follower_after_deletion(cluster, directory, ["1.pcap", "2.pcap", "3.pcap"])
    if deletes_next_file:
        (directory / "4.pcap").unlink()

    with open_collector(cluster, "--follow", directory):
        valid_count, missing_count = (200, 300) if deletes_next_file else (300, 200)
        wait_for_counts(cluster, valid_count, 2, unobserved_count=missing_count)


def test_loss_that_is_stated_at_a_stop_hides_no_later_gap(cluster, directory):  # noqa: F811
    write_idle_file(directory / "1.pcap", make_capture(1))
    stop_follower_after_deletion(cluster, directory, ["1.pcap"])
    write_idle_file(directory / "2.pcap", make_capture(2))
    run_collect(cluster, directory)
    (directory / "2.pcap").unlink()

    write_idle_file(directory / "4.pcap", make_capture(4))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 200, 1, unobserved_count=100)


def count_open_bytes(process, paths):
    """Returns the total size of the files `paths` that `process` has open, even if deleted."""
    sizes = {}
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sizes[os.readlink(descriptor).removesuffix(" (deleted)")] = descriptor.stat().st_size
    return sum(sizes.get(str(path.resolve()), 0) for path in paths)


def test_deleted_files_retain_no_disk_space_during_an_outage(cluster, directory):  # noqa: F811
    write_packets(directory / "0.pcap", 0, 100)
    paths = [directory / f"{number}.pcap" for number in range(1, 13)]
    for number, path in enumerate(paths, 1):
        records = make_records(100 * number, 100 * number + 100)
        write_idle_file(path, FILE_HEADER + records * (5 * 2**20 // len(records)))
    cluster.kill_node(0)

    with open_collector(cluster, "--follow", directory, first_message=None) as follower:
        wait_for_listing(directory)
        for path in paths:
            path.unlink()

        wait_for_listing(directory)
        assert count_open_bytes(follower, paths) == 0
        assert follower.poll() is None


def test_loss_that_is_stated_before_an_earlier_file_counts_once(cluster, directory):  # noqa: F811
    for number in (1, 2):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    stop_follower_after_deletion(cluster, directory, ["2.pcap"])
    run_collect(cluster, directory)
    (directory / "1.pcap").unlink()

    write_idle_file(directory / "3.pcap", make_capture(3))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 200, 1)


@pytest.mark.parametrize("cleanup_option", ["truncates_files", "compresses_files"])
def test_emptied_last_file_of_an_earlier_run_is_no_loss(
        cluster, directory, cleanup_option):  # noqa: F811
    write_idle_file(directory / "1.pcap", make_capture(1))
    run_collect(cluster, directory)

    stop_follower_after_deletion(cluster, directory, ["1.pcap"], **{cleanup_option: True})

    write_idle_file(directory / "2.pcap", make_capture(2))
    run_collect(cluster, directory / "2.pcap")
    wait_for_counts(cluster, 200, 0, unobserved_count=0)

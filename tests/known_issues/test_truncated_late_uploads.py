"""An upload that ends within its packet 30 of 100, and arrives after the next file."""

import gzip
import subprocess

import pytest
from harness.collection import open_collector
from harness.processes import TIMEOUT_SECONDS
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import stop_collector, wait_for_feed_counts
from system.collector_files.test_replaced_files import wait_for_listing
from system.collector_files.test_rotated_files import FILE_HEADER, write_idle_file
from system.collector_streams.test_repeated_handover_packets import make_records

UPLOAD_SIZE = len(FILE_HEADER) + 36 * 30 + 20
FILE_MICROSECONDS = 3600 * 10**6
OLD_START = 1_700_000_000 * 10**6


def make_capture(start, number):
    """Its 100 packets take 10 ms, at the start of hour `number`."""
    return FILE_HEADER + make_records(
        range(100 * number, 100 * number + 100), start + number * FILE_MICROSECONDS)


def check_loss_after_restart(cluster, directory, start):
    """File 2 continues file 1 directly. A stop states each upload that still lacks its end."""
    with open_collector(cluster, "--format=json", "--follow", directory) as follower:
        wait_for_feed_counts(cluster, 130)
        wait_for_listing(directory, 3)
        write_idle_file(directory / "2.pcap",
                        FILE_HEADER + make_records(range(200, 300), start + FILE_MICROSECONDS))
        wait_for_feed_counts(cluster, 230)
        counts = stop_collector(cluster, follower)
    assert counts["valid_packets"] == 230
    check_promise(counts["unknown_losses"] or counts["unobserved_seconds"] >= 0.007, counts)


@expect_failure("the ledger does not record that a file has ended within a record")
@pytest.mark.parametrize("name, is_deleted", [("0.pcap", True), ("0.pcap.gz", False)],
                         ids=["deleted", "compressed"])
def test_truncated_late_upload_is_a_loss_after_a_crash(cluster, directory, name, is_deleted):
    content = make_capture(OLD_START, 0)[:UPLOAD_SIZE]
    # While the upload is open, the first follower waits an hour for its rest.
    with (open(directory / name, "wb", buffering=0) as file,
          open_collector(cluster, "--follow", directory)):
        write_idle_file(directory / "1.pcap", make_capture(OLD_START, 1))
        wait_for_feed_counts(cluster, 100)
        file.write(gzip.compress(content) if name.endswith(".gz") else content)
        wait_for_feed_counts(cluster, 130)
    if is_deleted:
        (directory / name).unlink()

    check_loss_after_restart(cluster, directory, OLD_START)


@expect_failure("a file that is created at the time of its first packet is taken for a local one")
def test_truncated_late_upload_from_a_host_whose_clock_is_ahead_is_a_loss(cluster, directory):
    """The capture host's clock is ahead by the upload's delay. No follower runs at the upload."""
    upload_path = directory.parent / "0.pcap"
    upload_path.touch()
    if subprocess.check_output(["stat", "--format=%W", upload_path]) == b"0\n":
        pytest.skip("needs birth times")
    start = upload_path.stat().st_mtime_ns // 1000
    with open_collector(cluster, "--follow", directory) as follower:
        write_idle_file(directory / "1.pcap", make_capture(start, 1))
        wait_for_feed_counts(cluster, 100)
        follower.terminate()
        assert follower.wait(TIMEOUT_SECONDS) == 0
    upload_path.write_bytes(make_capture(start, 0)[:UPLOAD_SIZE])
    upload_path.rename(directory / "0.pcap")

    check_loss_after_restart(cluster, directory, start)


@expect_failure("its times equal those of a local capture after a small clock step", strict=False)
def test_truncated_late_upload_over_a_new_file_without_packets_is_a_loss(cluster, directory):
    """The result depends on birth times."""
    (directory / "ring0").write_bytes(FILE_HEADER)
    start = (directory / "ring0").stat().st_ctime_ns // 1000
    with open_collector(cluster, "--follow", directory):
        write_idle_file(directory / "ring1", FILE_HEADER + make_records(range(200, 300), start))
        wait_for_feed_counts(cluster, 100)
    (directory / "ring0").write_bytes((FILE_HEADER + make_records(range(100), start))[:UPLOAD_SIZE])

    with open_collector(cluster, "--format=json", "--follow", directory) as follower:
        wait_for_feed_counts(cluster, 130)
        wait_for_listing(directory, 15)  # Exceeds the idle timeout.
        counts = stop_collector(cluster, follower)

    check_promise(counts["unknown_losses"], counts)

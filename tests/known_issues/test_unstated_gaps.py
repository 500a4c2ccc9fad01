"""Periods whose packets a feed lacks, without a loss or enough unobserved time for an alert."""

import os
import re
import select
import shutil
import signal
import subprocess
import time

import pytest
from harness.collection import open_collector, write_input
from harness.processes import TIMEOUT_SECONDS, suspend_process, wait_until
from harness.streams import HDR_PIPE, collect_pipe, interface, make_hdr_content  # noqa: F401
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import wait_for_feed_counts
from system.collector_files.test_replaced_files import wait_for_listing
from system.collector_files.test_rotated_files import make_capture, pause_process, write_idle_file
from system.collector_files.test_unproven_continuity import make_current_capture
from system.sampling.test_sample_and_segment_counts import analyze_file

GAP_SECONDS = 1.2  # The console and the alert ignore up to 1 s of unobserved time.


def check_stated_gap(cluster, valid_count, min_seconds):
    counts = wait_for_feed_counts(cluster, valid_count)
    assert counts["valid_packets"] == valid_count
    check_promise(counts["unknown_losses"] or counts["unobserved_seconds"] > min_seconds, counts)


@expect_failure("its events equal those of a rotation by a timer", strict=False)
def test_restart_of_the_capture_program_within_15_milliseconds_is_unobserved(cluster, directory):
    """A host that delays the restart or the follower shows the gap."""
    with open_collector(cluster, "--follow", directory):
        with open(directory / "0.pcap", "wb", buffering=0) as file:
            file.write(make_current_capture())
            wait_for_feed_counts(cluster, 1)
            wait_for_listing(directory, 3)
        time.sleep(0.002)  # No program captures.
        (directory / "1.pcap").write_bytes(make_current_capture())

        check_stated_gap(cluster, 2, 0)


@expect_failure("a .hdr file has no timestamp that shows the gap", strict=False)
def test_restart_of_a_hdr_writer_during_a_pause_of_the_follower_is_unobserved(cluster, directory):
    """The result may depend on the step of a listing at which the pause begins."""
    with (open_collector(cluster, "--follow", directory) as follower,
          open(directory / "0.hdr", "wb", buffering=0) as file):
        file.write(make_hdr_content(100))
        wait_for_feed_counts(cluster, 100)
        wait_for_listing(directory, 3)
        with pause_process(follower):
            file.close()
            time.sleep(GAP_SECONDS)  # No program captures.
            (directory / "1.hdr").write_bytes(make_hdr_content(100))

        check_stated_gap(cluster, 200, 0)


@expect_failure("nothing shows that the unobserved time had packets")
def test_file_that_is_deleted_while_no_follower_runs_raises_an_alert(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_feed_counts(cluster, 100)
        follower.terminate()
        assert follower.wait(TIMEOUT_SECONDS) == 0
    for number in (1, 2):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    (directory / "1.pcap").unlink()

    with open_collector(cluster, "--follow", directory):
        check_stated_gap(cluster, 200, 1)


@expect_failure("the writer of a .hdr pipe is taken to wait")
def test_full_hdr_pipe_is_unobserved(cluster):
    """The writer drops what does not fit. Each write is smaller than PIPE_BUF."""
    with open_collector(cluster, *HDR_PIPE) as collector:
        write_input(collector, make_hdr_content(packet_count := 400))
        wait_for_feed_counts(cluster, packet_count)
        with pause_process(collector):
            while select.select([], [collector.stdin], [], 0)[1]:
                os.write(collector.stdin.fileno(), make_hdr_content(400))
                packet_count += 400
            time.sleep(GAP_SECONDS)
        _, messages = collector.communicate(make_hdr_content(1), TIMEOUT_SECONDS)
    assert collector.returncode == 0, messages

    check_stated_gap(cluster, packet_count + 1, 1)


@expect_failure("a .hdr pipe that reaches its end is taken for a complete file")
def test_time_after_the_exit_of_a_hdr_writer_is_unobserved(cluster):
    with open_collector(cluster, *HDR_PIPE) as collector:
        for packet_count in (100, 200):
            write_input(collector, make_hdr_content(100))
            wait_for_feed_counts(cluster, packet_count)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0, messages
    time.sleep(GAP_SECONDS)  # No program captures.

    collect_pipe(cluster, make_hdr_content(100), HDR_PIPE[0])

    check_stated_gap(cluster, 300, 1)


@pytest.mark.skipif(shutil.which("dumpcap") is None, reason="needs dumpcap")
@expect_failure("dumpcap 4.0 writes no statistics block in ring mode", strict=False)
def test_drops_of_dumpcap_in_ring_mode_are_stated(interface, directory):  # noqa: F811
    """The result depends on the version of dumpcap."""
    name, send_packets = interface
    packet_count = 50_000  # Exceeds a buffer of 1 MiB.
    with subprocess.Popen(
            ["dumpcap", "-i", name, "-B", "1", "-b", "filesize:100000", "-w",
             directory / "0.pcapng"], stderr=subprocess.PIPE) as dumpcap:
        try:
            assert any(line.startswith(b"File:") for line in dumpcap.stderr)
            suspend_process(dumpcap.pid)
            send_packets(packet_count)
            dumpcap.send_signal(signal.SIGCONT)
            wait_until(lambda: sum(path.stat().st_size for path in directory.iterdir()) > 10_000)
            dumpcap.terminate()
            _, messages = dumpcap.communicate(timeout=TIMEOUT_SECONDS)
        finally:
            dumpcap.kill()
    assert re.search(rb"received/dropped .*: \d+/[1-9]", messages), messages

    report = analyze_file(directory)

    assert 0 < report["valid_packets"] < packet_count
    check_promise(report.get("lost_packets") or report.get("unknown_losses"), report)

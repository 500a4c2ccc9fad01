"""Collectors of a pipe that crash."""

import json
import signal
import time

from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.test_input_recognition import wait_for_loss_count
from system.test_collector_faults import PCAP_HEADER, make_capture
from system.test_spool_recovery import HDR_PIPE, HEADER, spool_headers


@expect_failure("a .hdr pipe does not show whether its successor repeats the missing headers")
def test_crash_on_a_hdr_pipe_is_a_loss(cluster):
    with open_collector(cluster, *HDR_PIPE) as collector:
        write_input(collector, HEADER * 100)
        wait_for_seen_packets(cluster, 100)
        cluster.kill_node(0)
        write_input(collector, HEADER * 100)
    cluster.restart_node(0)

    with open_collector(cluster, *HDR_PIPE) as collector:
        collector.communicate(HEADER * 100, timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 200) > 0, "no loss is stated")


@expect_failure("a .hdr pipe does not show whether its successor repeats the missing headers")
def test_fenced_hdr_pipe_is_a_loss(cluster):
    with open_collector(cluster, *HDR_PIPE) as collector:
        run_collect(cluster, *HDR_PIPE, input="")
        write_input(collector, HEADER * 100)
        assert collector.wait(TIMEOUT_SECONDS) == 1

    run_collect(cluster, *HDR_PIPE, input=HEADER.decode() * 100)

    check_promise(wait_for_loss_count(cluster, 100) > 0, "no loss is stated")


@expect_failure("without a spool, only a committed frame records a running capture")
def test_crash_before_the_first_acknowledgement_is_a_loss(cluster):
    start_seconds = int(time.time()) + 3600  # Recent timestamps identify a running capture.
    cluster.kill_node(0)
    with open_collector(cluster, "-", first_message=b"retrying") as collector:
        write_input(collector, make_capture(start_seconds, 100))
    cluster.restart_node(0)

    with open_collector(cluster, "-") as collector:
        collector.communicate(make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 100) > 0, "no loss is stated")


@expect_failure("equal headers of a pipe can be different packets")
def test_pipe_that_is_repeated_after_it_was_spooled_counts_once(cluster, tmp_path):
    options = ["--spool-dir", tmp_path / "spool", *HDR_PIPE]
    content = HEADER.decode() * 100
    spool_headers(cluster, tmp_path / "spool", 100)

    report = json.loads(run_collect(cluster, *options, input=content).stdout)

    check_promise(report["next_sequence"] == 100, report)


@expect_failure("frames do not show which of their packets another collector has captured too")
def test_spool_of_a_replaced_collector_adds_no_duplicate(cluster, tmp_path):
    start_seconds = int(time.time()) + 3600
    options, content = ["--spool-dir", tmp_path / "spool"], make_capture(start_seconds + 1, 100)
    with open_collector(cluster, *options, "-") as older:
        write_input(older, make_capture(start_seconds, 100))
        assert any(line.startswith(b"100 packets acknowledged") for line in older.stderr)
        cluster.kill_node(0)
        with open_collector(cluster, "-", first_message=b"retrying") as newer:
            write_input(older, content.removeprefix(PCAP_HEADER))
            wait_until(lambda: list((tmp_path / "spool").glob("*[!0].group")))
            older.send_signal(signal.SIGSTOP)
            cluster.restart_node(0)
            newer.communicate(content, timeout=TIMEOUT_SECONDS)

    report = json.loads(run_collect(cluster, *options, *HDR_PIPE, input="").stdout)

    check_promise(report["recovered_packets"] == 0, report)

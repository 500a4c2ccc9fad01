"""Gaps that a named file, a late clock, an earlier input or a link without carrier could hide."""

import os
import select
import subprocess
import time

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.streams import (
    HDR_PIPE, PCAP_HEADER, collect_pipe, get_unobserved_seconds, make_capture, make_hdr_content,
    make_ip_packet, make_records, wait_for_totals)
from system.collector_streams.test_collector_handovers import cluster  # noqa: F401
from system.collector_streams.test_delayed_paths import make_record


@pytest.mark.parametrize("name", ["between.pcap", "unrelated.hdr"])
def test_named_file_does_not_hide_the_gap_between_two_pipes(cluster, tmp_path, name):  # noqa: F811
    seconds = int(time.time()) - 20
    collect_pipe(cluster, make_capture(seconds, 1))
    (tmp_path / name).write_bytes(
        make_hdr_content(1) if name.endswith(".hdr") else make_capture(seconds + 9, 1))
    run_collect(cluster, tmp_path / name)

    collect_pipe(cluster, make_capture(seconds + 3600, 1))

    assert wait_for_totals(cluster, 3) == [3, 0, 0]
    assert get_unobserved_seconds(cluster) == 3600


def test_gaps_after_a_stopped_and_two_crashed_pipes_are_stated_once(cluster):  # noqa: F811
    """Each gap lies between the write to one pipe and the acknowledgement of the next one."""
    write_time, stated_seconds = None, 0
    for index, ending in enumerate(["terminate", "kill", "kill", "kill"]):
        with open_collector(cluster, *HDR_PIPE) as collector:
            previous_write_time, write_time = write_time, time.time()
            write_input(collector, make_hdr_content(100))
            wait_for_totals(cluster, 100 * (index + 1))
            max_seconds = time.time() - previous_write_time if index else 0
            getattr(collector, ending)()
            collector.wait(TIMEOUT_SECONDS)
        gap_seconds = get_unobserved_seconds(cluster) - stated_seconds
        assert min(index, 1) <= gap_seconds <= max_seconds
        stated_seconds += gap_seconds
        time.sleep(1)


@pytest.mark.parametrize("ending", ["terminate", "kill"])
def test_interrupted_hdr_pipe_does_not_hide_the_gap_between_two_pipes(
        cluster, ending):  # noqa: F811
    start_seconds = int(time.time()) - 5
    collect_pipe(cluster, make_capture(start_seconds, 1))
    with open_collector(cluster, *HDR_PIPE) as collector:
        write_input(collector, make_hdr_content(100))
        wait_for_totals(cluster, 101)
        getattr(collector, ending)()
        collector.wait(TIMEOUT_SECONDS)

    collect_pipe(cluster, make_capture(start_seconds + 3600, 1))

    wait_for_totals(cluster, 102)
    assert get_unobserved_seconds(cluster) == 3600


def test_gap_after_a_running_capture_with_a_late_clock_is_unobserved(cluster):  # noqa: F811
    with open_collector(cluster, "-") as collector:
        write_input(collector, PCAP_HEADER)
        # The stream lasts for so long that the delay of its first packet cannot hide its pace.
        write_input(collector, make_record(last_time := time.time() - 1000, count := 1))
        wait_for_seen_packets(cluster, count)
        end_time = last_time + max(1.5, 12 * (time.time() - 1000 - last_time))
        while last_time < end_time:
            write_input(collector, make_record(last_time := time.time() - 1000, count := count + 1))
            time.sleep(0.02)
        collector.communicate(timeout=TIMEOUT_SECONDS)

    collect_pipe(cluster, PCAP_HEADER + make_record(last_time + 6, 0))

    assert wait_for_totals(cluster, count + 1) == [count + 1, 0, 0]
    assert get_unobserved_seconds(cluster) == pytest.approx(6, abs=0.001)


def test_pipe_that_fills_while_an_earlier_input_waits_is_unobserved(
        cluster, tmp_path):  # noqa: F811
    (tmp_path / "0.pcap").write_bytes(make_capture(1000, 1))
    run_collect(cluster, tmp_path / "0.pcap")
    cluster.kill_node(0)
    seconds = int(time.time()) + 3600
    with open_collector(cluster, "--format=json", tmp_path / "0.pcap", "-",
                        first_message=b"retrying") as collector:
        os.write(collector.stdin.fileno(), PCAP_HEADER)
        count = 1
        while select.select([], [collector.stdin], [], 1.5)[1]:
            os.write(collector.stdin.fileno(),
                     make_records(seconds, map(make_ip_packet, range(count, count + 100))))
            count += 100
        cluster.restart_node(0)
        collector.communicate(timeout=TIMEOUT_SECONDS)

    assert wait_for_totals(cluster, count) == [count, 0, 0]
    assert get_unobserved_seconds(cluster) > seconds - 1000 + 1


def test_start_on_a_link_without_carrier_is_one_loss(cluster):  # noqa: F811
    name = f"trafmat{os.getpid()}"
    # A TUN interface has no carrier until a process opens it.
    if subprocess.run(["ip", "tuntap", "add", name, "mode", "tun"], capture_output=True).returncode:
        pytest.skip("needs root and /dev/net/tun")
    try:
        subprocess.run(["ip", "link", "set", name, "up"], check=True)
        with open_collector(cluster, name) as collector:
            wait_until(lambda: cluster.api.get_status()["feeds"][0].get("unknown_losses"))
            collector.terminate()
            assert collector.wait(TIMEOUT_SECONDS) == 0
    finally:
        subprocess.run(["ip", "link", "delete", name], check=True)

    assert wait_for_totals(cluster, 0) == [0, 0, 1]

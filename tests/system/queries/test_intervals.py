"""Intervals have the frames of their time range, whatever delays a commit or changes a clock."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pytest
from harness.api import Api
from harness.processes import suspend_process, wait_until
from harness.reference import make_headers
from harness.reports import wait_for_report
from promises.machine import Machine, build_shim
from system.queries.test_clock_steps import machine  # noqa: F401
from system.queries.test_peaks import find_highest_peak

INTERVAL_SECONDS = 5
SCAN_SIZE = 5000


def format_time(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def make_scan():
    headers = make_headers(0, SCAN_SIZE, invalid_share=0)
    headers["source"], headers["destination"] = 1, np.arange(SCAN_SIZE)
    return headers


def wait_for_scan_peak(api, metric="max_fan_out", **parameters):
    def find_peak():
        peak = find_highest_peak(api.get_json("/v1/history", **parameters)["points"], metric)
        return peak and peak["value"] == SCAN_SIZE and peak

    return wait_until(find_peak)


def check_steps_equal_ranges(api, packet_count):
    report = wait_for_report(api, packet_count, step="5s")
    assert report["valid_packets"] == packet_count
    for step in report["steps"]:
        answer = api.query(**{"from": step["from"], "to": step["to"]})
        assert step["valid_packets"] == answer["valid_packets"], step


def use_machine(monkeypatch, disk, tmp_path):
    machine = Machine(disk, tmp_path / "shim", build_shim(tmp_path))  # noqa: F811
    for name, value in machine.environment.items():
        monkeypatch.setenv(name, str(value))
    return machine


@pytest.mark.parametrize("delay_seconds", [2, 6])
def test_frame_with_a_slow_commit_counts_at_its_time(
        start_cluster, tmp_path, monkeypatch, delay_seconds):
    control = use_machine(monkeypatch, tmp_path, tmp_path).control
    api = start_cluster(node_count=1).api
    api.send_headers(0, make_headers(0, 1, invalid_share=0))
    time.sleep((INTERVAL_SECONDS - 0.5 - time.time()) % INTERVAL_SECONDS)
    control.sync_delay_us = delay_seconds * 1_000_000
    assert api.post_batch(0, 1, make_scan()).status == 200
    control.sync_delay_us = 0

    for peak in (wait_for_scan_peak(api), wait_for_scan_peak(api, "max_source_packets", group=24)):
        answer = api.query(**{"from": peak["from"], "to": peak["to"]})
        assert answer["top_fan_out"][0]["value"] == SCAN_SIZE
    check_steps_equal_ranges(api, 1 + SCAN_SIZE)


def test_peak_of_a_divided_interval_bounds_its_time_range(start_cluster, tmp_path, monkeypatch):
    control = use_machine(monkeypatch, tmp_path, tmp_path).control
    api = start_cluster(node_count=1).api
    time.sleep((0.5 - time.time()) % INTERVAL_SECONDS)
    api.send_headers(0, make_scan())
    control.sync_delay_us = 9_000_000
    with ThreadPoolExecutor(1) as pool:
        response = pool.submit(api.post_batch, 0, SCAN_SIZE, make_scan())
        time.sleep(1)
        control.sync_delay_us = 0
        assert response.result().status == 200

    report = wait_for_report(api, 2 * SCAN_SIZE, group=24, step="5s")
    expected = max(step["valid_packets"] for step in report["steps"])
    peak = report["peaks"]["max_source_packets"]
    assert peak["value"] <= expected <= peak["value"] + peak.get("max_error", 0)
    assert report["peaks"]["valid_packets"]["value"] == expected


def test_restarted_node_ignores_the_one_clock_that_is_behind(start_cluster, tmp_path, monkeypatch):
    def list_led_feeds(node_id):
        return {feed["feed"] for feed in cluster.api.get_status()["feeds"]
                if feed["leader"] == node_id and "next_sequence" in feed and not feed["problem"]}

    cluster = start_cluster(feed_count=12)
    cluster.kill_node(0)
    with monkeypatch.context() as patch:
        use_machine(patch, Path("/proc"), tmp_path).control.clock_offset_seconds = -600
        cluster.restart_node(0)
    wait_until(lambda: cluster.api.get_status()["healthy"] and list_led_feeds(0))
    for feed in range(12):  # Node 0 stamps a frame only once it has seen a majority.
        cluster.api.send_headers(feed, make_scan())
    # Only a log that was taken over is sure to have no open segment on node 2. The takeover of
    # another one can wait for that node once node 1 has restarted.
    former_feeds = wait_until(lambda: list_led_feeds(2))
    cluster.kill_node(2)
    feeds = wait_until(lambda: list_led_feeds(1) & former_feeds)
    cluster.kill_node(1)
    cluster.restart_node(1)
    feed = min(wait_until(lambda: list_led_feeds(1) & feeds))

    begin_time = time.time()
    assert cluster.api.post_batch(feed, SCAN_SIZE, make_scan()).status == 200
    cluster.restart_node(2)
    [window] = wait_until(lambda: [
        window for window in cluster.api.query(level=17, index="open", feeds=feed)["windows"]
        if window["sequence_end"] == 2 * SCAN_SIZE])
    assert parse_time(window["time_end"]) > begin_time - 0.5


@pytest.mark.parametrize("offset_seconds", [-40, 86_400])
def test_one_wrong_clock_changes_no_time(start_cluster, tmp_path, monkeypatch, offset_seconds):
    cluster = start_cluster(feed_count=6)
    cluster.kill_node(0)
    use_machine(monkeypatch, Path("/proc"), tmp_path).control.clock_offset_seconds = offset_seconds
    cluster.restart_node(0)
    api = Api([cluster.nodes[0]["http_address"]])
    feed = wait_until(lambda: [
        entry["feed"] for entry in api.get_status()["feeds"] if entry["leader"] == 0])[0]

    begin_time = time.time()
    api.send_headers(feed, make_scan())
    end_time = time.time()

    answer = api.query(feeds=feed, **{"from": "-10m"})
    assert answer["valid_packets"] == SCAN_SIZE
    assert begin_time - 5 < parse_time(answer["windows"][0]["time_end"]) < end_time + 5
    check_steps_equal_ranges(api, SCAN_SIZE)


def test_wrong_clocks_of_adjacent_nodes_change_no_time(start_cluster, tmp_path, monkeypatch):
    feed_count = 18
    cluster = start_cluster(node_count=9, feed_count=feed_count)
    use_machine(monkeypatch, Path("/proc"), tmp_path).control.clock_offset_seconds = 86_400
    for node in (2, 1, 0):  # Node 0 is last, so it has read no earlier clock of the others.
        cluster.kill_node(node)
        cluster.restart_node(node)
        api = Api([cluster.nodes[node]["http_address"]])
        wait_until(lambda: api.get_status()["healthy"])  # noqa: B023
    wait_until(lambda: any(feed["leader"] == 0 for feed in api.get_status()["feeds"]))

    for feed in range(feed_count):
        cluster.api.send_headers(feed, make_headers(0, 2**17, invalid_share=0))
        (window,) = cluster.api.query(feeds=feed, level=17, index=0)["windows"]
        assert parse_time(window["time_end"]) < time.time() + 3600


def test_backward_step_of_all_clocks_repeats_no_interval(machine, start_cluster):  # noqa: F811
    api = start_cluster(node_count=1).api
    begin_time = time.time() // INTERVAL_SECONDS * INTERVAL_SECONDS
    period = {"from": format_time(begin_time - 200), "to": format_time(begin_time + 1000)}

    def wait_for_steps(packet_count, **parameters):
        def list_steps():
            points = api.get_json("/v1/history", step="5s", **period, **parameters)["points"]
            steps = [point["step"] for point in points if point["step"]["peak_cuts"]]
            assert all(step["peak_cuts"] == 1 for step in steps)
            return packet_count == sum(
                step["peaks"]["valid_packets"]["value"] for step in steps) and steps

        return wait_until(list_steps)

    api.send_headers(0, make_headers(0, 1000, invalid_share=0))
    earlier_steps = {group: wait_for_steps(1000, group=group) for group in (32, 24)}
    # The next frames arrive within the interval of the first one, by the new clock.
    first_time = parse_time(earlier_steps[32][0]["from"])
    machine.control.clock_offset_seconds = int(first_time + 1.5 - time.time())
    assert api.post_batch(0, 1000, make_scan()).status == 200

    for group, steps in earlier_steps.items():
        assert wait_for_steps(1000 + SCAN_SIZE, group=group)[:1] == steps
    peak = wait_for_scan_peak(api, **period)
    assert api.query(**{"from": peak["from"], "to": peak["to"]})["valid_packets"] >= SCAN_SIZE


def test_history_has_the_interval_that_contains_its_start(start_cluster):
    api = start_cluster(node_count=1).api
    api.send_headers(0, make_scan())
    wait_for_scan_peak(api, "max_source_packets", group=24)
    start = {"from": format_time(parse_time(wait_for_scan_peak(api)["to"]) - 0.001)}

    # No window of level 20 is sealed.
    for parameters in ({}, {"group": 24}, {"level": 20, "peaks": "intervals"}):
        points = api.get_json("/v1/history", **start, **parameters)["points"]
        assert points[0]["step"]["peaks"]["valid_packets"]["value"] == SCAN_SIZE


def test_report_begins_with_the_cluster(start_cluster):
    begin_time = time.time()
    api = start_cluster(node_count=1).api
    api.send_headers(0, make_scan())
    assert parse_time(wait_for_report(api, SCAN_SIZE)["from"]) >= begin_time - INTERVAL_SECONDS


def test_every_interval_of_a_long_backlog_is_ranked(machine, start_cluster):  # noqa: F811
    interval_count = 740
    cluster = start_cluster(feed_count=3)
    status = cluster.api.get_status()
    recorder = status["rollups"]["leader"]
    feed, leader = next((entry["feed"], entry["leader"]) for entry in status["feeds"]
                        if entry["leader"] != recorder)
    api = Api([cluster.nodes[leader]["http_address"]])
    packet = make_headers(0, 1, invalid_share=0)
    api.send_headers(feed, packet)
    wait_for_report(api, 1)
    # Without etcd, the paused node keeps the rollups' log.
    members = json.loads(cluster.cluster_file.read_text())["etcd"]
    paused_pids = [process["pid"] for process in [*members, cluster.nodes[recorder]]]
    try:
        for pid in paused_pids:
            suspend_process(pid)
        for sequence in range(1, interval_count + 1):
            machine.control.clock_offset_seconds += INTERVAL_SECONDS
            assert api.post_batch(feed, sequence, packet).status == 200
        machine.control.clock_offset_seconds += INTERVAL_SECONDS
        # The recorder defers the intervals that over 2^28 packets follow.
        batch = np.repeat(packet, 1 << 22)
        for index in range(65):
            assert api.post_batch(feed, interval_count + 1 + (index << 22), batch).status == 200
        machine.control.clock_offset_seconds += 3 * INTERVAL_SECONDS
    finally:
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)

    assert wait_for_report(api, interval_count + 1 + (65 << 22))["skipped_seconds"] == 0

"""The times that answers and gauges give to packets."""

import re
import time
from pathlib import Path

import numpy as np
from harness.collection import query_whole_feed
from harness.processes import wait_until
from harness.reference import make_headers
from promises.machine import Machine, build_shim


def test_skipped_headers_do_not_move_time_end(start_cluster):
    cluster = start_cluster()
    headers = make_headers(0, 20, invalid_share=0)
    headers["status"][10:] = 1
    cluster.api.send_headers(0, headers, end=10)
    expected_time = query_whole_feed(cluster, 10)["windows"][0]["time_end"]
    cluster.api.send_headers(0, headers, begin=10)

    def get_advanced_window():
        (window,) = cluster.api.query(level=27, index="open")["windows"]
        return window if window["sequence_end"] == 20 else None

    window = wait_until(get_advanced_window)
    assert window["time_end"] == expected_time, f"{window}, expected {expected_time}"


def test_skipped_headers_do_not_move_the_times_of_a_time_range(start_cluster):
    api = start_cluster().api
    headers = make_headers(0, 40, invalid_share=0)
    headers["status"][:10] = headers["status"][20:] = 1
    for begin in range(0, 40, 10):
        api.send_headers(0, headers, begin=begin, end=begin + 10)
    (window,) = api.query(**{"feeds": 0, "from": "-5m"})["windows"]
    (expected,) = api.query(feeds=0, level=27, index="open")["windows"]
    assert (window["sequence_begin"], window["sequence_end"]) == (0, 40)
    assert window["time_begin"] == window["time_end"] == expected["time_end"]


def test_gauges_show_no_old_peak_after_a_clock_correction(start_cluster, tmp_path, monkeypatch):
    scan_size, skew_seconds = 1000, 100
    # No data file is on /proc, so the shim changes only the clock.
    machine = Machine(Path("/proc"), tmp_path / "shim", build_shim(tmp_path))
    for name, value in machine.environment.items():
        monkeypatch.setenv(name, str(value))
    api = start_cluster(node_count=1).api

    def has_scan_in_gauge():
        text = api.request("GET", "/metrics").body.decode()
        values = re.findall(r"^trafmat_traffic_max_fan_out (.*)", text, re.MULTILINE)
        return scan_size in map(float, values)

    headers = make_headers(0, scan_size, invalid_share=0)
    headers["source"], headers["destination"] = 1, np.arange(scan_size)
    machine.control.clock_offset_seconds = skew_seconds
    api.send_headers(0, headers)
    wait_until(has_scan_in_gauge)
    machine.control.clock_offset_seconds = 0

    time.sleep(skew_seconds + 10)

    assert not has_scan_in_gauge(), f"the gauge has a scan of over {skew_seconds} s ago"

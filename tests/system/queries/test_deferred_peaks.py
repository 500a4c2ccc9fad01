"""Ingest overtakes the recorder, which must then evaluate an incident's interval from the log."""

import os
import re
import signal
import time
from pathlib import Path

import numpy as np
from harness.api import Api
from harness.processes import suspend_process, wait_until
from harness.reference import make_headers
from harness.reports import wait_for_report
from system.queries.test_peaks import find_highest_peak

SCAN_SIZE = 1 << 20
MAX_LEAD_PACKETS = 1 << 28
INTERVAL_SECONDS = 5


def list_etcd_pids(cluster):
    pids = [int(pid) for path in Path(f"/proc/{cluster.supervisor.pid}/task").glob("*/children")
            for pid in path.read_text().split()]
    return [pid for pid in pids if pid not in (node["pid"] for node in cluster.nodes)]


def test_scan_in_an_overtaken_interval_reaches_history_and_gauges(start_cluster):
    def read_gauges():
        text = api.request("GET", "/metrics").body.decode()
        return {name: float(value) for name, value
                in re.findall(r"^trafmat_traffic_(\w+) (.*)", text, re.MULTILINE)}

    def list_points():
        return api.get_json("/v1/history", **{"from": "-1h", "step": "10s"})["points"]

    cluster = start_cluster(feed_count=3)
    status = wait_until(lambda: (status := cluster.api.get_status())["healthy"] and status)
    recorder = status["rollups"]["leader"]
    feed = next(feed for feed in status["feeds"] if feed["leader"] != recorder)
    api = Api([cluster.nodes[feed["leader"]]["http_address"]])
    scan = make_headers(0, SCAN_SIZE, invalid_share=0)
    scan["source"], scan["destination"] = 1, np.arange(SCAN_SIZE)
    flood = np.repeat(scan[:1], 1 << 22)

    # Without etcd, no other node becomes the recorder.
    pids = [*list_etcd_pids(cluster), cluster.nodes[recorder]["pid"]]
    for pid in pids:
        suspend_process(pid)
    try:
        api.send_headers(feed["feed"], scan, batch_size=SCAN_SIZE)
        time.sleep(2 * INTERVAL_SECONDS + 2)
        for sequence in range(SCAN_SIZE, SCAN_SIZE + MAX_LEAD_PACKETS + 1, len(flood)):
            assert api.post_batch(feed["feed"], sequence, flood).status == 200
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    wait_until(lambda: read_gauges().get("max_fan_out") == SCAN_SIZE)
    assert find_highest_peak(list_points(), "max_fan_out")["value"] == SCAN_SIZE
    wait_until(lambda: not any(point["step"]["skipped_peak_cuts"] for point in list_points()))
    wait_until(lambda: read_gauges().get("skipped_intervals") == 0)
    packet_count = sequence + len(flood)
    report = wait_for_report(api, packet_count)
    assert report["valid_packets"] == report["top_sources"][0]["value"] == packet_count
    assert (report["peaks"]["max_fan_out"]["value"], report["skipped_seconds"]) == (SCAN_SIZE, 0)
    assert any("deferred the rankings" in path.read_text()
               for path in cluster.directory.glob("logs/node-*.log"))

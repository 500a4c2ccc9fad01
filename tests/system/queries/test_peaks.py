import csv
import io
import ipaddress
import re
import time

import numpy as np
import trafmat
from harness.collection import run_collect
from harness.processes import run_trafmat, wait_until
from harness.reference import anonymize_addresses, compute_metrics, make_headers
from harness.reports import wait_for_gauge

WINDOW_SIZE = 1 << 17
SCANNER = 0x0A000001
SCAN_SIZE = 100_000


def make_scanned_feed():
    """Eight windows, of which the third has a scan. One batch seals it and the following ones."""
    headers = make_headers(0, 8 * WINDOW_SIZE, invalid_share=0)
    scan = headers[2 * WINDOW_SIZE:][:SCAN_SIZE]
    scan["source"], scan["destination"] = SCANNER, np.arange(SCAN_SIZE)
    return headers


def find_highest_peak(points, metric):
    peaks = [point["step"]["peaks"][metric] for point in points]
    return max(filter(None, peaks), key=lambda peak: peak["value"], default=None)


def test_short_scan_is_found_later_through_every_interface(start_cluster):
    cluster = start_cluster(feed_count=2)
    headers = make_scanned_feed()
    cluster.api.send_headers(0, headers, batch_size=len(headers))
    scanner = str(ipaddress.IPv4Address(int(
        anonymize_addresses(cluster.key, np.array([SCANNER], np.uint32))[0])))
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    peak = wait_until(lambda: find_highest_peak(client.get_peaks(), "max_fan_out"))
    assert (peak["address"], peak["value"]) == (scanner, SCAN_SIZE)
    assert client.query_cut(start=peak["from"], end=peak["to"])["top_fan_out"][0] == {
        "address": scanner, "value": SCAN_SIZE}
    expected = compute_metrics(cluster.key, headers)
    for node in cluster.nodes:
        cluster.api.addresses = [node["http_address"]]
        assert [wait_for_gauge(cluster.api, name)
                for name in ("unique_links", "max_fan_out", "max_fan_in")] == [
            expected["unique_links"], SCAN_SIZE, expected["top_fan_in"][0]["value"]]

    cluster.stop()
    cluster.cluster_file.unlink(missing_ok=True)
    cluster.start()
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    (point,) = client.get_history(level=17, start="-1h")
    assert point["top_fan_out"][0]["value"] < SCAN_SIZE
    assert (point["step"]["skipped_windows"], point["step"]["peaks"]["max_fan_out"]) == (7, peak)
    assert trafmat.make_peak_frame([point]).loc["max_fan_out"].address.tolist() == [scanner]
    assert client.get_history(level=17, feeds=0)[0]["step"]["peaks"] is None

    (point,) = client.get_history(level=17, start="-1h", feeds=0, peaks="windows")
    assert (point["step"]["peak_cuts"], point["step"]["skipped_peak_cuts"]) == (8, 0)
    windows = [compute_metrics(cluster.key, part) for part in np.split(headers, 8)]
    peaks = point["step"]["peaks"]
    assert (peaks["max_fan_out"]["index"], peaks["max_fan_out"]["value"]) == (2, SCAN_SIZE)
    assert peaks["unique_links"]["value"] == max(window["unique_links"] for window in windows)
    assert peaks["max_fan_in"]["value"] == max(
        window["top_fan_in"][0]["value"] for window in windows)

    for level in ([], ["--level", 17]):
        command = ["history", "--cluster", cluster.cluster_file, "--from=-1h", *level]
        assert re.search(f"max_fan_out +{SCAN_SIZE} +{scanner}", run_trafmat(*command).stdout)
        rows = csv.DictReader(io.StringIO(run_trafmat(*command, "--format", "csv").stdout))
        assert [row["peak_fan_out_address"] for row in rows if row["peak_fan_out"]] == [scanner]
    for parameters in ("feeds=0", "group=8", "peaks=windows", "level=17&peaks=intervals&feeds=0"):
        assert cluster.api.request("GET", f"/v1/history?{parameters}").status == 400


def test_gauges_include_an_interval_in_which_the_sampling_rate_changed(start_cluster, tmp_path):
    def read_gauges():
        text = cluster.api.request("GET", "/metrics").body.decode()
        return {name: float(value) for name, value
                in re.findall(r"^trafmat_traffic_(\w+) (.*)", text, re.MULTILINE)}

    def collect_files(attempt):
        """Returns whether both files are in one interval, which a stalled host can prevent."""
        time.sleep(5.1 - time.time() % 5)
        start_time = time.time()
        for rate in (1, 2):
            headers = make_headers(2 * attempt + rate, 1000 << 2 * attempt, invalid_share=0)
            headers["destination"] = 1
            path = tmp_path / f"{attempt}-{rate}.hdr"
            path.write_bytes(headers.tobytes())
            run_collect(cluster, "--sampling-rate", rate, path)
        return time.time() // 5 == start_time // 5

    cluster = start_cluster(node_count=1, feed_count=1)
    attempt = next(attempt for attempt in range(5) if collect_files(attempt))

    # The second file is sampled, so the total is between those of the first and of both.
    file_size = 1000 << 2 * attempt
    gauges = wait_until(lambda: (gauges := read_gauges()).get("valid_packets", 0) > file_size
                        and gauges["skipped_intervals"] == 0 and gauges)
    assert gauges["max_destination_packets"] == gauges["valid_packets"]
    points = cluster.api.get_json("/v1/history", **{"from": "-1m", "step": "5s"})["points"]
    peak = find_highest_peak(points, "valid_packets")
    assert (peak["value"], peak["mixed_rates"]) == (gauges["valid_packets"], True)
    assert not any(point["step"]["skipped_peak_cuts"] for point in points)

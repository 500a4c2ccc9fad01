"""Answers after a forced takeover has discarded frames that the publisher had seen."""

import datetime
import os
import signal
from pathlib import Path

from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers

PACKET_COUNT = 2**24


def make_headers_with_links(link_count):
    headers = make_headers(1, PACKET_COUNT, invalid_share=0)
    headers["source"] = 1
    headers["destination"] = headers["destination"] % 7 + 1 if link_count > 1 else 1
    return headers


def get_peak_links(api):
    peaks = [point["step"]["peaks"]["unique_links"]
             for point in api.get_json("/v1/history")["points"]]
    return max((peak["value"] for peak in peaks if peak), default=0)


def test_summaries_frontier_and_peaks_of_discarded_frames_are_not_served(start_cluster):
    cluster = start_cluster(feed_count=1)
    api = cluster.api
    api.send_headers(0, make_headers_with_links(7), batch_size=2**20)
    wait_until(lambda: get_peak_links(api) == 7)
    assert api.query(level=24)["unique_links"] == 7
    past_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    assert api.query(level=24, at=past_time)["unique_links"] == 7

    for node in cluster.nodes:  # A takeover would close the open segment.
        os.kill(node["pid"], signal.SIGSTOP)
    for node_id in range(3):
        cluster.kill_node(node_id)
    for node in cluster.nodes:
        for path in Path(node["data_directory"], "segments").glob("0000-*.segment"):
            path.unlink()
    for node_id in range(3):
        cluster.restart_node(node_id)
    wait_until(lambda: "--force-takeover 0" in str(api.get_status()["feeds"][0]["problem"]))
    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", 0, "--accept-data-loss")
    wait_until(lambda: api.get_status()["feeds"][0].get("next_sequence") == 0)
    wait_until(lambda: api.request_once("GET", "/v1/query?level=17").status == 404)
    cluster.stop()
    cluster.start()
    api = cluster.api

    assert get_peak_links(api) == 0
    api.send_headers(0, make_headers_with_links(1), batch_size=2**20)
    assert api.query(level=24, index=0)["unique_links"] == 1
    assert api.query(level=24)["unique_links"] == 1
    assert api.request("GET", f"/v1/query?level=24&at={past_time}").status == 410
    wait_until(lambda: get_peak_links(api) == 1)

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


def format_current_time():
    return datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def discard_feed_log(cluster, feed):
    """Deletes every copy of the feed's segments, and forces a takeover."""
    api = cluster.api
    for node in cluster.nodes:  # A takeover would close the open segment.
        os.kill(node["pid"], signal.SIGSTOP)
    for node_id in range(3):
        cluster.kill_node(node_id)
    for node in cluster.nodes:
        for path in Path(node["data_directory"], "segments").glob(f"{feed:04}-*.segment"):
            path.unlink()
    for node_id in range(3):
        cluster.restart_node(node_id)
    wait_until(lambda: f"--force-takeover {feed}"
               in str(api.get_status()["feeds"][feed]["problem"]))
    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", feed, "--accept-data-loss")
    wait_until(lambda: api.get_status()["feeds"][feed].get("next_sequence") == 0)


def test_summaries_frontier_and_peaks_of_discarded_frames_are_not_served(start_cluster):
    cluster = start_cluster(feed_count=1)
    api = cluster.api
    api.send_headers(0, make_headers_with_links(7), batch_size=2**20)
    wait_until(lambda: get_peak_links(api) == 7)
    assert api.query(level=24)["unique_links"] == 7
    past_time = format_current_time()
    assert api.query(level=24, at=past_time)["unique_links"] == 7

    discard_feed_log(cluster, 0)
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

    # The window that replaces the discarded one was sealed after past_time.
    def list_indexes(bound):
        listing = api.get_json("/v1/windows", level=24, **{bound: past_time})
        return [window["index"] for window in listing["feeds"][0]["windows"]]

    cursor = api.get_json("/v1/follow", level=24, **{"from": past_time})["cursor"]
    assert (cursor, list_indexes("from"), list_indexes("to")) == ("24,0:0", [0], [])


def test_peaks_from_before_the_addition_of_a_discarded_feed_are_kept(start_cluster):
    cluster = start_cluster(feed_count=1)
    api = cluster.api
    api.send_headers(0, make_headers_with_links(7)[:1000])
    wait_until(lambda: get_peak_links(api) == 7)  # The interval has ended.

    assert api.request("PUT", "/v1/feeds/1").status == 200
    api.send_headers(1, make_headers(2, 2**17, invalid_share=0), batch_size=2**17)
    api.query(level=17, feeds=1)  # The publisher has seen the frame.
    discard_feed_log(cluster, 1)
    wait_until(lambda: api.request_once("GET", "/v1/query?level=17&feeds=1").status == 404)
    assert get_peak_links(api) == 7


def test_cursor_skips_no_window_that_replaced_a_discarded_one(start_cluster):
    cluster = start_cluster()

    def follow_windows(cursor):
        page = wait_until(lambda: (page := cluster.api.get_json(
            "/v1/follow", level=17, cursor=cursor, limit=1))["answers"] and page)
        return page["answers"][0]["windows"][0]["index"], page["cursor"]

    cluster.api.send_headers(0, make_headers(0, 2**17, invalid_share=0), batch_size=2**17)
    _, cursor = follow_windows("17,0:0")
    discard_feed_log(cluster, 0)
    cluster.stop()
    cluster.start()
    cluster.api.send_headers(0, make_headers(1, 2**18, invalid_share=0), batch_size=2**18)

    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=18").status == 200)
    response = cluster.api.request("GET", f"/v1/follow?level=17&cursor={cursor}")
    assert response.status == 410
    first_index, cursor = follow_windows(response.json["message"].split("cursor=")[1])
    assert (first_index, follow_windows(cursor)[0]) == (0, 1)

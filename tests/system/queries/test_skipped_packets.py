"""The packets that no matrix has, such as those of an IPv6 flood."""

import csv
import json
from collections import Counter

import numpy as np
import pytest
import trafmat
from harness.collection import run_collect
from harness.processes import run_trafmat, wait_until
from harness.reference import HEADER, make_headers
from harness.reports import wait_for_report
from python_client.test_openapi import OPERATIONS, check_response
from system.recovery.test_forced_takeover import format_current_time

REASONS = ["not_ip", "ipv6", "truncated", "malformed", "unsupported_encapsulation", "other"]


def count_reasons(headers):
    counts = np.bincount(np.minimum(headers["status"], len(REASONS)))[1:]
    return +Counter(dict(zip(REASONS, counts.tolist())))


def count_reported_reasons(headers):
    return count_reasons(headers[:np.flatnonzero(headers["status"] == 0)[-1]])


def make_ipv6_headers(count):
    return np.full(count, np.array((0, 0, 2), HEADER))


def check_skipped_packets(answer, traffic):
    expected = [count_reasons(traffic[window["feed"]][window["sequence_begin"]:
                                                      window["sequence_end"]])
                for window in answer["windows"]]
    assert [window["skipped_by_reason"] for window in answer["windows"]] == expected
    assert answer["skipped_by_reason"] == sum(expected, Counter())


def test_every_cut_states_them_exactly_and_repeatably(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5, feed_count=2)
    api = cluster.api
    traffic = [make_headers(feed, 1_500_000, invalid_share=0.2) for feed in range(2)]
    traffic[1]["source"] = np.arange(len(traffic[1]))  # Its frames are split.
    api.send_headers(0, traffic[0], batch_size=400_009)
    traffic[1].tofile(tmp_path / "input.hdr")
    run_collect(cluster, tmp_path / "input.hdr", feed=1)
    wait_until(lambda: [1_500_000] * 2 == [
        window["sequence_end"] for window in api.query(level=17, index="open")["windows"]])

    targets = [*(f"/v1/query?level=17&index={index}" for index in range(9)),
               "/v1/query?level=20&index=0", "/v1/heat-map?level=18&index=1",
               "/v1/drill-down?level=19&index=1&address=1.2.3.4"]
    bodies = [api.request("GET", target).body for target in targets]
    for answer in [*map(json.loads, bodies), api.query(level=17, index="open"),
                   api.query(**{"from": "-1h"}),
                   wait_until(lambda: api.get_json("/v1/history", level=17)["points"])[-1]]:
        check_skipped_packets(answer, traffic)
    check_response(OPERATIONS["queryCut"], api.request("GET", targets[0]))
    expected = [count_reasons(headers) for headers in traffic]
    report = wait_for_report(api, 3_000_000 - sum(counts.total() for counts in expected))
    assert report["skipped_by_reason"] == sum(map(count_reported_reasons, traffic), Counter())

    cluster.stop()
    cluster.start()
    assert [cluster.api.request("GET", target).body for target in targets] == bodies
    cluster.api.send_headers(0, np.tile(traffic[0], 2), begin=len(traffic[0]))
    report = wait_for_report(cluster.api, 2 * (1_500_000 - expected[0].total()), feeds=0)
    assert report["feeds"][0]["skipped_by_reason"] == count_reported_reasons(np.tile(traffic[0], 2))


@pytest.mark.parametrize("sender", ["http", "collect"])
def test_report_counts_them_with_the_next_valid_packet(start_cluster, tmp_path, sender):
    cluster = start_cluster(node_count=1)
    skipped = make_ipv6_headers(5368)
    valid = make_headers(0, 2000, invalid_share=0)
    parts = [[skipped[:7], valid[:1000], skipped[7:5007]], [skipped[5007:5367]],
             [valid[1000:], skipped[5367:]]]
    sequence = 0
    for index, (packet_count, expected) in enumerate([(1000, 7), (1000, 7), (2000, 5367)]):
        headers = np.concatenate(parts[index])
        if sender == "http":
            assert cluster.api.post_batch(0, sequence, headers).status == 200
        else:
            headers.tofile(tmp_path / f"{index}.hdr")
            run_collect(cluster, tmp_path / f"{index}.hdr", feed=0)
        sequence += len(headers)
        assert wait_for_report(cluster.api, packet_count)["skipped_by_reason"] == {"ipv6": expected}


def test_stored_summary_states_them(start_cluster):
    api = start_cluster(node_count=1).api
    headers = np.tile(make_headers(0, 400_000), 86)
    api.send_headers(0, headers, batch_size=4_000_000)
    for index in range(2):
        answer = api.query(level=24, index=index)
        check_skipped_packets(answer, [headers])
        assert api.query(level=24, index=index, metrics="all")["windows"] == answer["windows"]


def test_flood_without_a_valid_packet_is_visible_in_every_interface(start_cluster):
    cluster = start_cluster(node_count=1, feed_count=2)
    api = cluster.api
    api.send_headers(0, make_headers(0, 1 << 17, invalid_share=0))
    assert "skipped_by_reason" not in json.dumps(api.query(level=17, index=0, feeds=0))
    start_time = format_current_time()
    assert api.post_batch(0, 1 << 17, make_ipv6_headers(50_000)).status == 200

    answer = api.query(**{"from": start_time})
    assert (answer["valid_packets"], answer["skipped_by_reason"]) == (0, {"ipv6": 50_000})
    wait_until(lambda: api.query(level=17, index="open").get("skipped_by_reason") == {
        "ipv6": 50_000})
    assert ('trafmat_feed_skipped_by_reason{feed="0",reason="ipv6"} 50000\n'
            in api.request("GET", "/metrics").body.decode())
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    frame = trafmat.make_window_frame(client.query_cut(start=start_time))
    assert frame.skipped_ipv6.tolist() == [50_000, 0]

    def run_command(*arguments):
        return run_trafmat(*arguments, "--cluster", cluster.cluster_file).stdout

    table = run_command("query", "--from", start_time)
    assert "\nskipped_by_reason: ipv6:50000\n" in table and table.count("ipv6") == 1
    assert "\nskipped_by_reason/ipv6,,,50000\n" in run_command(
        "query", "--from", start_time, "--format=csv")

    # The next valid packets put the flood into a sealed window and into the rollups.
    assert api.post_batch(0, (1 << 17) + 50_000, make_headers(1, 1 << 17, 0)).status == 200
    wait_for_report(api, 2 << 17)
    wait_until(lambda: "skipped_by_reason" in api.query(level=17))
    for command in ("windows", "history"):
        rows = csv.DictReader(run_command(command, "--level=17", "--format=csv").splitlines())
        assert {row["skipped_by_reason"] for row in rows} - {""} == {"ipv6:50000"}
    assert "\nfeed/skipped_by_reason/ipv6,0,,,50000," in run_command("report", "--format=csv")
    assert trafmat.make_history_frame(client.get_history(level=17)).skipped_ipv6.iloc[-1] == 50_000
    assert trafmat.make_report_frames(client.get_report())["feeds"].skipped_ipv6[0] == 50_000


def test_counts_of_different_sampling_rates_are_not_added(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=2)
    make_headers(0, 10_000, invalid_share=0.5).tofile(tmp_path / "input.hdr")
    summaries = [json.loads(run_collect(
        cluster, "--sampling-rate", 1 + feed, tmp_path / "input.hdr", feed=feed).stdout)
        for feed in range(2)]

    answer = cluster.api.query(**{"from": "-1h"})

    assert answer["skipped_by_reason"] is None
    assert [window["skipped_by_reason"] for window in answer["windows"]] == [
        summary["skipped"] for summary in summaries]
    assert run_trafmat("query", "--cluster", cluster.cluster_file, "--from=-1h").stdout.count(
        "ipv6:") == 2

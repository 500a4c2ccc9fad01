import csv
import io
import re
import time
from datetime import datetime

import numpy as np
import pytest
import trafmat
from harness.collection import run_collect
from harness.processes import run_trafmat, wait_until
from harness.reference import HEADER, make_headers
from harness.reports import (
    RANKED_FIELDS, check_ranking, check_report, count_prefixes, find_traffic_end, parse_prefix,
    wait_for_gauge, wait_for_report)
from harness.volume import anonymize_records, compute_byte_metrics, make_records, send_records
from system.queries.test_clock_steps import machine  # noqa: F401
from system.queries.test_peaks import find_highest_peak


def count_valid(*parts):
    return int(sum(np.sum(headers["status"] == 0) for headers in parts))


def test_report_matches_the_packets_through_every_interface(start_cluster):
    cluster = start_cluster("--feed-names", "ams,fra,lon", feed_count=3)
    feeds = {feed: make_headers(feed, 300_000 >> feed) for feed in range(3)}
    for feed, headers in feeds.items():
        cluster.api.send_headers(feed, headers)
    report = wait_for_report(cluster.api, count_valid(*feeds.values()))
    assert all(report["is_exact"].values()) and report["skipped_seconds"] == 0
    for selection in ([0, 1, 2], [1], [0, 2]):
        for length, top in ((32, 10), (32, 100), (24, 10), (20, 3), (16, 10)):
            answer = cluster.api.get_json("/v1/report", feeds=",".join(map(str, selection)),
                                          group=length, top=top, step="5s")
            selected = {feed: feeds[feed] for feed in selection}
            check_report(answer, cluster.key, selected, length, top)
            assert top == 100 or all(answer["is_exact"].values())
    peak = report["peaks"]["max_fan_out"]
    exact = cluster.api.query(**{"from": peak["from"], "to": peak["to"]})
    assert exact["top_fan_out"][0]["value"] == peak["value"]

    cluster.stop()
    cluster.cluster_file.unlink(missing_ok=True)
    cluster.start()
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    assert client.get_report(start=report["from"], end=report["to"]) == report
    frames = trafmat.make_report_frames(client.get_report(feeds="fra"))
    assert frames["steps"].valid_packets.sum() == frames["feeds"].valid_packets[1] == count_valid(
        feeds[1])
    assert len(frames["rankings"].loc["top_sources"]) == 10

    command = ["report", "--cluster", cluster.cluster_file, "--compare=-1m"]
    first = report["top_sources"][0]
    table = run_trafmat(*command).stdout
    assert re.search(rf"top_sources \(exact\).*\n{first['address']} +{first['value']} +0", table)
    assert re.search(rf"1 \(fra\) +{count_valid(feeds[1])}", table) and "rising_sources" in table
    rows = list(csv.DictReader(io.StringIO(run_trafmat(*command, "--format", "csv").stdout)))
    values = {(row["metric"], row["rank"]): row["value"] for row in rows}
    assert values["valid_packets", ""] == str(report["valid_packets"])
    assert values["top_sources", "1"] == str(first["value"])
    assert sum(int(row["value"]) for row in rows
               if row["metric"] == "step/valid_packets") == report["valid_packets"]
    for parameters in ("group=8", "step=1s", "step=0s", "top=101", "feeds=7", "compare=1h",
                       "compare=-1s", "from=now&to=-1h", "level=20", "weight=bytes"):
        assert cluster.api.request("GET", f"/v1/report?{parameters}").status == 400


def test_flood_over_a_prefix_is_a_peak_a_gauge_and_the_largest_riser(start_cluster):
    cluster = start_cluster(feed_count=2)
    api = cluster.api
    before, after = make_headers(0, 50_000), make_headers(1, 150_000)
    after["destination"][:102_000] = 0xC6330000 + np.arange(102_000) % 4096
    api.send_headers(0, before)
    middle = wait_for_report(api, count_valid(before))["to"]
    api.send_headers(1, after, batch_size=len(after))
    wait_for_report(api, count_valid(before, after))

    ((prefix, packets),) = count_prefixes(cluster.key, after, "destination", 20).most_common(1)
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    peak = find_highest_peak(client.get_peaks(group=20), "max_destination_packets")
    assert (parse_prefix(peak["address"]), peak["value"]) == (prefix, packets)
    assert peak["address"].endswith("/20") and "max_error" not in peak
    for node in cluster.nodes:
        api.addresses = [node["http_address"]]
        assert wait_for_gauge(api, 'max_destination_prefix_packets{prefix_length="20"}') == packets

    comparison = client.get_report(
        start=peak["from"], end=peak["to"], group=20, compare="-5s")["compare"]
    assert comparison["is_covered"]
    assert parse_prefix(comparison["rising_destinations"][0]["address"]) == prefix
    comparison = client.get_report(start=middle, group=20, compare="-1h")["compare"]
    assert not comparison["is_covered"] and not any(comparison["is_exact"].values())


def test_changes_are_within_their_bounds(start_cluster):
    cluster = start_cluster(node_count=1, feed_count=2)
    before, after = make_headers(0, 90_000), make_headers(1, 60_000)
    after["source"] ^= after["source"] % 3
    times = []
    for feed, headers in enumerate([before, after]):
        cluster.api.send_headers(feed, headers)
        steps = wait_for_report(cluster.api, count_valid(headers), feeds=feed, step="5s")["steps"]
        (step,) = [step for step in steps if step["valid_packets"]]  # It was one batch.
        times.append(step)
    seconds = np.diff([np.datetime64(step["from"][:-1], "s") for step in times])[0].astype(int)
    comparison = cluster.api.get_json("/v1/report", compare=f"-{seconds}s", **{
        "from": times[1]["from"], "to": times[1]["to"]})["compare"]
    assert comparison["valid_packets"] == count_valid(before)
    for name, field in RANKED_FIELDS.items():
        old, new = (count_prefixes(cluster.key, headers, field) for headers in (before, after))
        for ranking, changes in ((f"rising_{name}", new - old), (f"falling_{name}", old - new)):
            check_ranking(comparison[ranking], comparison["is_exact"][ranking], changes)
    assert len(comparison["rising_sources"]) == 10
    assert comparison["is_exact"]["falling_destinations"]


@pytest.mark.parametrize("step_seconds", [86_400, -4000])
def test_each_packet_counts_once_through_a_failover_a_clock_step_and_feed_changes(
        machine, start_cluster, step_seconds):  # noqa: F811
    cluster = start_cluster(feed_count=2)
    api = cluster.api
    feeds = {feed: make_headers(feed, 90_000) for feed in range(3)}
    api.send_headers(0, feeds[0], end=30_000)
    api.send_headers(1, feeds[1])
    wait_for_report(api, 1)
    assert api.request("DELETE", "/v1/feeds/1").status == 200
    machine.control.clock_offset_seconds = step_seconds
    api.send_headers(0, feeds[0], begin=30_000, end=60_000)
    wait_for_report(api, count_valid(feeds[0][:60_000], feeds[1]), **{"from": "-7d"})
    assert api.request("PUT", "/v1/feeds/2").status == 200
    api.send_headers(2, feeds[2])
    machine.control.clock_offset_seconds = 0
    cluster.kill_node(api.get_status()["rollups"]["leader"])
    api.send_headers(0, feeds[0], begin=60_000)

    report = wait_for_report(api, count_valid(*feeds.values()), **{"from": "-7d"})
    check_report(report, cluster.key, feeds)
    assert report["lost_periods"] == []


def test_sender_stays_exact_while_it_pauses(start_cluster):
    cluster = start_cluster(node_count=1)
    parts = [make_headers(seed, 50_000, invalid_share=0) for seed in range(3)]
    parts[0]["source"][:45_000] = 0x0A000001
    for index, headers in enumerate(parts):  # Each is in an interval of its own.
        assert cluster.api.post_batch(0, index * len(headers), headers).status == 200
        report = wait_for_report(cluster.api, (index + 1) * len(headers), top=1)

    check_report(report, cluster.key, {0: np.concatenate(parts)}, top=1)
    assert report["is_exact"]["top_sources"] and report["top_sources"][0]["value"] == 45_000


def test_rollups_outlive_packets_and_summaries(start_cluster):
    cluster = start_cluster("--set", "retention_age=1s", "--set", "summary_retention_age=1s",
                            node_count=1)
    batch = np.full(1 << 22, np.array((1, 2, 0), HEADER))
    for index in range(2):  # The first window is ranked before the second one lets it expire.
        for sequence in range(index << 27, (index + 1) << 27, len(batch)):
            assert cluster.api.post_batch(0, sequence, batch).status == 200
        report = wait_for_report(cluster.api, (index + 1) << 27)
    period = {"from": report["from"], "to": report["to"]}
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("retention_floor"))

    cluster.kill_node(0)
    cluster.restart_node(0)
    assert cluster.api.request("GET", f"/v1/query?from={report['from']}").status == 410
    assert cluster.api.get_json("/v1/report", **period) == report
    assert report["top_sources"][0]["value"] == 2 << 27


def test_report_begins_after_the_expired_rollups(start_cluster):
    api = start_cluster("--set", "rollup_retention_age=1s", node_count=1).api
    headers = make_headers(0, 1000, invalid_share=0)
    sent_count = 0

    def get_truncated_report():
        nonlocal sent_count
        assert api.post_batch(0, sent_count, headers).status == 200
        sent_count += len(headers)
        time.sleep(0.5)
        report = api.get_json("/v1/report")
        return report["from"] > first["to"] and report

    first = api.get_json("/v1/report")
    wait_until(get_truncated_report)
    assert api.post_batch(0, sent_count, headers).status == 200
    assert wait_for_report(api, 1)["valid_packets"] <= sent_count  # The first batch has expired.


def test_sampled_feeds_are_added_as_represented_packets(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=2)
    headers = make_headers(0, 20_000, invalid_share=0)
    headers["source"] = 1
    path = tmp_path / "input.hdr"
    path.write_bytes(headers.tobytes())
    run_collect(cluster, "--sampling-rate", 4, path)
    cluster.api.send_headers(1, headers)
    sample_count = wait_until(lambda: cluster.api.get_status()["feeds"][0]["valid_packets"])

    report = wait_for_report(cluster.api, 4 * sample_count + len(headers))
    assert (report["mixed_rates"], report["sampling_rate"]) == (True, None)
    assert report["valid_packets"] == report["top_sources"][0]["value"] == 4 * sample_count + 20_000
    assert [(feed["valid_packets"], feed["sampling_rate"]) for feed in report["feeds"]] == [
        (sample_count, 4), (20_000, 1)]
    report = cluster.api.get_json("/v1/report", feeds=0)
    assert (report["sampling_rate"], report["represented_packets"]) == (4, 4 * sample_count)
    assert report["valid_packets"] == report["top_sources"][0]["value"] == sample_count


def test_comparison_across_a_change_of_rate_states_no_skipped_samples(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    ends = []
    for seed, rate in enumerate([2, 4]):
        path = tmp_path / f"{seed}.hdr"
        path.write_bytes(make_headers(seed, 20_000, invalid_share=0.5).tobytes())
        run_collect(cluster, "--sampling-rate", rate, path)
        sample_count = cluster.api.get_status()["feeds"][0]["valid_packets"]
        ends.append(find_traffic_end(wait_for_report(cluster.api, sample_count)))

    assert cluster.api.get_json("/v1/report", **{"from": ends[0]})["skipped_by_reason"]
    seconds = (datetime.fromisoformat(ends[1]) - datetime.fromisoformat(ends[0])).seconds
    report = cluster.api.get_json(
        "/v1/report", **{"from": ends[0], "to": ends[1], "compare": f"-{seconds}s"})
    assert report["mixed_rates"] and report["skipped_by_reason"] is None


def test_bytes_are_reported_for_the_feeds_that_have_lengths(start_cluster):
    cluster = start_cluster(feed_count=3)
    api = cluster.api
    feeds = [make_records(0, 100_000), make_records(1, 100_000, max_length=2**24 - 1)]
    for feed, records in enumerate(feeds):
        send_records(api, feed, records)
    wait_for_report(api, count_valid(*feeds))
    for selection, parts in (("all", feeds), ("0", feeds[:1])):
        report = api.get_json("/v1/report", weight="bytes", feeds=selection)
        expected = compute_byte_metrics(anonymize_records(cluster.key, np.concatenate(parts)))
        assert report["valid_bytes"] == expected.pop("valid_bytes") == sum(
            step["valid_bytes"] for step in report["steps"]) == sum(
            feed["valid_bytes"] for feed in report["feeds"])
        assert all(report["is_exact"].values())
        for name, entries in expected.items():
            assert report[name] == [entry | {"max_error": 0} for entry in entries]

    for group in (32, 16):
        points = api.get_json("/v1/history", weight="bytes", group=group)["points"]
        peak = find_highest_peak(points, "max_destination_bytes")
        exact = api.query(weight="bytes", group=group, **{"from": peak["from"], "to": peak["to"]})
        assert exact["top_destinations"][0].items() <= peak.items() and "max_error" not in peak
        assert find_highest_peak(points, "valid_bytes")["value"] == exact["valid_bytes"]
    assert wait_for_gauge(api, 'max_destination_prefix_bytes{prefix_length="16"}') == peak["value"]

    headers = make_headers(2, 1000)
    api.send_headers(2, headers)
    wait_for_report(api, count_valid(*feeds, headers))
    assert "feeds=2 have" in api.request("GET", "/v1/report?weight=bytes").json["message"]
    assert api.request("GET", "/v1/history?weight=bytes").status == 400
    assert api.get_json("/v1/report", weight="bytes", feeds="0,1")["valid_bytes"] > 2**32


def test_history_command_prints_the_bytes_of_its_samples(start_cluster):
    cluster = start_cluster(node_count=1)
    send_records(cluster.api, 0, make_records(0, 140_000))
    answer = cluster.api.query(level=17, weight="bytes")
    *_, row = csv.DictReader(io.StringIO(run_trafmat(
        "history", "--cluster", cluster.cluster_file, "--level", 17, "--weight", "bytes",
        "--format", "csv").stdout))
    assert (int(row["valid_bytes"]), int(row["max_source_bytes"])) == (
        answer["valid_bytes"], answer["top_sources"][0]["value"])


def test_history_has_the_byte_peaks_of_windows(start_cluster):
    cluster = start_cluster(node_count=1)
    records = make_records(0, 2 << 17, invalid_share=0)
    send_records(cluster.api, 0, records, batch_size=len(records))
    (point,) = wait_until(lambda: cluster.api.get_json(
        "/v1/history", level=17, weight="bytes", peaks="windows", feeds=0)["points"])
    windows = [compute_byte_metrics(anonymize_records(cluster.key, part))
               for part in np.split(records, 2)]
    assert (point["valid_bytes"], point["top_sources"]) == (
        windows[1]["valid_bytes"], windows[1]["top_sources"][:1])
    peaks = point["step"]["peaks"]
    assert peaks["valid_bytes"]["value"] == max(window["valid_bytes"] for window in windows)
    assert peaks["max_source_bytes"]["value"] == max(
        window["top_sources"][0]["value"] for window in windows)

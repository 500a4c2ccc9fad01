import io
import json
import tarfile
from datetime import UTC, datetime

import numpy as np
import trafmat
from harness.processes import run_trafmat, suspend_process, wait_until
from harness.reference import HEADER, check_answer, compute_links, make_headers, select_cut

# A fast feed, a feed that never seals a window, and a feed that never sends.
HEADERS = {0: make_headers(0, 3_300_000), 1: make_headers(1, 900), 2: make_headers(2, 0)}


def format_current_time():
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def send_thirds(cluster):
    """Returns the times before, between and after three equal parts of every feed."""
    times = [format_current_time()]
    for third in range(3):
        for feed, headers in HEADERS.items():
            size = len(headers) // 3
            cluster.api.send_headers(feed, headers, third * size, (third + 1) * size)
        times.append(format_current_time())
    return times


def list_sequences(answer):
    return [(window["sequence_begin"], window["sequence_end"]) for window in answer["windows"]]


def test_range_holds_exactly_the_packets_of_its_time(start_cluster):
    cluster = start_cluster(feed_count=3)
    times = send_thirds(cluster)
    for begin, end in [(0, 1), (1, 2), (1, 3), (0, 3), (2, 2)]:
        answer = cluster.api.query(**{"from": times[begin], "to": times[end]}, metrics="all")
        assert list_sequences(answer) == [
            (len(headers) // 3 * begin, len(headers) // 3 * end) for headers in HEADERS.values()]
        assert (answer["from"], answer["to"]) == (times[begin], times[end])
        assert answer["silent_feeds"] == ([2] if begin < end else [0, 1, 2])
        check_answer(answer, cluster.key, HEADERS, all_metrics=True)
        for window in answer["windows"][:2] if begin < end else []:
            assert times[begin] <= window["time_begin"] <= window["time_end"] < times[end]

    everything = cluster.api.query(**{"from": "-1h"})
    assert list_sequences(everything) == [(0, len(headers)) for headers in HEADERS.values()]
    middle = {"from": times[1], "to": times[2]}
    assert cluster.api.query(**middle)["state"] == "open"
    sealed = cluster.api.query(**middle, feeds="0,1")
    assert sealed["state"] == "sealed"

    before_changes = cluster.api.query(**middle)
    assert cluster.api.request("PUT", "/v1/feeds/3").status == 200
    assert cluster.api.request("DELETE", "/v1/feeds/1").status == 200
    cluster.kill_node(0)
    assert cluster.api.query(**middle, feeds="0,1") == sealed
    assert cluster.api.query(**middle) == before_changes
    assert list_sequences(cluster.api.query(**{"from": times[2]}))[1] == (600, 900)


def test_feed_added_during_a_failover_does_not_delay_an_earlier_range(start_cluster):
    cluster = start_cluster(feed_count=1)
    begin_time = format_current_time()
    cluster.api.send_headers(0, HEADERS[1], end=300)
    publisher = cluster.api.get_status()["publisher"]["leader"]
    del cluster.api.addresses[publisher]
    suspend_process(cluster.nodes[publisher]["pid"])
    end_time = format_current_time()
    try:
        assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
    finally:
        cluster.kill_node(publisher)
    cluster.api.send_headers(0, HEADERS[1], begin=300)
    answer = cluster.api.query(**{"from": begin_time, "to": end_time})
    assert (answer["state"], list_sequences(answer)) == ("sealed", [(0, 300)])


def test_every_interface_selects_the_same_range(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=3)
    times = send_thirds(cluster)
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    answer = client.query_cut(start=times[1], end=times[2])
    selector = {"start": answer["from"], "end": answer["to"]}
    sources, destinations, packets = compute_links(cluster.key, select_cut(answer, HEADERS))

    links = client.read_links(**selector)
    assert links.cut["windows"] == answer["windows"]
    assert np.array_equal([links.sources, links.destinations, links.packets],
                          [sources, destinations, packets])
    scanner = answer["top_fan_out"][0]
    assert client.get_drill_down(scanner["address"], **selector)["fan_out"] == scanner["value"]
    assert np.sum(client.get_heat_map(**selector)["packets"]) == answer["valid_packets"]
    archive = cluster.api.request("GET", f"/v1/export?format=tar&from={times[1]}&to={times[2]}")
    assert len(tarfile.open(fileobj=io.BytesIO(archive.body)).getnames()) == sum(
        (window["valid_end"] >> 17) - (window["valid_begin"] >> 17) + 1
        for window in answer["windows"][:2])

    options = ["--cluster", cluster.cluster_file, "--from", times[1], "--to", times[2]]
    assert json.loads(run_trafmat("query", *options, "--format", "json").stdout) == answer
    for command in (["query"], ["drill-down", scanner["address"]]):
        assert f"From {times[1]} to {times[2]}, open" in run_trafmat(*command, *options).stdout
    run_trafmat("export", *options, "-o", tmp_path / "a.csv", "--manifest", tmp_path / "a.json")
    manifest = json.loads((tmp_path / "a.json").read_text())
    assert (manifest["from"], manifest["unique_links"]) == (times[1], len(packets))


def test_pin_selects_a_sealed_range_again(start_cluster):
    cluster = start_cluster(feed_count=3)
    times = send_thirds(cluster)
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    selector = {"start": times[1], "end": times[2], "feeds": [0, 1]}
    wait_until(lambda: client.query_cut(**selector)["state"] == "sealed")
    answer = client.query_cut(**selector)

    assert trafmat.pin_cut(answer) == selector
    links = client.read_links(**trafmat.pin_cut(answer))
    assert links.cut["windows"] == answer["windows"]
    assert np.array_equal([links.sources, links.destinations, links.packets],
                          compute_links(cluster.key, select_cut(answer, HEADERS)))


def test_invalid_range_is_refused(start_cluster):
    api = start_cluster(node_count=1).api
    for path in ("query", "heat-map", "export"):
        assert api.request("GET", f"/v1/{path}?from=-1m").status == 200
        for parameters in ("from=-1m&level=17", "from=-1m&at=now", "from=-1m&index=0", "to=now",
                           "from=-1m&to=-2m", "from=yesterday", "from=-1m&feeds=1"):
            assert api.request("GET", f"/v1/{path}?{parameters}").status == 400


def test_range_may_exceed_the_largest_window(start_cluster):
    api = start_cluster().api
    batch = np.zeros((1 << 22) - 1, HEADER)
    api.send_headers(0, batch[:1000])
    begin = format_current_time()
    for index in range(33):
        assert api.post_batch(0, 1000 + index * len(batch), batch).status == 200
    answer = api.query(**{"from": begin})
    assert (answer["unique_links"], answer["max_link_packets"]) == (1, 33 * len(batch))

"""Cells of several nodes answer exactly from parts and whole frames, also after faults."""

import re
import shutil

import numpy
from harness.api import Api
from harness.processes import wait_until
from harness.reference import check_answer, make_headers
from harness.reports import check_report, wait_for_report

WINDOW_SIZE = 2**20
HEADERS = make_headers(0, 3 * WINDOW_SIZE + 2**18, invalid_share=0)
HEADERS["source"] = numpy.arange(len(HEADERS))
BATCH_SIZES = [2**18, 2**18, 2**15]  # By feed. Those of the last feed stay whole.
TRAFFIC = dict.fromkeys(range(len(BATCH_SIZES)), HEADERS)
OPTIONS = ["--zones", 3, "--memory-limit", "512MiB"]


def send_range(cluster, begin, end):
    for feed, batch_size in enumerate(BATCH_SIZES):
        cluster.api.send_headers(feed, HEADERS, begin, end, batch_size)
    wait_until(lambda: all(window["valid_end"] == end for window in
                           cluster.api.query(level=27, index="open")["windows"]))


def check_answers(cluster, top):
    """No cached summary has the new value of `top`, so the packets are read."""
    for parameters in ({"level": 17, "index": 3, "feeds": 0}, {"level": 19, "index": 1},
                       {"level": 20, "index": 0, "feeds": 1}, {"level": 21, "index": "open"}):
        answer = cluster.api.query(top=top, metrics="all", **parameters)
        check_answer(answer, cluster.key, TRAFFIC, top=top, all_metrics=True)


def count_cell_reads(cluster):
    pattern = r'rpc_requests_total{method="tile.read_cell"} (\d+)'
    return sum(int(count) for address in cluster.api.addresses for count in
               re.findall(pattern, Api([address]).request("GET", "/metrics").body.decode()))


def test_cells_survive_the_loss_of_a_holder_and_a_restart(start_cluster):
    cluster = start_cluster(*OPTIONS, "--set", "max_cell_count=3", node_count=9, feed_count=3)
    send_range(cluster, 0, WINDOW_SIZE + 2**19)
    check_answers(cluster, top=10)
    assert count_cell_reads(cluster) > 0

    # Node 1 holds parts of feed 0, and the fragments of its open window.
    cluster.kill_node(1)
    shutil.rmtree(cluster.nodes[1]["data_directory"])
    send_range(cluster, WINDOW_SIZE + 2**19, len(HEADERS))
    check_answers(cluster, top=100)

    assert cluster.stop() == 0
    cluster.start()
    check_answers(cluster, top=1000)


def test_parts_from_before_the_cells_give_the_same_answers(start_cluster):
    cluster = start_cluster(*OPTIONS, node_count=9, feed_count=3)
    send_range(cluster, 0, WINDOW_SIZE + 2**19)
    assert cluster.stop() == 0

    cluster.start("--set", "max_cell_count=3")
    send_range(cluster, WINDOW_SIZE + 2**19, len(HEADERS))
    check_answers(cluster, top=10)
    assert count_cell_reads(cluster) > 0


def test_report_adds_the_feeds_of_different_rows(start_cluster):
    """Without the load controller, the three feeds keep a row each."""
    cluster = start_cluster(*OPTIONS, "--set", "max_cell_count=3", "--set", "balance_interval=0s",
                            node_count=9, feed_count=3)
    feeds = {feed: make_headers(feed, len(HEADERS), invalid_share=0) for feed in range(3)}
    generator = numpy.random.default_rng(0)
    for (feed, headers), batch_size in zip(feeds.items(), BATCH_SIZES):
        for field in ("source", "destination"):  # Enough links for split frames.
            headers[field][::2] = generator.integers(2**15, size=len(headers) // 2)
        cluster.api.send_headers(feed, headers, 0, len(headers), batch_size)
    wait_for_report(cluster.api, sum(map(len, feeds.values())))
    for selection in ([0, 1, 2], [0], [1], [2]):
        report = cluster.api.get_json("/v1/report", feeds=",".join(map(str, selection)), step="5s")
        assert len(report["top_sources"]) == 10
        check_report(report, cluster.key, {feed: feeds[feed] for feed in selection})

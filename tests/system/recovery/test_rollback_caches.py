"""Nodes that keep running through a forced takeover answer nothing from the discarded packets."""

from pathlib import Path

import numpy
from harness.api import Api
from harness.processes import run_trafmat, suspend_process, wait_until
from harness.reference import check_answer, make_headers
from harness.segment_files import FEED_LOG, list_segments

PACKET_COUNT = 2**24


def send_links(api, link_count):
    headers = make_headers(0, 1, invalid_share=0).repeat(PACKET_COUNT)
    headers["destination"] = numpy.arange(PACKET_COUNT) % link_count + 1
    api.send_headers(0, headers, batch_size=2**21)


def read_link_counts(api):
    counts = {api.query(level=level, index=0, **options)["unique_links"]
              for level in (17, 20, 24) for options in ({}, {"metrics": "all"})}
    counts.add(api.query(level=24, feeds=0, index=0)["unique_links"])
    counts.add(len(api.request("GET", "/v1/export?level=24&index=0&format=csv").body.split()) - 1)
    counts.add(int(numpy.sum(api.get_json("/v1/heat-map", level=24, index=0)["links"])))
    return counts


def read_rollback_count(node):
    """Returns the last field of the SavedMembership in a MembershipFile, if that is field 12."""
    tag, value = (Path(node["data_directory"]) / "membership").read_bytes()[-11:-9]
    return value if tag == 12 << 3 else 0


def discard_open_segment(cluster):
    members = cluster.api.get_status()["feeds"][0]["replicas"]
    for node in members:  # A takeover would close the open segment.
        suspend_process(cluster.nodes[node]["pid"])
    for node in members:
        cluster.kill_node(node)
        for path in list_segments(cluster.nodes[node], FEED_LOG):
            path.unlink()
        cluster.restart_node(node)
    wait_until(lambda: "--force-takeover 0" in str(cluster.api.get_status()["feeds"][0]["problem"]))
    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", 0, "--accept-data-loss")


def test_nodes_that_keep_running_drop_the_discarded_windows(start_cluster):
    cluster = start_cluster(node_count=6, feed_count=1)
    send_links(cluster.api, 7)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    apis = {node["id"]: Api([node["http_address"]]) for node in cluster.nodes}
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=24").status == 200)
    for api in apis.values():
        assert read_link_counts(api) == {7}

    discard_open_segment(cluster)

    for api in apis.values():
        wait_until(lambda: api.request_once("GET", "/v1/query?level=24&index=0").status == 404)
    send_links(cluster.api, 3)
    for api in apis.values():
        assert read_link_counts(api) == {3}

    # A node that is cut off would ignore a later rollback if the others counted from 0 again.
    cluster.stop()
    cluster.start()
    wait_until(lambda: all(read_rollback_count(node) > 0 for node in cluster.nodes))


def test_nodes_that_keep_running_ignore_the_discarded_parts(start_cluster):
    cluster = start_cluster(node_count=6, feed_count=1)
    old_headers, new_headers = (make_headers(0, 3 << 20, invalid_share=0) for _ in range(2))
    old_headers["source"] = numpy.arange(len(old_headers))  # The batches are stored as parts.
    new_headers["source"] = numpy.arange(len(new_headers)) + len(old_headers)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.api.send_headers(0, old_headers, batch_size=2**19)
    wait_until(lambda: cluster.api.get_status()["healthy"])

    discard_open_segment(cluster)

    wait_until(lambda: cluster.api.request_once("GET", "/v1/query?level=17&index=0").status == 404)
    cluster.api.send_headers(0, new_headers, batch_size=2**19)
    for index in range(len(new_headers) >> 17):
        check_answer(cluster.api.query(level=17, index=index), cluster.key, [new_headers])

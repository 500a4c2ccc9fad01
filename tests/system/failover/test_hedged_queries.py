"""Reads go around a paused or dead tile owner, without any change of the placement."""

import json
import os
import signal

import pytest
from harness.processes import wait_until
from harness.reference import check_answer, make_headers

LEVEL = 22


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_reads_need_neither_etcd_nor_one_tile_owner(start_cluster, fault):
    cluster = start_cluster(node_count=6)
    traffic = [make_headers(0, 4_300_000)]
    cluster.api.send_headers(0, traffic[0], batch_size=1 << 20)
    wait_until(lambda: cluster.api.request("GET", f"/v1/query?level={LEVEL}").status == 200)
    status = cluster.api.get_status()
    leaders = {status["feeds"][0]["leader"], status["publisher"]["leader"]}
    victim = max(set(range(6)) - leaders)
    survivors = [node["http_address"] for node in cluster.nodes if node["id"] != victim]
    cut = f"level={LEVEL}&index=0&feeds=0"
    targets = [f"/v1/drill-down?{cut}&address=0.0.0.0/1", f"/v1/heat-map?{cut}",
               f"/v1/export?{cut}&format=csv&sources=0.0.0.0/4"]
    # Drill-downs and heat maps are cached only by the node that answers.
    cluster.api.addresses = [cluster.nodes[victim]["http_address"]]
    expected_bodies = [cluster.api.request("GET", target).body for target in targets]

    etcd_pids = [member["pid"] for member in json.loads(cluster.cluster_file.read_text())["etcd"]]
    try:
        for pid in etcd_pids:
            os.kill(pid, signal.SIGSTOP)
        os.kill(cluster.nodes[victim]["pid"], fault)
        for index, address in enumerate(survivors):
            cluster.api.addresses = [address]
            # Each filter is a new evaluation, and excludes no address of the traffic.
            query = f"/v1/query?{cut}&metrics=all&exclude_sources=0.0.0.{index}/32"
            response = cluster.api.request_once("GET", query)
            assert response.status == 200, response.body
            check_answer(response.json, cluster.key, traffic, all_metrics=True)
        for target, expected_body in zip(targets, expected_bodies):
            response = cluster.api.request_once("GET", target)
            assert (response.status, response.body) == (200, expected_body)
    finally:
        for pid in etcd_pids + ([cluster.nodes[victim]["pid"]] if fault == signal.SIGSTOP else []):
            os.kill(pid, signal.SIGCONT)

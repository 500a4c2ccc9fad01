"""A process that missed a restore answers nothing from the discarded history."""

import os
import signal
import time
from pathlib import Path

from harness.api import Api
from harness.processes import suspend_process, wait_until
from harness.reference import make_headers

MIN_PAUSE_SECONDS = 3  # Less than any restore takes.
ETCD_SECONDS = 4  # The node then answers without etcd.
TARGET = "/v1/query?level=17&index=0&feeds=0"


def list_etcd_processes(cluster):
    pid = cluster.supervisor.pid
    children = {int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
                for child in path.read_text().split()}
    return children - {node["pid"] for node in cluster.nodes}


def test_resumed_node_answers_no_cached_window_before_it_has_asked_etcd(start_cluster):
    cluster = start_cluster(node_count=1)
    api = Api(cluster.api.addresses)
    api.send_headers(0, make_headers(0, 2**17, invalid_share=0))
    wait_until(lambda: api.request("GET", TARGET).status == 200)
    processes = [cluster.nodes[0]["pid"], *list_etcd_processes(cluster)]
    try:
        for pid in processes:
            suspend_process(pid)
        time.sleep(MIN_PAUSE_SECONDS + 0.1)
        connection = api.open_connection()
        connection.request("GET", TARGET)

        resume_time = time.monotonic()
        os.kill(processes[0], signal.SIGCONT)

        response = connection.getresponse()
        assert b"was paused" in response.read() or time.monotonic() - resume_time > ETCD_SECONDS
    finally:
        for pid in processes:
            os.kill(pid, signal.SIGCONT)
    assert api.request("GET", TARGET).status == 200


def test_isolated_node_stops_answering_anonymous_queries(start_cluster):
    cluster = start_cluster()
    api = Api(cluster.api.addresses[:1])
    api.send_headers(0, make_headers(0, 2**17, invalid_share=0))
    wait_until(lambda: api.request("GET", TARGET).status == 200)
    processes = [node["pid"] for node in cluster.nodes[1:]] + [*list_etcd_processes(cluster)]
    try:
        for pid in processes:
            suspend_process(pid)

        wait_until(lambda: b"have confirmed this node's" in api.request_once("GET", TARGET).body)

        assert api.request("GET", "/metrics").status == 200
    finally:
        for pid in processes:
            os.kill(pid, signal.SIGCONT)
    assert api.request("GET", TARGET).status == 200

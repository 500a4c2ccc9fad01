"""A node fails while etcd is down."""

import contextlib
import json
import time

from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.failover.test_status_faults import restart_with_shim
from system.security.test_delayed_admin_requests import pause_process
from system.storage.test_failed_sync import HEADERS, SEALED_COUNT, fail_next_sync

RESTART_TIMEOUT_SECONDS = 20


@contextlib.contextmanager
def suspend_etcd(cluster):
    with contextlib.ExitStack() as stack:
        for member in json.loads(cluster.cluster_file.read_text())["etcd"]:
            stack.enter_context(pause_process(member["pid"]))
        yield


@expect_slow_failure("no node starts without etcd")
def test_node_returns_after_a_failed_fsync_without_etcd(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=1)
    machine = restart_with_shim(cluster, 0, tmp_path, monkeypatch)
    cluster.api.send_headers(0, HEADERS, end=SEALED_COUNT)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    target = "/v1/query?level=17&index=0&feeds=0"

    with suspend_etcd(cluster):
        assert cluster.api.request("GET", target).status == 200
        fail_next_sync(cluster, machine, 0)
        cluster.restart_node(0)
        deadline = time.monotonic() + RESTART_TIMEOUT_SECONDS
        status = None
        while status != 200 and time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                status = cluster.api.request_once("GET", target).status
            time.sleep(0.1)

    assert cluster.api.request("GET", target).status == 200
    check_promise(status == 200, f"{status=} after {RESTART_TIMEOUT_SECONDS} s")

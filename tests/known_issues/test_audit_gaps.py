"""Audit records on nodes that are stopped."""

import json
import os
import shutil
import signal

from harness.api import Api
from harness.processes import suspend_process, wait_until
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from system.recovery.test_backup import run_backup
from system.security.test_audit_stopped_nodes import REVEAL_BODY, wait_for_state


@expect_failure("two stopped nodes can be the write quorum of an audit record")
def test_backup_succeeds_beside_nodes_that_failed_together_and_were_drained(
        start_cluster, tmp_path):
    cluster = start_cluster(node_count=7)
    api = Api(cluster.api.addresses[:5])
    wait_until(lambda: api.get_status()["healthy"])
    for node in (5, 6):
        cluster.kill_node(node)
    for node in (5, 6):
        wait_until(lambda: api.get_status()["nodes"][node]["state"] == "down")
        assert api.request("PUT", f"/v1/nodes/{node}/drain").status == 200
    wait_until(lambda: api.get_status()["healthy"])

    result = run_backup(cluster, tmp_path / "backup", "--timeout", "3s", check=False)

    check_promise("may have all copies of an audit record" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@expect_slow_failure("a stopped node and a replaced disk can be the write quorum of a record")
def test_backup_succeeds_after_a_disk_was_replaced_beside_a_failed_node(start_cluster, tmp_path):
    cluster = start_cluster(node_count=7)
    api = Api(cluster.api.addresses[:4])
    wait_until(lambda: api.get_status()["healthy"])
    cluster.kill_node(5)
    wait_for_state(api, 5, "down")
    cluster.kill_node(4)
    shutil.rmtree(cluster.nodes[4]["data_directory"])
    cluster.restart_node(4)
    assert Api(cluster.api.addresses[4:5]).request("GET", "/healthz").status == 200
    assert api.request("PUT", "/v1/nodes/5/drain").status == 200
    wait_for_state(api, 5, "drained")

    result = run_backup(cluster, tmp_path / "backup", "--timeout", "3s", check=False)

    check_promise("audit record" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@expect_slow_failure("without etcd, only half of the nodes know of an audit record")
def test_record_from_an_etcd_outage_outlasts_half_of_the_nodes(start_cluster):
    cluster = start_cluster(node_count=6)
    api = Api(cluster.api.addresses[:3], cluster.read_token("operator"))
    revealer = Api(cluster.api.addresses[3:4], cluster.read_token("reveal"))
    wait_until(lambda: api.get_status()["healthy"])
    # The drain moves all segments to the first three nodes, and its end moves none back.
    for method, state in (("PUT", "drained"), ("DELETE", "up")):
        for node in (3, 4, 5):
            assert api.request(method, f"/v1/nodes/{node}/drain").status == 200
        for node in (3, 4, 5):
            wait_for_state(api, node, state)
    wait_until(lambda: api.get_status()["healthy"])
    etcd_pids = [member["pid"] for member in json.loads(cluster.cluster_file.read_text())["etcd"]]
    try:
        for pid in etcd_pids:
            suspend_process(pid)
        for node in (0, 1, 2):
            cluster.kill_node(node)
        metrics = Api(revealer.addresses)
        wait_until(lambda: b"etcd_reachable 0" in metrics.request("GET", "/metrics").body)
        assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
        for node in (3, 4, 5):
            cluster.kill_node(node)
    finally:
        for pid in etcd_pids:
            os.kill(pid, signal.SIGCONT)
    for node in (0, 1, 2):
        cluster.restart_node(node)
    for node in (3, 4, 5):
        wait_for_state(api, node, "down")
        assert api.request("PUT", f"/v1/nodes/{node}/drain").status == 200

    for node in (3, 4, 5):
        wait_until(lambda: api.request("DELETE", f"/v1/nodes/{node}").status == 200)  # noqa: B023

    listing = api.get_json("/v1/audit")
    check_promise(listing["records"] or len(listing["unreachable_nodes"]) > 1, listing)

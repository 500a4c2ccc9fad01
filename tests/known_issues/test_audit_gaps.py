"""Audit records on nodes that are stopped."""

import json
import os
import signal
import time
from pathlib import Path

from harness.api import Api
from harness.processes import suspend_process, wait_until
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from system.recovery.test_backup import run_backup


@expect_failure("only a running node confirms that its audit records are copied")
def test_backup_succeeds_beside_nodes_that_were_drained_while_down(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    api = Api(cluster.api.addresses[:3])
    for node in (3, 4):
        wait_until(lambda: api.get_status()["healthy"])
        cluster.kill_node(node)
        wait_until(lambda: api.get_status()["nodes"][node]["state"] == "down")
        assert api.request("PUT", f"/v1/nodes/{node}/drain").status == 200
        wait_until(lambda: api.get_status()["nodes"][node]["state"] == "drained")

    result = run_backup(cluster, tmp_path / "backup", "--timeout", "3s", check=False)

    check_promise("may have all copies of an audit record" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@expect_slow_failure("a stopped node's expected keys in etcd are only a lower bound")
def test_holders_of_a_record_from_an_etcd_outage_are_not_removed(start_cluster):
    node_count = 12
    cluster = start_cluster(node_count=node_count)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    time.sleep(3)
    # A record's holders are its origin and the next two nodes. Segments would prevent a removal.
    has_segments = [any(Path(node["data_directory"]).glob("segments/*")) for node in cluster.nodes]
    holders = min(([(origin + step) % node_count for step in range(3)]
                   for origin in range(node_count)),
                  key=lambda nodes: sum(has_segments[node] for node in nodes))
    addresses = cluster.api.addresses
    api = Api([address for node, address in enumerate(addresses) if node not in holders],
              cluster.read_token("operator"))
    etcd_pids = [member["pid"] for member in json.loads(cluster.cluster_file.read_text())["etcd"]]
    for pid in etcd_pids:
        suspend_process(pid)
    time.sleep(4)  # Otherwise an idle connection buffers the write until etcd resumes.
    assert Api([addresses[holders[0]]], cluster.read_token("reveal")).request(
        "POST", "/v1/reveal", json.dumps({"pseudonyms": ["135.242.180.132"]})).status == 200
    for node in holders:
        os.kill(cluster.nodes[node]["pid"], signal.SIGKILL)
    for pid in etcd_pids:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: all(api.get_status()["nodes"][node]["state"] == "down" for node in holders))
    for node in holders:
        assert api.request("PUT", f"/v1/nodes/{node}/drain").status == 200
    time.sleep(6)

    statuses = [api.request_once("DELETE", f"/v1/nodes/{node}").status for node in holders]

    check_promise(statuses != [200] * 3, api.get_json("/v1/audit"))

"""Nodes that are drained while they are down."""

import json
from pathlib import Path

import pytest
from harness.api import Api
from harness.processes import wait_until
from system.recovery.test_backup import read_etcd_value, run_backup

REVEAL_BODY = json.dumps({"pseudonyms": ["135.242.180.132"]})


def wait_for_state(api, node, *states):
    wait_until(lambda: any(entry["id"] == node and entry["state"] in states
                           for entry in api.get_status()["nodes"]))


def drain_node_while_down(cluster, api, node):
    wait_until(lambda: api.get_status()["healthy"])
    cluster.kill_node(node)
    wait_for_state(api, node, "down")
    assert api.request("PUT", f"/v1/nodes/{node}/drain").status == 200


def test_backup_succeeds_beside_nodes_that_were_drained_while_down(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    api = Api(cluster.api.addresses[:3], cluster.read_token("operator"))
    revealer = Api(cluster.api.addresses[3:4], cluster.read_token("reveal"))
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    for node in range(5):
        wait_until(lambda: read_etcd_value(cluster, f"/trafmat/audit/expected/{node}"))
    for node in (3, 4):
        drain_node_while_down(cluster, api, node)
        wait_for_state(api, node, "drained")

    run_backup(cluster, tmp_path / "backup")

    listing = api.get_json("/v1/audit")
    assert len(listing["records"]) == 1 and listing["unreachable_nodes"] == []


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_node_with_the_only_copy_of_a_record_is_not_drained(start_cluster, is_disk_lost):
    cluster = start_cluster(node_count=4)
    api = Api(cluster.api.addresses[:3], cluster.read_token("operator"))
    revealer = Api(cluster.api.addresses[3:], cluster.read_token("reveal"))
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    wait_until(lambda: read_etcd_value(cluster, "/trafmat/audit/expected/3").strip())
    drain_node_while_down(cluster, api, 3)
    wait_for_state(api, 3, "drained")
    # Stopping all holders instead would need more nodes, and could make segments unavailable.
    for node in range(3):
        cluster.kill_node(node)
    for node in range(3):
        Path(cluster.nodes[node]["data_directory"], "audit.jsonl").unlink(missing_ok=True)
        cluster.restart_node(node)

    wait_until(lambda: "audit records" in (api.get_status()["nodes"][3].get("problem") or ""))
    status = api.get_status()
    assert status["nodes"][3]["state"] == "down" and not status["healthy"]
    assert api.request("DELETE", "/v1/nodes/3").status == 409

    if not is_disk_lost:
        cluster.restart_node(3)
        wait_until(lambda: api.get_json("/v1/audit")["records"])
        wait_until(lambda: api.get_status()["healthy"])
        cluster.kill_node(3)
    target = "/v1/nodes/3" + "?accept_data_loss=true" * is_disk_lost
    wait_until(lambda: api.request("DELETE", target).status == 200)
    listing = api.get_json("/v1/audit")
    assert len(listing["records"]) == (not is_disk_lost)
    assert (len(listing["unreachable_nodes"]) > 1) == is_disk_lost

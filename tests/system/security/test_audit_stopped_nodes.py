"""Nodes that are drained while they are down."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness.api import Api
from harness.processes import suspend_process, wait_until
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


def put_etcd_value(cluster, key, value):
    address = json.loads(cluster.cluster_file.read_text())["etcd"][0]["client_address"]
    subprocess.run(["etcdctl", f"--endpoints=https://{address}", "--cacert=ca.pem",
                    "--cert=node.pem", "--key=node-key.pem", "put", key, value],
                   cwd=cluster.directory / "config", check=True, capture_output=True)


def test_stale_expected_keys_do_not_make_a_listing_complete(start_cluster):
    cluster = start_cluster(node_count=6)
    api = Api(cluster.api.addresses[:3], cluster.read_token("operator"))
    revealer = Api(cluster.api.addresses[3:4], cluster.read_token("reveal"))
    wait_until(lambda: api.get_status()["healthy"])
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    for node in (3, 4, 5):
        cluster.kill_node(node)
    for node in (3, 4, 5):
        wait_for_state(api, node, "down")
        put_etcd_value(cluster, f"/trafmat/audit/expected/{node}", "")  # As after an etcd outage.
        assert api.request("PUT", f"/v1/nodes/{node}/drain").status == 200

    assert api.get_json("/v1/audit")["unreachable_nodes"] == [3, 4, 5]
    assert api.request_once("GET", "/v1/backup/audit").status == 503


def test_record_from_an_etcd_outage_outlasts_its_replicas(start_cluster):
    cluster = start_cluster(node_count=7)
    api = Api(cluster.api.addresses[:4], cluster.read_token("operator"))
    revealer = Api(cluster.api.addresses[4:5], cluster.read_token("reveal"))
    wait_until(lambda: api.get_status()["healthy"])
    etcd_pids = [member["pid"] for member in json.loads(cluster.cluster_file.read_text())["etcd"]]
    try:
        for pid in etcd_pids:
            suspend_process(pid)
        assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
        for node in (4, 5, 6):  # The record's origin and the next two nodes.
            cluster.kill_node(node)
    finally:
        for pid in etcd_pids:
            os.kill(pid, signal.SIGCONT)

    wait_until(lambda: api.get_json("/v1/audit")["records"])


def test_backup_succeeds_beside_nodes_that_were_drained_while_down(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    api = Api(cluster.api.addresses[:3], cluster.read_token("operator"))
    revealer = Api(cluster.api.addresses[3:4], cluster.read_token("reveal"))
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    wait_until(lambda: not any(cluster.directory.glob("node-*/audit.incomplete")))
    for node in (3, 4):
        drain_node_while_down(cluster, api, node)
        wait_for_state(api, node, "drained")
        wait_until(lambda: api.get_json("/v1/audit")["unreachable_nodes"] == [])

    run_backup(cluster, tmp_path / "backup")

    (audit_file,) = (tmp_path / "backup" / "audit").glob("*.jsonl")
    assert audit_file.read_text()
    # A further drain needs a new confirmation, which two stopped nodes cannot get.
    for method in ("DELETE", "PUT"):
        for node in (3, 4):
            assert api.request(method, f"/v1/nodes/{node}/drain").status == 200
    assert api.get_json("/v1/audit")["unreachable_nodes"] == [3, 4]


@pytest.mark.parametrize(("is_disk_lost", "has_stale_keys"),
                         [(False, False), (True, False), (True, True)])
def test_node_with_the_only_copy_of_a_record_is_not_drained(
        start_cluster, is_disk_lost, has_stale_keys):
    cluster = start_cluster(node_count=4)
    api = Api(cluster.api.addresses[:3], cluster.read_token("operator"))
    revealer = Api(cluster.api.addresses[3:], cluster.read_token("reveal"))
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    wait_until(lambda: read_etcd_value(cluster, "/trafmat/audit/expected/3").strip())
    drain_node_while_down(cluster, api, 3)
    wait_for_state(api, 3, "drained")
    if has_stale_keys:  # As if the node had stopped directly after the answer.
        put_etcd_value(cluster, "/trafmat/audit/expected/3", "")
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
    remover = Api(cluster.api.addresses[:1], cluster.read_token("operator"))
    wait_until(lambda: remover.request("DELETE", target).status == 200)
    listing = api.get_json("/v1/audit")
    assert len(listing["records"]) == (not is_disk_lost)
    assert (len(listing["unreachable_nodes"]) > 1) == is_disk_lost
    if is_disk_lost:  # The node that removed it is not the only one that states the loss.
        cluster.kill_node(0)
        assert len(api.get_json("/v1/audit")["unreachable_nodes"]) > 1


def test_node_that_only_states_a_lost_record_is_drained(start_cluster):
    cluster = start_cluster(node_count=5)
    api = Api(cluster.api.addresses[:1], cluster.read_token("operator"))
    drain_node_while_down(cluster, api, 4)
    put_etcd_value(cluster, "/trafmat/audit/expected/4", "1 2\n")  # Of a record that only it has.
    wait_until(lambda: api.request("DELETE", "/v1/nodes/4?accept_data_loss=true").status == 200)
    wait_until(lambda: read_etcd_value(cluster, "/trafmat/audit/expected/1").strip())

    drain_node_while_down(cluster, api, 1)

    wait_for_state(api, 1, "drained")
    assert len(api.get_json("/v1/audit")["unreachable_nodes"]) > 1

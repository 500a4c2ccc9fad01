import json
import os
import shutil
import signal

from harness.api import Api
from harness.processes import wait_until


def test_audit_listing_has_the_record_or_names_the_nodes_with_empty_disks(start_cluster, tmp_path):
    cluster = start_cluster(node_count=7)
    addresses = [node["http_address"] for node in cluster.nodes]
    operator = Api(addresses[4:], cluster.read_token("operator"))
    wait_until(lambda: operator.get_status()["healthy"])
    response = Api(addresses[:1], cluster.read_token("reveal")).request(
        "POST", "/v1/reveal", json.dumps({"pseudonyms": ["135.242.180.132"]}))
    assert response.status == 200

    # The holders must fail together, or the others repair the copies.
    for node in range(3):
        os.kill(cluster.nodes[node]["pid"], signal.SIGSTOP)
    for node in range(3):
        cluster.kill_node(node)
    for node in range(2):
        shutil.rmtree(tmp_path / "cluster" / cluster.nodes[node]["data_directory"])
        cluster.restart_node(node)
    wait_until(lambda: [node["state"] for node in operator.get_status()["nodes"][:3]]
               == ["up", "up", "down"])

    listing = operator.get_json("/v1/audit")
    assert listing["records"] or listing["unreachable_nodes"] == [0, 1, 2], listing

    cluster.restart_node(2)
    markers = [tmp_path / "cluster" / node["data_directory"] / "audit.incomplete"
               for node in cluster.nodes]
    wait_until(lambda: not any(marker.exists() for marker in markers))
    cluster.kill_node(2)
    listing = operator.get_json("/v1/audit")
    assert len(listing["records"]) == 1 and listing["unreachable_nodes"] == [2]

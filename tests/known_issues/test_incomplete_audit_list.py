"""An audit listing that lacks a record, and looks complete."""

import json
from pathlib import Path

from harness.api import Api
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure


@expect_failure("a node does not store the length of its audit file")
def test_listing_with_a_rolled_back_audit_file_is_not_complete(start_cluster):
    cluster = start_cluster()
    addresses = [cluster.nodes[1]["http_address"]]
    operator = Api(addresses, cluster.read_token("operator"))
    wait_until(lambda: not any(cluster.directory.glob("node-*/audit.incomplete")))
    wait_until(lambda: operator.get_status()["healthy"])
    cluster.kill_node(2)
    assert Api(addresses, cluster.read_token("reveal")).request(
        "POST", "/v1/reveal", json.dumps({"pseudonyms": ["135.242.180.132"]})).status == 200
    cluster.kill_node(0)
    cluster.kill_node(1)

    (Path(cluster.nodes[1]["data_directory"]) / "audit.jsonl").write_text("")
    cluster.restart_node(1)
    cluster.restart_node(2)

    wait_until(lambda: [node["state"] for node in operator.get_status()["nodes"]]
               == ["down", "up", "up"])
    listing = operator.get_json("/v1/audit")
    check_promise(listing["records"] or len(listing["unreachable_nodes"]) > 1, listing)

"""Audit records on disks that are damaged or stopped."""

import json
from pathlib import Path

from harness.api import Api
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_backup import run_backup


@expect_failure("nothing records the length of a stopped node's audit file")
def test_listing_names_a_node_whose_audit_file_was_emptied(start_cluster):
    cluster = start_cluster(node_count=1)
    revealer = Api(cluster.api.addresses, cluster.read_token("reveal"))
    body = json.dumps({"pseudonyms": ["135.242.180.132"]})
    assert revealer.request("POST", "/v1/reveal", body).status == 200
    cluster.stop()

    Path(cluster.nodes[0]["data_directory"], "audit.jsonl").write_bytes(b"")
    cluster.start()

    listing = Api(cluster.api.addresses, cluster.read_token("operator")).get_json("/v1/audit")
    check_promise(listing["records"] or listing["unreachable_nodes"], listing)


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

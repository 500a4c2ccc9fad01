"""Audit records on nodes that are stopped."""

from harness.api import Api
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_backup import run_backup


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

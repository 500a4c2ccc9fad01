"""A revocation while a removed node still runs."""

import json

from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.private_network import run_scenario, start_local_cluster


def use_revoked_token_at_removed_node(directory):
    """Returns the status that the token gets after its revocation has been confirmed."""
    cluster, connect_as = start_local_cluster(directory, 4, {"memory_limit": "256MiB"})
    operator, collector = connect_as("operator", 0), connect_as("feed-0", 3)
    assert operator.request("PUT", "/v1/nodes/3/drain").status == 200
    wait_until(lambda: operator.get_status()["nodes"][3]["state"] == "drained")
    path = cluster.machines[0].disk / "credentials.json"
    wait_until(lambda: json.loads(path.read_text())["voters"]["sets"] == ["0-2"])
    assert collector.request("GET", "/v1/feeds").status == 200

    with cluster.network.partition_hosts(["node-3"], cluster.node_hosts[:3] + cluster.etcd_hosts):
        wait_until(lambda: operator.request("DELETE", "/v1/nodes/3").status in (200, 404))
        response = operator.request("DELETE", "/v1/credentials/feed-0")
        assert response.status == 200 or (response.status == 404 and response.is_repeat)
        return collector.request_once("GET", "/v1/feeds").status


@expect_failure("a revocation does not wait for the lease of a removed node", strict=False)
def test_node_that_was_cut_off_and_removed_refuses_a_revoked_token(tmp_path):
    """The node's lease ends 10 s after the partition, so a slow host hides the bug."""
    status = run_scenario(use_revoked_token_at_removed_node, tmp_path)

    check_promise(status in (401, 503), f"{status=}")

"""A node that gets one stale response of etcd while it starts."""

from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.test_etcd_loss import FIRST_COUNT
from system.test_etcd_stale_read import start_proxy  # noqa: F401


@expect_failure("a starting node does not confirm its reads through etcd's raft log")
def test_node_starts_despite_a_stale_read(site, proxy):
    def return_revision_before_branch(key, request, response):
        if not key.startswith(b"/trafmat/history/branches/"):
            return False
        revision = int(response["kvs"][0]["create_revision"]) - 1
        response.clear()
        response.update(proxy.call_etcd("/v3/kv/range", request | {"revision": revision})[1])
        return True

    site.stop_processes("node-0")
    log_path = site.directory / "node-0.log"
    log_path.write_text("")
    proxy.range_fault = return_revision_before_branch

    site.start_nodes([0])

    node = site.running["node-0"]
    wait_until(lambda: node.poll() is not None or "joined cluster" in log_path.read_text())
    assert proxy.range_fault is None
    messages = log_path.read_text()
    if node.poll() is not None:
        assert "this node is ahead of etcd" in messages
        site.start_nodes([0])
    site.check_feed(FIRST_COUNT)
    check_promise(node.poll() is None, messages)

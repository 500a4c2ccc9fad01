"""A node's lease of its tables is renewed only by reads that cannot be stale."""

import re
import threading

from harness.processes import wait_until
from system.security.test_credential_faults import connect_to_node, pause_processes
from system.metadata.test_etcd_loss import site  # noqa: F401
from system.metadata.test_etcd_stale_read import StaleReadProxy


class IsolatedMemberProxy(StaleReadProxy):
    """Like a former leader of etcd, it can answer reads while it commits nothing."""

    is_isolated = False

    def create_response(self, path, request):
        uses_raft_log = any(
            "request_range" not in operation for operation in request.get("success", []))
        if self.is_isolated and uses_raft_log:
            return 503, {"error": "etcdserver: request timed out", "code": 14}
        return self.call_etcd(path, request)


def test_member_that_commits_nothing_renews_no_lease(site):  # noqa: F811
    site.create_cluster()
    site.stop_processes("node-0")
    with IsolatedMemberProxy(site.site / "etcd-0") as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        config = site.get_config(0)
        config.write_text(f"etcd_endpoints = ['127.0.0.1:{proxy.server_port}']\n"
                          + re.sub(r"(?m)^etcd_.*\n", "", config.read_text()))
        site.start_nodes([0])
        analyst = connect_to_node(site, "ana", 0)
        assert analyst.request("GET", "/v1/feeds").status == 200

        with pause_processes(site, "node-1", "node-2"):
            proxy.is_isolated = True
            wait_until(lambda: "confirmed this node's credentials" in analyst.request_once(
                "GET", "/v1/feeds").json.get("message", ""))
            proxy.is_isolated = False
            assert analyst.request("GET", "/v1/feeds").status == 200
        proxy.shutdown()

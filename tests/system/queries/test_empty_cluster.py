"""The runbook's procedure "Start again with an empty cluster"."""

import json
import shutil

from harness.processes import wait_until
from system.metadata.test_etcd_loss import site  # noqa: F401


def test_empty_cluster_keeps_revocations_and_omits_removed_nodes(site):  # noqa: F811
    def remove_node_3():
        site.run_as("operator", "admin", "drain-node", 3)
        wait_until(lambda: site.connect_as("operator").request(
            "DELETE", "/v1/nodes/3").status in (200, 404))
        site.wait_until_healthy()

    site.create_cluster(node_count=4)
    site.run_as("operator", "admin", "remove-credential", "ana")
    site.stop_processes("node-3")
    remove_node_3()

    site.stop_processes()
    newest_path = max(site.data.glob("node-*/credentials.json"),
                      key=lambda path: json.loads(path.read_text())["revision"])
    for node in range(3):
        shutil.copy(newest_path, site.site / f"node-{node}")
    shutil.rmtree(site.data)
    for path in site.site.glob("*/node.toml.cluster-id"):
        path.unlink()
    site.prepare_etcd(0, "--format", "second")
    site.start_processes("etcd-0")
    site.start_nodes(range(3))
    site.get_status()
    remove_node_3()

    assert len(site.get_status()["nodes"]) == 3
    assert site.connect_as("ana").request("GET", "/v1/feeds").status == 401

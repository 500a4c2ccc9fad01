"""Collector sessions that outlive their leader, its clock or the cluster's nodes."""

import time
import types

from harness.collection import open_collector
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.test_collector_faults import make_valid_headers
from system.test_etcd_loss import site  # noqa: F401
from system.test_spool_recovery import HDR_PIPE


def test_idle_collector_outlives_the_replacement_of_all_nodes(site):  # noqa: F811
    site.create_cluster(node_count=1)
    collector_view = types.SimpleNamespace(cluster_file=site.site / "collector" / "cluster.json")
    with open_collector(collector_view, "--token-file", site.site / "tokens" / "feed-0.token",
                        "--timeout=60s", *HDR_PIPE) as collector:
        site.write_files(4, *site.etcd_option)
        site.start_nodes([1, 2, 3])
        wait_until(lambda: len(site.get_status()["nodes"]) == 4)
        site.run_as("operator", "admin", "drain-node", 0)
        wait_until(lambda: site.get_status()["nodes"][0]["state"] == "drained")
        time.sleep(5)  # Several times the interval of an idle collector's lookups.
        site.stop_processes("node-0")

        _, messages = collector.communicate(
            make_valid_headers(7).tobytes(), timeout=TIMEOUT_SECONDS)

    assert collector.returncode == 0, messages

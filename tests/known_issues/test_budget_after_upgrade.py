"""The lowest budget in a cluster that was upgraded from 0.4.0 and has feature version 4."""

import re
from pathlib import Path

from harness import processes
from harness.api import Api
from known_issues.expected_failures import check_promise, expect_slow_failure

OLD_BINARY = processes.SOURCE_DIRECTORY / "build" / "trafmat-0.4.0"
UPGRADE_ORDER = (0, 1, 2)  # Node 0 is the small one.


@expect_slow_failure("a node restores its budget in the placement only from feature version 5")
def test_upgraded_cluster_knows_the_budget_of_its_small_node(start_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(processes, "BINARY", str(OLD_BINARY))
        cluster = start_cluster("--memory-limit", "4GiB", node_count=3, feed_count=1)
    config_path = Path(cluster.nodes[0]["config_path"])
    config_path.write_text(
        re.sub(r"memory_limit = .*", 'memory_limit = "192MiB"', config_path.read_text()))
    for node_id in UPGRADE_ORDER:
        cluster.kill_node(node_id)
        cluster.restart_node(node_id)
        processes.wait_until(lambda: (status := cluster.api.get_status())["healthy"]
                             and all(node.get("tiles", 0) > 0 for node in status["nodes"]))
    rows = "".join(f"{index >> 16}.{index >> 8 & 255}.{index & 255}.0/24,a\n"
                   for index in range(1 << 16, 3_000_000))

    response = Api([cluster.nodes[1]["http_address"]]).request("PUT", "/v1/labels/networks", rows)

    check_promise(response.status == 413, f"status={response.status}")

"""A host that is installed again cannot be told from a first installation."""

from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.metadata.test_etcd_loss import site  # noqa: F401


@expect_failure("nothing that the host can reach shows the earlier cluster")
def test_reinstalled_first_host_creates_no_cluster_while_all_others_are_off(site):  # noqa: F811
    site.create_cluster(node_count=1)
    site.write_files(3, *site.etcd_option)
    site.start_nodes([1, 2])
    wait_until(lambda: len((status := site.get_status())["nodes"]) == 3 and status["healthy"])
    site.stop_processes("node-0", "node-1", "node-2")
    site.erase_data("node-0")
    site.replace_etcd()
    (site.site / "node-0" / "node.toml.cluster-id").unlink()
    log_path = site.directory / "node-0.log"
    log_path.write_text("")

    site.start_nodes([0])

    process = site.running["node-0"]
    wait_until(lambda: process.poll() is not None or "joined cluster" in log_path.read_text())
    check_promise(process.poll() == 1, log_path.read_text())

"""Several nodes per host, while the hosts start after a rebuild of etcd."""

from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_host_loss import HEADERS, site  # noqa: F401

HOSTS = [1, 1, 1, 1, 2, 3]


@expect_failure("recover keeps no addresses, so copies are placed by node until three hosts join")
def test_batch_after_a_rebuild_survives_the_loss_of_one_host(site):  # noqa: F811
    nodes = range(len(HOSTS))
    site.start_cluster(HOSTS)
    site.stop_processes(*(f"node-{node}" for node in nodes))
    site.replace_etcd()
    site.recover_etcd(site.write_inventories(nodes))
    site.start_nodes(site.list_nodes(1))
    site.connect_as("feed-0").send_headers(0, HEADERS, end=1000)

    site.erase_host(1)
    site.start_nodes(nodes)

    feed = wait_until(lambda: [
        feed for feed in site.get_status()["feeds"][:1]
        if "next_sequence" in feed or "--force-takeover" in str(feed["problem"])])[0]
    check_promise(feed.get("next_sequence") == 1000, feed)

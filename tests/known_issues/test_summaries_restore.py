"""A cluster that was restored without its packets."""

from harness.processes import wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_backup import restore_to_new_cluster, run_backup


@expect_failure("the newest window of a silent feed is below its retention floor")
def test_silent_feed_does_not_block_the_live_view_after_a_restore_of_summaries(
        start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=2)
    traffic = [make_headers(feed, 900_000) for feed in range(2)]
    for feed, headers in enumerate(traffic):
        cluster.api.send_headers(feed, headers, end=300_000)
    run_backup(cluster, tmp_path / "backup", "--summaries-only")
    cluster.stop()
    with restore_to_new_cluster(cluster, tmp_path / "backup", tmp_path / "restored",
                                "--new-operator-token", tmp_path / "operator.token") as restored:
        restored.api.send_headers(0, traffic[0], begin=300_000)
        wait_until(lambda: restored.api.request("GET", "/v1/query?level=17&feeds=0").status == 200)
        response = restored.api.request("GET", "/v1/query?level=17")
    check_promise(response.status == 200, response.body)

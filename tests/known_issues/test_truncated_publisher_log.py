"""etcd is lost together with the end of every copy of the publisher's open segment."""

from collections.abc import Callable

from harness.cluster import Cluster
from harness.processes import run_trafmat
from harness.segment_files import PUBLISHER_LOG, list_segments
from known_issues.expected_failures import check_promise, expect_failure
from system.test_lost_publisher_records import query_time_after_window
from system.test_recover import delete_etcd


@expect_failure("an open segment does not show that it once had more records")
def test_recover_from_an_old_copy_of_the_publisher_log_changes_no_past_time(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(node_count=1, feed_count=1)
    node = cluster.nodes[0]
    query_time_after_window(cluster, 0)
    cluster.stop()
    old_contents = {path: path.read_bytes() for path in list_segments(node, PUBLISHER_LOG)}
    cluster.start()
    target, windows = query_time_after_window(cluster, 1)
    delete_etcd(cluster)
    for path in list_segments(node, PUBLISHER_LOG):
        path.unlink()
    for path, content in old_contents.items():
        path.write_bytes(content)

    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()

    response = cluster.api.request("GET", target)
    check_promise(response.status == 410 or response.json["windows"] == windows, response.body)

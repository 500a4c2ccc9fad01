"""Repeats of HTTP batches that retention has deleted."""

from collections.abc import Callable

from harness.cluster import Cluster
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.test_repeated_inputs import expire_first_window, make_hdr_records


@expect_slow_failure("retention deletes a batch's digest with its packets")
def test_repeat_of_an_expired_batch_is_a_duplicate(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    request = ("POST", "/v1/feeds/0/batches?first_sequence=0", make_hdr_records(0, 100))
    assert cluster.api.request(*request).status == 200
    expire_first_window(cluster)
    next_sequence = cluster.api.get_status()["feeds"][0]["next_sequence"]
    cluster.kill_node(0)  # Until its restart, the node can still recognize the batch.
    cluster.restart_node(0)

    response = cluster.api.request(*request)

    assert response.json["next_sequence"] == next_sequence
    check_promise(response.status == 200 and response.json["duplicate"], response.body)

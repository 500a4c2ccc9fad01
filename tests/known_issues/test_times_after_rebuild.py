"""A rebuild of etcd from all disks, which loses nothing."""

from urllib.parse import urlencode

from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_forced_takeover import format_current_time, send_windows
from system.recovery.test_loss_records import rebuild_etcd


@expect_failure("recover expires the times after the last publication")
def test_time_shortly_before_a_rebuild_is_answered(start_cluster):
    cluster = start_cluster(node_count=1)
    send_windows(cluster, 0, range(1))
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17").status == 200)
    cluster.stop()
    target = "/v1/query?" + urlencode({"level": 17, "at": format_current_time()})

    rebuild_etcd(cluster)

    response = cluster.api.request("GET", target)
    assert response.status in (200, 410), response.body
    check_promise(response.status == 200, response.body)

"""A restore keeps the time ranges from before its backup."""

import time

from harness.processes import wait_until
from harness.reference import make_headers
from system.recovery.test_backup import restore_to_new_cluster, run_backup
from system.recovery.test_forced_takeover import format_current_time

MAX_CLOCK_ERROR_SECONDS = 1


def test_idle_and_retired_feeds_expire_no_range_from_before_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=3)
    headers = make_headers(0, 2000)
    period = {"from": format_current_time()}
    for feed in range(3):
        cluster.api.send_headers(feed, headers, end=1000)
    assert cluster.api.request("DELETE", "/v1/feeds/1").status == 200
    period["to"] = format_current_time()
    min_backup_time = time.time() + MAX_CLOCK_ERROR_SECONDS
    cluster.api.send_headers(0, headers, begin=1000)
    expected = cluster.api.query(**period)
    wait_until(lambda: time.time() > min_backup_time)

    run_backup(cluster, tmp_path / "backup")
    later_time = format_current_time()
    cluster.stop()

    with restore_to_new_cluster(cluster, tmp_path / "backup", tmp_path / "restored",
                                "--new-operator-token", tmp_path / "new.token") as restored:
        assert restored.api.query(**period) == expected
        assert restored.api.request("GET", f"/v1/query?feeds=2&from={later_time}").status == 410

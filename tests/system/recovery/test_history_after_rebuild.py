"""A history by level across a rebuild of etcd."""

import time

from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from system.recovery.test_recover import delete_etcd


def test_points_before_the_first_window_have_distinct_times(start_cluster):
    def list_points():
        return cluster.api.get_json("/v1/history", level=27, step="1s", **{"from": "-5m"})["points"]

    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, make_headers(0, 1000))
    wait_until(lambda: any(point["step"]["peaks"] and point["step"]["peak_cuts"]
                           for point in list_points()))
    delete_etcd(cluster)
    time.sleep(1.1)  # The time without a frontier contains the end of a step.
    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()

    points = wait_until(lambda: (points := list_points()) and any(
        point.get("error") == "expired" for point in points) and points)

    times = [point["time"] for point in points]
    assert times == sorted(set(times))

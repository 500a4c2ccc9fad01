"""Sealed time ranges whose frames an accepted loss of data has discarded."""

import shutil
from urllib.parse import urlencode

from harness.processes import run_trafmat
from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_forced_takeover import discard_feed_log, format_current_time, send_windows
from system.recovery.test_lost_feed import remove_first_disk
from system.recovery.test_recover import delete_etcd


def send_sealed_range(cluster, index):
    """Returns the query parameters of a sealed time range that has window `index` of feed 0."""
    time_range = {"from": format_current_time()}
    send_windows(cluster, 0, range(index, index + 1))
    time_range["to"] = format_current_time()
    send_windows(cluster, 0, range(index + 1, index + 2))
    answer = cluster.api.query(**time_range)
    assert (answer["state"], answer["valid_packets"]) == ("sealed", 2**17)
    return time_range


def check_range_is_expired(cluster, time_range):
    response = cluster.api.request("GET", "/v1/query?" + urlencode(time_range))
    assert response.status in (200, 410), response.body
    check_promise(response.status == 410, response.body)


@expect_failure("only recover --restore stores a lost period")
def test_range_that_a_forced_takeover_discarded_is_expired(start_cluster):
    cluster = start_cluster(feed_count=1)
    time_range = send_sealed_range(cluster, 0)

    discard_feed_log(cluster, 0)
    cluster.stop()
    cluster.start()
    send_windows(cluster, 1, range(1))

    check_range_is_expired(cluster, time_range)


@expect_failure("only recover --restore stores a lost period")
def test_range_that_a_recovery_lost_is_expired(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=1)
    remove_first_disk(cluster, tmp_path / "old_disk")
    cluster.start()
    time_range = send_sealed_range(cluster, 1)

    delete_etcd(cluster)
    for node in cluster.nodes:
        shutil.rmtree(node["data_directory"])
    shutil.move(tmp_path / "old_disk", cluster.nodes[0]["data_directory"])
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()
    send_windows(cluster, 1, range(1, 2))

    check_range_is_expired(cluster, time_range)

"""Sealed time ranges whose frames a restore, a recovery or a forced takeover has discarded."""

import shutil
import time
from urllib.parse import urlencode

from harness.api import Api
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.reports import wait_for_report
from harness.segment_files import FEED_LOG, list_segments
from system.recovery.test_forced_takeover import (discard_feed_log, format_current_time,
                                                  list_segment_paths, send_windows,
                                                  start_with_open_segment)
from system.recovery.test_lost_feed import (
    recover_from_all_disks, remove_first_disk, wait_until_healthy)
from system.recovery.test_recover import delete_etcd


def send_sealed_range(cluster, index):
    """Returns the query parameters of a sealed time range that has window `index` of feed 0."""
    time_range = {"from": format_current_time()}
    send_windows(cluster, 0, range(index, index + 1))
    time_range["to"] = format_current_time()
    send_windows(cluster, 0, range(index + 1, index + 2))
    answer = cluster.api.query(feeds=0, **time_range)
    assert (answer["state"], answer["valid_packets"]) == ("sealed", 2**17)
    return time_range


def check_range_is_expired(cluster, time_range, feeds="0", cause="discarded packets of feeds=0 "):
    for selected in (feeds, "all"):
        target = "/v1/query?" + urlencode(time_range | {"feeds": selected})
        response = cluster.api.request("GET", target)
        assert response.status == 410, response.body
        assert selected != feeds or cause in response.json["message"]


def test_range_that_a_forced_takeover_discarded_is_expired(start_cluster):
    cluster = start_cluster(feed_count=2)
    kept_range = send_sealed_range(cluster, 0)
    kept_answer = cluster.api.query(feeds=0, **kept_range)
    cluster.stop()
    kept_paths = list_segment_paths(cluster)
    start_with_open_segment(cluster)  # Closes the segments.
    lost_range = send_sealed_range(cluster, 2)

    discard_feed_log(cluster, 0, kept_paths, next_sequence=2 << 17)
    check_range_is_expired(cluster, lost_range)
    cluster.stop()
    cluster.start()
    later_range = send_sealed_range(cluster, 2)

    check_range_is_expired(cluster, lost_range)
    wait_until_healthy(cluster)
    recover_from_all_disks(cluster)
    check_range_is_expired(cluster, lost_range)
    assert cluster.api.query(feeds=0, **kept_range) == kept_answer
    assert cluster.api.query(**later_range)["valid_packets"] == 2**17
    assert cluster.api.query(feeds=1, **lost_range)["valid_packets"] == 0


def test_skipped_packets_after_a_forced_takeover_are_reported(start_cluster):
    cluster = start_cluster()

    def send_skipped_packets(count):
        headers = make_headers(count, count + 1000, invalid_share=0)
        headers["status"][:count] = 1
        cluster.api.send_headers(0, headers)

    send_skipped_packets(5000)
    wait_for_report(cluster.api, 1000)
    discard_feed_log(cluster, 0)
    send_skipped_packets(3000)

    assert sum(wait_for_report(cluster.api, 2000)["skipped_by_reason"].values()) == 8000


def test_node_with_an_old_frontier_expires_a_discarded_time(start_cluster):
    cluster = start_cluster(feed_count=1)
    send_windows(cluster, 0, range(1))
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17").status == 200)
    target = "/v1/query?" + urlencode({"level": 17, "feeds": 0, "at": format_current_time()})
    assert cluster.api.request("GET", target).status == 200
    apis = [Api([node["http_address"]]) for node in cluster.nodes]

    # The nodes get a frontier that has the time while the feed waits for its forced takeover.
    discard_feed_log(cluster, 0, before_takeover=lambda: [
        api.request_once("GET", "/v1/history?level=17&peaks=intervals&to=-1m") for api in apis])
    cluster.api.send_headers(0, make_headers(7, 1 << 17, invalid_share=0))
    time.sleep(1)

    assert [api.request("GET", target).status for api in apis] == [410] * 3


def recover_from_old_disk(cluster, path):
    delete_etcd(cluster)
    for node in cluster.nodes:
        shutil.rmtree(node["data_directory"])
    shutil.move(path, cluster.nodes[0]["data_directory"])
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()


def test_range_that_a_recovery_lost_is_expired(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=1)
    remove_first_disk(cluster, tmp_path / "old_disk")
    cluster.start()
    lost_range = send_sealed_range(cluster, 1)

    recover_from_old_disk(cluster, tmp_path / "old_disk")
    later_range = send_sealed_range(cluster, 1)

    check_range_is_expired(cluster, lost_range)
    wait_until_healthy(cluster)
    recover_from_all_disks(cluster)
    check_range_is_expired(cluster, lost_range)
    assert cluster.api.query(**later_range)["valid_packets"] == 2**17


def test_range_of_a_lost_feed_that_is_added_again_is_expired(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=1)

    def add_feed():
        assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
        cluster.api.send_headers(1, make_headers(1, 1000))

    remove_first_disk(cluster, tmp_path / "old_disk")
    cluster.start()
    lost_range = {"from": format_current_time()}
    add_feed()
    lost_range["to"] = format_current_time()

    recover_from_old_disk(cluster, tmp_path / "old_disk")
    add_feed()

    check_range_is_expired(cluster, lost_range, "1", "discarded packets of feeds=1 ")


def test_range_that_an_earlier_snapshot_of_a_feed_lacks_is_expired(start_cluster):
    """The publisher's disks were copied later than the feed's."""
    cluster = start_cluster(node_count=1, feed_count=1)
    send_windows(cluster, 0, range(1))
    snapshot = {path: path.read_bytes() for path in list_segments(cluster.nodes[0], FEED_LOG)}
    lost_range = send_sealed_range(cluster, 1)
    delete_etcd(cluster)
    for path, content in snapshot.items():
        path.write_bytes(content)

    run_trafmat("recover", "--data-dir", cluster.directory, "--restore",
                "--credentials", cluster.directory / "node-0" / "credentials.json")
    cluster.start()
    send_windows(cluster, 1, range(1, 2))

    check_range_is_expired(cluster, lost_range)

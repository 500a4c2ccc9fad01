"""Requests after the acceptance of a data loss."""

import time
from urllib.parse import urlencode

from harness.processes import wait_until
from harness.segment_files import FEED_LOG, invert_byte, list_segments
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from system.recovery.test_accepted_losses import HEADERS
from system.recovery.test_backup import restore_to_new_cluster, run_backup
from system.recovery.test_forced_takeover import (discard_feed_log, format_current_time,
                                                  start_with_open_segment)
from system.recovery.test_loss_records import accept_loss
from system.recovery.test_records_beside_losses import (accept_loss_of_segment_end,
                                                        count_data_bytes, get_node)


@expect_failure("nothing records that the feed was idle")
def test_lost_period_excludes_the_idle_time_of_its_feed(start_cluster):
    cluster = start_cluster(node_count=1, feed_count=2)
    cluster.api.send_headers(0, HEADERS, end=1000)
    time_range = {"from": format_current_time()}
    cluster.api.send_headers(1, HEADERS, end=1000)
    time_range["to"] = format_current_time()
    cluster.stop()
    kept_paths = list_segments(cluster.nodes[0], FEED_LOG)
    start_with_open_segment(cluster)  # The lost segment begins after the range.
    cluster.api.send_headers(0, HEADERS, begin=1000, end=2000)
    assert cluster.api.query(**time_range)["valid_packets"] == 1000

    discard_feed_log(cluster, 0, kept_paths, next_sequence=1000)

    response = cluster.api.request("GET", "/v1/query?" + urlencode(time_range))
    check_promise(response.status != 410, response.body)
    assert response.json["valid_packets"] == 1000


@expect_slow_failure("repair cannot write a file with a gap")
def test_drain_copies_the_records_after_an_accepted_corrupt_one(start_cluster):
    cluster = start_cluster("--set", "scrub_interval=1s", node_count=4)
    cluster.api.send_headers(0, HEADERS, batch_size=2**16)
    cluster.stop()
    cluster.start()  # Closes the segment.
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    paths = {node["id"]: path for node in cluster.nodes for path in list_segments(node, FEED_LOG)
             if path.stat().st_size > 2**20}
    for path in paths.values():
        invert_byte(path, 3 * 4096)
    cluster.start()
    accept_loss(cluster, 0)

    assert cluster.api.request("PUT", f"/v1/nodes/{max(paths)}/drain").status == 200

    time.sleep(20)
    status = cluster.api.get_status()["nodes"][max(paths)]
    check_promise(status["state"] == "drained", status)


def accept_loss_of_last_segment(cluster):
    """Returns a time range that has all lost packets, the second half of HEADERS."""
    cluster.api.send_headers(0, HEADERS, end=len(HEADERS) // 2)
    cluster.stop()
    kept_paths = list_segments(cluster.nodes[0], FEED_LOG)
    cluster.start()  # Closes the segment.
    time_range = {"from": format_current_time()}
    cluster.api.send_headers(0, HEADERS, begin=len(HEADERS) // 2)
    time_range["to"] = format_current_time()
    cluster.stop()
    lost_paths = set(list_segments(cluster.nodes[0], FEED_LOG)) - set(kept_paths)
    cluster.start()
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    for path in lost_paths:
        path.unlink(missing_ok=True)
    cluster.start()
    accept_loss(cluster, 0)
    return time_range


@expect_failure("a lookup by sequence number ignores the acceptance")
def test_time_range_at_the_start_of_an_accepted_loss_gets_410(start_cluster):
    cluster = start_cluster(node_count=1)
    time_range = accept_loss_of_last_segment(cluster)

    response = cluster.api.request("GET", "/v1/query?" + urlencode(time_range))

    check_promise(response.status == 410, response.body)


@expect_failure("a restored log ends at its last record")
def test_restore_keeps_the_accepted_loss_of_a_last_segment(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    accept_loss_of_last_segment(cluster)
    backup = tmp_path / "backup"
    run_backup(cluster, backup)
    cluster.stop()

    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        wait_until(lambda: restored.api.get_status()["healthy"])
        feed = restored.api.get_status()["feeds"][0]

    check_promise(feed["next_sequence"] == len(HEADERS), feed)


@expect_slow_failure("a loss ends for all records of a segment or for none")
def test_returned_copy_with_a_corrupt_record_ends_the_loss_of_the_others(start_cluster):
    cluster = start_cluster(node_count=4)
    paths, content = accept_loss_of_segment_end(cluster)
    cluster.stop()
    [unlisted_node] = set(range(4)) - set(map(get_node, paths))
    path = cluster.directory / f"node-{unlisted_node}/segments/{paths[0].name}"
    path.write_bytes(content)
    invert_byte(path, count_data_bytes(path) * 9 // 10)  # In window 7.

    cluster.start()

    time.sleep(15)
    response = cluster.api.request("GET", "/v1/export?level=17&index=6")
    check_promise(response.status == 200, response.body)

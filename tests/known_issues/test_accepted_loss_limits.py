"""Requests and procedures after a data loss, and after its acceptance."""

import os
import time
from urllib.parse import urlencode

import pytest
from harness.processes import run_trafmat, wait_until
from harness.reports import wait_for_report
from harness.segment_files import FEED_LOG, PUBLISHER_LOG, list_segments
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from promises.machine import PART_FILE_PREFIX
from system.recovery.test_accepted_losses import (
    FIRST_COUNT, HEADERS, check_first_window_is_lost)
from system.recovery.test_backup import erase_cluster, run_backup
from system.recovery.test_forced_takeover import discard_feed_log, format_current_time
from system.recovery.test_recover import delete_etcd

ROLLUP_LOG = "4294967293"
ACCEPTANCE_TIMEOUT_SECONDS = 60
HISTORY_LOSS_REASON = "only the accepted losses of feeds become 410"


def delete_parts(cluster):
    paths = list(cluster.directory.glob(f"node-*/segments/{PART_FILE_PREFIX}*"))
    assert paths
    for path in paths:
        path.unlink()


def accept_loss(cluster, log):
    wait_until(lambda: "have data without" in str(cluster.api.get_status()["warnings"]))
    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", log, "--accept-data-loss")
    wait_until(lambda: cluster.api.get_status()["healthy"])


def delete_segments(cluster, log, write_later_records):
    """Deletes the current segments of the only node's `log`, once it has later ones."""
    cluster.stop()
    paths = list_segments(cluster.nodes[0], log)
    assert paths
    cluster.start()
    write_later_records()
    cluster.stop()
    for path in paths:
        path.unlink(missing_ok=True)
    cluster.start()


@expect_failure("only etcd has the acceptance")
def test_accepted_loss_of_parts_survives_a_rebuild_of_etcd(start_cluster):
    cluster = start_cluster(node_count=5)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT, batch_size=FIRST_COUNT)
    cluster.stop()
    delete_parts(cluster)
    cluster.start()
    accept_loss(cluster, 0)
    check_first_window_is_lost(cluster.api)

    delete_etcd(cluster)
    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()

    status = wait_until(lambda: (status := cluster.api.get_status())["feeds"][0].get(
        "unavailable_segments") and status)
    check_promise(status["feeds"][0].get("lost_ranges"), status["feeds"][0])


@expect_failure("a restore records a truncation, which accepts the loss of any part")
def test_restore_accepts_no_loss_without_an_operator(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT, batch_size=FIRST_COUNT)
    backup = tmp_path / "backup"
    run_backup(cluster, backup)
    erase_cluster(cluster)
    run_trafmat("restore", "--from", backup, "--data-dir", cluster.directory,
                "--credentials", backup / "credentials.json")

    delete_parts(cluster)
    cluster.start()

    deadline = time.monotonic() + ACCEPTANCE_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        feed = cluster.api.get_status()["feeds"][0]
        check_promise(not feed.get("lost_ranges"), feed)
        time.sleep(0.2)
    assert feed["unavailable_segments"]


@pytest.mark.parametrize("log", [
    pytest.param("publisher", marks=expect_failure(HISTORY_LOSS_REASON)),
    pytest.param("rollups", marks=expect_slow_failure(HISTORY_LOSS_REASON))])
def test_accepted_loss_of_history_gets_410(start_cluster, log):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=19").status == 200)
    target = "/v1/query?" + urlencode({"level": 19, "at": format_current_time()})
    if log == "rollups":
        wait_for_report(cluster.api, FIRST_COUNT, **{"from": "-1h"})
        target = "/v1/report?from=-1h"

    def write_later_records():
        cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
        wait_until(lambda: cluster.api.query(level=19)["windows"][0]["index"] == 1)
        if log == "rollups":
            wait_for_report(cluster.api, len(HEADERS), **{"from": "-1h"})

    delete_segments(cluster, PUBLISHER_LOG if log == "publisher" else ROLLUP_LOG,
                    write_later_records)
    accept_loss(cluster, log)

    response = cluster.api.request("GET", target)
    check_promise(response.status != 500, response.body)


@expect_failure("a backup does not tell an accepted loss from any other")
def test_backup_succeeds_after_an_accepted_loss(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    delete_segments(cluster, FEED_LOG,
                    lambda: cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT))
    accept_loss(cluster, 0)

    result = run_backup(cluster, tmp_path / "backup", check=False)

    check_promise("log=0 lacks sequences" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@expect_failure("nothing records that the feed was idle")
def test_lost_period_excludes_the_idle_time_of_its_feed(start_cluster):
    cluster = start_cluster(node_count=1, feed_count=2)
    cluster.api.send_headers(0, HEADERS, end=1000)
    time_range = {"from": format_current_time()}
    cluster.api.send_headers(1, HEADERS, end=1000)
    time_range["to"] = format_current_time()
    cluster.stop()
    kept_paths = list_segments(cluster.nodes[0], FEED_LOG)
    cluster.start()  # Closes the segment, so the lost one begins after the range.
    cluster.api.send_headers(0, HEADERS, begin=1000, end=2000)
    assert cluster.api.query(**time_range)["valid_packets"] == 1000

    discard_feed_log(cluster, 0, kept_paths, next_sequence=1000)

    response = cluster.api.request("GET", "/v1/query?" + urlencode(time_range))
    check_promise(response.status != 410, response.body)
    assert response.json["valid_packets"] == 1000


@expect_slow_failure("repair copies only whole segments")
def test_drain_copies_the_remaining_records_of_an_accepted_loss(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    cluster.stop()
    paths = {node["id"]: list_segments(node, FEED_LOG) for node in cluster.nodes}
    cluster.start()  # Closes the segment.
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    first_name = min(path.name for node_paths in paths.values() for path in node_paths)
    for path in cluster.directory.glob(f"node-*/segments/{first_name}"):
        os.truncate(path, path.stat().st_size // 2)
    cluster.start()
    accept_loss(cluster, 0)
    assert cluster.api.get_status()["feeds"][0]["lost_ranges"][0]["valid_begin"] > 0
    node = max(node for node in paths if paths[node])

    assert cluster.api.request("PUT", f"/v1/nodes/{node}/drain").status == 200

    time.sleep(20)
    status = cluster.api.get_status()["nodes"][node]
    check_promise(status["state"] == "drained", status)

"""Answers after most clocks step back."""

import shutil
import time
from urllib.parse import urlencode

import pytest
from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import FEED_LOG, crash_nodes, list_segments
from known_issues.expected_failures import check_promise, expect_failure
from system.queries.test_clock_corrections import read_clock, request_range, send_headers
from system.queries.test_clock_steps import machine  # noqa: F401
from system.queries.test_intervals import format_time, parse_time
from system.recovery.test_lost_periods import recover_from_old_disk
from system.recovery.test_recover import delete_etcd

STEP_SECONDS = 3600
RELEASE_BINARY = SOURCE_DIRECTORY / "build" / "trafmat-0.3.0"


@expect_failure("a range without a frame of the first pass gets those of the second")
def test_empty_sealed_range_stays_empty_after_a_backward_step(machine, start_cluster):  # noqa: F811
    api = start_cluster(node_count=1).api
    send_headers(machine, api, 0, 0, 1000)
    time_range = {"from": format_time(time.time() + 600), "to": format_time(time.time() + 3000),
                  "feeds": 0}
    machine.control.clock_offset_seconds = STEP_SECONDS
    send_headers(machine, api, 0, 1000, 2000)
    answer = api.query(**time_range)
    assert (answer["state"], answer["valid_packets"]) == ("sealed", 0)

    machine.control.clock_offset_seconds = 700
    send_headers(machine, api, 0, 2000, 3000)

    response = request_range(api, time_range)
    assert response.status in (200, 410), response.body
    check_promise(response.status == 410 or response.json["valid_packets"] == 0, response.body)


@expect_failure("the lost period begins at the last kept frame, whose time is in the future")
def test_lost_period_of_a_recovery_covers_the_frames_after_a_lost_correction(
        machine, start_cluster, tmp_path):  # noqa: F811
    machine.control.clock_offset_seconds = STEP_SECONDS
    cluster = start_cluster(node_count=1)
    send_headers(machine, cluster.api, 0, 0, 1000)
    cluster.stop()
    disk = cluster.nodes[0]["data_directory"]
    shutil.move(disk, tmp_path / "old_disk")  # Unlike a copy, the original needs no --restore.
    shutil.copytree(tmp_path / "old_disk", disk)
    machine.control.clock_offset_seconds = 0
    cluster.start()
    time_range = send_headers(machine, cluster.api, 0, 1000, 2000) | {"feeds": 0}
    send_headers(machine, cluster.api, 0, 2000, 3000)
    assert cluster.api.query(**time_range)["valid_packets"] == 1000

    recover_from_old_disk(cluster, tmp_path / "old_disk")

    assert wait_until(lambda: cluster.api.get_status()["feeds"][0].get("next_sequence")) == 1000
    response = request_range(cluster.api, time_range)
    assert response.status in (200, 410), response.body
    check_promise(response.status == 410, response.body)


@expect_failure("only its own log tells that a feed has frames from before its addition")
def test_range_omits_no_unreachable_feed_that_was_added_while_the_clock_was_ahead(
        machine, start_cluster):  # noqa: F811
    cluster = start_cluster(node_count=1)
    api = cluster.api
    machine.control.clock_offset_seconds = STEP_SECONDS
    future_range = send_headers(machine, api, 0, 0, 1000)
    send_headers(machine, api, 0, 1000, 2000)
    wait_until(lambda: api.query(**future_range)["state"] == "sealed")  # Advances the publisher.
    assert api.request("PUT", "/v1/feeds/1").status == 200
    wait_until(lambda: len(api.query(**{"from": future_range["from"]})["windows"]) == 2)
    machine.control.clock_offset_seconds = 0
    time_range = send_headers(machine, api, 1, 0, 30)
    assert api.query(**time_range)["valid_packets"] == 30

    crash_nodes(cluster)
    for path in list_segments(cluster.nodes[0], "0001"):
        path.unlink()
    cluster.restart_node(0)

    wait_until(lambda: "--force-takeover 1" in str(api.get_status()["feeds"][1]["problem"]))
    target = "/v1/query?" + urlencode(time_range)
    deadline = time.monotonic() + TIMEOUT_SECONDS  # A 503 can also be due to the restart.
    while (response := api.request_once("GET", target)).status in (429, 503) and (
            time.monotonic() < deadline):
        time.sleep(0.05)
    assert response.status in (200, 503), response.body
    check_promise(response.status == 503 or 1 in response.json["missing_feeds"], response.body)


def count_peak_cuts(api, begin_time, end_time):
    history = api.get_json("/v1/history", **{"from": format_time(begin_time),
                                             "to": format_time(end_time)})
    return sum(point["step"]["peak_cuts"] for point in history["points"])


@pytest.mark.skipif(not RELEASE_BINARY.exists(), reason=f"needs {RELEASE_BINARY}")
@expect_failure("an upgrade does not correct stored peaks")
def test_interval_that_release_0_3_0_counted_twice_counts_once_after_the_upgrade(
        machine, start_cluster, monkeypatch):  # noqa: F811
    first_count = 2**17
    headers = make_headers(0, 3 * first_count + 1000, invalid_share=0)
    with monkeypatch.context() as patch:
        patch.setattr("harness.processes.BINARY", str(RELEASE_BINARY))
        # A recovery without the first segment sets a floor, as retention does after 2^27 packets.
        cluster = start_cluster(node_count=1)
        cluster.api.send_headers(0, headers, end=first_count)
        cluster.stop()
        first_paths = list_segments(cluster.nodes[0], FEED_LOG)
        cluster.start()
        cluster.api.send_headers(0, headers, begin=first_count, end=3 * first_count)
        delete_etcd(cluster)
        for path in first_paths:
            path.unlink(missing_ok=True)
        run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
        machine.control.clock_offset_seconds = 100
        cluster.start()
        period = read_clock(machine) - 30, read_clock(machine) + 300
        cluster.api.send_headers(0, headers, begin=3 * first_count)
        machine.control.clock_offset_seconds = 400
        wait_until(lambda: count_peak_cuts(cluster.api, *period) == 1)

        machine.control.clock_offset_seconds = -300
        wait_until(lambda: parse_time(cluster.api.get_json("/v1/history")["peaks_to"])
                   < read_clock(machine) + 100)
        machine.control.clock_offset_seconds = 400  # The intervals below the floor follow.
        wait_until(lambda: count_peak_cuts(cluster.api, *period) == 2)
        cluster.stop()

    cluster.start()

    cut_count = wait_until(lambda: count_peak_cuts(cluster.api, *period))
    check_promise(cut_count == 1, f"one batch is in {cut_count} intervals")

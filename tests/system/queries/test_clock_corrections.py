"""Backward steps of most clocks, which the cluster's median follows."""

import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

import pytest
from harness.api import Api
from harness.processes import BINARY, run_trafmat, wait_until
from harness.reference import make_headers
from harness.reports import wait_for_report
from known_issues.expected_failures import RUNS_SLOW_TESTS
from system.queries.test_clock_steps import machine  # noqa: F401
from system.queries.test_intervals import format_time, parse_time, use_machine
from system.recovery.test_forced_takeover import discard_feed_log

HEADERS = make_headers(0, 3000, invalid_share=0)


def read_clock(machine):  # noqa: F811
    return time.time() + machine.control.clock_offset_seconds


def send_headers(machine, api, feed, begin, end):  # noqa: F811
    """Returns the time range of the batch."""
    begin_time = read_clock(machine)
    api.send_headers(feed, HEADERS, begin=begin, end=end)
    return {"from": format_time(begin_time), "to": format_time(read_clock(machine))}


def request_range(api, time_range):
    return api.request("GET", "/v1/query?" + urlencode(time_range))


@pytest.mark.parametrize("offset_seconds", [300, 400 * 86_400])
def test_range_has_the_packets_that_follow_a_clock_correction(
        machine, start_cluster, offset_seconds):  # noqa: F811
    api = start_cluster(node_count=1).api
    machine.control.clock_offset_seconds = offset_seconds
    api.query(**send_headers(machine, api, 0, 0, 1000))
    assert api.request("PUT", "/v1/feeds/1").status == 200
    machine.control.clock_offset_seconds = 0
    begin_time = format_time(time.time())
    assert api.query(feeds=0, **{"from": begin_time, "to": format_time(time.time() + 100)})[
        "state"] == "open"

    first_range = send_headers(machine, api, 0, 1000, 1200)
    added_range = send_headers(machine, api, 1, 0, 30)
    last_range = send_headers(machine, api, 0, 1200, 3000)

    assert api.query(**first_range)["valid_packets"] == 200
    assert api.query(**added_range)["valid_packets"] == 30
    answer = api.query(**{"from": last_range["from"]})
    assert answer["valid_packets"] == 1800
    assert last_range["from"] <= answer["windows"][0]["time_end"] < last_range["to"]


def test_range_follows_a_step_of_all_clocks(machine, start_cluster):  # noqa: F811
    machine.control.clock_offset_seconds = 3600
    api = start_cluster(node_count=3).api
    wait_until(lambda: api.get_status()["healthy"])
    send_headers(machine, api, 0, 0, 1)
    machine.control.clock_offset_seconds = 0
    ends = iter(range(2, len(HEADERS)))

    def is_next_batch_in_its_range():
        end = next(ends)
        send_headers(machine, api, 0, end - 1, end)
        period = {"from": format_time(time.time() - 1800), "to": format_time(time.time() + 1800)}
        return api.query(feeds=0, **period)["valid_packets"] > 0

    wait_until(is_next_batch_in_its_range)


def test_early_clock_of_one_of_two_nodes_changes_no_range(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=2)
    earlier_range = {"from": format_time(time.time() - 600), "to": format_time(time.time() - 10)}
    cluster.api.send_headers(0, HEADERS, end=1000)
    for node in range(2):
        cluster.kill_node(node)
    cluster.restart_node(0)
    with monkeypatch.context() as patch:
        use_machine(patch, Path("/proc"), tmp_path).control.clock_offset_seconds = -300
        cluster.restart_node(1)
    cluster.api.send_headers(0, HEADERS, begin=1000)

    assert cluster.api.query(feeds=0, **earlier_range)["valid_packets"] == 0


def test_range_contains_a_period_in_which_the_clock_was_behind(
        machine, start_cluster):  # noqa: F811
    api = start_cluster(node_count=1).api
    first_range = send_headers(machine, api, 0, 0, 1000)
    machine.control.clock_offset_seconds = -86_400
    early_range = send_headers(machine, api, 0, 1000, 2000)
    machine.control.clock_offset_seconds = 0
    send_headers(machine, api, 0, 2000, 3000)

    assert api.query(**first_range)["valid_packets"] == 1000
    assert api.query(**{"from": first_range["from"]})["valid_packets"] == 3000
    assert api.query(**{"from": first_range["to"]})["valid_packets"] == 2000
    assert request_range(api, early_range).status == 410


@pytest.mark.parametrize("seed, step_count", [(1, 0), (2, 3), (3, 8), (4, 12)])
def test_ranges_and_reports_are_exact_or_state_the_step(
        machine, start_cluster, seed, step_count):  # noqa: F811
    generator = random.Random(seed)
    api = start_cluster(node_count=1).api
    # Batches are at the start of slots of an hour, and the ends of ranges in their middle.
    origin = time.time() // 5 * 5
    slots = [20]
    step_indexes = generator.sample(range(1, 40), step_count)
    for index in range(1, 40):
        distance = generator.randint(1, 6) if index in step_indexes else -generator.randint(0, 1)
        slots.append(slots[-1] - distance)
    # The batches of a clock that was behind count in the slot to which it returns.
    counted_slots = list(slots)
    for step_index in step_indexes:
        for index in range(step_index + 1, min({40} | {i for i in step_indexes if i > step_index})):
            if slots[index] == slots[step_index - 1]:
                counted_slots[step_index:index] = [slots[index]] * (index - step_index)
                break
    for index, slot in enumerate(slots):
        machine.control.clock_offset_seconds = 3600 * slot
        api.send_headers(0, HEADERS, begin=index, end=index + 1)
    machine.control.clock_offset_seconds = 3600 * (max(slots) + 1)
    recorded_time = parse_time(wait_for_report(api, len(slots), **{"from": "-30d"})["from"])

    for _ in range(60):
        first, end = sorted(generator.sample(range(min(slots), max(slots) + 2), 2))
        times = [origin + 3600 * slot - 1800 for slot in (first, end)]
        time_range = {"from": format_time(times[0]), "to": format_time(times[1])}
        indexes = [index for index, slot in enumerate(counted_slots) if first <= slot < end]
        has_early_batch = any(first <= slot < end <= counted_slot
                              for slot, counted_slot in zip(slots, counted_slots))
        hull = list(range(min(indexes, default=0), max(indexes, default=-1) + 1))
        response = request_range(api, time_range | {"feeds": 0})
        if response.status == 410:
            assert b"stepped back" in response.body
            assert indexes != hull or has_early_batch or step_count > 8, (slots, first, end)
            continue
        [window] = response.json["windows"]
        assert list(range(window["sequence_begin"], window["sequence_end"])) == indexes
        assert not has_early_batch, (slots, first, end)
        report = api.get_json("/v1/report", **time_range)
        assert step_count > 0 or not report["lost_periods"]
        if not report["lost_periods"] and times[0] >= recorded_time:
            assert report["valid_packets"] == len(indexes), (slots, first, end, report)


@pytest.mark.parametrize("is_corrected_before_loss", [False, True])
def test_lost_period_covers_frames_with_future_times(
        machine, start_cluster, is_corrected_before_loss):  # noqa: F811
    cluster = start_cluster(node_count=1)
    machine.control.clock_offset_seconds = 3600
    time_ranges = [send_headers(machine, cluster.api, 0, 0, 1000)]
    send_headers(machine, cluster.api, 0, 1000, 2000)
    answer = cluster.api.query(**time_ranges[0])
    assert (answer["state"], answer["valid_packets"]) == ("sealed", 1000)
    machine.control.clock_offset_seconds = 0
    if is_corrected_before_loss:
        time_ranges.append(send_headers(machine, cluster.api, 0, 2000, 3000))

    discard_feed_log(cluster, 0)

    machine.control.clock_offset_seconds = 3600  # The range's time has come.
    for time_range in time_ranges:
        for feeds in ("all", 0):
            response = request_range(cluster.api, time_range | {"feeds": feeds})
            assert response.status == 410, response.body


def test_large_backward_step_changes_no_reported_period(machine, start_cluster):  # noqa: F811
    api = start_cluster(node_count=1, feed_count=3).api
    api.send_headers(0, HEADERS, end=1000)
    begin_time = parse_time(api.query(**{"from": "-1h"})["windows"][0]["time_end"]) // 5 * 5
    period = {"from": format_time(begin_time), "to": format_time(begin_time + 5)}
    machine.control.clock_offset_seconds = 900
    api.send_headers(1, HEADERS, end=1000)
    machine.control.clock_offset_seconds = 910
    wait_for_report(api, 2000, **{"from": period["from"]})
    assert api.get_json("/v1/report", **period)["valid_packets"] == 1000

    machine.control.clock_offset_seconds = int(begin_time - time.time()) - 3
    wait_until(lambda: read_clock(machine) > begin_time)
    api.send_headers(2, HEADERS, end=1000)

    assert wait_for_report(api, 3000, **{"from": "-1h"})["lost_periods"] == []
    report = api.get_json("/v1/report", **period)
    assert report["valid_packets"] == 1000
    assert report["lost_periods"] or api.query(**period)["valid_packets"] == 1000


def test_report_states_intervals_that_a_large_step_repeats(machine, start_cluster):  # noqa: F811
    api = start_cluster(node_count=1, feed_count=2).api
    begin_time = time.time()
    batch_count = 700  # Their intervals are consecutive for over 10 minutes.
    times = []
    for index in range(batch_count):
        machine.control.clock_offset_seconds = index
        times.append(read_clock(machine))
        api.send_headers(0, HEADERS, begin=index, end=index + 1)
    times.append(read_clock(machine))
    if max(end - begin for begin, end in zip(times, times[2:])) >= 5:
        pytest.skip("a stall of the machine has left an empty interval")
    machine.control.clock_offset_seconds = batch_count + 10
    wait_for_report(api, batch_count, **{"from": "-1h"})

    machine.control.clock_offset_seconds = round(begin_time - time.time()) + 10
    api.send_headers(1, HEADERS, end=1000)

    period = {"from": format_time(begin_time), "to": format_time(begin_time + batch_count)}
    wait_for_report(api, batch_count + 1000, **{"from": "-1h"})
    assert api.get_json("/v1/report", **period)["lost_periods"]


def test_first_node_after_an_outage_resolves_no_time_with_its_wrong_clock(
        start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=3)
    cluster.api.send_headers(0, HEADERS)
    for node_id in range(3):
        cluster.kill_node(node_id)
    with monkeypatch.context() as patch:
        use_machine(patch, Path("/proc"), tmp_path).control.clock_offset_seconds = 7200
        cluster.restart_node(0)
    api = Api([cluster.nodes[0]["http_address"]], cluster.read_token("operator"))

    with ThreadPoolExecutor() as executor:
        answer = executor.submit(api.query, **{"from": "-1h"})
        time.sleep(1)  # The request must be right whenever it arrives.
        cluster.restart_node(1)
        cluster.restart_node(2)

    assert answer.result()["valid_packets"] == len(HEADERS)


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
def test_two_different_clocks_delay_only_the_first_request(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=2)
    for node_id in range(2):
        cluster.kill_node(node_id)
    cluster.restart_node(0)
    use_machine(monkeypatch, Path("/proc"), tmp_path).control.clock_offset_seconds = 1
    cluster.restart_node(1)
    api = Api([cluster.nodes[0]["http_address"]])
    api.query(**{"from": "-5m"})

    start_time = time.monotonic()
    for _ in range(20):
        api.query(**{"from": "-5m"})

    assert time.monotonic() - start_time < 5


def expire_batches_of_a_wrong_clock(machine, start_cluster, duration_seconds):  # noqa: F811
    """Returns the API and the ranges of two batches from before the clock's correction."""
    machine.control.clock_offset_seconds = 8 * 86_400
    cluster = start_cluster("--set", "retention_size=16MiB", "--set", "segment_size=1MiB",
                            node_count=1, feed_count=1)
    api = cluster.api
    time_ranges = [send_headers(machine, api, 0, 0, 1000)]
    machine.control.clock_offset_seconds += duration_seconds
    time_ranges.append(send_headers(machine, api, 0, 1000, 2000))
    assert [api.query(feeds=0, **period)["valid_packets"] for period in time_ranges] == [1000] * 2
    machine.control.clock_offset_seconds = 0
    with subprocess.Popen([BINARY, "generate", f"--packets={2 << 27}"],
                          stdout=subprocess.PIPE) as generator:
        run_trafmat("collect", "--cluster", cluster.cluster_file, "--feed", 0,
                    "--input-format=hdr", "-", stdin=generator.stdout)
    wait_until(lambda: api.get_status()["feeds"][0].get("retention_floor", 0) > 0)
    return api, [{"feeds": 0, **period} for period in time_ranges]


def test_expired_range_of_a_clock_that_was_ahead_is_not_empty(machine, start_cluster):  # noqa: F811
    api, time_ranges = expire_batches_of_a_wrong_clock(machine, start_cluster, 3000)

    assert [request_range(api, period).status for period in time_ranges] == [410, 410]
    period = {"feeds": 0, "from": format_time(time.time())}
    end = api.get_status()["feeds"][0]["next_sequence"]
    assert api.post_batch(0, end, HEADERS).status == 200
    assert api.query(**period)["valid_packets"] == len(HEADERS)

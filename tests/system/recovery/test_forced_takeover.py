"""Answers after a forced takeover has discarded frames that the publisher had seen."""

import base64
import datetime
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from harness.processes import BINARY, is_sanitizer_build, run_trafmat, suspend_process, wait_until
from harness.reference import make_headers
from harness.reports import wait_for_report
from promises.machine import Control, build_shim
from system.metadata.test_etcd_loss import FIRST_COUNT, site  # noqa: F401
from system.metadata.test_etcd_startup import run_member_etcdctl

PACKET_COUNT = 2**24
# The fields forced_takeover_deadline=INT64_MAX and awaits_lost_copies=true of wire::LogHead.
REQUEST_FIELDS = bytes.fromhex("50ffffffffffffffff7f a00101")


def make_headers_with_links(link_count):
    headers = make_headers(1, PACKET_COUNT, invalid_share=0)
    headers["source"] = 1
    headers["destination"] = headers["destination"] % 7 + 1 if link_count > 1 else 1
    return headers


def get_peak_links(api):
    peaks = [point["step"]["peaks"]["unique_links"]
             for point in api.get_json("/v1/history")["points"]]
    return max((peak["value"] for peak in peaks if peak), default=0)


def format_current_time():
    return datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def strip_frontier(cursor):
    """Returns the cursor as a program or release 0.3.0 builds it."""
    return re.sub(r"@[\d-]+", "", cursor)


def start_with_open_segment(cluster):
    """Starts the cluster, and waits until the next batches of feed 0 stay in an open segment."""
    cluster.start()
    # A tail is confirmed only after the roll that follows a takeover.
    cluster.api.get_json("/v1/windows", level=17, feeds=0)


def discard_feed_log(cluster, feed, kept_paths=(), next_sequence=0, before_takeover=lambda: None):
    """Deletes every copy of the feed's segments except `kept_paths`, and forces a takeover."""
    api = cluster.api
    for node in cluster.nodes:  # A takeover would close the open segment.
        suspend_process(node["pid"])
    for node in cluster.nodes:
        cluster.kill_node(node["id"])
    for node in cluster.nodes:
        for path in Path(node["data_directory"], "segments").glob(f"{feed:04}-*.segment"):
            if path not in kept_paths:
                path.unlink()
    for node in cluster.nodes:
        cluster.restart_node(node["id"])
    wait_until(lambda: f"--force-takeover {feed}"
               in str(api.get_status()["feeds"][feed]["problem"]))
    before_takeover()
    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", feed, "--accept-data-loss")
    wait_until(lambda: api.get_status()["feeds"][feed].get("next_sequence") == next_sequence)


def test_summaries_frontier_and_peaks_of_discarded_frames_are_not_served(start_cluster):
    cluster = start_cluster(feed_count=1)
    api = cluster.api
    api.send_headers(0, make_headers_with_links(7), batch_size=2**20)
    wait_until(lambda: get_peak_links(api) == 7)
    assert api.query(level=24)["unique_links"] == 7
    past_time = format_current_time()
    assert api.query(level=24, at=past_time)["unique_links"] == 7

    discard_feed_log(cluster, 0)
    wait_until(lambda: api.request_once("GET", "/v1/query?level=17").status == 404)
    cluster.stop()
    cluster.start()
    api = cluster.api

    assert get_peak_links(api) == 0
    api.send_headers(0, make_headers_with_links(1), batch_size=2**20)
    assert api.query(level=24, index=0)["unique_links"] == 1
    assert api.query(level=24)["unique_links"] == 1
    assert api.request("GET", f"/v1/query?level=24&at={past_time}").status == 410
    wait_until(lambda: get_peak_links(api) == 1)

    # The window that replaces the discarded one was sealed after past_time.
    def list_indexes(bound):
        listing = api.get_json("/v1/windows", level=24, **{bound: past_time})
        return [window["index"] for window in listing["feeds"][0]["windows"]]

    cursor = api.get_json("/v1/follow", level=24, **{"from": past_time})["cursor"]
    assert (strip_frontier(cursor), list_indexes("from"), list_indexes("to")) == ("24,0:0", [0], [])


def test_peaks_from_before_the_addition_of_a_discarded_feed_are_kept(start_cluster):
    cluster = start_cluster(feed_count=1)
    api = cluster.api
    api.send_headers(0, make_headers_with_links(7)[:1000])
    wait_until(lambda: get_peak_links(api) == 7)  # The interval has ended.

    assert api.request("PUT", "/v1/feeds/1").status == 200
    api.send_headers(1, make_headers(2, 2**17, invalid_share=0), batch_size=2**17)
    api.query(level=17, feeds=1)  # The publisher has seen the frame.
    discard_feed_log(cluster, 1)
    wait_until(lambda: api.request_once("GET", "/v1/query?level=17&feeds=1").status == 404)
    assert get_peak_links(api) == 7


def test_report_counts_the_packets_that_replace_discarded_ones_and_states_the_loss(start_cluster):
    cluster = start_cluster(feed_count=1)
    cluster.api.send_headers(0, make_headers(0, 3000, invalid_share=0))
    wait_for_report(cluster.api, 3000)
    discard_feed_log(cluster, 0)
    cluster.api.send_headers(0, make_headers(1, 4000, invalid_share=0))

    wait_until(lambda: cluster.api.get_json("/v1/report")["valid_packets"] > 3000)
    report = cluster.api.get_json("/v1/report")
    assert report["valid_packets"] == 7000
    assert report["lost_periods"] and not any(report["is_exact"].values())


def test_cursor_skips_no_window_that_replaced_a_discarded_one(start_cluster):
    cluster = start_cluster()

    def follow_windows(cursor):
        page = wait_until(lambda: (page := cluster.api.get_json(
            "/v1/follow", level=17, cursor=cursor, limit=1))["answers"] and page)
        return page["answers"][0]["windows"][0]["index"], page["cursor"]

    cluster.api.send_headers(0, make_headers(0, 2**17, invalid_share=0), batch_size=2**17)
    _, cursor = follow_windows("17,0:0")
    discard_feed_log(cluster, 0)
    cluster.stop()
    cluster.start()
    cluster.api.send_headers(0, make_headers(1, 2**18, invalid_share=0), batch_size=2**18)

    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=18").status == 200)
    response = cluster.api.request("GET", f"/v1/follow?level=17&cursor={cursor}")
    assert response.status == 410
    first_index, cursor = follow_windows(response.json["message"].split("cursor=")[1])
    assert (first_index, follow_windows(cursor)[0]) == (0, 1)


def send_windows(cluster, seed, indexes):
    """Returns the cursor after the last of `indexes`, which are the next windows of feed 0."""
    headers = make_headers(seed, indexes.stop << 17, invalid_share=0)
    cluster.api.send_headers(0, headers, begin=indexes.start << 17, batch_size=2**17)
    return wait_until(lambda: re.search(rf",0:{indexes.stop}\b", cursor := cluster.api.get_json(
        "/v1/follow", level=17)["cursor"]) and cursor)


def list_followed_indexes(cluster, cursor):
    page = cluster.api.get_json("/v1/follow", level=17, cursor=cursor, wait="1ms")
    return [answer["windows"][0]["index"] for answer in page["answers"]]


def check_cursor_is_rewound(cluster, cursor, expected_indexes):
    response = cluster.api.request("GET", f"/v1/follow?level=17&cursor={cursor}")
    assert response.status == 410, response.json
    rewound_cursor = response.json["message"].split("cursor=")[1]
    assert list_followed_indexes(cluster, rewound_cursor) == expected_indexes


def list_segment_paths(cluster):
    return {path for node in cluster.nodes
            for path in Path(node["data_directory"], "segments").glob("*.segment")}


@pytest.mark.parametrize("is_feed_cut_back", [True, False])
def test_takeover_that_cuts_back_the_publishers_log(start_cluster, is_feed_cut_back):
    cluster = start_cluster()
    kept_cursor = send_windows(cluster, 0, range(1))
    kept_time = format_current_time()
    kept_answer = cluster.api.query(level=17, at=kept_time)
    cluster.stop()
    kept_paths = list_segment_paths(cluster)
    cluster.start()  # Closes the segments.
    cursor = send_windows(cluster, 0, range(1, 3))
    lost_time = format_current_time()

    for node in cluster.nodes:  # A takeover would close the open segment.
        suspend_process(node["pid"])
    for node in cluster.nodes:
        cluster.kill_node(node["id"])
    for path in list_segment_paths(cluster) - kept_paths:
        if is_feed_cut_back or not path.name.startswith("0000-"):
            path.unlink()
    for node in cluster.nodes:
        cluster.restart_node(node["id"])
    logs = [0, "publisher"] if is_feed_cut_back else ["publisher"]
    wait_until(lambda: all(f"--force-takeover {log}" in str(cluster.api.get_status())
                           for log in logs))
    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", *logs, "--accept-data-loss")
    cluster.stop()
    cluster.start()
    last_cursor = send_windows(cluster, 1, range(1 if is_feed_cut_back else 3, 4))

    check_cursor_is_rewound(cluster, cursor, [1, 2, 3])
    if is_feed_cut_back:
        check_cursor_is_rewound(cluster, strip_frontier(cursor), [1, 2, 3])
    else:
        assert list_followed_indexes(cluster, strip_frontier(cursor)) == [3]
        assert strip_frontier(last_cursor) == "17,0:4"
    assert list_followed_indexes(cluster, kept_cursor) == [1, 2, 3]
    assert cluster.api.request("GET", f"/v1/query?level=17&at={lost_time}").status == 410
    assert cluster.api.query(level=17, at=kept_time) == kept_answer
    send_windows(cluster, 1, range(4, 5))
    assert list_followed_indexes(cluster, last_cursor) == [4]


def save_first_disk(cluster, path):
    """Stops the cluster after window 0 of feed 0, and copies the disk of node 0 to `path`."""
    send_windows(cluster, 0, range(1))
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    shutil.copytree(cluster.nodes[0]["data_directory"], path)


def recover_from_disk(cluster, path):
    """Restarts the cluster without etcd's data and with `path` as its only disk."""
    cluster.stop()
    for directory in [*cluster.directory.glob("etcd-*"),
                      *(node["data_directory"] for node in cluster.nodes)]:
        shutil.rmtree(directory)
    shutil.copytree(path, cluster.nodes[0]["data_directory"])
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss", "--restore",
                "--credentials", path / "credentials.json")
    cluster.start()


def test_recovery_from_an_old_disk_rewinds_a_cursor_of_a_lost_rollback(start_cluster, tmp_path):
    cluster = start_cluster()
    save_first_disk(cluster, tmp_path / "old_disk")
    cluster.start()
    for _ in range(20):  # Each adds a version, which the recovery discards.
        cluster.api.query(level=17, at=format_current_time())
    cluster.stop()
    kept_paths = list_segment_paths(cluster)
    start_with_open_segment(cluster)
    send_windows(cluster, 0, range(1, 2))
    discard_feed_log(cluster, 0, kept_paths, next_sequence=2**17)
    cluster.stop()
    cluster.start()
    cursor = send_windows(cluster, 1, range(1, 3))
    assert cursor.count(":") == 2

    recover_from_disk(cluster, tmp_path / "old_disk")
    send_windows(cluster, 2, range(1, 4))

    check_cursor_is_rewound(cluster, cursor, [0, 1, 2, 3])  # Its rollback is unknown.
    check_cursor_is_rewound(cluster, strip_frontier(cursor), [1, 2, 3])


def test_second_recovery_from_the_same_disk_rewinds_a_cursor(start_cluster, tmp_path):
    cluster = start_cluster()
    save_first_disk(cluster, tmp_path / "old_disk")
    cluster.start()
    recover_from_disk(cluster, tmp_path / "old_disk")
    cursor = send_windows(cluster, 1, range(1, 3))

    recover_from_disk(cluster, tmp_path / "old_disk")
    new_cursor = send_windows(cluster, 2, range(1, 4))

    check_cursor_is_rewound(cluster, cursor, [0, 1, 2, 3])  # Its rollback is unknown.
    check_cursor_is_rewound(cluster, strip_frontier(cursor), [1, 2, 3])
    # The version of a first recovery whose clock was ahead.
    check_cursor_is_rewound(cluster, f"17,0:3:{2**53}", [1, 2, 3])
    send_windows(cluster, 2, range(4, 5))
    assert list_followed_indexes(cluster, new_cursor) == [4]


def test_recovery_rewinds_a_cursor_of_a_lost_feed_that_is_added_again(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=1)

    def add_feed(seed, window_count):
        assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
        headers = make_headers(seed, window_count << 17, invalid_share=0)
        cluster.api.send_headers(1, headers, batch_size=2**17)
        return wait_until(lambda: f",1:{window_count}" in (
            cursor := cluster.api.get_json("/v1/follow", level=17)["cursor"]) and cursor)

    save_first_disk(cluster, tmp_path / "old_disk")
    cluster.start()
    cursor = add_feed(1, 2)
    assert strip_frontier(cursor) == "17,0:1,1:2"

    for window_count in (3, 4):  # The second cursor has a version.
        recover_from_disk(cluster, tmp_path / "old_disk")
        cluster.api.query(level=17, at=format_current_time())  # Publishes a record without feed 1.
        # Feed 0 repeats its window if the cursor has an unknown rollback.
        cases = [(cursor, [0] * (window_count == 4)), (strip_frontier(cursor), [])]
        for old_cursor, repeated_indexes in cases:
            check_cursor_is_rewound(cluster, old_cursor, repeated_indexes)
        new_cursor = add_feed(window_count, window_count)

        for old_cursor, repeated_indexes in cases:
            check_cursor_is_rewound(cluster, old_cursor, [*repeated_indexes, *range(window_count)])
        page = cluster.api.get_json("/v1/follow", level=17, cursor=new_cursor, wait="1ms")
        assert strip_frontier(page["cursor"]) == strip_frontier(new_cursor)
        cursor = new_cursor


def create_skewed_environment(directory, offset_seconds):
    """Returns the environment of a process whose wall clock is `offset_seconds` ahead."""
    (directory / "control").write_bytes(Control(clock_offset_seconds=offset_seconds))
    return os.environ | {"LD_PRELOAD": str(build_shim(directory)),
                         "FAULT_SHIM_DIRECTORY": str(directory), "FAULT_SHIM_DISK": "/proc"}


@pytest.mark.parametrize("log, clock_offset_seconds", [
    ("amsterdam", 0),
    pytest.param(0, -3600, marks=pytest.mark.skipif(
        is_sanitizer_build(), reason="a sanitizer's runtime must be the first library")),
])
def test_takeover_after_the_loss_of_two_hosts(
        site, tmp_path, log, clock_offset_seconds):  # noqa: F811
    site.create_cluster()
    site.run_as("operator", "admin", "name-feed", 0, "amsterdam")
    for name in ("node-1", "node-2"):  # A takeover would close the open segment.
        suspend_process(site.running[name].pid)
    site.stop_processes("node-0", "node-1", "node-2")
    site.erase_data("node-1", "node-2")
    site.start_nodes([0])
    command = ["recover", "--config", site.get_config(0), "--accept-data-loss",
               "--force-takeover", log]
    environment = None
    if clock_offset_seconds:
        environment = create_skewed_environment(tmp_path, clock_offset_seconds)
    else:
        wait_until(lambda: [node["state"] for node in site.get_status()["nodes"]]
                   == ["up", "down", "down"])
        assert "has 1 of 3; start the others" in run_trafmat(*command, check=False).stderr
    site.start_nodes([1, 2])
    wait_until(lambda: "lost its copy" in str(site.get_status()["feeds"][0]["problem"]))

    assert "Log 0 has resumed" in run_trafmat(*command, env=environment).stdout

    site.send_headers(end=FIRST_COUNT)
    assert site.get_status()["feeds"][0]["next_sequence"] == FIRST_COUNT


def test_log_is_reported_as_not_waiting_only_while_its_leader_runs(site):  # noqa: F811
    site.create_cluster()
    command = ["recover", "--config", site.get_config(0), "--accept-data-loss",
               "--force-takeover", 0]
    assert "is not waiting for lost disks" in run_trafmat(*command).stdout
    site.stop_processes("node-0", "node-1", "node-2")
    site.erase_data("node-1", "node-2")

    result = run_trafmat(*command, check=False)

    assert result.returncode != 0 and "start the nodes" in result.stderr
    assert "is not waiting" not in result.stdout


def test_command_outlasts_an_outage_of_etcd(site):  # noqa: F811
    def get_raft_index():
        members = json.loads(site.run_etcdctl("endpoint", "status", "-w", "json").stdout)
        return members[0]["Status"]["raftIndex"]

    site.create_cluster(node_count=1)
    site.stop_processes("node-0")
    initial_index = get_raft_index()
    with subprocess.Popen([BINARY, "recover", "--config", site.get_config(0), "--accept-data-loss",
                           "--force-takeover", "0"], stderr=subprocess.PIPE, text=True) as command:
        # Each read of the command is a raft entry, so it has begun to poll the log's head.
        wait_until(lambda: get_raft_index() > initial_index + 10)
        site.stop_processes("etcd-0")
        site.start_processes("etcd-0")

        assert "its leader node=0 does not serve" in command.communicate()[1]


def test_request_from_before_a_restart_of_all_nodes_forces_no_takeover(site):  # noqa: F811
    site.create_cluster()
    for name in ("node-1", "node-2"):  # A takeover would close the open segment.
        suspend_process(site.running[name].pid)
    site.stop_processes("node-0", "node-1", "node-2")
    # Leaves the head as a killed `recover --force-takeover 0` does.
    entries = json.loads(site.run_etcdctl("get", "/", "--prefix", "-w", "json").stdout)["kvs"]
    key, head = min((key, base64.b64decode(entry["value"])) for entry in entries
                    if b"head" in (key := base64.b64decode(entry["key"])))
    run_member_etcdctl(site, 0, "put", key, input=head + REQUEST_FIELDS, check=True)
    site.erase_data("node-1")

    site.start_nodes([0, 1])

    feed = wait_until(lambda: ("next_sequence" in (feed := site.get_status()["feeds"][0])
                               or "--force-takeover 0" in str(feed["problem"])) and feed)
    assert "--force-takeover 0" in str(feed["problem"])
    site.start_nodes([2])
    site.check_feed(FIRST_COUNT)

"""Damage that exceeds the redundancy of a log or of etcd."""

import datetime
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from compatibility.test_releases import extract_fixture
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import (FEED_LOG, PUBLISHER_LOG, crash_nodes, invert_byte, list_segments,
                                   read_feed_segments, restart_until_settled)
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure

HEADERS = make_headers(0, 2**18, invalid_share=0)
FIRST_COUNT = 2**17
PAGE_SIZE = 4096


def restart_cluster(cluster):
    cluster.stop()
    cluster.start()


def check_refusal_is_not_temporary(api, target, cause):
    """Fails if `target` gets 503, which clients retry, with `cause` in the message."""
    def get_settled_response():
        response = api.request_once("GET", target)
        return response if response.status not in (429, 503) or cause in response.body else None

    response = wait_until(get_settled_response)
    check_promise(response.status != 503, response.body)


@expect_failure("a rollback that etcd's commit end does not cover looks like a crash", strict=False)
@pytest.mark.parametrize("node_count", [1, 3])
def test_snapshots_from_just_before_a_crash_are_detected(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    snapshot = read_feed_segments(cluster)
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    crash_nodes(cluster)
    for path, content in snapshot.items():
        path.write_bytes(content)

    status = restart_until_settled(cluster)
    check_promise(status.get("next_sequence", len(HEADERS)) == len(HEADERS), status)


@expect_failure("a record without an intact copy gets 503 forever", strict=False)
def test_record_that_is_corrupt_on_all_copies_gets_a_final_response(start_cluster):
    cluster = start_cluster()
    cluster.api.send_headers(0, HEADERS)
    restart_cluster(cluster)  # Closes the segment.
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    for node in cluster.nodes:
        for path in list_segments(node, FEED_LOG):
            if path.stat().st_size > 16 * PAGE_SIZE:  # Has a record.
                invert_byte(path, 3 * PAGE_SIZE)
    cluster.start()

    check_refusal_is_not_temporary(cluster.api, "/v1/query?level=17&index=0", b"checksum")


@expect_failure("a frontier without a copy gets 503 forever", strict=False)
def test_past_time_of_lost_publisher_records_gets_a_final_response(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17").status == 200)
    past_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    cluster.api.query(level=17, at=past_time)
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    wait_until(lambda: cluster.api.query(level=17)["windows"][0]["index"] == 1)
    lost_paths = list_segments(cluster.nodes[0], PUBLISHER_LOG)
    restart_cluster(cluster)  # Closes the segment.
    cluster.api.query(level=17)
    cluster.stop()
    for path in lost_paths:
        path.unlink()
    cluster.start()
    cluster.api.query(level=17)

    check_refusal_is_not_temporary(cluster.api, f"/v1/query?level=17&at={past_time}", b"no copy")


@expect_slow_failure("a publisher record of format version 1 has no checkpoint in etcd")
def test_publisher_starts_without_its_last_record_of_release_0_2_0(start_cluster, tmp_path):
    extract_fixture("0.2.0", tmp_path)
    for path in tmp_path.glob(f"cluster/node-*/segments/{PUBLISHER_LOG}-*.segment"):
        path.unlink()
    log_directory = tmp_path / "cluster" / "logs"
    with ThreadPoolExecutor() as executor:
        startup = executor.submit(start_cluster, node_count=5, feed_count=2)
        wait_until(lambda: any("--force-takeover publisher" in path.read_text()
                               for path in log_directory.glob("node-*.log")))
        run_trafmat("recover", "--config", tmp_path / "cluster" / "config" / "node-0.toml",
                    "--force-takeover", "publisher", "--accept-data-loss")
        api = startup.result().api

    deadline = time.monotonic() + 60  # Twice the publisher's timeout for a lost record.
    while (response := api.request_once("GET", "/v1/query?level=17")).status == 503:
        check_promise(time.monotonic() < deadline, response.body)
        time.sleep(1)


@expect_failure("etcd bootstraps an empty member whenever no peer answers", strict=False)
def test_emptied_etcd_member_does_not_vote(site):
    site.create_cluster(etcd_count=3)
    site.stop_processes("etcd-1")
    site.run_as("operator", "admin", "retire-feed", 1)
    site.stop_processes("etcd-0", "etcd-2")
    site.erase_data("etcd-0")
    site.start_processes("etcd-0")
    member = site.running["etcd-0"]
    wait_until(lambda: (site.data / "etcd-0/member/wal").exists() or member.poll() is not None)

    site.start_processes("etcd-1")

    exited = wait_until(
        lambda: [name for name, process in site.running.items() if process.poll() is not None])
    check_promise(exited == ["etcd-0"], f"{exited} exited instead of the emptied member")

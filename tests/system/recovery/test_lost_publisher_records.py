"""Every copy of the publisher's records is lost."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import PUBLISHER_LOG, list_segments
from system.collector_files.test_decoding_changes import SECOND_RELEASE_BINARY
from system.recovery.test_recover import delete_etcd

HEADERS = make_headers(0, 2**18, invalid_share=0)


def list_merged_feeds(api, index):
    answer = api.request("GET", f"/v1/query?level=17&index={index}").json
    return [window["feed"] for window in answer.get("windows", [])]


def lose_publisher_records(cluster: Cluster) -> None:
    cluster.stop()
    node = cluster.nodes[0]
    for path in list_segments(node, PUBLISHER_LOG):
        path.unlink()

    with ThreadPoolExecutor() as executor:
        startup = executor.submit(cluster.start)
        log_path = cluster.directory / "logs" / "node-0.log"
        wait_until(lambda: "--force-takeover publisher" in log_path.read_text())
        run_trafmat("recover", "--config", node["config_path"], "--force-takeover", "publisher",
                    "--accept-data-loss")
        startup.result()


@pytest.mark.skipif(not SECOND_RELEASE_BINARY.exists(), reason=f"needs {SECOND_RELEASE_BINARY}")
def test_lost_publisher_records_of_release_0_2_0_change_no_window(start_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("harness.processes.BINARY", str(SECOND_RELEASE_BINARY))
        cluster = start_cluster(node_count=1, feed_count=1)
        cluster.api.send_headers(0, HEADERS, end=2**17)
        wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17&at=now").status == 200)
        assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
        cluster.api.send_headers(1, HEADERS)
        assert list_merged_feeds(cluster.api, 0) == [0]
    lose_publisher_records(cluster)

    assert cluster.api.request("GET", "/v1/query?level=17&index=0").status == 410


def test_only_windows_with_unknown_feeds_are_refused(start_cluster: Callable[..., Cluster]) -> None:
    headers = make_headers(0, 4 * 2**17, invalid_share=0)
    cluster = start_cluster(node_count=1, feed_count=1)
    cluster.api.send_headers(0, headers, end=2**18)
    assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
    cluster.api.send_headers(1, headers, end=2**17)
    assert list_merged_feeds(cluster.api, 0) == [0]

    lose_publisher_records(cluster)

    assert cluster.api.request("GET", "/v1/query?level=17&index=0").status == 410
    assert list_merged_feeds(cluster.api, 1) == [0]
    assert len(cluster.api.query(level=17, index=0, feeds="0,1")["windows"]) == 2
    cluster.stop()
    cluster.start()
    cluster.api.send_headers(0, headers, begin=2**18)
    cluster.api.send_headers(1, headers, begin=2**17)
    assert cluster.api.request("GET", "/v1/query?level=17&index=0").status == 410
    assert list_merged_feeds(cluster.api, 1) == [0]
    assert list_merged_feeds(cluster.api, 2) == [0, 1]
    wait_until(lambda: list_merged_feeds(cluster.api, "latest") == [0, 1])


def add_feed_after_restart(cluster: Cluster) -> set[Path]:
    """Adds feed 1 after window 1, and returns the publisher's segments that do not list it."""
    cluster.api.send_headers(0, HEADERS)
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=18&at=now").status == 200)
    cluster.stop()
    older_paths = set(list_segments(cluster.nodes[0], PUBLISHER_LOG))
    cluster.start()
    assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
    cluster.api.send_headers(1, HEADERS, end=2**17)
    assert list_merged_feeds(cluster.api, 0) == [0]
    return older_paths


def test_view_with_undecided_membership_is_refreshed(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(node_count=1, feed_count=1)
    older_paths = add_feed_after_restart(cluster)
    node = cluster.nodes[0]
    cluster.kill_node(0)
    for path in {*list_segments(node, PUBLISHER_LOG), *list_segments(node, "0001")} - older_paths:
        path.unlink()
    cluster.restart_node(0)
    log_path = cluster.directory / "logs" / "node-0.log"

    def force_takeover(log: str) -> None:
        wait_until(lambda: f"--force-takeover {log}" in log_path.read_text())
        run_trafmat("recover", "--config", node["config_path"], "--force-takeover", log,
                    "--accept-data-loss")

    # The membership stays undecided until the tail of feed 1 is confirmed.
    target = "/v1/query?level=17&index=1"
    force_takeover("publisher")
    wait_until(lambda: "being added" in str(cluster.api.request_once("GET", target).json))
    force_takeover("1")

    assert list_merged_feeds(cluster.api, 1) == [0]


def test_recover_accepts_intact_records_of_an_added_feed(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(node_count=1, feed_count=1)
    add_feed_after_restart(cluster)
    delete_etcd(cluster)

    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()

    assert list_merged_feeds(cluster.api, 0) == [0]


@pytest.mark.parametrize("keeps_older_records", [False, True])
def test_recover_detects_lost_records_of_an_added_feed(
        start_cluster: Callable[..., Cluster], keeps_older_records: bool) -> None:
    cluster = start_cluster(node_count=1, feed_count=1)
    older_paths = add_feed_after_restart(cluster)
    delete_etcd(cluster)
    for path in list_segments(cluster.nodes[0], PUBLISHER_LOG):
        if not (keeps_older_records and path in older_paths):
            path.unlink()

    result = run_trafmat("recover", "--data-dir", cluster.directory, check=False)
    assert result.returncode != 0
    assert "records that list feed=1 are missing" in result.stderr
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()

    assert cluster.api.request("GET", "/v1/query?level=17&index=0").status == 410
    assert list_merged_feeds(cluster.api, 1) == [0]


def format_current_time_query() -> str:
    return f"/v1/query?level=17&at={datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%fZ}"


def query_time_after_window(cluster: Cluster, index: int) -> tuple[str, list[dict]]:
    """Seals window `index`, and returns an at=TIME query that selects it, and its windows."""
    cluster.api.send_headers(0, HEADERS, begin=index * 2**17, end=(index + 1) * 2**17)
    wait_until(lambda: [window["index"] for window in cluster.api.request(
        "GET", "/v1/query?level=17&at=now").json.get("windows", [])] == [index])
    target = format_current_time_query()
    return target, cluster.api.request("GET", target).json["windows"]


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("damage", [None, "lost_segments", "old_copies"])
def test_recover_keeps_or_refuses_each_answered_time(
        start_cluster: Callable[..., Cluster], node_count: int, damage: str | None) -> None:
    def list_paths() -> set[Path]:
        return {path for node in cluster.nodes for path in list_segments(node, PUBLISHER_LOG)}

    cluster = start_cluster(node_count=node_count, feed_count=1)
    older_target, older_windows = query_time_after_window(cluster, 0)
    cluster.stop()
    older_contents = {path: path.read_bytes() for path in list_paths()}
    cluster.start()
    wait_until(lambda: cluster.api.get_status()["healthy"])
    target, windows = query_time_after_window(cluster, 1)
    delete_etcd(cluster)
    time.sleep(0.5)  # The time of a record can be 0.4 s ahead.
    outage_target = format_current_time_query()
    for path in list_paths() - older_contents.keys() if damage else []:
        path.unlink()
    for path, content in older_contents.items() if damage == "old_copies" else []:
        path.write_bytes(content)

    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()

    assert cluster.api.request("GET", older_target).json["windows"] == older_windows
    response = cluster.api.request("GET", target)
    assert (response.status, response.json.get("windows")) == (
        (410, None) if damage else (200, windows))
    assert cluster.api.request("GET", outage_target).status == 410
    wait_until(lambda: cluster.api.request(
        "GET", format_current_time_query()).json.get("windows") == windows)

"""Every copy of the publisher's records is lost."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import Cluster
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import PUBLISHER_LOG, list_segments
from system.test_decoding_changes import SECOND_RELEASE_BINARY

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

    feeds = list_merged_feeds(cluster.api, 0)
    assert 1 not in feeds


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

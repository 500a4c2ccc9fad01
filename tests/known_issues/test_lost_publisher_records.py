"""Every copy of the publisher's records is lost before an upgrade."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import PUBLISHER_LOG, list_segments
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.test_decoding_changes import SECOND_RELEASE_BINARY

HEADERS = make_headers(0, 2**18, invalid_share=0)


def list_merged_feeds(api, index):
    answer = api.request("GET", f"/v1/query?level=17&index={index}").json
    return [window["feed"] for window in answer.get("windows", [])]


@pytest.mark.skipif(not SECOND_RELEASE_BINARY.exists(), reason=f"needs {SECOND_RELEASE_BINARY}")
@expect_slow_failure("only the publisher's records state where 0.2.0 added a feed")
def test_lost_publisher_records_of_release_0_2_0_change_no_window(start_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("harness.processes.BINARY", str(SECOND_RELEASE_BINARY))
        cluster = start_cluster(node_count=1, feed_count=1)
        cluster.api.send_headers(0, HEADERS, end=2**17)
        wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17&at=now").status == 200)
        assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
        cluster.api.send_headers(1, HEADERS)
        assert list_merged_feeds(cluster.api, 0) == [0]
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

    feeds = list_merged_feeds(cluster.api, 0)
    check_promise(1 not in feeds, feeds)

"""A pipe that ends after its last packets were sent."""

import json

import pytest
from harness.collection import open_collector, query_whole_feed, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.reference import make_headers
from system.capture.test_capture_input import make_pcap, read_feed_status


def collect_idle_pipe(cluster, indexes, valid_count, *options):
    """Closes the pipe once the feed has `valid_count` packets, and returns the summary."""
    with open_collector(cluster, "--format=json", *options, "-", first_message=None) as collector:
        write_input(collector, make_pcap(indexes))
        wait_until(lambda: read_feed_status(cluster).get("valid_packets") == valid_count
                   or collector.poll() is not None)
        output, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
        assert collector.returncode == 0, messages
        return json.loads(output)


@pytest.mark.parametrize("event", ["none", "failover", "http_batch", "spool"])
@pytest.mark.parametrize("next_begin", [2000, 1500], ids=["same_timestamp", "overlap"])
def test_pipe_that_continues_an_idle_one_adds_exactly_its_new_packets(
        start_cluster, tmp_path, next_begin, event):
    cluster = start_cluster(node_count=3 if event == "failover" else 1)
    options = ["--spool-dir", tmp_path / "spool"] * (event == "spool")
    collect_idle_pipe(cluster, range(1000, 2000), 1000, *options)
    seen_count = 4000
    if event == "failover":
        cluster.kill_node(read_feed_status(cluster)["leader"])
    elif event == "http_batch":
        assert cluster.api.post_batch(0, 1000, make_headers(0, 5, invalid_share=1)).status == 200
        seen_count += 5

    summary = collect_idle_pipe(cluster, range(next_begin, 5000), 4000, *options)

    assert summary["valid_packets"] == 3000
    answer = query_whole_feed(cluster, seen_count)
    assert (answer["unique_links"], answer["max_link_packets"]) == (4000, 1)
    assert "unknown_losses" not in answer

"""A rebuild of etcd after the loss of the segment that precedes a feed's open one."""

from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import FEED_LOG, list_segments
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.recovery.test_recover import delete_etcd

HEADERS = make_headers(0, 12 * 2**17 + 90_000, invalid_share=0)


@expect_slow_failure("the open segment looks like the result of an interrupted roll")
def test_rebuild_keeps_the_open_segment_after_a_lost_one(start_cluster):
    cluster = start_cluster("--set", "segment_size=1MiB", node_count=1)
    cluster.api.send_headers(0, HEADERS, batch_size=2000)
    cluster.kill_node(0)
    delete_etcd(cluster)
    paths = sorted(list_segments(cluster.nodes[0], FEED_LOG))
    written_paths = [path for path in paths if len(path.read_bytes().rstrip(b"\0")) > 2**14]
    written_paths[-2].unlink()

    result = run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()

    wait_until(lambda: cluster.api.get_status()["healthy"])
    next_sequence = cluster.api.get_status()["feeds"][0]["next_sequence"]
    check_promise(next_sequence == len(HEADERS), f"next_sequence={next_sequence}: {result.stderr}")

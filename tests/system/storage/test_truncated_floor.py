"""A forced takeover moves the retention floor back with the end of the log."""

import numpy
from harness.processes import wait_until
from harness.reference import make_headers
from harness.segment_files import FEED_LOG, list_segments
from system.recovery.test_data_loss import restart_cluster
from system.recovery.test_forced_takeover import discard_feed_log

BATCH_SIZE = 2**19
FLOOD_BATCH_SIZE = 2**22


def make_scan(seed):
    headers = make_headers(seed, BATCH_SIZE, invalid_share=0)
    headers["source"] = numpy.arange(BATCH_SIZE)  # Five nodes store such batches as parts.
    return headers


def test_parts_that_follow_a_takeover_below_the_floor_are_kept(start_cluster):
    cluster = start_cluster("--set", "retention_size=1MiB", node_count=5)
    cluster.api.post_batch(0, 0, make_scan(0)).check_appended(BATCH_SIZE)
    restart_cluster(cluster)  # Closes the segment.
    wait_until(lambda: cluster.api.get_status()["healthy"])
    kept_paths = {path for node in cluster.nodes for path in list_segments(node, FEED_LOG)
                  if any(path.read_bytes()[4096:4200])}
    flood = make_headers(0, 1, invalid_share=0).repeat(FLOOD_BATCH_SIZE)
    for sequence in range(BATCH_SIZE, 2**28, FLOOD_BATCH_SIZE):
        assert cluster.api.post_batch(0, sequence, flood).status == 200
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("retention_floor"))
    wait_until(lambda: not any(node.get("parts", 1) for node in cluster.api.get_status()["nodes"]))

    discard_feed_log(cluster, 0, kept_paths, next_sequence=BATCH_SIZE)

    assert cluster.api.get_status()["feeds"][0]["retention_floor"] == BATCH_SIZE
    cluster.api.post_batch(0, BATCH_SIZE, make_scan(1)).check_appended(2 * BATCH_SIZE)
    wait_until(lambda: all(node.get("parts") for node in cluster.api.get_status()["nodes"]))
    restart_cluster(cluster)
    assert cluster.api.query(level=19, index=1)["unique_links"] == BATCH_SIZE

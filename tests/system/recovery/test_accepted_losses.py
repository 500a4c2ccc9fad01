"""A loss that an operator has accepted gets 410, and leaves the cluster healthy."""

import numpy
import pytest
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import FEED_LOG, list_segments
from promises.machine import PART_FILE_PREFIX
from system.recovery.test_data_loss import check_data_loss, restart_cluster
from system.recovery.test_forced_takeover import discard_feed_log

HEADERS = make_headers(0, 2**20, invalid_share=0)
HEADERS["source"] = numpy.arange(len(HEADERS))  # Five nodes store such batches as parts.
FIRST_COUNT = 2**19
FIRST_WINDOW = "level=19&index=0"


def check_first_window_is_lost(api):
    wait_until(lambda: (status := api.get_status())["healthy"] and status["feeds"][0].get(
        "lost_ranges") == [{"valid_begin": 0, "valid_end": FIRST_COUNT}])
    for path in ["query?metrics=all&", "drill-down?address=0.0.0.0/1&", "heat-map?", "export?"]:
        response = api.request("GET", f"/v1/{path}{FIRST_WINDOW}")
        assert response.status == 410, (path, response.body)


def test_forced_takeover_accepts_the_loss_of_a_closed_segment(start_cluster):
    cluster = start_cluster()
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    restart_cluster(cluster)  # Closes the segment.
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    discard_feed_log(cluster, 0, next_sequence=FIRST_COUNT)

    check_first_window_is_lost(cluster.api)


@pytest.mark.parametrize("lost_files", ["parts", "segment"])
def test_log_that_waits_for_no_disk_accepts_its_loss_only_on_request(start_cluster, lost_files):
    cluster = start_cluster(node_count=5)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT, batch_size=FIRST_COUNT)
    restart_cluster(cluster)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    first_name = min(path.name for node in cluster.nodes for path in list_segments(node, FEED_LOG))
    pattern = f"{PART_FILE_PREFIX}*" if lost_files == "parts" else first_name
    for path in cluster.directory.glob(f"node-*/segments/{pattern}"):
        path.unlink()
    cluster.start()
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT, batch_size=FIRST_COUNT)
    check_data_loss(cluster.api, f"/v1/query?metrics=all&{FIRST_WINDOW}", b"")
    wait_until(lambda: "the logs 0 have data without" in str(cluster.api.get_status()["warnings"]))

    result = run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                         "--force-takeover", 0, "--accept-data-loss")

    assert "is accepted" in result.stdout
    check_first_window_is_lost(cluster.api)
    assert cluster.api.query(level=18, index=3, metrics="all")["unique_links"] == 2**18
    assert f"0-{FIRST_COUNT}" in run_trafmat("status", "--cluster", cluster.cluster_file).stdout


def test_drain_does_not_wait_for_a_segment_whose_loss_is_accepted(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    node = next(node["id"] for node in cluster.nodes[1:] if list_segments(node, FEED_LOG))
    restart_cluster(cluster)  # Closes the segment.
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    discard_feed_log(cluster, 0, next_sequence=FIRST_COUNT)
    check_first_window_is_lost(cluster.api)

    assert cluster.api.request("PUT", f"/v1/nodes/{node}/drain").status == 200

    wait_until(lambda: cluster.api.get_status()["nodes"][node]["state"] == "drained")
    cluster.kill_node(node)
    wait_until(lambda: cluster.api.request("DELETE", f"/v1/nodes/{node}").status == 200)
    check_first_window_is_lost(cluster.api)

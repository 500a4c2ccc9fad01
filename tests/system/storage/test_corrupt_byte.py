"""A corrupt byte fails only the windows of its own record, also without another copy."""

import struct

import pytest
from harness.processes import wait_until
from harness.reference import make_headers
from harness.segment_files import FEED_LOG, crash_nodes, invert_byte, list_segments
from system.recovery.test_data_loss import PAGE_SIZE, check_data_loss, restart_cluster

WINDOW_SIZE = 2**17
WINDOW_COUNT = 8
PREFIX_BYTES = 32


def find_record_offset(path, index):
    """Requires payloads that are too small to be aligned."""
    content = path.read_bytes()
    offset = PAGE_SIZE
    for _ in range(index):
        offset += PREFIX_BYTES + sum(struct.unpack_from("<II", content, offset + 8))
    return offset


@pytest.mark.parametrize("node_count, is_closed, corrupt_index", [
    (1, False, None), (1, False, 0), (1, False, 3), (1, True, None), (1, True, 3), (3, False, 3)])
def test_corrupt_header_of_a_file_or_a_record(start_cluster, node_count, is_closed, corrupt_index):
    cluster = start_cluster(node_count=node_count)
    headers = make_headers(0, (WINDOW_COUNT + 1) * WINDOW_SIZE, invalid_share=0)
    headers["source"] %= 5
    headers["destination"] %= 5
    cluster.api.send_headers(0, headers, end=WINDOW_COUNT * WINDOW_SIZE, batch_size=WINDOW_SIZE)
    expected = [cluster.api.query(level=17, index=index) for index in range(WINDOW_COUNT)]
    if is_closed:
        restart_cluster(cluster)
        wait_until(lambda: cluster.api.get_status()["healthy"])
    crash_nodes(cluster)
    for node in cluster.nodes:
        path = max(list_segments(node, FEED_LOG), key=lambda path: path.stat().st_size)
        invert_byte(path, 45 if corrupt_index is None
                    else find_record_offset(path, corrupt_index) + PREFIX_BYTES + 1)
        cluster.restart_node(node["id"])

    cluster.api.send_headers(0, headers, begin=WINDOW_COUNT * WINDOW_SIZE)

    for index in range(WINDOW_COUNT):
        # The record also has the boundaries of the two adjacent windows.
        if corrupt_index is None or abs(index - corrupt_index) > 1:
            assert cluster.api.query(level=17, index=index) == expected[index]
    if corrupt_index is None:
        wait_until(lambda: cluster.api.get_status()["healthy"])
    else:
        check_data_loss(cluster.api, f"/v1/query?level=17&index={corrupt_index}", b"segment")

"""Lost manifests do not stop the repair of other frames' parts."""

import numpy
import pytest
from harness.processes import wait_until
from harness.reference import make_headers
from harness.segment_files import FEED_LOG, invert_byte, list_segments
from promises.machine import PART_FILE_PREFIX
from system.recovery.test_data_loss import PAGE_SIZE, check_data_loss, restart_cluster

LEVEL = 19
BATCH_SIZE = 2**LEVEL
FIRST_SALT_OFFSET = PAGE_SIZE + 24
FIRST_MANIFEST_OFFSET = PAGE_SIZE + 300  # Within the payload of a segment's first record.


def corrupt_outer_manifests(path):
    content = path.read_bytes()
    salt = content[FIRST_SALT_OFFSET:][:8]  # Every record's header has it.
    for record_offset in {0, content.rindex(salt, 0, 2 * PAGE_SIZE) - FIRST_SALT_OFFSET}:
        invert_byte(path, FIRST_MANIFEST_OFFSET + record_offset)


@pytest.mark.parametrize("damage", ["deleted_segment", "corrupt_records"])
def test_parts_after_a_lost_manifest_are_repaired(start_cluster, damage):
    cluster = start_cluster(node_count=5)
    headers = make_headers(0, 3 * BATCH_SIZE, invalid_share=0)
    headers["source"] = numpy.arange(len(headers))  # Five nodes store such batches as parts.

    def close_segment():
        restart_cluster(cluster)
        wait_until(lambda: cluster.api.get_status()["healthy"])

    cluster.api.send_headers(0, headers, end=BATCH_SIZE, batch_size=BATCH_SIZE)
    if damage == "deleted_segment":
        close_segment()
    cluster.api.send_headers(0, headers, begin=BATCH_SIZE, batch_size=BATCH_SIZE)
    close_segment()
    holder = max(cluster.api.get_status()["nodes"], key=lambda node: node["parts"])["id"]
    cluster.stop()
    first_name = min(path.name for node in cluster.nodes for path in list_segments(node, FEED_LOG)
                     if any(path.read_bytes()[FIRST_MANIFEST_OFFSET:][:32]))
    for path in cluster.directory.glob(f"node-*/segments/{first_name}"):
        path.unlink() if damage == "deleted_segment" else corrupt_outer_manifests(path)
    for path in cluster.directory.glob(f"node-{holder}/segments/{PART_FILE_PREFIX}*"):
        path.unlink()
    cluster.start()

    check_data_loss(cluster.api, f"/v1/query?level={LEVEL}&index=0", b"segment")
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("repaired_bytes", 0) > 2**16)

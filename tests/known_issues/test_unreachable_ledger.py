"""A feed whose input ledger is only on a node that is down."""

import numpy
from compatibility.collected_inputs import write_capture
from harness.api import Api
from harness.collection import run_collect
from harness.processes import suspend_process, wait_until
from harness.reference import HEADER
from harness.segment_files import FEED_LOG, list_segments
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.recovery.test_data_loss import restart_cluster


@expect_slow_failure("the frame after a multiple of 2^27 packets needs a snapshot of the ledger")
def test_http_batches_need_no_ledger_record(start_cluster, tmp_path):
    cluster = start_cluster()
    run_collect(cluster, write_capture(tmp_path / "0.pcap", range(100)))
    paths = [path for node in cluster.nodes[:2] for path in list_segments(node, FEED_LOG)]
    restart_cluster(cluster)  # Closes the ledger's segment.
    batch = numpy.zeros(2**20, HEADER)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.kill_node(2)
    api = Api(cluster.api.addresses[:2])
    wait_until(lambda: api.get_status()["nodes"][2]["state"] == "down")
    assert api.post_batch(0, 100, batch[100:]).status == 200
    for node in (0, 1):
        suspend_process(cluster.nodes[node]["pid"])
    for node in (0, 1):
        cluster.kill_node(node)
    for path in paths:
        path.unlink(missing_ok=True)
    for node in (0, 1):
        cluster.restart_node(node)
    *sequences, last_sequence = range(len(batch), 2**27 + len(batch), len(batch))
    for sequence in sequences:
        assert api.post_batch(0, sequence, batch).status == 200

    response = api.request_once(
        "POST", f"/v1/feeds/0/batches?first_sequence={last_sequence}", batch.tobytes())

    check_promise(b"ledger" not in response.body, response.body)
    assert response.status == 200, response.body

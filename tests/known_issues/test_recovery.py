"""Procedures that leave a cluster unavailable or degraded."""

import re
import shutil
import time

from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.test_recover import delete_etcd

FRAME_SIZE = 1 << 19


@expect_slow_failure("recover keeps the manifests whose parts are lost")
def test_cluster_becomes_healthy_after_an_accepted_loss_of_parts(start_cluster):
    cluster = start_cluster(node_count=6)
    headers = make_headers(0, 6 * FRAME_SIZE, invalid_share=0)
    cluster.api.send_headers(0, headers, batch_size=FRAME_SIZE)
    delete_etcd(cluster)
    log_holder = next(cluster.directory.glob("node-*/segments/0000-*.segment")).parents[1]
    for directory in cluster.directory.glob("node-*"):
        if directory != log_holder:
            shutil.rmtree(directory)

    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()
    time.sleep(30)

    status = cluster.api.get_status()
    check_promise(status["healthy"], f"degraded_segments={status['degraded_segments']}")

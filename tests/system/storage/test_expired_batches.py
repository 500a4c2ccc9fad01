"""Repeats of HTTP batches that retention has deleted."""

import subprocess

from harness.processes import BINARY, run_trafmat, wait_until
from harness.reference import make_headers


def test_repeat_of_an_expired_batch_is_refused_as_expired(start_cluster):
    cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    headers = make_headers(0, 100)
    assert cluster.api.post_batch(0, 0, headers).status == 200
    with subprocess.Popen([BINARY, "generate", f"--packets={3 << 27}"],
                          stdout=subprocess.PIPE) as generator:
        run_trafmat("collect", "--cluster", cluster.cluster_file, "--feed", 0,
                    "--input-format=hdr", "-", stdin=generator.stdout)
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("retention_floor", 0) >= 2**28)
    next_sequence = cluster.api.get_status()["feeds"][0]["next_sequence"]
    cluster.kill_node(0)  # Until its restart, the node can still recognize the batch.
    cluster.restart_node(0)

    response = cluster.api.post_batch(0, 0, headers)

    assert (response.status, response.json["error"]) == (410, "expired")
    assert response.json["next_sequence"] == next_sequence
    cluster.api.post_batch(0, next_sequence, headers).check_appended(next_sequence + 100)

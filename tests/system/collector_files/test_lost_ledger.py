"""A feed's input ledger after retention, and after a recovery that has lost its snapshot."""

import json
import shutil
import subprocess
import time

from compatibility.collected_inputs import FIRST_SECOND, write_capture
from harness.collection import run_collect
from harness.processes import BINARY, run_trafmat, wait_until


def count_sent_packets(cluster, *arguments):
    return json.loads(run_collect(cluster, *arguments).stdout)["valid_packets"]


def test_snapshot_outlives_retention_and_a_restart(start_cluster, tmp_path):
    cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    path = write_capture(tmp_path / "0.pcap", range(100))
    run_collect(cluster, path)
    # HTTP batches have no ledger updates.
    with subprocess.Popen([BINARY, "generate", f"--packets={3 << 27}"],
                          stdout=subprocess.PIPE) as generator:
        sequence = 100
        while batch := generator.stdout.read(9 << 22):
            target = f"/v1/feeds/0/batches?first_sequence={sequence}"
            wait_until(lambda: cluster.api.request("POST", target, batch).status == 200)
            sequence += len(batch) // 9
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("retention_floor", 0) >= 2**28)
    cluster.kill_node(0)
    cluster.restart_node(0)

    assert count_sent_packets(cluster, write_capture(path, range(150))) == 50


def test_captures_of_a_lost_snapshot_are_refused(start_cluster, tmp_path):
    paths = [write_capture(tmp_path / f"{number}.pcap", range(100),
                           first_second=FIRST_SECOND + number) for number in range(2)]
    cluster = start_cluster(node_count=1)
    for path in paths:  # Each epoch has its own segment.
        run_collect(cluster, path)
        cluster.stop()
        cluster.start()
    cluster.stop()
    min(cluster.directory.glob("node-0/**/0000-*.segment")).unlink()
    for directory in cluster.directory.glob("etcd-*"):
        shutil.rmtree(directory)
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")

    for number in range(2):  # The second leader reads the loss from the checkpoint.
        cluster.start()
        result = run_collect(cluster, paths[0], check=False)
        assert result.returncode != 0 and "--overlap" in result.stderr, result.stderr
        assert count_sent_packets(cluster, paths[1]) == 0
        new_path = write_capture(tmp_path / f"new-{number}.pcap", range(10),
                                 first_second=int(time.time()) + 60 + number)
        assert count_sent_packets(cluster, new_path) == 10
        cluster.stop()

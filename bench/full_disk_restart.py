#!/usr/bin/python3
"""Fills a temporary local cluster until it refuses batches, kills it, and times its restarts."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from ingest_paths import Cluster, run_cluster, wait_until


def count_full_disks(cluster: Cluster) -> int:
    nodes = cluster.fetch_json("/v1/status")["nodes"]
    return sum(node.get("problem") == "the disk is full" for node in nodes)


def kill_nodes(cluster: Cluster) -> None:
    for node in json.loads(cluster.file.read_text())["nodes"]:
        os.kill(node["pid"], signal.SIGKILL)


def fill_disks(cluster: Cluster, rate: str) -> None:
    command = [str(cluster.binary), "simulate", f"--cluster={cluster.file}", f"--rate={rate}",
               "--duration=24h"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL) as simulator:
        try:
            while count_full_disks(cluster) < 2:
                assert simulator.poll() is None, f"{command} exited"
                time.sleep(1)
        finally:
            simulator.kill()


def time_restart(binary: Path, directory: Path, feed_count: int) -> None:
    start = time.perf_counter()
    with run_cluster(binary, directory, feed_count=feed_count) as cluster:
        results = [f"ready {time.perf_counter() - start:.1f} s"]
        for query in ["level=17&at=now", "level=17&index=0", "level=27&index=open"]:
            wait_until(lambda: cluster.fetch_json(f"/v1/query?{query}&top=11"))
            results.append(f"{query} {time.perf_counter() - start:.1f} s")
        print(", ".join(results), flush=True)
        kill_nodes(cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path,
                        default=Path(__file__).parent.parent / "build" / "trafmat")
    parser.add_argument("--data-dir", default="/var/tmp", help="parent of the temporary directory")
    parser.add_argument("--disk-quota", default="1536MiB", help="of each of the three nodes")
    parser.add_argument("--segment-size", default="256MiB")
    parser.add_argument("--rate", default="30M", help="packet headers per second while filling")
    parser.add_argument("--feeds", type=int, default=4)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.data_dir) as name:
        directory = Path(name)
        with run_cluster(options.binary, directory, f"--set=disk_quota={options.disk_quota}",
                         f"--set=segment_size={options.segment_size}",
                         feed_count=options.feeds) as cluster:
            fill_disks(cluster, options.rate)
            kill_nodes(cluster)
        sizes = [path.stat().st_size for path in directory.rglob("*.segment")]
        print(f"{sum(sizes) / 1e9:.1f} GB in {len(sizes):,} segment files", flush=True)
        for _ in range(3):
            time_restart(options.binary, directory, options.feeds)


if __name__ == "__main__":
    main()

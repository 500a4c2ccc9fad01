#!/usr/bin/python3
"""Times an investigator's requests about old windows, on a temporary local cluster.

`cached` windows are still in the tile owners' memory. `cold` ones are read from disk, after a
restart. Each cell has the latency, and the nodes' CPU time per packet of the cut.
"""

import argparse
import functools
import json
import subprocess
import tempfile
import time
from pathlib import Path

from ingest_paths import Cluster, run_cluster, wait_until
from scale import read_cpu_seconds

FEED_COUNT = 3
REQUESTS = {
    "top 10": "query?feeds=0,1",
    "one source omitted": "query?exclude_sources={source}",
    "one source": "query?sources={source}",
    "one destination /16": "query?destinations={destination}/16",
    "by /24": "query?group=24",
    "drill-down": "drill-down?address={source}",
    "drill-down, /16": "drill-down?address={destination}/16",
}


def time_request(cluster: Cluster, request: str, level: int, index: int) -> str:
    nodes = json.loads(cluster.file.read_text())["nodes"]
    initial_cpu_seconds = sum(map(read_cpu_seconds, nodes))
    start_time = time.perf_counter()
    answer = cluster.fetch_json(f"/v1/{request}&level={level}&index={index}")
    milliseconds = 1e3 * (time.perf_counter() - start_time)
    cpu_seconds = sum(map(read_cpu_seconds, nodes)) - initial_cpu_seconds
    if not answer:
        return "refused"
    return f"{milliseconds:.0f} ms, {1e9 * cpu_seconds / (len(answer['windows']) << level):.2f} ns"


def wait_until_idle(cluster: Cluster) -> None:
    wait_until(lambda: cluster.fetch_json("/v1/query?level=27&index=2&top=101"))
    wait_until(lambda: not any(node["rebuilding_tiles"]
                               for node in cluster.fetch_json("/v1/status")["nodes"]))
    time.sleep(1)  # Until the merges have finished.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path,
                        default=Path(__file__).parent.parent / "build" / "trafmat")
    parser.add_argument("--data-dir", default="/var/tmp", help="parent of the temporary directory")
    parser.add_argument("--age", type=float, default=30, help="seconds to wait after the traffic")
    parser.add_argument("--preallocated-memory", default="1536MiB", metavar="SIZE",
                        help="per node; 0 includes the cost of the first use of memory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.data_dir) as directory:
        start_cluster = functools.partial(
            run_cluster, options.binary, Path(directory),
            f"--set=preallocated_memory={options.preallocated_memory}",
            feed_count=FEED_COUNT, node_count=6)
        with start_cluster() as cluster:
            subprocess.run([options.binary, "simulate", "--cluster", cluster.file, "--rate=50M",
                            "--duration=24.4s", "--seed=1"], capture_output=True, check=True)
            top = cluster.fetch_json("/v1/query?level=22&index=90")
            requests = {name: request.format(source=top["top_sources"][0]["address"],
                                             destination=top["top_destinations"][0]["address"])
                        for name, request in REQUESTS.items()}
            time.sleep(options.age)
            rows = {name: [time_request(cluster, request, 27, 0)]
                    for name, request in requests.items()}
        for name, request in requests.items():
            with start_cluster() as cluster:
                wait_until_idle(cluster)
                # The smaller windows cache an eighth of the last one.
                rows[name] += [time_request(cluster, request, level, index)
                               for level, index in [(20, 5), (24, 1), (27, 0)]]
    print("| Request | Level 27, cached | Level 20, cold | Level 24, cold | Level 27, cold |")
    for name, cells in rows.items():
        print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()

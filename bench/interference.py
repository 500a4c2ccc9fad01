#!/usr/bin/python3
"""Measures how costly analysts or a backlogged feed delay the others, on a local cluster.

Feed 0 is the fastest and has the profile `churn`, so the report lists the other feeds separately.
"""

import argparse
import collections
import http.client
import json
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from ingest_paths import Cluster, run_cluster

FEED_COUNT = 8
NODE_COUNT = 4
START_DELAY_SECONDS = 3
BACKLOG_FRACTION = 2 / 3  # Of the run, before feed 0's collector starts.
COSTLY_TARGETS = {
    "full_exchange": "query?level=25&metrics=all&exclude_sources={address}",
    "grouping": "query?from=-20s&group=24",
    "drill_down": "drill-down?from=-20s&address={address}",
    "history": "history?level=22&from=-20s&exclude_sources={address}",
    "subset_top_1000": "query?level=24&top=1000&feeds={feeds}",
    "top_10000": "query?level=24&top=10000&exclude_sources={address}",
}


def run_costly_loop(address: str, seed: int, end_time: float) -> collections.Counter[str]:
    """Returns the number of responses by status."""
    generator = random.Random(seed)
    statuses: collections.Counter[str] = collections.Counter()
    connection = http.client.HTTPConnection(address)
    while time.time() < end_time:
        target = generator.choice(list(COSTLY_TARGETS.values())).format(
            address=".".join(map(str, generator.randbytes(4))),
            feeds=",".join(map(str, sorted(generator.sample(range(FEED_COUNT), 4)))))
        connection.request("GET", f"/v1/{target}")
        response = connection.getresponse()
        response.read()
        statuses[str(response.status)] += 1
        if response.status != 200:
            time.sleep(0.1)
    return statuses


def run_case(options: argparse.Namespace, cluster: Cluster, case: str) -> dict[str, Any]:
    directory = cluster.file.parent
    start_time = time.time() + START_DELAY_SECONDS
    traffic = [
        f"--cluster={cluster.file}", f"--rate={options.rate}", f"--duration={options.seconds}s",
        f"--feed-count={FEED_COUNT}", "--rate-spread=8", "--profile=churn,backbone",
        f"--seed={random.getrandbits(32)}",
        f"--start-time={datetime.fromtimestamp(start_time, timezone.utc):%FT%T.%fZ}"]

    def record_command(name: str, delay: float, *arguments: str) -> Path:
        time.sleep(delay)
        path = directory / f"{name}.record"
        result = subprocess.run([options.binary, *arguments, *traffic, f"--record={path}"],
                                capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"{name}: {result.stderr.splitlines()[-1]}")
        return path

    addresses = [node["http_address"] for node in json.loads(cluster.file.read_text())["nodes"]]
    simulate = ["simulate", "--scenario=reference"]
    backlog_delay = START_DELAY_SECONDS + BACKLOG_FRACTION * options.seconds
    with ThreadPoolExecutor(3 + options.costly_analysts) as pool:
        records = [
            pool.submit(record_command, "analysts", 0, "bench", "reference",
                        "--external-collectors"),
            pool.submit(record_command, "others", 0, *simulate, f"--feeds=1-{FEED_COUNT - 1}"),
            pool.submit(record_command, "first", backlog_delay if case == "backlog" else 0,
                        *simulate, "--feeds=0")]
        loops = [pool.submit(run_costly_loop, addresses[index % NODE_COUNT], index,
                             start_time + options.seconds)
                 for index in range(options.costly_analysts if case == "costly" else 0)]
    report = json.loads(subprocess.run(
        [options.binary, "bench-report", f"--key-file={directory / 'key'}", "--format=json",
         "--max-checked-level=22", *(record.result() for record in records)],
        capture_output=True).stdout)
    acknowledgements = {row["batches"]: row for row in report["acknowledgement_latency"]}
    return {
        "case": case,
        "query_p99_ms": {row["class"]: row["p99_ms"] for row in report["query_latency"]},
        "other_feeds_acknowledgement_p99_ms": acknowledgements["backbone"]["p99_ms"],
        "max_peak_bytes": report["node_memory"]["max_peak_bytes"],
        "costly_responses": sum((loop.result() for loop in loops), collections.Counter()),
        "wrong_answers": [row for row in report["violations"] if row["kind"] == "correctness"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=["none", "costly", "backlog"])
    parser.add_argument("--binary", type=Path,
                        default=Path(__file__).parent.parent / "build" / "trafmat")
    parser.add_argument("--data-dir", default="/var/tmp", help="parent of the temporary directory")
    parser.add_argument("--rate", default="24M")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--costly-analysts", type=int, default=10)
    parser.add_argument("--worker-threads", type=int, default=2)
    parser.add_argument("--memory-limit", default="4GiB")
    options = parser.parse_args()
    for case in options.cases:
        with (tempfile.TemporaryDirectory(dir=options.data_dir) as directory,
              run_cluster(options.binary, Path(directory),
                          f"--set=worker_threads={options.worker_threads}", feed_count=FEED_COUNT,
                          node_count=NODE_COUNT, memory_limit=options.memory_limit) as cluster):
            print(json.dumps(run_case(options, cluster, case)), flush=True)


if __name__ == "__main__":
    main()

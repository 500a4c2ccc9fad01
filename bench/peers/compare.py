#!/usr/bin/env python3
"""Times trafmat, SuiteSparse:GraphBLAS and ClickHouse on the same traffic.

Options that this script does not know are passed to `trafmat bench reference`.

A peer is run as `PEER LEVEL OUTPUT_FILE INPUT_FILE...` for one merged window of LEVEL. From one
.hdr file per feed, it summarizes that window and all smaller ones in it. From the output files of
the window's two halves, it summarizes only the window. It prints one JSON array per window in
sealing order, then its user and system seconds without reading and writing files.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

PEER_DIRECTORY = Path(__file__).resolve().parent
ROOT = PEER_DIRECTORY.parent.parent
TRAFMAT = ROOT / "build" / "trafmat"
FEED_COUNT = 16
BASE_LEVEL = 23  # The largest window that one process builds from packets.
PROCESS_COUNT = max(len(os.sched_getaffinity(0)) // 2, 1)  # Peers need not share physical cores.
RANKINGS = ["top_sources", "top_fan_out", "top_destinations", "top_fan_in"]


class Cost(NamedTuple):
    """CPU nanoseconds per packet."""

    user: float
    system: float


def run_command(*arguments: object) -> bytes:
    """Returns the command's standard output."""
    # jemalloc gets huge pages in the GraphBLAS peer, as it does in trafmat.
    environment = {**os.environ, "MALLOC_CONF": "thp:always,oversize_threshold:0"}
    return subprocess.check_output([str(argument) for argument in arguments], env=environment)


def build_peers(directory: Path, graphblas_prefix: Path) -> dict[str, list[object]]:
    """Returns the command of each peer."""
    executable = directory / "graphblas_peer"
    library_directory = graphblas_prefix.resolve() / "lib"
    run_command(
        "clang++-19", "-std=c++20", "-O2", f"-I{ROOT}/src",
        f"-I{graphblas_prefix}/include/suitesparse", PEER_DIRECTORY / "graphblas_peer.cc",
        f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lgraphblas", "-ljemalloc",
        "-o", executable,
    )
    run_command("npm", "install", "--prefix", PEER_DIRECTORY, "--ignore-scripts")
    return {
        "GraphBLAS": [executable],
        "ClickHouse": ["node", PEER_DIRECTORY / "clickhouse_peer.mjs"],
    }


def generate_windows(directory: Path, seed: int, max_level: int) -> list[list[Path]]:
    """Returns the feeds' files for each window of BASE_LEVEL."""
    size = 2 ** min(max_level, BASE_LEVEL)

    def generate_window(index: int) -> list[Path]:
        paths = [directory / f"window-{index}-feed-{feed}.hdr" for feed in range(FEED_COUNT)]
        for feed, path in enumerate(paths):
            with path.open("wb") as file:
                subprocess.check_call([TRAFMAT, "generate", f"--seed={seed}", f"--feed={feed}",
                                       f"--skip={index * size}", f"--packets={size}"], stdout=file)
        return paths

    with ThreadPoolExecutor(PROCESS_COUNT) as pool:
        return list(pool.map(generate_window, range(2**max_level // size)))


def summarize_with_trafmat(paths: list[Path]) -> list[int]:
    """Omits addresses, because the peers do not anonymize them."""
    answer = json.loads(run_command(TRAFMAT, "analyze", "--format", "json", *paths))
    top_values = [entry["value"] for ranking in RANKINGS for entry in answer[ranking]]
    return [answer["unique_links"], answer["max_link_packets"], *top_values]


def measure_peer(
    pool: ThreadPoolExecutor, command: list[object], inputs: list[list[Path]], max_level: int
) -> tuple[list[list[int]], dict[int, Cost]]:
    """Returns the summaries of all windows, and the cost of all levels up to each level."""
    summaries = []
    costs = {}
    cost = Cost(0, 0)
    scale = 1e9 / (FEED_COUNT << max_level)
    with tempfile.TemporaryDirectory() as name:
        outputs = [Path(name) / str(index) for index in range(len(inputs))]
        for level in range(min(max_level, BASE_LEVEL), max_level + 1):
            runs = [pool.submit(run_command, *command, level, output, *paths)
                    for output, paths in zip(outputs, inputs)]
            for run in runs:
                *new_summaries, (user, system) = map(json.loads, run.result().split())
                summaries += new_summaries
                costs[level] = cost = Cost(cost.user + scale * user, cost.system + scale * system)
            inputs = [outputs[index:index + 2] for index in range(0, len(outputs), 2)]
            outputs = outputs[::2]  # A window replaces its first half.
    return summaries, costs


def measure_peers(
    peers: dict[str, list[object]], windows: list[list[Path]], max_level: int
) -> dict[str, Cost]:
    """Returns the costs by peer and range of levels. Exits if any answer differs."""
    whole_summary = summarize_with_trafmat([path for paths in windows for path in paths])
    with ThreadPoolExecutor(PROCESS_COUNT) as pool, ThreadPoolExecutor() as coordinators:
        results = coordinators.map(
            lambda command: measure_peer(pool, command, windows, max_level), peers.values())
    expected_summaries = None
    rows = {}
    for name, (summaries, costs) in zip(peers, results):
        expected_summaries = expected_summaries or [*summaries[:-1], whole_summary]
        if summaries != expected_summaries:
            sys.exit(f"the answers of peer={name} differ")
        for level in (min(costs), max_level):
            rows[f"{name}, levels 17-{level}"] = costs[level]
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument(
        "--level", type=int, choices=range(17, 28), default=27, help="the peers' largest window"
    )
    parser.add_argument(
        "--graphblas-prefix", type=Path, default=Path("/usr"), help="a GraphBLAS installation"
    )
    options, bench_arguments = parser.parse_known_args()
    seed = random.getrandbits(32)
    run_command("make", "-C", ROOT, "build")
    with tempfile.TemporaryDirectory() as name:
        peers = build_peers(Path(name), options.graphblas_prefix)
        windows = generate_windows(Path(name), seed, options.level)
        costs = measure_peers(peers, windows, options.level)
    # An invalid run exits with 1, and still has a report.
    bench = subprocess.run(
        [str(TRAFMAT), "bench", "reference", f"--seed={seed}", "--format=json", *bench_arguments],
        stdout=subprocess.PIPE,
    )
    report = json.loads(bench.stdout)
    trafmat_cost = report["cpu_ns_per_packet"]
    print(f"seed={seed}; answers are equal; trafmat run: valid={report['valid']}")
    print(f"deviations from reference: {report['scenario']['deviations'] or 'none'}")
    print(f"trafmat, levels 17-27: {trafmat_cost:.1f} ns per packet, user and system")
    # A peer's system time is mostly page faults, which one long-lived process would largely avoid.
    for label, cost in costs.items():
        print(f"{label}: {cost.user:.1f} ns user ({cost.user / trafmat_cost:.1f}x), "
              f"{sum(cost):.1f} ns user and system ({sum(cost) / trafmat_cost:.1f}x)")


if __name__ == "__main__":
    main()

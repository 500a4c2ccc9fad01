#!/usr/bin/env python3
"""Times trafmat, SuiteSparse:GraphBLAS and ClickHouse on the same traffic.

Options that this script does not know are passed to `trafmat bench reference`.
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

PEER_DIRECTORY = Path(__file__).resolve().parent
ROOT = PEER_DIRECTORY.parent.parent
TRAFMAT = ROOT / "build" / "trafmat"
FEED_COUNT = 16
RANKINGS = ["top_sources", "top_fan_out", "top_destinations", "top_fan_in"]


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


def generate_feeds(directory: Path, seed: int, level: int) -> list[Path]:
    paths = [directory / f"feed-{feed}.hdr" for feed in range(FEED_COUNT)]
    for feed, path in enumerate(paths):
        path.write_bytes(
            run_command(TRAFMAT, "generate", "--seed", seed, "--feed", feed, "--packets", 2**level)
        )
    return paths


def summarize_with_trafmat(paths: list[Path]) -> list[int]:
    """Omits addresses, because the peers do not anonymize them."""
    answer = json.loads(run_command(TRAFMAT, "analyze", "--format", "json", *paths))
    top_values = [entry["value"] for ranking in RANKINGS for entry in answer[ranking]]
    return [answer["unique_links"], answer["max_link_packets"], *top_values]


def measure_peers(
    peers: dict[str, list[object]], paths: list[Path], level: int
) -> dict[str, float]:
    """Returns each peer's ns of CPU per packet. Exits if any answer differs."""
    whole_summary = summarize_with_trafmat(paths)
    expected_summaries = None
    costs = {}
    with ThreadPoolExecutor() as pool:
        outputs = pool.map(lambda command: run_command(*command, level, *paths), peers.values())
    for name, output in zip(peers, outputs):
        *summaries, cpu_seconds = map(json.loads, output.split())
        expected_summaries = expected_summaries or [*summaries[:-1], whole_summary]
        if summaries != expected_summaries:
            sys.exit(f"the answers of peer={name} differ")
        costs[name] = 1e9 * cpu_seconds / (len(paths) << level)
    return costs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument(
        "--level", type=int, choices=range(17, 28), default=23, help="the peers' largest window"
    )
    parser.add_argument(
        "--graphblas-prefix", type=Path, default=Path("/usr"), help="a GraphBLAS installation"
    )
    options, bench_arguments = parser.parse_known_args()
    seed = random.getrandbits(32)
    run_command("make", "-C", ROOT, "build")
    with tempfile.TemporaryDirectory() as name:
        peers = build_peers(Path(name), options.graphblas_prefix)
        costs = measure_peers(peers, generate_feeds(Path(name), seed, options.level), options.level)
    report = json.loads(
        run_command(
            TRAFMAT, "bench", "reference", "--seed", seed, "--format", "json", *bench_arguments
        )
    )
    costs["trafmat"] = report["cpu_ns_per_packet"]
    print(f"seed={seed}; answers are equal; trafmat run: valid={report['valid']}")
    print(f"deviations from reference: {report['scenario']['deviations'] or 'none'}")
    for program, cost in costs.items():
        print(f"{program:<12}{cost:8.1f} ns per packet{cost / costs['trafmat']:7.1f}x")


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Times the Python client on a new cluster, whose feed 0 it writes. Needs pandas and SciPy."""

import argparse
import time
from collections.abc import Callable

import numpy as np
import trafmat

REPEAT_COUNT = 3


def print_duration(name: str, item_count: int, operation: Callable[[], object]) -> None:
    durations = []
    for _ in range(REPEAT_COUNT):
        start_time = time.perf_counter()
        operation()
        durations.append(time.perf_counter() - start_time)
    median = sorted(durations)[REPEAT_COUNT // 2]
    runs = " ".join(f"{1000 * duration:8.1f}" for duration in durations)
    print(f"{name:26} {item_count:>11,} items {runs} ms {item_count / median:>13,.0f} items/s")


def time_reads(client: trafmat.Client, level: int) -> None:
    links = client.read_links(level=level, feeds=0, index=0)
    print(f"level {level}")
    for top in (10, 10_000):
        print_duration(f"  query_cut, top={top}", 1,
                       lambda: client.query_cut(level=level, feeds=0, index=0, top=top))
    print_duration("  read_links", len(links),
                   lambda: client.read_links(level=level, feeds=0, index=0))
    print_duration("  to_sparse", len(links), links.to_sparse)
    print_duration("  to_dataframe", len(links), links.to_dataframe)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, help="path of cluster.json")
    client = trafmat.Client.from_cluster_file(parser.parse_args().cluster)
    ranks = np.random.default_rng().zipf(1.2, (2, 1 << 23))
    headers = trafmat.make_headers(ranks[0] * 2654435761 % 2**32, ranks[1] * 2246822519 % 2**32)
    sender = client.create_sender(feed=0, first_sequence=0)
    for count in (len(headers), 1 << 17, 1):
        print_duration("send_headers", count, lambda: sender.send_headers(headers[:count]))
    for level in (17, 23):
        time_reads(client, level)


if __name__ == "__main__":
    main()

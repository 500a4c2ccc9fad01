#!/usr/bin/python3
"""Times uncached queries on `backbone` and `scan` windows, on a temporary local cluster."""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

from ingest_paths import Cluster, run_cluster, wait_until

FEEDS_BY_TRAFFIC = {"backbone": "1-3", "scan": "0"}
LEVELS = [17, 27]


def time_queries(cluster: Cluster, valid_end: int, parameters: str) -> None:
    """Queries the windows that end at `valid_end`."""
    timings = []
    for traffic, feeds in FEEDS_BY_TRAFFIC.items():
        for level in LEVELS:
            target = (f"/v1/query?level={level}&index={(valid_end >> level) - 1}&feeds={feeds}"
                      f"&{parameters}")
            start = time.perf_counter()
            answer = cluster.fetch_json(target)
            assert answer, f"{target} was refused"
            timings.append(f"{traffic} level {level}, {answer['unique_links']:,} links: "
                           f"{(time.perf_counter() - start) * 1e3:.0f} ms")
    print(f"{parameters}: {'; '.join(timings)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path,
                        default=Path(__file__).parent.parent / "build" / "trafmat")
    parser.add_argument("--data-dir", default="/var/tmp", help="parent of the temporary directory")
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=options.data_dir) as directory,
          run_cluster(options.binary, Path(directory)) as cluster):
        subprocess.run([options.binary, "simulate", "--cluster", cluster.file, "--rate=60M",
                        "--duration=19s", "--profile=scan,backbone"],
                       capture_output=True, check=True)
        wait_until(lambda: cluster.fetch_json("/v1/query?level=27&index=1"))
        # A cached ranking also answers shorter ones, so the longer ones come later.
        for parameters in ["top=10", "top=100", "top=10000", "metrics=all"]:
            time_queries(cluster, 2 << 27, parameters)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Times rankings of attack traffic by bytes and by services, on temporary local clusters."""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

from ingest_paths import Cluster, run_cluster, wait_until

PROFILES = ["scan", "flood", "spoofed-flood", "port-scan", "port-flood"]
MIN_LEVEL = 22
SETTLING_SECONDS = 6  # Merges, pushes to standbys and rollups end.


def read_node_values(cluster: Cluster, name: str) -> list[float]:
    return [node[name] for node in cluster.fetch_json("/v1/status")["nodes"]]


def send_packets(cluster: Cluster, profile: str, level: int) -> None:
    packet_count = (1 << level) * 101 // 100  # Some headers are invalid.
    with subprocess.Popen([cluster.binary, "generate", f"--packets={packet_count}", "--format=hdrx",
                           f"--profile={profile}"], stdout=subprocess.PIPE) as generator:
        subprocess.run([cluster.binary, "collect", "--cluster", cluster.file, "--feed=0",
                        "--input-format=hdrx", "-"],
                       stdin=generator.stdout, capture_output=True, check=True)


def time_request(cluster: Cluster, target: str) -> float:
    start = time.perf_counter()
    wait_until(lambda: cluster.fetch_json(target))
    return (time.perf_counter() - start) * 1e3


def time_profile(cluster: Cluster, profile: str, max_level: int) -> None:
    send_packets(cluster, profile, max_level)
    time.sleep(SETTLING_SECONDS)
    cpu_seconds = [round(value, 1) for value in read_node_values(cluster, "cpu_seconds")]
    timings = []
    for level in range(MIN_LEVEL, max_level + 1):
        # The last window of each level is the one that the owners are sure to hold.
        window = f"level={level}&index={(1 << max_level - level) - 1}"
        targets = ([f"/v1/drill-down?{window}&address=0.0.0.0/0"] if profile.startswith("port") else
                   [f"/v1/query?{window}&{option}" for option in ("weight=bytes", "metrics=all")])
        timings.append("/".join(f"{time_request(cluster, target):.0f}" for target in targets))
    peaks = [int(value) >> 20 for value in read_node_values(cluster, "peak_resident_bytes")]
    print(f"{profile}: {' '.join(timings)} ms; ingest cpu_seconds={cpu_seconds} peak_mib={peaks}",
          flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profiles", nargs="*", default=PROFILES)
    parser.add_argument("--binary", type=Path,
                        default=Path(__file__).parent.parent / "build" / "trafmat")
    parser.add_argument("--data-dir", default="/var/tmp", help="parent of the temporary directory")
    parser.add_argument("--max-level", type=int, default=27)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory-limit", default="4GiB")
    options = parser.parse_args()
    print(f"Levels from {MIN_LEVEL}: weight=bytes/metrics=all, or a drill-down with services")
    for profile in options.profiles:
        with (tempfile.TemporaryDirectory(dir=options.data_dir) as directory,
              run_cluster(options.binary, Path(directory), feed_count=1, node_count=options.nodes,
                          memory_limit=options.memory_limit) as cluster):
            time_profile(cluster, profile, options.max_level)


if __name__ == "__main__":
    main()

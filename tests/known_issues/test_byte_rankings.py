"""Rankings by bytes of traffic in which most services differ."""

import subprocess
import time

from harness.processes import BINARY, run_trafmat
from known_issues.expected_failures import check_promise, expect_slow_failure

LEVEL = 25


@expect_slow_failure("the cost of a ranking grows with the links and services of a scan")
def test_rankings_by_bytes_and_services_of_attacks_take_under_1_second(start_cluster):
    cluster = start_cluster("--memory-limit", "2GiB", "--set", "worker_threads=2",
                            node_count=2, feed_count=2)
    for feed, profile in enumerate(["port-scan", "spoofed-flood"]):
        with subprocess.Popen([BINARY, "generate", f"--packets={2**LEVEL}", f"--profile={profile}",
                               "--format=hdrx"], stdout=subprocess.PIPE) as generator:
            run_trafmat("collect", "--cluster", cluster.cluster_file, "--feed", feed,
                        "--input-format=hdrx", "-", stdin=generator.stdout)
    time.sleep(10)  # The publisher evaluates the windows and their intervals.

    def measure_seconds(path, **parameters):
        start_time = time.monotonic()
        cluster.api.get_json(path, level=LEVEL + 1, index="open", **parameters)
        return time.monotonic() - start_time

    seconds = {"bytes": measure_seconds("/v1/query", weight="bytes"),
               "services": measure_seconds("/v1/drill-down", address="0.0.0.0/0")}
    check_promise(max(seconds.values()) <= 1, seconds)

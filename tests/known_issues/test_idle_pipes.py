"""A pipe that ends after its last packets were sent."""

import subprocess

from harness.processes import BINARY, wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.capture.test_capture_input import make_pcap


@expect_failure("the last packets of such a pipe cannot be compared")
def test_pipe_that_continues_within_the_last_timestamp_of_an_idle_one_is_accepted(start_cluster):
    cluster = start_cluster(node_count=1)
    command = [BINARY, "collect", "--cluster", cluster.cluster_file, "--feed=0", "-"]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as collector:
        collector.stdin.write(make_pcap(range(1000, 2000)))
        collector.stdin.flush()
        wait_until(lambda: cluster.api.get_status()["feeds"][0].get("valid_packets") == 1000)
    result = subprocess.run(command, input=make_pcap(range(2000, 3000)), capture_output=True)
    check_promise(result.returncode == 0, result.stderr)

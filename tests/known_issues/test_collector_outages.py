"""Collectors that outlast an outage after a node's clock was corrected."""

import time
from pathlib import Path

from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.test_collector_restarts import HDR_PIPE
from promises.machine import Machine, build_shim


@expect_failure("a leader dates sessions by its clock at the takeover", strict=False)
def test_exited_collector_does_not_fence_after_a_clock_correction(
        start_cluster, tmp_path, monkeypatch):
    # No data file is on /proc, so the shim changes only the clock.
    machine = Machine(Path("/proc"), tmp_path / "shim", build_shim(tmp_path))
    machine.control.clock_offset_seconds = 60
    with monkeypatch.context() as patch:
        for name, value in machine.environment.items():
            patch.setenv(name, str(value))
        cluster = start_cluster(node_count=1)
    content = "\1\1\1\1\2\2\2\2\0"
    run_collect(cluster, *HDR_PIPE, input=content)  # Waits for the takeover.
    machine.control.clock_offset_seconds = 0
    run_collect(cluster, *HDR_PIPE, input=content)
    cluster.kill_node(0)

    with open_collector(cluster, *HDR_PIPE, first_message=b"retrying") as successor:
        time.sleep(3)
        cluster.restart_node(0)
        _, messages = successor.communicate(content.encode(), timeout=TIMEOUT_SECONDS)

    check_promise(successor.returncode == 0, messages)

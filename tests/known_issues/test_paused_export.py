"""A command whose node pauses."""

import os
import signal
import subprocess

import numpy as np
from harness.processes import BINARY, suspend_process
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_slow_failure

LEVEL = 22  # Its links take over 100 MB as CSV, which no socket buffer holds.
EXIT_TIMEOUT_SECONDS = 20  # Twice the command's --timeout.


@expect_slow_failure("no probe runs during a body that cannot be requested again")
def test_export_ends_soon_after_its_node_pauses(start_cluster):
    cluster = start_cluster(node_count=1)
    headers = make_headers(0, 2**LEVEL, invalid_share=0)
    headers["source"] = np.arange(len(headers))
    cluster.api.send_headers(0, headers, batch_size=2**20)
    pid = cluster.nodes[0]["pid"]

    with subprocess.Popen([BINARY, "export", "--cluster", cluster.cluster_file, f"--level={LEVEL}",
                           "--index=0"], stdout=subprocess.PIPE) as command:
        try:
            assert command.stdout.read(1)
            suspend_process(pid)
            command.communicate(timeout=EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            check_promise(False, f"the command still runs after {EXIT_TIMEOUT_SECONDS} s")
        finally:
            command.kill()
            os.kill(pid, signal.SIGCONT)
    assert command.returncode == 1

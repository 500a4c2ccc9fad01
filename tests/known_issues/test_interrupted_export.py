"""An export that gets a signal while its output pipe is full."""

import os
import signal
import subprocess
import time

from harness.processes import BINARY, TIMEOUT_SECONDS
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.test_export import INCOMPLETE_MARKER, load_scan


def read_interrupted_export(cluster):
    """Reads more slowly than `export` writes, and sends SIGTERM after 100,000 bytes."""
    content, needs_signal = bytearray(), True
    with subprocess.Popen([BINARY, "export", "--cluster", cluster.cluster_file, "--level=18",
                           "--index=0", "--format=csv"], stdout=subprocess.PIPE) as process:
        while block := os.read(process.stdout.fileno(), 16384):
            content += block
            time.sleep(0.002)
            if needs_signal and len(content) > 100_000:
                needs_signal = False
                process.terminate()
                time.sleep(0.002)
        assert process.wait(TIMEOUT_SECONDS) == -signal.SIGTERM
    return content


@expect_slow_failure("a blocked write() continues after another thread has written the marker")
def test_marker_is_the_last_line_of_an_interrupted_export(cluster):
    load_scan(cluster)

    for _ in range(20):
        _, marker, suffix = read_interrupted_export(cluster).partition(INCOMPLETE_MARKER)
        assert marker
        check_promise(not suffix, f"{len(suffix)} bytes follow INCOMPLETE_MARKER")

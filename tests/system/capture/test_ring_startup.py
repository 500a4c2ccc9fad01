"""The order of the system calls that start the rings of an interface."""

import re
import shutil
import subprocess

import pytest
from harness.processes import BINARY, wait_until
from harness.streams import interface  # noqa: F401


@pytest.mark.skipif(shutil.which("strace") is None, reason="needs strace")
def test_rings_accept_packets_only_a_grace_period_after_they_have_joined(
        start_cluster, interface, tmp_path):  # noqa: F811
    """Otherwise a packet that is being delivered can enter several rings.

    No test can stall a delivery. The kernel waits for an RCU grace period in PACKET_RX_RING.
    """
    cluster = start_cluster(node_count=1)
    trace_path = tmp_path / "trace"
    # With -D, the collector is the child process, and strace exits with it.
    with subprocess.Popen(
            ["strace", "-D", "-f", "-v", "-o", trace_path, "-e", "trace=setsockopt", BINARY,
             "collect", "--cluster", cluster.cluster_file, "--feed", "0", interface[0]],
            stderr=subprocess.PIPE) as collector:
        try:
            assert any(line.startswith(b"collecting") for line in collector.stderr)
            trace = wait_until(lambda: read_startup_trace(trace_path))
        finally:
            collector.kill()

    calls = re.findall(r"PACKET_FANOUT|PACKET_RX_RING|BPF_RET\|BPF_K, 0x80", trace)
    ring_count = calls.count("PACKET_FANOUT")
    assert calls == [call for call in ("PACKET_FANOUT", "PACKET_RX_RING", "BPF_RET|BPF_K, 0x80")
                     for _ in range(ring_count)]


def read_startup_trace(path):
    """Returns None until the filter of each socket accepts 0x80 bytes."""
    trace = path.read_text()
    return trace if 0 < trace.count("PACKET_VERSION") == trace.count("BPF_K, 0x80") else None

"""Running captures without a spool whose first packet arrives while the leader does not answer."""

import fcntl
import struct
import termios
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.collection import open_collector, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import RUNS_SLOW_TESTS
from system.test_collector_faults import make_capture
from system.test_piped_samples import IPFIX_OPTIONS, make_running_captures, wait_for_counts
from system.test_rotated_files import FILE_HEADER, cluster  # noqa: F401


def collect_second_pipe_during_outage(cluster, captures, *options):  # noqa: F811
    for content, has_outage in zip(captures, (False, True)):
        with ThreadPoolExecutor() as pool, open_collector(cluster, *options, "-") as collector:
            if has_outage:
                cluster.kill_node(0)
            pool.submit(write_input, collector, content).result(TIMEOUT_SECONDS)
            if has_outage:
                time.sleep(1.5)  # Exceeds kStreamLookupTimeout.
                cluster.restart_node(0)
            _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
            assert collector.returncode == 0, messages


def test_repeated_pipe_resumes_after_a_slow_lookup(cluster):  # noqa: F811
    seconds = int(time.time()) + 3600

    collect_second_pipe_during_outage(
        cluster, [make_capture(seconds, count) for count in (100, 100_000)])

    assert wait_for_counts(cluster, 100_000) == [100_000, 0, 0]


def test_ipfix_pipe_gets_the_stored_templates_after_a_slow_lookup(cluster):  # noqa: F811
    collect_second_pipe_during_outage(
        cluster, make_running_captures(range(10), range(10, 30)), *IPFIX_OPTIONS)

    assert wait_for_counts(cluster, 20)[1:] == [0, 0]
    assert wait_for_counts(cluster, 30) == [30, 0, 0]


def test_pipe_is_read_beyond_the_read_ahead_limit_during_an_outage(cluster):  # noqa: F811
    seconds, packet_size, packet_count = int(time.time()) + 3600, 1500, 100_000

    def write_capture():
        collector.stdin.write(FILE_HEADER)
        for index in range(packet_count):
            collector.stdin.write(
                struct.pack("<4I", seconds, index, packet_size, packet_size)
                + struct.pack(">BxH8xII", 0x45, packet_size, index, 1).ljust(packet_size, b"\1"))
        collector.stdin.flush()

    with ThreadPoolExecutor() as pool, open_collector(cluster, "-") as collector:
        cluster.kill_node(0)
        pool.submit(write_capture).result(TIMEOUT_SECONDS)
        cluster.restart_node(0)

        assert wait_for_counts(cluster, packet_count) == [packet_count, 0, 0]


@pytest.mark.parametrize("is_terminated", [False, pytest.param(
    True, marks=pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1"))])
def test_pipe_that_ends_during_its_lookup_is_delivered(cluster, is_terminated):  # noqa: F811
    """After SIGTERM, the node must restart within kShutdownTimeout."""
    content = make_capture(int(time.time()) + 3600, 100_000)
    with ThreadPoolExecutor() as pool, open_collector(cluster, "-") as collector:
        cluster.kill_node(0)
        pool.submit(write_input, collector, content).result(TIMEOUT_SECONDS)
        wait_until(lambda: not any(fcntl.ioctl(collector.stdin, termios.FIONREAD, bytes(4))))
        if is_terminated:
            collector.terminate()
        else:
            collector.stdin.close()
        cluster.restart_node(0)

        assert wait_for_counts(cluster, 100_000) == [100_000, 0, 0]

"""Runs `collect`, and waits for its packets."""

import contextlib
import fcntl
import subprocess
import termios

from harness.processes import BINARY, run_trafmat, wait_until


@contextlib.contextmanager
def open_collector(cluster, *arguments, feed="0", first_message=b"collecting"):
    """Starts `collect` on `feed`, by default waits for its session, and kills it on exit."""
    process = subprocess.Popen(
        [BINARY, "collect", "--cluster", cluster.cluster_file, "--feed", feed, *arguments],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
    )
    try:
        if first_message is not None:
            assert any(line.startswith(first_message) for line in process.stderr)
        yield process
    finally:
        process.kill()
        process.wait()


def write_input(collector, content):
    collector.stdin.write(content)
    collector.stdin.flush()


def is_pipe_empty(pipe):
    return fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)) == bytes(4)


def run_collect(cluster, *arguments, feed=0, **options):
    return run_trafmat("collect", "--cluster", cluster.cluster_file, "--feed", feed,
                       "--format", "json", *arguments, **options)


def wait_for_seen_packets(cluster, count, feed=0):
    """Returns the feed's status once it has seen `count` packets."""

    def get_feed_status():
        status = cluster.api.get_status()["feeds"][feed]
        return status if status.get("seen_packets", -1) >= count else None

    status = wait_until(get_feed_status)
    assert status["seen_packets"] == count
    return status


def query_whole_feed(cluster, seen_count, feed=0):
    valid_count = wait_for_seen_packets(cluster, seen_count, feed)["valid_packets"]

    def query_open_window():
        answer = cluster.api.query(level=27, index="open", feeds=feed, metrics="all")
        return answer if answer["valid_packets"] >= valid_count else None

    return wait_until(query_open_window)

#!/usr/bin/python3
"""Times HTTP batches of several sizes, a slow feed and a restart, on a temporary local cluster."""

import argparse
import contextlib
import http.client
import json
import socket
import statistics
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HEADER_BYTES = 9
FEED_COUNT = 4
SECONDS_PER_CASE = 1.5
# Headers per batch, and batches in flight on one connection.
BATCH_CASES = [(1, 1), (1, 256), (1000, 1), (1000, 256), (1 << 17, 1), (1 << 17, 4), (1 << 17, 32),
               (1 << 22, 1), (1 << 22, 2)]


@dataclass
class Cluster:
    binary: Path
    file: Path
    address: str

    def fetch_json(self, target: str) -> Any:
        """Returns None unless the status is 200."""
        try:
            with urllib.request.urlopen(f"http://{self.address}{target}") as response:
                return json.load(response)
        except urllib.error.HTTPError:
            return None

    def fetch_next_sequence(self) -> int:
        return int(self.fetch_json("/v1/status")["feeds"][0]["next_sequence"])


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.perf_counter() + 120
    while not condition():
        if time.perf_counter() > deadline:
            raise TimeoutError("the cluster did not reach the expected state in 120 s")
        time.sleep(0.01)


@contextlib.contextmanager
def run_cluster(binary: Path, directory: Path, *arguments: str,
                feed_count: int = FEED_COUNT, node_count: int = 3,
                memory_limit: str = "4GiB") -> Iterator[Cluster]:
    path = directory / "cluster.json"
    path.unlink(missing_ok=True)
    command = [str(binary), "up", f"--data-dir={directory}", f"--nodes={node_count}",
               f"--feeds={feed_count}", "--base-port=0", f"--memory-limit={memory_limit}",
               *arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as supervisor:
        try:
            wait_until(path.exists)
            yield Cluster(binary, path, json.loads(path.read_text())["nodes"][0]["http_address"])
        finally:
            supervisor.terminate()


def time_batches(cluster: Cluster, body: bytes, window_size: int) -> None:
    first_sequence = sequence = cluster.fetch_next_sequence()
    host, port = cluster.address.split(":")
    send_times: deque[float] = deque()
    milliseconds = []
    with socket.create_connection((host, int(port))) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        responses = connection.makefile("rb")
        start = time.perf_counter()
        while (is_sending := time.perf_counter() < start + SECONDS_PER_CASE) or send_times:
            while is_sending and len(send_times) < window_size:
                send_times.append(time.perf_counter())
                head = (f"POST /v1/feeds/0/batches?first_sequence={sequence} HTTP/1.1\r\n"
                        f"Host: {cluster.address}\r\nContent-Length: {len(body)}\r\n\r\n")
                connection.sendall(head.encode(), socket.MSG_MORE)
                connection.sendall(body)
                sequence += len(body) // HEADER_BYTES
            status_line = responses.readline()
            answer = responses.read(int(http.client.parse_headers(responses)["Content-Length"]))
            assert b" 200 " in status_line, answer
            milliseconds.append((time.perf_counter() - send_times.popleft()) * 1e3)
    print(f"{len(body) // HEADER_BYTES} headers per batch, {window_size} in flight: "
          f"{(sequence - first_sequence) / (time.perf_counter() - start):,.0f} headers/s, "
          f"median {statistics.median(milliseconds):.2f} ms, maximum {max(milliseconds):.1f} ms")


def time_slow_feed(cluster: Cluster, pause_seconds: float) -> None:
    """Writes one header at a time to `collect`, until the status shows it as committed."""
    command = [str(cluster.binary), "collect", f"--cluster={cluster.file}", "--feed=0",
               "--input-format=hdr", "-"]
    milliseconds = []
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL,
                          bufsize=0) as collector:
        assert collector.stdin
        for _ in range(6):
            time.sleep(pause_seconds)
            sequence, start = cluster.fetch_next_sequence(), time.perf_counter()
            collector.stdin.write(bytes(HEADER_BYTES))
            wait_until(lambda: cluster.fetch_next_sequence() > sequence)
            milliseconds.append((time.perf_counter() - start) * 1e3)
    print(f"one header through collect after {pause_seconds} s: "
          f"{min(milliseconds):.0f} to {max(milliseconds):.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path,
                        default=Path(__file__).parent.parent / "build" / "trafmat")
    parser.add_argument("--data-dir", default="/var/tmp", help="parent of the temporary directory")
    parser.add_argument("--fill-seconds", type=int, default=15,
                        help="how long to send 80 million packets/s before the restart")
    options = parser.parse_args()
    headers = subprocess.check_output([options.binary, "generate", "--packets", str(1 << 22)])
    with tempfile.TemporaryDirectory(dir=options.data_dir) as directory:
        with run_cluster(options.binary, Path(directory)) as cluster:
            subprocess.run([options.binary, "simulate", "--cluster", cluster.file, "--rate=80M",
                            f"--duration={options.fill_seconds}s"], capture_output=True, check=True)
        log_bytes = sum(path.stat().st_size for path in Path(directory).rglob("*.segment"))
        start = time.perf_counter()
        with run_cluster(options.binary, Path(directory)) as cluster:
            ready_seconds = time.perf_counter() - start
            wait_until(lambda: cluster.fetch_json("/v1/query?level=27&at=now&feeds=0-2"))
            print(f"restart with {log_bytes / 1e9:.1f} GB of log: ready in {ready_seconds:.1f} s, "
                  f"new level-27 answer after {time.perf_counter() - start:.1f} s")
            for header_count, window_size in BATCH_CASES:
                time_batches(cluster, headers[:header_count * HEADER_BYTES], window_size)
            for pause_seconds in (0, 0.5):
                time_slow_feed(cluster, pause_seconds)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Times `analyze` and, with --cluster, `collect` and one-header HTTP batches on feed 0."""

import argparse
import gzip
import http.client
import json
import resource
import statistics
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

REPEAT_COUNT = 3
PCAP_HEADER = struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
PCAPNG_HEADER = struct.pack("<4IqI5I", 0x0A0D0D0A, 28, 0x1A2B3C4D, 1, -1, 28, 1, 20, 1, 0, 20)


def make_records(count: int, template: bytes, address_offset: int) -> bytes:
    """Returns copies of `template` that hold heavy-tailed links at `address_offset`."""
    links = np.random.default_rng().zipf(1.15, count).astype(np.uint64)
    addresses = np.stack([links // 3 * 2654435761, links * 2246822519], axis=1).astype(np.uint32)
    records = np.tile(np.frombuffer(template, np.uint8), (count, 1))
    records[:, address_offset:address_offset + 8] = addresses.view(np.uint8)
    return records.tobytes()


def make_frame(size: int) -> bytes:
    return (bytes(12) + b"\x08\x00\x45").ljust(size, b"\0")


def make_pcap(count: int, size: int) -> bytes:
    record = struct.pack("<4I", 0, 0, size, size) + make_frame(size)
    return PCAP_HEADER + make_records(count, record, 16 + 26)


def make_pcapng(count: int) -> bytes:
    block = struct.pack("<7I64sI", 6, 96, 0, 0, 0, 64, 64, make_frame(64), 96)
    return PCAPNG_HEADER + make_records(count, block, 28 + 26)


INPUTS: list[tuple[str, int, Callable[[int], bytes]]] = [
    ("headers.hdr", 1 << 25, lambda count: make_records(count, bytes(9), 0)),
    ("64-byte.pcap", 1 << 24, lambda count: make_pcap(count, 64)),
    ("64-byte.pcapng", 1 << 24, make_pcapng),
    ("64-byte.pcap.gz", 1 << 22, lambda count: gzip.compress(make_pcap(count, 64), 1)),
    ("700-byte.pcap", 1 << 21, lambda count: make_pcap(count, 700)),
    ("10-packet.pcap", 10, lambda count: make_pcap(count, 64)),
]


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def time_command(command: list[str], path: Path, count: int) -> None:
    """Passes the file as standard input, which `collect` appends again on every run."""
    input_format = "hdr" if path.suffix == ".hdr" else "pcap"
    seconds, cpu_seconds = [], []
    for _ in range(REPEAT_COUNT):
        with path.open("rb") as stream:
            start, cpu_start = time.perf_counter(), get_child_cpu_seconds()
            subprocess.run([*command, "--input-format", input_format, "-"],
                           stdin=stream, stdout=subprocess.DEVNULL, check=True)
            seconds.append(time.perf_counter() - start)
            cpu_seconds.append(get_child_cpu_seconds() - cpu_start)
    print(f"{command[1]} {path.name}: {min(seconds):.3f} to {max(seconds):.3f} s, "
          f"{count / max(seconds) / 1e6:.1f} to {count / min(seconds) / 1e6:.1f} M packets/s, "
          f"{min(cpu_seconds) / count * 1e9:.1f} to {max(cpu_seconds) / count * 1e9:.1f} "
          "ns of CPU per packet", flush=True)


def time_one_header_batches(cluster_path: Path) -> None:
    address = json.loads(cluster_path.read_text())["nodes"][0]["http_address"]
    connection = http.client.HTTPConnection(address)
    sequence = 1 << 62  # The refusal gives the end of the feed.
    milliseconds = []
    for index in range(501):
        start = time.perf_counter()
        connection.request("POST", f"/v1/feeds/0/batches?first_sequence={sequence}", bytes(9))
        response = connection.getresponse()
        assert response.status == (200 if index else 409), response.read()
        sequence = json.load(response)["next_sequence"]
        milliseconds.append((time.perf_counter() - start) * 1e3)
    percentiles = statistics.quantiles(milliseconds[1:], n=100)
    print(f"one-header batch: median {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=Path(__file__).parent.parent / "build" / "trafmat")
    parser.add_argument("--cluster", type=Path, help="cluster.json of a local cluster")
    options = parser.parse_args()
    commands = [[options.binary, "analyze"]]
    if options.cluster:
        commands.append([options.binary, "collect", "--cluster", options.cluster, "--feed", "0"])
        time_one_header_batches(options.cluster)
    for name, count, make_file in INPUTS:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / name
            path.write_bytes(make_file(count))
            for command in commands:
                time_command(command, path, count)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Times `analyze` and, with --cluster, `collect` on feed 0."""

import argparse
import gzip
import resource
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import numpy.typing as npt

Records = npt.NDArray[np.uint8]

REPEAT_COUNT = 3
FIRST_MICROSECOND = 1_700_000_000 * 10**6
PCAP_HEADER = struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
PCAPNG_HEADER = struct.pack("<4IqI5I", 0x0A0D0D0A, 28, 0x1A2B3C4D, 1, -1, 28, 1, 20, 1, 0, 20)


def make_records(count: int, template: bytes, address_offset: int) -> Records:
    """Returns copies of `template` that hold heavy-tailed links at `address_offset`."""
    links = np.random.default_rng().zipf(1.15, count).astype(np.uint64)
    addresses = np.stack([links // 3 * 2654435761, links * 2246822519], axis=1).astype(np.uint32)
    records = np.tile(np.frombuffer(template, np.uint8), (count, 1))
    records[:, address_offset:address_offset + 8] = addresses.view(np.uint8)
    return records


def make_packets(count: int, size: int, prefix: bytes, suffix: bytes = b"") -> Records:
    """Each frame has 16 random bytes, as its ports, sequence numbers and checksums would."""
    frame = (bytes(12) + b"\x08\x00\x45").ljust(size, b"\0")
    records = make_records(count, prefix + frame + suffix, len(prefix) + 26)
    random_bytes = np.random.default_rng().integers(0, 256, (count, 16), np.uint8)
    records[:, len(prefix) + 34:len(prefix) + 50] = random_bytes
    return records


def set_timestamps(records: Records, offset: int, divisor: int) -> None:
    """Writes consecutive microseconds at `offset`, as a quotient and a remainder of 32 bits."""
    words = np.divmod(FIRST_MICROSECOND + np.arange(len(records)), divisor)
    records[:, offset:offset + 8] = np.stack(words, axis=1).astype("<u4").view(np.uint8)


def make_pcap(count: int, size: int) -> bytes:
    records = make_packets(count, size, struct.pack("<4I", 0, 0, size, size))
    set_timestamps(records, 0, 10**6)
    return PCAP_HEADER + records.tobytes()


def make_pcapng(count: int) -> bytes:
    prefix = struct.pack("<7I", 6, 96, 0, 0, 0, 64, 64)
    records = make_packets(count, 64, prefix, struct.pack("<I", 96))
    set_timestamps(records, 12, 1 << 32)
    return PCAPNG_HEADER + records.tobytes()


def make_sflow(count: int) -> bytes:
    """Returns a capture of datagrams that hold eight samples of 128 bytes each."""
    sample_prefix = struct.pack(">16I", 1, 184, 0, 0, 1000, 0, 0, 0, 0, 1, 1, 144, 1, 700, 0, 128)
    samples = make_packets(count, 128, sample_prefix).reshape(count // 8, -1)
    udp_size = 36 + samples.shape[1]
    prefix = struct.pack("<4I", 0, 0, 34 + udp_size, 34 + udp_size) + struct.pack(
        ">12xHB8xB10x4H7I", 0x0800, 0x45, 17, 6343, 6343, udp_size, 0, 5, 1, 1, 0, 0, 0, 8)
    prefixes = np.tile(np.frombuffer(prefix, np.uint8), (len(samples), 1))
    prefixes[:, -12:-8] = np.arange(len(samples), dtype=">u4").view(np.uint8).reshape(-1, 4)
    set_timestamps(prefixes, 0, 10**6)
    return PCAP_HEADER + np.hstack([prefixes, samples]).tobytes()


INPUTS: list[tuple[str, int, Callable[[int], bytes]]] = [
    ("headers.hdr", 1 << 25, lambda count: make_records(count, bytes(9), 0).tobytes()),
    ("64-byte.pcap", 1 << 24, lambda count: make_pcap(count, 64)),
    ("64-byte.pcapng", 1 << 24, make_pcapng),
    ("64-byte.pcap.gz", 1 << 23, lambda count: gzip.compress(make_pcap(count, 64), 1)),
    ("128-byte.sflow", 1 << 23, make_sflow),
    ("700-byte.pcap", 1 << 22, lambda count: make_pcap(count, 700)),
    ("1000000-packet.pcap", 10**6, lambda count: make_pcap(count, 64)),
    ("10-packet.pcap", 10, lambda count: make_pcap(count, 64)),
]


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def time_command(command: list[str], path: Path, count: int) -> None:
    input_format = path.suffix[1:] if path.suffix in (".hdr", ".sflow") else "pcap"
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=Path(__file__).parent.parent / "build" / "trafmat")
    parser.add_argument("--cluster", type=Path, help="cluster.json of a local cluster")
    options = parser.parse_args()
    commands = [[options.binary, "analyze"]]
    if options.cluster:
        commands.append(
            [options.binary, "collect", "--cluster", options.cluster, "--feed", "0", "--replay"])
    for name, count, make_file in INPUTS:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / name
            path.write_bytes(make_file(count))
            for command in commands:
                time_command(command, path, count)


if __name__ == "__main__":
    main()

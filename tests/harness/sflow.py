"""sFlow agents that send to a collector on loopback."""

import ctypes
import os
import socket
import struct
import time
from pathlib import Path

from harness.processes import TIMEOUT_SECONDS

SAMPLES_PER_DATAGRAM = 500
SYS_PIDFD_GETFD = 438


def find_free_udp_port():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def get_queued_bytes(port):
    """Returns what the socket bound to `port` has not read yet, or None if there is no socket."""
    for line in Path("/proc/net/udp").read_text().splitlines()[1:]:
        fields = line.split()
        if fields[1] == f"0100007F:{port:04X}":
            return int(fields[4].split(":")[1], 16)
    return None


def duplicate_udp_socket(pid, port):
    """Returns the socket that the child process `pid` has bound to `port`, or raises OSError."""
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()]
    inode = next(row[9] for row in rows if row[1] == f"0100007F:{port:04X}")
    path = next(path for path in Path(f"/proc/{pid}/fd").iterdir()
                if os.path.realpath(path).endswith(f"socket:[{inode}]"))
    with open(os.pidfd_open(pid)) as process:
        descriptor = ctypes.CDLL(None, use_errno=True).syscall(
            SYS_PIDFD_GETFD, process.fileno(), int(path.name), 0)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"pidfd_getfd failed for pid={pid}")
    return socket.socket(fileno=descriptor)


class SflowAgent:
    def __init__(self, sampling_rate, address=0xC0000201):
        self.sampling_rate = sampling_rate
        self.address = address
        self.datagram_count = 0
        self.sample_count = 0

    def make_datagram(self, headers):
        """Returns one flow sample for each of the valid `headers`."""
        self.datagram_count += 1
        words = [5, 1, self.address, 0, self.datagram_count, self.datagram_count, len(headers)]
        for source, destination, _ in headers.tolist():
            self.sample_count += 1
            record = [1, 36, 11, 1500, 4, 20, 0x45000014, 0, 0, source, destination]
            words += [1, 32 + 4 * len(record), self.sample_count, 1, self.sampling_rate,
                      self.sample_count * self.sampling_rate % 2**32, 0, 1, 2, 1, *record]
        return struct.pack(f">{len(words)}I", *words)

    def send_headers(self, port, headers, waits_for_reader=True):
        """With `waits_for_reader`, the socket's buffer cannot overflow."""
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for begin in range(0, len(headers), SAMPLES_PER_DATAGRAM):
                datagram = self.make_datagram(headers[begin:begin + SAMPLES_PER_DATAGRAM])
                sender.sendto(datagram, ("127.0.0.1", port))
                deadline = time.monotonic() + TIMEOUT_SECONDS
                while waits_for_reader and get_queued_bytes(port):
                    assert time.monotonic() < deadline, "the collector does not read its socket"
                    time.sleep(0.0005)

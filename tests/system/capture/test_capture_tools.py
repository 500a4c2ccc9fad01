"""Files of tcpdump, dumpcap, editcap and mergecap count once, without any option."""

import json
import os
import random
import shutil
import socket
import subprocess

import pytest
from harness.collection import run_collect, wait_for_seen_packets
from harness.processes import TIMEOUT_SECONDS, run_trafmat
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, make_record)

pytestmark = pytest.mark.skipif(
    not all(map(shutil.which, ["tcpdump", "dumpcap", "editcap", "mergecap"])),
    reason="needs tcpdump and Wireshark's command-line tools")

PACKET_COUNT = 90_003


def run_tool(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, capture_output=True,
                   timeout=TIMEOUT_SECONDS)


def count_sent_packets(cluster, *paths):  # noqa: F811
    return json.loads(run_collect(cluster, *paths).stdout)["valid_packets"]


@pytest.fixture
def mirrored_capture(tmp_path):
    """Has each packet three times, nine records a microsecond, and some reordering."""
    generator = random.Random(1)
    path = tmp_path / "mirrored.pcap"
    path.write_bytes(FILE_HEADER + b"".join(
        make_record(index // 3 + generator.randrange(5), index) * 3
        for index in range(PACKET_COUNT // 3)))
    return path


def test_files_that_tcpdump_rotates_between_identical_packets_count_once(
        cluster, directory, mirrored_capture):  # noqa: F811
    run_tool("tcpdump", "-Z", "root", "-r", mirrored_capture, "-C", 1, "-w", directory / "a.pcap")
    paths = sorted(directory.iterdir())
    assert len(paths) == 4

    for path in paths:
        run_collect(cluster, path)
        run_tool("gzip", path)

    assert count_sent_packets(cluster, directory, mirrored_capture) == 0
    wait_for_seen_packets(cluster, PACKET_COUNT)


def test_converted_split_and_concatenated_copies_add_no_packets(
        cluster, directory, mirrored_capture, tmp_path):  # noqa: F811
    run_tool("editcap", "-c", 10_000, mirrored_capture, directory / "part.pcapng")
    parts = sorted(directory.iterdir())
    copies = [tmp_path / name for name in ("converted.pcap", "sliced.pcapng", "joined.pcapng")]
    run_tool("editcap", "-F", "nsecpcap", parts[3], copies[0])
    run_tool("editcap", "-s", 20, parts[4], copies[1])
    run_tool("mergecap", "-a", "-w", copies[2], *parts[2:6])
    assert count_sent_packets(cluster, directory) == PACKET_COUNT
    shutil.rmtree(directory)

    assert count_sent_packets(cluster, *copies, mirrored_capture) == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_dumpcap_ring_of_two_interfaces_counts_whole(cluster, directory):  # noqa: F811
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("127.0.0.1", 0))
        address = udp_socket.getsockname()
        with subprocess.Popen(
                ["dumpcap", "-q", "-f", f"udp port {address[1]}", "-i", "lo", "-i", "any",
                 "-a", f"duration:{TIMEOUT_SECONDS}", "-a", "files:10", "-b", "filesize:300",
                 "-w", directory / "ring.pcapng"]) as dumpcap:
            while dumpcap.poll() is None:
                udp_socket.sendto(b"", address)
    paths = sorted(directory.iterdir())
    assert len(paths) == 10
    summary = json.loads(run_trafmat("analyze", "--format=json", *paths).stdout)

    sent_count = 0
    for path in paths:
        sent_count += count_sent_packets(cluster, path)
        path.unlink()

    assert sent_count == summary["valid_packets"]

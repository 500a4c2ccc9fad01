"""An ifb device, which counts each mirrored packet in rx_dropped after its capture."""

import os
import socket
import subprocess

import pytest
from harness.collection import open_collector
from harness.processes import TIMEOUT_SECONDS
from harness.streams import make_ip_packet, wait_for_totals


@pytest.fixture
def ifb_name():
    name = f"tmifb{os.getpid()}"
    if subprocess.run(["ip", "link", "add", name, "up", "type", "ifb"]).returncode != 0:
        pytest.skip("needs root and the ifb driver")
    yield name
    subprocess.run(["ip", "link", "delete", name], check=True)


def test_packets_that_an_ifb_device_discards_are_no_loss(start_cluster, ifb_name):
    cluster = start_cluster(node_count=1)
    with (open_collector(cluster, ifb_name) as collector,
          socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender):
        # The device treats every packet that is not redirected like a mirrored one.
        for source in range(20):
            sender.sendto(bytes(12) + b"\x08\x00" + make_ip_packet(source), (ifb_name, 0x0800))
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 0

    assert wait_for_totals(cluster, 20) == [20, 0, 0]

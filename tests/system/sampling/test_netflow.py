"""An exporter that sends NetFlow, which `collect` does not count."""

import socket
import struct

import pytest
from harness.processes import wait_until
from system.collector_streams.test_loss import start_collector  # noqa: F401


@pytest.mark.parametrize("input_format, version", [("sflow", 5), ("ipfix", 9)])
def test_running_collector_names_the_first_datagram(
        start_cluster, start_collector, input_format, version):  # noqa: F811
    cluster = start_cluster(node_count=1)
    collector = start_collector(cluster, "--input-format", input_format).wait_for_session()

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(struct.pack(">HH68x", version, 1), ("127.0.0.1", collector.port))

    wait_until(lambda: "1 datagrams are NetFlow" in collector.log_path.read_text())
    assert collector.stop()["valid_packets"] == 0
    assert "permitted sender" not in collector.log_path.read_text()

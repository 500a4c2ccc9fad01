"""Pipes that a full buffer blocks during an outage."""

import json
import os
import select
import time

import pytest
from harness.collection import open_collector
from harness.processes import TIMEOUT_SECONDS
from harness.streams import (
    PCAP_HEADER, get_unobserved_seconds, make_ip_packet, make_records, wait_for_totals)
from system.collector_streams.test_collector_handovers import cluster  # noqa: F401

# Their records are smaller than PIPE_BUF, so a write to a writable pipe does not block.
PACKETS_PER_WRITE = 100


@pytest.mark.parametrize("is_running_capture", [True, False])
def test_pause_is_unobserved_only_for_a_running_capture(cluster, is_running_capture):  # noqa: F811
    # The saved capture is recent, but precedes the collector.
    seconds = int(time.time()) + (3600 if is_running_capture else -5)
    cluster.kill_node(0)
    with open_collector(cluster, "--format=json", "--buffer-size=64KiB", "-",
                        first_message=b"retrying") as collector:
        os.write(collector.stdin.fileno(), PCAP_HEADER)
        packet_count = 0
        while select.select([], [collector.stdin], [], 3)[1]:
            packets = [make_ip_packet(int.from_bytes(os.urandom(4), "big"))
                       for _ in range(PACKETS_PER_WRITE)]
            os.write(collector.stdin.fileno(), make_records(seconds, packets))
            packet_count += PACKETS_PER_WRITE
        cluster.restart_node(0)
        output, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    assert collector.returncode == 0, messages
    assert wait_for_totals(cluster, packet_count) == [packet_count, 0, 0]
    unobserved_seconds = get_unobserved_seconds(cluster)
    assert json.loads(output).get("unobserved_seconds", 0) == unobserved_seconds
    assert unobserved_seconds > 1 if is_running_capture else unobserved_seconds == 0

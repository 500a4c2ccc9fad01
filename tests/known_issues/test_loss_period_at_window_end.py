"""Merged packets of a forgotten handshake on both sides of a window's end."""

import struct

from harness.collection import run_collect
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_decoding_changes import make_packet_record
from system.sampling.test_forgotten_handshakes import FILE_HEADER, make_tcp_file
from system.sampling.test_sampled_captures import make_ip_packet

WINDOW_SIZE = 1 << 17


def make_udp_records(index, count):
    return make_packet_record(index, make_ip_packet(9, 17, bytes(8))) * count


@expect_failure("the loss period of --mtu continues in the next window")
def test_window_with_undercounted_packets_states_a_loss(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=1)
    # A write has 10 segments of 536 bytes, and counts as 4 of 1,460.
    write = make_tcp_file(2, 16, data_bytes=10 * 536)[len(FILE_HEADER):]
    contents = [make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 536)),
                FILE_HEADER + make_udp_records(1, WINDOW_SIZE - 21) + write * 205
                + make_udp_records(3, WINDOW_SIZE)]
    for index, content in enumerate(contents):
        (tmp_path / f"{index}.pcap").write_bytes(content)
        run_collect(cluster, "--mtu=1500", tmp_path / f"{index}.pcap")
    wait_until(lambda: cluster.api.get_status()["feeds"][0]["valid_packets"] >= 2 * WINDOW_SIZE)

    answer = cluster.api.query(level=17, index=1)

    assert answer["unique_links"] == 2
    tcp_count = answer["top_sources"][1]["value"]
    check_promise(tcp_count >= 2000 or answer.get("unknown_losses"),
                  f"window 1 has {tcp_count} packets of 200 writes, and no loss: {answer}")

"""A router's packets in a file of `tcpdump -i any`."""

import struct

from known_issues.expected_failures import expect_failure
from known_issues.feed_counts import check_exact_or_stated
from system.collector_files.test_decoding_changes import make_packet_record
from system.sampling.test_sample_and_segment_counts import analyze_file

LINUX_SLL2, PACKET_HOST, PACKET_OUTGOING = 276, 0, 4


@expect_failure("only a live capture of `any` compares the packets of two interfaces")
def test_forwarded_packets_in_a_file_count_once_or_are_stated(tmp_path):
    content = struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, LINUX_SLL2)
    for index in range(100):
        for interface, direction, time_to_live in [(2, PACKET_HOST, 64), (3, PACKET_OUTGOING, 63)]:
            content += make_packet_record(index, struct.pack(
                ">H2xIHBB8xBxHH2xBB2xII8x", 0x0800, interface, 1, direction, 6,
                0x45, 28, index, time_to_live, 17, 1, 2))
    (tmp_path / "0.pcap").write_bytes(content)

    report = analyze_file(tmp_path / "0.pcap")

    assert report["valid_packets"] >= 100
    check_exact_or_stated(report, 100)

"""Merged packets whose size is a multiple of an MSS that their sender does not use."""

import struct

import pytest
from known_issues.expected_failures import expect_failure
from known_issues.feed_counts import check_exact_or_stated
from system.sampling.test_forgotten_handshakes import FILE_HEADER, make_tcp_file
from system.sampling.test_sample_and_segment_counts import analyze_file


@expect_failure("one packet that is a multiple of only one MSS selects that MSS")
@pytest.mark.parametrize("write_bytes, segment_count", [(2 * 1460, 6), (10 * 536, 4)],
                         ids=["sender_uses_its_mss", "sender_exceeds_its_mss"])
def test_writes_of_one_size_count_as_their_segments_or_are_stated(
        tmp_path, write_bytes, segment_count):
    """The sender announces an MSS of 536, and the link allows 1,460."""
    contents = [make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 536)),
                *(make_tcp_file(index, 16, data_bytes=write_bytes) for index in range(1, 101))]
    path = tmp_path / "0.pcap"
    path.write_bytes(FILE_HEADER + b"".join(content[len(FILE_HEADER):] for content in contents))

    check_exact_or_stated(analyze_file(path, "--mtu=1500"), 1 + 100 * segment_count)

"""Merged packets whose size is a multiple of an MSS that their sender does not use."""

import struct

import pytest
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import check_exact_or_stated
from system.collector_files.test_decoding_changes import make_packet_record
from system.sampling.test_forgotten_handshakes import (
    FILE_HEADER, WINDOW_SIZE, collect_files, make_tcp_file, make_truncated_write)
from system.sampling.test_sample_and_segment_counts import analyze_file
from system.sampling.test_sampled_captures import make_ip_packet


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


@expect_failure("a merged packet's loss precedes its first segment")
def test_window_with_the_last_segments_of_a_doubtful_packet_states_a_loss(cluster, directory):
    packet = make_ip_packet(9, 17, bytes(8))
    collect_files(cluster, directory, [
        make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 536)),
        FILE_HEADER + make_packet_record(1, packet) * (WINDOW_SIZE - 2)
        + make_truncated_write(100 * 536) + make_packet_record(3, packet) * WINDOW_SIZE])
    wait_until(lambda: cluster.api.get_status()["feeds"][0]["valid_packets"] >= 2 * WINDOW_SIZE)

    answer = cluster.api.query(level=17, index=1)

    assert answer["unique_links"] == 2
    check_promise(answer.get("unknown_losses"), answer)

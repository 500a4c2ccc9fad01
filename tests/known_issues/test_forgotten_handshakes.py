"""Merged packets whose handshake an earlier command has read."""

import struct

from harness.collection import run_collect
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_decoding_changes import make_packet_record
from system.sampling.test_sample_and_segment_counts import analyze_file
from system.sampling.test_sampled_captures import make_ip_packet

FILE_HEADER = struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)


def make_tcp_file(index, flags, options=b"", data_bytes=0):
    header = struct.pack(">HHIIBB6x", 1, 2, index, 0, (20 + len(options)) << 2, flags)
    return FILE_HEADER + make_packet_record(
        index, make_ip_packet(1, 6, header + options + bytes(data_bytes)))


@expect_failure("the feed does not store the MSS of a connection")
def test_second_command_splits_by_the_handshake_in_a_collected_file(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    contents = [make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 536)),
                *(make_tcp_file(index, 16, data_bytes=10 * 536) for index in (1, 2))]
    for indexes in ([0, 1], [2]):
        for index in indexes:
            (directory / f"{index}.pcap").write_bytes(contents[index])
        run_collect(cluster, "--mtu=1500", directory)

    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("valid_packets", 0) > 11)
    feed = cluster.api.get_status()["feeds"][0]
    check_promise(feed["valid_packets"] == 21 or feed["unknown_losses"], feed)


@expect_failure("one multiple of the receiver's MSS discards the sender's")
def test_first_write_does_not_select_the_wrong_segment_size(tmp_path):
    contents = [make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 536)),
                make_tcp_file(1, 16, data_bytes=2 * 1460),
                make_tcp_file(2, 16, data_bytes=10 * 536)]
    path = tmp_path / "0.pcap"
    path.write_bytes(FILE_HEADER + b"".join(content[len(FILE_HEADER):] for content in contents))

    report = analyze_file(path, "--mtu=1500")

    check_promise(report["valid_packets"] == 17 or report.get("unknown_losses"), report)

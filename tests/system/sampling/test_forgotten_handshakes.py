"""Merged packets whose count depends on earlier packets, files or commands."""

import struct

import pytest
from harness.collection import run_collect
from harness.processes import wait_until
from system.collector_files.test_decoding_changes import make_packet_record
from system.sampling.test_sample_and_segment_counts import analyze_file
from system.sampling.test_sampled_captures import make_ip_packet, read_counts

FILE_HEADER = struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)


def make_tcp_file(index, flags, options=b"", data_bytes=0, source=1):
    header = struct.pack(">HHIIBB6x", 1, 2, index, 0, (20 + len(options)) << 2, flags)
    return FILE_HEADER + make_packet_record(
        index, make_ip_packet(source, 6, header + options + bytes(data_bytes)))


def test_handshake_in_a_collected_file_is_not_forgotten_silently(start_cluster, tmp_path):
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
    assert feed["valid_packets"] == 21 or feed["unknown_losses"], feed


@pytest.mark.parametrize("source, expected_loss_count", [(1, 3), (2, 0)])
def test_earlier_handshake_is_one_loss_per_period_of_only_its_address_pair(
        start_cluster, tmp_path, source, expected_loss_count):
    cluster = start_cluster(node_count=1, feed_count=1)
    # Each write has 8 segments, so 128 of them are one period.
    write = make_tcp_file(2, 16, data_bytes=8 * 1460 - 1, source=source)[len(FILE_HEADER):]
    contents = [make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 1400)),
                make_tcp_file(1, 2, struct.pack(">BBH", 2, 4, 1400), source=3),
                FILE_HEADER + write * 300]
    for index, content in enumerate(contents):
        (tmp_path / f"{index}.pcap").write_bytes(content)
        run_collect(cluster, "--mtu=1500", tmp_path / f"{index}.pcap")

    valid_count, _, _, loss_count = read_counts(cluster, 2402)
    assert (valid_count, loss_count) == (2402, expected_loss_count)


def test_first_write_does_not_select_the_wrong_segment_size(tmp_path):
    contents = [make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 536)),
                make_tcp_file(1, 16, data_bytes=2 * 1460),
                make_tcp_file(2, 16, data_bytes=10 * 536)]
    path = tmp_path / "0.pcap"
    path.write_bytes(FILE_HEADER + b"".join(content[len(FILE_HEADER):] for content in contents))

    report = analyze_file(path, "--mtu=1500")

    assert report["valid_packets"] == 17 or report.get("unknown_losses"), report


def test_drops_in_a_file_after_merged_packets_are_a_lower_bound(tmp_path):
    def make_block(block_type, body):
        return struct.pack("<II", block_type, 12 + len(body)) + body + struct.pack(
            "<I", 12 + len(body))

    merged_path, drops_path = tmp_path / "0.pcap", tmp_path / "1.pcapng"
    merged_path.write_bytes(make_tcp_file(0, 16, data_bytes=2 * 1460))
    drops_path.write_bytes(
        make_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
        + make_block(1, struct.pack("<HHI", 101, 0, 0))
        + make_block(5, struct.pack("<3IHHQ", 0, 0, 0, 7, 8, 3)))

    report = analyze_file(drops_path, "--mtu=1500", merged_path)

    assert (report["lost_packets"], report["unknown_losses"]) == (3, 1)

"""Merged packets whose count depends on earlier packets, files or commands."""

import struct

import pytest
from harness.collection import open_collector, run_collect, write_input
from harness.processes import wait_until
from harness.streams import wait_for_totals
from system.collector_files.test_decoding_changes import make_packet_record
from system.sampling.test_sample_and_segment_counts import analyze_file
from system.sampling.test_sampled_captures import make_ip_packet, read_counts

FILE_HEADER = struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
WINDOW_SIZE = 1 << 17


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


def make_truncated_write(data_bytes, source=1):
    """Has only the headers, so that one read has all of a test's records."""
    record = make_tcp_file(2, 16, data_bytes=data_bytes, source=source)[len(FILE_HEADER):]
    return record[:8] + struct.pack("<I", 40) + record[12:56]


def collect_files(cluster, directory, contents):
    for index, content in enumerate(contents):
        (directory / f"{index}.pcap").write_bytes(content)
        run_collect(cluster, "--mtu=1500", directory / f"{index}.pcap")


@pytest.mark.parametrize("source, expected_loss_count", [(1, 4), (2, 0)])
def test_earlier_handshake_is_one_loss_per_run_of_only_its_address_pair(
        start_cluster, tmp_path, source, expected_loss_count):
    cluster = start_cluster(node_count=1, feed_count=1)
    # Each write has 8 segments, so 300 of them are 3 runs. The last write has its own loss.
    write = make_truncated_write(8 * 1460 - 1, source)
    contents = [make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 1400)),
                make_tcp_file(1, 2, struct.pack(">BBH", 2, 4, 1400), source=3),
                FILE_HEADER + write * 300]
    collect_files(cluster, tmp_path, contents)

    valid_count, _, _, loss_count = read_counts(cluster, 2402)
    assert (valid_count, loss_count) == (2402, expected_loss_count)


def test_only_windows_with_undercounted_packets_state_a_loss(start_cluster, tmp_path):
    def make_udp_records(index, count):
        return make_packet_record(index, make_ip_packet(9, 17, bytes(8))) * count

    cluster = start_cluster(node_count=1, feed_count=1)
    # A write has 10 segments of 536 bytes, and counts as 4 of 1,460.
    collect_files(cluster, tmp_path, [
        make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 536)),
        FILE_HEADER + make_udp_records(1, WINDOW_SIZE - 21) + make_truncated_write(10 * 536) * 205
        + make_udp_records(3, 2 * WINDOW_SIZE)])
    wait_until(lambda: cluster.api.get_status()["feeds"][0]["valid_packets"] >= 3 * WINDOW_SIZE)

    answers = [cluster.api.query(level=17, index=index) for index in range(3)]

    assert [answer["unique_links"] for answer in answers] == [2, 2, 1]
    assert [bool(answer.get("unknown_losses")) for answer in answers] == [True, True, False]


def test_time_range_with_undercounted_packets_states_a_loss(start_cluster, tmp_path):
    """A time range can begin between any two frames."""
    cluster = start_cluster(node_count=1, feed_count=1)
    collect_files(cluster, tmp_path, [make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 536))])

    with open_collector(cluster, "--mtu=1500", "-") as collector:
        write_input(collector, FILE_HEADER)
        for count in (1, 2, 3):
            write_input(collector, make_truncated_write(10 * 536))
            assert wait_for_totals(cluster, 1 + 4 * count) == [1 + 4 * count, 0, count]


def test_first_write_does_not_select_the_wrong_segment_size(tmp_path):
    contents = [make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 536)),
                make_tcp_file(1, 16, data_bytes=2 * 1460),
                make_tcp_file(2, 16, data_bytes=10 * 536)]
    path = tmp_path / "0.pcap"
    path.write_bytes(FILE_HEADER + b"".join(content[len(FILE_HEADER):] for content in contents))

    report = analyze_file(path, "--mtu=1500")

    assert report["valid_packets"] == 17 or report.get("unknown_losses"), report


@pytest.mark.parametrize("flags, expected_loss_count", [(16, 0), (24, 10)], ids=["ack", "push"])
def test_full_segments_show_that_a_sender_exceeds_its_own_size(
        tmp_path, flags, expected_loss_count):
    """Their checksum is left to the card, like that of merged packets."""
    record = bytearray(make_tcp_file(1, flags, data_bytes=1460)[len(FILE_HEADER):])
    pseudo_header_sum = sum(struct.unpack_from(">4H", record, 28)) + 6 + 1480
    struct.pack_into(">H", record, 52, pseudo_header_sum % 0xFFFF)
    path = tmp_path / "0.pcap"
    path.write_bytes(make_tcp_file(0, 2, struct.pack(">BBH", 2, 4, 1400)) + record * 10)

    report = analyze_file(path, "--mtu=1500")

    assert (report["valid_packets"], report.get("unknown_losses", 0)) == (11, expected_loss_count)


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

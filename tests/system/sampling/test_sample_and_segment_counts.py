"""The packet and loss counts of samples and merged packets."""

import json
import socket
import struct

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, run_trafmat
from system.collector_files.test_rotated_files import cluster  # noqa: F401
from system.sampling.test_sampled_captures import (
    RATE, make_ip_packet, make_sflow_datagram, read_counts, write_capture)


def analyze_file(path, *options):
    return json.loads(run_trafmat("analyze", "--format=json", *options, path).stdout)


def check_valid_count(report, expected_count):
    assert report["valid_packets"] == expected_count


def make_ingress_datagram(index, sample_sequence, drop_count=0, record_count=1):
    records = (struct.pack(">6I", 1, 36, 11, 20, 0, 20) + make_ip_packet(index)) * record_count
    return struct.pack(">17I", 5, 1, 1, 0, index, index, 1, 1, 32 + len(records), sample_sequence,
                       1, RATE, 0, drop_count, 1, 2, record_count) + records


def test_sflow_of_both_directions_counts_once_from_its_start(tmp_path):
    path = write_capture(tmp_path / "0.pcap", map(make_sflow_datagram, range(30)))

    check_valid_count(analyze_file(path, "--input-format=sflow"), 10)


def make_directed_datagram(index, port, source):
    """Port 1 samples the ingress, and port 2 the egress, after a decrement of the TTL."""
    packet = bytearray(make_ip_packet(source))
    packet[8] = 65 - port
    return struct.pack(">23I", 5, 1, 1, 0, index, index, 1, 1, 76, index, port, RATE, 0, 0, 1, 2,
                       1, 1, 36, 11, 20, 0, 20) + packet


@pytest.mark.parametrize("samples, expected_count", [
    ([(2, 1), (1, 2), (2, 3)], 3),
    ([(1, 1), (2, 1)], 1),
    ([(2, 1), (1, 1)], 1),
    ([(2, 1), (2, 2), (1, 1), (1, 2)], 2),
    ([(port, source) for source in range(20) for port in (1, 2)], 20),
    ([(port, source) for source in range(20) for port in (2, 1)], 20),
    ([(1 + index % 2, index) for index in range(40)], 20),
], ids=["distinct", "ingress_first", "egress_first", "grouped", "pairs", "reversed_pairs",
        "independent"])
def test_sflow_default_direction_warns_of_each_omitted_sample(tmp_path, samples, expected_count):
    path = write_capture(tmp_path / "0.pcap", [
        make_directed_datagram(index, *sample) for index, sample in enumerate(samples)])

    result = run_trafmat("analyze", "--format=json", "--input-format=sflow", path)

    check_valid_count(json.loads(result.stdout), expected_count)
    omitted_count = len(samples) - expected_count
    assert (f"{omitted_count} sFlow samples were not counted" in result.stderr) == (
        omitted_count != 0)


def test_sflow_sample_with_two_header_records_counts_once(tmp_path):
    path = write_capture(tmp_path / "0.pcap", [make_ingress_datagram(1, 1, record_count=2)])

    check_valid_count(analyze_file(path, "--input-format=sflow"), 1)


def test_two_sflow_samplers_with_constant_drops_state_no_loss(tmp_path):
    path = write_capture(tmp_path / "0.pcap", [
        make_ingress_datagram(index, index // 2, drop_count=index % 2 * 50) for index in range(20)])

    report = analyze_file(path, "--input-format=sflow")

    assert report["valid_packets"] == 20
    assert not report.get("lost_packets")


def write_drop_counts(path, samples):
    """`samples` has the sequence number and the `drops` of each sample."""
    return write_capture(path, [
        make_ingress_datagram(index, *sample) for index, sample in enumerate(samples)])


@pytest.mark.parametrize("samples, expected_count", [
    ([(1, 0), (2, 0), (20, 7)], 7),
    ([(1, 0), (2, 0), *((sequence, 7) for sequence in range(20, 200))], 7),
    ([(1, 0), (2, 0), (2, 7), (3, 9)], 9),
    ([(10 * index, index) for index in range(30)], 29),
    ([(50, 100), (1, 0), (2, 0), (20, 120)], 120),
    ([(1, 0), (100, 50), (2, 0), (101, 50), (3, 0), (120, 55), (4, 0), (121, 55)], 5),
    ([(1, 0), (100, 50), (101, 50)], 50),
], ids=["last", "early", "repeated", "always", "after_reset", "second_sampler",
        "undecidable_sampler"])
def test_drops_at_an_unexplained_sequence_jump_are_lost(tmp_path, samples, expected_count):
    report = analyze_file(write_drop_counts(tmp_path / "0.pcap", samples), "--input-format=sflow")

    assert (report.get("lost_packets"), report.get("unknown_losses")) == (expected_count, 0)


def test_drops_at_a_sequence_jump_count_once_in_a_growing_file(cluster, tmp_path):  # noqa: F811
    samples = [(1, 0), (2, 0), *((sequence, 7) for sequence in range(20, 200))]
    for count in (5, 5, 10, 100, 150):
        run_collect(cluster, "--input-format=sflow",
                    write_drop_counts(tmp_path / "0.pcap", samples[:count]))
        assert read_counts(cluster, count) == [count, RATE, 7, 0]


def test_gap_is_measured_after_a_leading_egress_sample(tmp_path):
    path = write_capture(tmp_path / "0.pcap", [
        make_sflow_datagram(index) for index in range(30) if index != 20])

    report = analyze_file(path, "--input-format=sflow")

    assert (report["lost_packets"], report["unknown_losses"]) == (1, 0)


def test_late_sflow_datagram_is_no_loss_at_any_uptime_step(tmp_path):
    datagrams = [bytearray(make_ingress_datagram(index, index)) for index in range(30)]
    for index, datagram in enumerate(datagrams):
        struct.pack_into(">I", datagram, 20, 1000 * index)  # The uptime in milliseconds.
    datagrams.insert(13, datagrams.pop(10))

    report = analyze_file(write_capture(tmp_path / "0.pcap", datagrams), "--input-format=sflow")

    assert report["valid_packets"] == 30
    assert not report.get("lost_packets") and not report.get("unknown_losses")


def test_sample_gap_between_two_commands_is_a_loss(cluster, tmp_path):  # noqa: F811
    for second, indexes in enumerate([range(10), range(20, 30)]):
        datagrams = [make_ingress_datagram(index, index) for index in indexes]
        run_collect(cluster, "--input-format=sflow",
                    write_capture(tmp_path / f"{second}.pcap", datagrams, second))

    _, _, lost_count, unknown_loss_count = read_counts(cluster, 20)
    assert (lost_count, unknown_loss_count) == (10, 0)


def collect_from_socket(cluster, datagrams, valid_count, *options):  # noqa: F811
    """Sends `datagrams` to a collector, and stops it once the feed has `valid_count` packets."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        address = probe.getsockname()
    with open_collector(cluster, *options, f"udp://:{address[1]}") as collector:
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for datagram in datagrams:
                sender.sendto(datagram, address)
        read_counts(cluster, valid_count)
        collector.terminate()
        collector.communicate(timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("encapsulation", ["8864 1100 0001 0000 0021", "8847 0001 0040 0002 0140"],
                         ids=["pppoe", "mpls"])
def test_merged_packet_in_an_encapsulation_counts_as_its_segments(tmp_path, encapsulation):
    segment_size = 1500 - 8 - 40  # Both encapsulations take 8 bytes of the MTU.
    tcp_segment = struct.pack(">12xB7x", 0x50) + bytes(10 * segment_size + 1)
    frame = bytes(12) + bytes.fromhex(encapsulation) + make_ip_packet(1, 6, tcp_segment)
    path = tmp_path / "0.pcap"
    path.write_bytes(struct.pack("<IHH8I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1,
                                 1_700_000_000, 0, len(frame), len(frame)) + frame)

    check_valid_count(analyze_file(path, "--mtu=1500"), 11)


@pytest.mark.parametrize("inner_size, datagram_count, trailer_size, expected_loss_count", [
    (1000, 32, 0, 1), (40, 2, 0, 1), (1400, 1, 0, 0), (20, 1, 30, 0)])
def test_merged_tunnel_datagrams_are_a_loss(
        tmp_path, inner_size, datagram_count, trailer_size, expected_loss_count):
    payload = b"".join(
        struct.pack(">BBHI", 0x30, 255, inner_size, 1) + make_ip_packet(
            source, 1, bytes(inner_size - 20)) + bytes(trailer_size)
        for source in range(datagram_count))
    packet = make_ip_packet(99, 17, struct.pack(">4H", 2152, 2152, 8 + len(payload), 0) + payload)
    path = tmp_path / "0.pcap"
    path.write_bytes(struct.pack("<IHH8I", 0xA1B2C3D4, 2, 4, 0, 0, 64, 101,
                                 1_700_000_000, 0, len(packet[:64]), len(packet)) + packet[:64])

    report = analyze_file(path, "--decapsulate", "--mtu=1500")

    assert (report["valid_packets"], report.get("unknown_losses", 0)) == (1, expected_loss_count)

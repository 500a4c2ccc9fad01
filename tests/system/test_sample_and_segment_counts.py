"""The packet and loss counts of samples and merged packets."""

import json
import struct

import pytest
from harness.collection import run_collect
from harness.processes import run_trafmat
from system.test_rotated_files import cluster  # noqa: F401
from system.test_sampled_captures import (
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


def test_sflow_sample_with_two_header_records_counts_once(tmp_path):
    path = write_capture(tmp_path / "0.pcap", [make_ingress_datagram(1, 1, record_count=2)])

    check_valid_count(analyze_file(path, "--input-format=sflow"), 1)


def test_two_sflow_samplers_with_constant_drops_state_no_loss(tmp_path):
    path = write_capture(tmp_path / "0.pcap", [
        make_ingress_datagram(index, index // 2, drop_count=index % 2 * 50) for index in range(20)])

    report = analyze_file(path, "--input-format=sflow")

    assert report["valid_packets"] == 20
    assert not report.get("lost_packets")


def test_sample_gap_between_two_commands_is_a_loss(cluster, tmp_path):  # noqa: F811
    for second, indexes in enumerate([range(10), range(20, 30)]):
        datagrams = [make_ingress_datagram(index, index) for index in indexes]
        run_collect(cluster, "--input-format=sflow",
                    write_capture(tmp_path / f"{second}.pcap", datagrams, second))

    _, _, lost_count, unknown_loss_count = read_counts(cluster, 20)
    assert (lost_count, unknown_loss_count) == (10, 0)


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

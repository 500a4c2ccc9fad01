"""Samples whose fields do not show whether they repeat others count once, or are stated."""

import struct

from system.sampling.test_sample_and_segment_counts import analyze_file
from system.sampling.test_sampled_captures import make_ip_packet, make_ipfix_message, write_capture
from system.sampling.test_sflow_repeated_traffic import INTERNAL_INTERFACE, make_datagram


def count_samples(tmp_path, datagrams):
    """Returns the valid samples, and whether a loss is stated."""
    report = analyze_file(write_capture(tmp_path / "0.pcap", datagrams), "--input-format=sflow")
    return report["valid_packets"], report.get("unknown_losses", 0) != 0


def test_linked_switches_that_draw_different_packets_count_once(tmp_path):
    count, is_stated = count_samples(tmp_path, [datagram for index in range(100) for datagram in (
        make_datagram(1, index, index, (1, 1, 49), 2 * index),
        make_datagram(2, index, index, (49, 49, 2), 2 * index + 1))])

    assert count == 100 or is_stated, count


def test_packet_that_leaves_through_its_input_port_counts_once(tmp_path):
    count, is_stated = count_samples(
        tmp_path, [make_datagram(1, index, index, (1, 1, 1), index // 2) for index in range(200)])

    assert count == 100 or is_stated, count


def test_own_packets_on_a_forwarding_port_count(tmp_path):
    ingress, egress = (3, 3, INTERNAL_INTERFACE), (4, INTERNAL_INTERFACE, 4)
    datagrams = [make_datagram(1, index, index // 2, (ingress, egress)[index % 2], index // 2)
                 for index in range(40)]
    datagrams += [make_datagram(1, 40 + index, 20 + index, egress, 1000) for index in range(10)]

    count, is_stated = count_samples(tmp_path, datagrams)

    assert count == 30 or is_stated, count


def test_ipfix_routers_behind_one_address_all_count(tmp_path):
    template = (2, struct.pack(">10H", 256, 4, 10, 1, 14, 1, 61, 1, 313, 20))
    messages = [make_ipfix_message(
        index // 2, template, (256, bytes([1, 2, index % 2]) + make_ip_packet(index)))
        for index in range(100)]
    path = write_capture(tmp_path / "0.pcap", messages, sender=[(1, 1), (1, 2)] * 50)

    report = analyze_file(path, "--input-format=ipfix", "--ipfix-sampling-rate=100")

    assert report["valid_packets"] == 100, report


def test_ingress_samples_of_a_trunk_port_all_count(tmp_path):
    paths = [(2, 101, 1049), (2, 101, 102), (1, 102, 1049), (1, 101, 1049)]
    count, is_stated = count_samples(tmp_path, [
        make_datagram(1, index, index // 4 * 2 + index % 2, paths[index % 4], index)
        for index in range(400)])

    assert (count, is_stated) == (400, False)


def test_few_flows_between_aggregates_count_once(tmp_path):
    # The last 20 bytes are the IPv4 header, in which each packet gets its own identification.
    datagrams = [make_datagram(1, index, index // 2, (1 + index % 2, 1001, 1002), index // 2 % 3)
                 for index in range(400)]
    count, is_stated = count_samples(tmp_path, [
        datagram[:-16] + struct.pack(">H", index) + datagram[-14:]
        for index, datagram in enumerate(datagrams)])

    assert count <= 220 or is_stated, count

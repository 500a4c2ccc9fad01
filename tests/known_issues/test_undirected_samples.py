"""Devices that sample both directions, in samples that do not show which packets repeat."""

import struct

from harness.collection import open_collector, run_collect
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import (
    check_exact_or_stated, wait_for_command_counts, wait_for_feed_counts)
from system.sampling.test_sample_and_segment_counts import analyze_file
from system.sampling.test_sampled_captures import make_ip_packet, make_ipfix_message, write_capture
from system.sampling.test_sflow_repeated_traffic import INTERNAL_INTERFACE, NETWORK, make_datagram

TEMPLATE = (2, struct.pack(">8H", 256, 3, 10, 1, 14, 1, 313, 20))


def make_ipfix_record(host):
    packet = make_ip_packet(NETWORK + host)
    return bytes([1, 2]) + packet[:4] + struct.pack(">H", host) + packet[6:]


def analyze_sflow(tmp_path, datagrams):
    return analyze_file(write_capture(tmp_path / "0.pcap", datagrams), "--input-format=sflow")


@expect_failure("two equal packets without an IP id can be a flood or a keepalive")
def test_packets_without_an_ip_id_of_data_source_0_count_once_or_are_stated(tmp_path):
    """The switch samples each packet at ports 1 and 2."""
    report = analyze_sflow(tmp_path, [
        make_datagram(1, index, index, (0, 1, 2), index // 2) for index in range(10_000)])

    check_exact_or_stated(report, 5000)


@expect_failure("until both samplers draw one packet, they equal two members of one aggregate")
def test_single_packet_flows_between_aggregates_count_once_or_are_stated(tmp_path):
    """Port 1 of the aggregate 1001 samples ingress, and port 2 of the aggregate 1002 egress."""
    report = analyze_sflow(tmp_path, [
        make_datagram(1, index, index // 2, (1 + index % 2, 1001, 1002), index)
        for index in range(1000)])

    check_exact_or_stated(report, 500)


@expect_failure("no record shows which of the two samples of a packet to omit")
def test_ipfix_of_both_directions_without_flow_direction_counts_once(tmp_path):
    path = write_capture(tmp_path / "0.pcap", [
        make_ipfix_message(index, TEMPLATE, (256, make_ipfix_record(1 + index // 2)))
        for index in range(200)])

    report = analyze_file(path, "--input-format=ipfix", "--ipfix-sampling-rate=1")

    assert report["valid_packets"] == 100 or report["unknown_losses"]
    check_promise(report["valid_packets"] == 100, report)


@expect_failure("a doubtful sample is stated once per 1,024 samples or minute")
def test_each_time_range_with_doubtful_samples_states_a_loss(cluster, directory):
    """The second file's samples are a later frame, at which a time range can begin."""
    def write_samples(number):
        messages = [make_ipfix_message(index, TEMPLATE, (256, make_ipfix_record(1 + index // 2)))
                    for index in range(200 * number, 200 * number + 200)]
        write_capture(directory / ".partial", messages, number).rename(directory / f"{number}.pcap")
        return wait_for_feed_counts(cluster, 200 * number + 200)["unknown_losses"]

    with open_collector(
            cluster, "--input-format=ipfix", "--ipfix-sampling-rate=1", "--follow", directory):
        loss_counts = [write_samples(number) for number in range(2)]

    assert loss_counts[0] > 0
    check_promise(loss_counts[1] > loss_counts[0], loss_counts)


@expect_failure("a few forwarded samples with other sources equal those of a device's own packets")
def test_short_command_of_forwarded_samples_is_no_loss(cluster, directory):
    """The agent omits the input port of egress samples. Its samplers first draw equal sources."""
    ports = [(3, 3, INTERNAL_INTERFACE), (4, INTERNAL_INTERFACE, 4)]
    datagrams = [make_datagram(1, index, index // 2, ports[index % 2],
                               index // 2 if index < 40 else index) for index in range(50)]

    for number, part in enumerate([datagrams[:40], datagrams[40:]]):
        result = run_collect(cluster, "--input-format=sflow",
                             write_capture(directory / f"{number}.pcap", part, number))

    counts = wait_for_command_counts(cluster, result)
    assert counts["valid_packets"] == 25
    check_promise(counts["unknown_losses"] == 0, counts)


@expect_failure("one forwarded packet ends the doubt about a command's fewer than 96 other samples")
def test_own_packets_beside_a_forwarded_one_count_or_are_stated(cluster, directory):
    ingress, egress = (3, 3, INTERNAL_INTERFACE), (4, INTERNAL_INTERFACE, 4)
    datagrams = [make_datagram(1, index, index // 2, (ingress, egress)[index % 2], index // 2)
                 for index in range(40)]
    datagrams += [make_datagram(1, 40 + index, 20 + index, egress, 1000 + index)
                  for index in range(50)]

    result = run_collect(
        cluster, "--input-format=sflow", write_capture(directory / "0.pcap", datagrams))

    check_exact_or_stated(wait_for_command_counts(cluster, result), 70)

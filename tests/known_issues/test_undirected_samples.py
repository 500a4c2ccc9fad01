"""Devices that sample both directions, in samples that do not show which packets repeat."""

import struct

import pytest
from harness.collection import run_collect
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import check_exact_or_stated, wait_for_command_counts
from system.sampling.test_sample_and_segment_counts import analyze_file
from system.sampling.test_sampled_captures import make_ip_packet, make_ipfix_message, write_capture
from system.sampling.test_sflow_repeated_traffic import INTERNAL_INTERFACE, NETWORK, make_datagram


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
    def make_record(host):
        packet = make_ip_packet(NETWORK + host)
        return bytes([1, 2]) + packet[:4] + struct.pack(">H", host) + packet[6:]

    template = (2, struct.pack(">8H", 256, 3, 10, 1, 14, 1, 313, 20))
    path = write_capture(tmp_path / "0.pcap", [
        make_ipfix_message(index, template, (256, make_record(1 + index // 2)))
        for index in range(200)])

    report = analyze_file(path, "--input-format=ipfix", "--ipfix-sampling-rate=1")

    assert report["valid_packets"] == 100 or report["unknown_losses"]
    check_promise(report["valid_packets"] == 100, report)


@expect_failure("the snapshot lacks the count of omitted samples without a matching ingress one")
@pytest.mark.parametrize("samples_per_command, host_step", [(90, 1), (7, 0)],
                         ids=["many_sources", "one_source"])
def test_own_packets_of_a_device_count_or_are_stated_across_commands(
        cluster, directory, samples_per_command, host_step):
    """The agent omits the input port of egress samples. One command would state a loss."""
    ingress, egress = (3, 3, INTERNAL_INTERFACE), (4, INTERNAL_INTERFACE, 4)
    run_collect(cluster, "--input-format=sflow", write_capture(directory / "0.pcap", [
        make_datagram(1, index, index // 2, (ingress, egress)[index % 2], index // 2)
        for index in range(40)]))

    for number in range(1, 4):
        result = run_collect(cluster, "--input-format=sflow", write_capture(
            directory / f"{number}.pcap",
            [make_datagram(1, 40 + index, 20 + index, egress, 1000 + host_step * index)
             for index in range((number - 1) * samples_per_command, number * samples_per_command)],
            number))

    check_exact_or_stated(wait_for_command_counts(cluster, result), 20 + 3 * samples_per_command)

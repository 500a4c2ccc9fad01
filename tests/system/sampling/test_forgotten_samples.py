"""Doubtful samples whose evidence an earlier command had."""

import json

import pytest
from harness.collection import run_collect, wait_for_seen_packets
from system.collector_files.test_rotated_files import cluster, directory  # noqa: F401
from system.sampling.test_sample_command_boundaries import make_datagrams
from system.sampling.test_sample_continuation import replace_word
from system.sampling.test_sampled_captures import write_capture
from system.sampling.test_sflow_repeated_traffic import INTERNAL_INTERFACE, make_datagram

EXPORT_TIME_OFFSET = 4


@pytest.mark.parametrize("samples_per_command, host_step", [(90, 1), (7, 0)],
                         ids=["many_sources", "one_source"])
def test_own_packets_of_a_device_are_stated_in_each_short_command(
        cluster, directory, samples_per_command, host_step):  # noqa: F811
    """The agent omits the input port of egress samples."""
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
        counts = wait_for_seen_packets(cluster, json.loads(result.stdout)["next_sequence"])
        assert (counts["valid_packets"], counts["unknown_losses"]) == (20, number)


@pytest.mark.parametrize("last_export_seconds", [0, 3601])
def test_ipfix_message_that_a_later_command_repeats_is_stated(
        cluster, directory, last_export_seconds):  # noqa: F811
    """A command leaves its last 4,096 messages to the next one. All others have export time 0."""
    messages = make_datagrams("ipfix", range(10_001))
    messages[-1] = replace_word(messages[-1], EXPORT_TIME_OFFSET, last_export_seconds)
    run_collect(cluster, "--input-format=ipfix", write_capture(directory / "0.pcap", messages))

    result = run_collect(cluster, "--input-format=ipfix",
                         write_capture(directory / "1.pcap", [messages[5500]], 1))

    counts = wait_for_seen_packets(cluster, json.loads(result.stdout)["next_sequence"])
    assert (counts["valid_packets"], counts["unknown_losses"]) == (10_001, 1)

"""The loss between the sFlow captures of separate commands."""

import struct

import pytest
from harness.collection import run_collect
from system.collector_files.test_rotated_files import cluster, directory  # noqa: F401
from system.sampling.test_sample_and_segment_counts import make_ingress_datagram
from system.sampling.test_sample_rotations import make_sflow_datagrams
from system.sampling.test_sampled_captures import RATE, read_counts, write_capture

SUB_AGENT_OFFSET = 12
SOURCE_OFFSET = 40
INPUT_OFFSET = 56


def replace_word(datagram, offset, value):
    return datagram[:offset] + struct.pack(">I", value) + datagram[offset + 4:]


def replace_port(datagram, port):
    """Makes `datagram` an ingress sample of `port`."""
    return replace_word(replace_word(datagram, SOURCE_OFFSET, port), INPUT_OFFSET, port)


def collect_sflow_capture(cluster, directory, second, datagrams):  # noqa: F811
    run_collect(cluster, "--input-format=sflow",
                write_capture(directory / f"{second}.pcap", datagrams, second))


@pytest.mark.parametrize("missing_count", [0, 10])
def test_gap_between_commands_is_a_loss_if_its_source_does_not_recur(
        cluster, directory, missing_count):  # noqa: F811
    collect_sflow_capture(cluster, directory, 0, make_sflow_datagrams(range(10)))
    datagrams = [replace_port(datagram, 3)
                 for datagram in make_sflow_datagrams(range(10 + missing_count, 200))]
    for count in (10, 10, 100):
        collect_sflow_capture(cluster, directory, 1, datagrams[:count])
        assert read_counts(cluster, 10 + count) == [10 + count, RATE, 0, min(missing_count, 1)]


def test_gap_of_only_counters_between_commands_is_no_loss(cluster, directory):  # noqa: F811
    collect_sflow_capture(cluster, directory, 0, [make_ingress_datagram(1, 1)])
    collect_sflow_capture(cluster, directory, 1, [make_ingress_datagram(9, 2)])

    assert read_counts(cluster, 2) == [2, RATE, 0, 0]


@pytest.mark.parametrize("first_index, drop_count, lost_count", [
    (1010, 57, 7), (1013, 57, 10), (1010, 50, 0), (1010, 3, 0), (1, 57, 0),
], ids=["increase", "with_gap", "constant", "reset", "restart"])
def test_increase_of_drops_between_commands_is_a_loss(
        cluster, directory, first_index, drop_count, lost_count):  # noqa: F811
    collect_sflow_capture(cluster, directory, 0, [
        make_ingress_datagram(index, index, drop_count=50) for index in range(1000, 1010)])
    for count in (10, 10, 100):
        collect_sflow_capture(cluster, directory, 1, [
            make_ingress_datagram(index, index, drop_count)
            for index in range(first_index, first_index + count)])
        assert read_counts(cluster, 10 + count) == [10 + count, RATE, lost_count, 0]

"""Captures of sFlow and IPFIX that are collected again after a deletion or a replacement."""

import json

from harness.collection import run_collect
from system.collector_files.test_rotated_files import cluster, directory  # noqa: F401
from system.sampling.test_sample_rotations import (
    collect_ipfix, make_periodic_messages, make_sflow_datagrams, write_rotated_file)
from system.sampling.test_sampled_captures import read_counts, write_capture


def test_ipfix_counts_once_after_the_file_with_its_rate_is_deleted(
        cluster, directory):  # noqa: F811
    messages = make_periodic_messages(template_interval=1)
    write_rotated_file(directory, messages, 0)
    write_rotated_file(directory, messages, 1, count=10)
    collect_ipfix(cluster, directory)
    (directory / "0.pcap").unlink()
    for index in (1, 2, 3):
        write_rotated_file(directory, messages, index)

    result = collect_ipfix(cluster, directory, check=False)

    assert result.returncode == 0 and json.loads(result.stdout)["valid_packets"] == 65, result


def test_ipfix_states_no_loss_after_the_file_with_its_template_is_deleted(
        cluster, directory):  # noqa: F811
    messages = make_periodic_messages(template_interval=40)
    for index in range(8):
        write_rotated_file(directory, messages, index)
        if index >= 4:
            (directory / f"{index - 4}.pcap").unlink()
        collect_ipfix(cluster, directory)

    counts = read_counts(cluster, 200)
    assert counts[2:] == [0, 0], counts


def test_sample_capture_that_is_replaced_by_a_merged_copy_omits_no_sample(
        cluster, tmp_path):  # noqa: F811
    datagrams = make_sflow_datagrams(range(1, 101))
    path = write_capture(tmp_path / "0.pcap", [
        datagram if index % 2 else b"" for index, datagram in enumerate(datagrams)])
    run_collect(cluster, "--input-format=sflow", path)
    write_capture(path, datagrams)

    result = run_collect(cluster, "--input-format=sflow", path, check=False)

    assert result.returncode != 0 or json.loads(result.stdout)["valid_packets"] == 50, result


def test_stated_gap_does_not_cancel_a_gap_in_a_grown_file(cluster, directory):  # noqa: F811
    datagrams = make_sflow_datagrams(index for index in range(1, 53) if index not in (20, 45))
    write_rotated_file(directory, datagrams, 0)
    write_rotated_file(directory, datagrams, 1, count=10)
    run_collect(cluster, "--input-format=sflow", directory)
    (directory / "0.pcap").unlink()
    write_rotated_file(directory, datagrams, 1)

    run_collect(cluster, "--input-format=sflow", directory)

    counts = read_counts(cluster, 50)
    assert counts[2:] == [2, 0], counts

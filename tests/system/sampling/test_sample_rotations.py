"""Rotated captures of sFlow and IPFIX that are damaged, compressed or deleted."""

import struct
import subprocess

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, run_trafmat
from system.collector_files.test_rotated_files import FILE_HEADER, make_records, write_idle_file
from system.sampling.test_sampled_captures import (
    RATE, make_ip_packet, make_ipfix_message, make_ipfix_messages, read_counts, write_capture)

MESSAGES_PER_FILE = 25


def make_periodic_messages(template_interval, options_offset=0):
    """Returns 400 messages with one sample each. Every 40th one has the rate."""
    messages = []
    sequence = 0
    for index in range(400):
        has_options = index % 40 == options_offset
        sets = [(2, struct.pack(">4H", 256, 1, 313, 20))] * (index % template_interval == 0)
        sets += [(3, struct.pack(">5H", 257, 1, 1, 34, 4)),
                 (257, struct.pack(">I", RATE))] * has_options
        messages.append(make_ipfix_message(sequence, *sets, (256, make_ip_packet(index + 1))))
        sequence += 1 + has_options
    return messages


def write_rotated_file(directory, messages, index, count=MESSAGES_PER_FILE, suffix=b""):
    staging_path = write_capture(directory.parent / "staging.pcap",
                                 messages[MESSAGES_PER_FILE * index:][:count], index)
    write_idle_file(directory / f"{index}.pcap", staging_path.read_bytes() + suffix)


def collect_ipfix(cluster, directory, **options):
    return run_collect(cluster, "--input-format=ipfix", directory, **options)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1)


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "captures").mkdir()
    return tmp_path / "captures"


def test_held_records_count_once_after_a_damaged_capture(cluster, directory):
    messages = make_periodic_messages(template_interval=1, options_offset=30)
    for index in range(4):
        write_rotated_file(directory, messages, index, suffix=bytes(4096 * (index == 1)))
    with open_collector(cluster, "--input-format=ipfix", "--follow", directory) as collector:
        read_counts(cluster, 100)
        collector.terminate()
        collector.communicate(timeout=TIMEOUT_SECONDS)
    assert read_counts(cluster, 100)[0] == 100


def test_second_read_of_an_old_capture_keeps_the_templates(cluster, directory):
    messages = make_periodic_messages(template_interval=40)
    for index in range(12):
        write_rotated_file(directory, messages, index)
    with open_collector(cluster, "--input-format=ipfix", "--follow", directory):
        read_counts(cluster, 300)
        subprocess.run(["gzip", directory / "1.pcap"], check=True)
        for index in range(12, 16):
            write_rotated_file(directory, messages, index)
        assert read_counts(cluster, 380)[2:] == [0, 0]
        assert read_counts(cluster, 400) == [400, RATE, 0, 0]


def test_gap_is_stated_once_if_it_closes_two_files_later(cluster, directory):
    messages = make_ipfix_messages(index for index in range(126) if index != 45)
    for indexes, valid_count in (((0, 1), 49), ((2, 3, 4), 124)):
        for index in indexes:
            write_rotated_file(directory, messages, index)
        collect_ipfix(cluster, directory)
        assert read_counts(cluster, valid_count) == [valid_count, RATE, 1, 0]


def make_sflow_datagrams(indexes):
    return [struct.pack(">23I", 5, 1, 1, 0, index, index, 1, 1, 76, index, 1, RATE, 0, 0, 1, 2,
                        1, 1, 36, 11, 20, 0, 20) + make_ip_packet(index) for index in indexes]


def test_stated_gap_of_a_deleted_file_does_not_cancel_a_later_gap(cluster, directory):
    datagrams = make_sflow_datagrams(index for index in range(1, 78) if index not in (20, 60))
    for index in (0, 1):
        write_rotated_file(directory, datagrams, index)
    run_collect(cluster, "--input-format=sflow", directory)
    (directory / "0.pcap").unlink()
    write_rotated_file(directory, datagrams, 2)
    run_collect(cluster, "--input-format=sflow", directory)
    assert read_counts(cluster, 75) == [75, RATE, 2, 0]


def test_corrupt_captured_length_is_not_an_incomplete_last_record(tmp_path):
    content = bytearray(FILE_HEADER + make_records(0, 200))
    content[len(FILE_HEADER + make_records(0, 100)) + 10] ^= 8  # Bit 19 of the captured length.
    (tmp_path / "0.pcap").write_bytes(content)
    result = run_trafmat("analyze", tmp_path / "0.pcap", check=False)
    assert result.returncode != 0 and "corrupt pcap record" in result.stderr


def test_captured_length_that_covers_later_records_is_an_error(tmp_path):
    content = bytearray(FILE_HEADER + make_records(0, 200))
    struct.pack_into("<I", content, len(FILE_HEADER + make_records(0, 100)) + 8,
                     20 + len(make_records(0, 10)))
    (tmp_path / "0.pcap").write_bytes(content)

    result = run_trafmat("analyze", tmp_path / "0.pcap", check=False)

    assert result.returncode != 0 and "covers the next record" in result.stderr

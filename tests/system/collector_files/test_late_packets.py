"""Packets and files that reach a followed directory after later ones."""

import json

from harness.collection import open_collector, run_collect
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, make_record, make_records, wait_for_counts, write_idle_file)


def write_captures_with_late_packets(cluster, directory, late_indexes):  # noqa: F811
    """Collects and deletes a capture of 5,000 packets, and writes two more. The packets at
    `late_indexes` have times of the first capture that its boundary keys do not cover."""
    for number in range(3):
        write_idle_file(directory / f"{number}.pcap", FILE_HEADER + b"".join(
            make_record(index - (2000 if index in late_indexes else 0), index)
            for index in range(5000 * number, 5000 * number + 5000)))
    run_collect(cluster, directory / "0.pcap")
    (directory / "0.pcap").unlink()


def test_follower_sends_a_file_with_one_late_packet(cluster, directory):  # noqa: F811
    write_captures_with_late_packets(cluster, directory, {5010})

    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 15_000, 0)


def test_single_late_packets_are_sent_and_reported_unless_refused(cluster, directory):  # noqa: F811
    write_captures_with_late_packets(cluster, directory, {5010, 5020})

    refusal = run_collect(cluster, "--overlap", "refuse", directory, check=False)
    summary = json.loads(run_collect(cluster, directory).stdout)

    assert refusal.returncode == 1 and "--overlap append" in refusal.stderr
    assert (summary["next_sequence"], summary["ambiguous_packets"]) == (15_000, 2)


def test_last_packet_of_a_late_upload_is_sent_without_another_file(
        cluster, directory):  # noqa: F811
    with open_collector(cluster, "--follow", directory):
        write_idle_file(directory / "1.pcap", FILE_HEADER + make_records(100, 200))
        wait_for_counts(cluster, 100, 0)
        write_idle_file(directory / "0.pcap", FILE_HEADER + make_records(0, 101))
        wait_for_counts(cluster, 201, 0)

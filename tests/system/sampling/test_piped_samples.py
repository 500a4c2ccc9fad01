"""Pipes of sFlow and IPFIX, and equal messages, that continue an earlier command's capture."""

import gzip
import struct
import subprocess
import time

import pytest
from harness.collection import is_pipe_empty, open_collector, run_collect, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.collector_files.test_directory_listings import make_sflow_capture, make_udp_record
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, get_feed_status)


def make_ipfix_set(set_id, layout, *values):
    content = struct.pack(layout, *values)
    return struct.pack(">HH", set_id, 4 + len(content)) + content


def make_ipfix_message(sequence, sets, export_time=0):
    return struct.pack(">HHIII", 10, 16 + len(sets), export_time, sequence, 1) + sets


TEMPLATE_SET = make_ipfix_set(2, ">4H", 256, 1, 313, 20)


def make_ipfix_sample(sequence, sender=1):
    return make_ipfix_set(256, ">5I", 0x45000014, 0, 0, sequence + 1, sender)


def make_ipfix_capture(sequences, first_index=0):
    """Every 20th message has the template."""
    return FILE_HEADER + b"".join(make_udp_record(first_index + sequence, make_ipfix_message(
        sequence, (b"" if sequence % 20 else TEMPLATE_SET) + make_ipfix_sample(sequence), sequence))
        for sequence in sequences)


def collect_stream(cluster, path, mode, *options):  # noqa: F811
    if mode == "redirection":
        with path.open("rb") as file:
            run_collect(cluster, *options, "-", stdin=file)
    else:
        with subprocess.Popen(["cat", path], stdout=subprocess.PIPE) as producer:
            run_collect(cluster, *options, "-", stdin=producer.stdout)


def check_counts(cluster, directory, options, last_capture, valid_count):  # noqa: F811
    """The packets of `last_capture` follow any loss of the earlier commands."""
    (directory / "last.pcap").write_bytes(last_capture)
    run_collect(cluster, *options, directory / "last.pcap")
    status = wait_until(lambda: get_feed_status(cluster, valid_count))
    assert [status[name] for name in ("valid_packets", "lost_packets", "unknown_losses")] == [
        valid_count, 0, 0]


@pytest.mark.parametrize("mode, is_compressed", [
    ("pipe", False), ("pipe", True), ("redirection", False), ("redirection", True)])
@pytest.mark.parametrize("end", [60, 100])
def test_repeated_ipfix_pipe_states_no_loss(
        cluster, directory, mode, is_compressed, end):  # noqa: F811
    options = ["--input-format=ipfix", "--ipfix-sampling-rate=1"]
    content = make_ipfix_capture(range(50, end))
    (directory / "0.pcap").write_bytes(make_ipfix_capture(range(50)))
    (directory / "1.pcap").write_bytes(gzip.compress(content) if is_compressed else content)
    run_collect(cluster, *options, directory)

    collect_stream(cluster, directory / "1.pcap", mode, *options)

    check_counts(cluster, directory, options, make_ipfix_capture(range(end, 120)), 120)


@pytest.mark.parametrize("is_collected_as_file", [False, True])
def test_sflow_pipe_that_begins_with_a_duplicate_counts_once(
        cluster, directory, is_collected_as_file):  # noqa: F811
    options = ["--input-format=sflow"]
    content = bytearray(make_sflow_capture(range(100, 201)))
    struct.pack_into("<I", content, len(FILE_HEADER) + 4, 100_500)  # The duplicate arrives later.
    (directory / "0.pcap").write_bytes(make_sflow_capture(range(1, 101)))
    (directory / "1.pcap").write_bytes(content)
    run_collect(cluster, *options, directory / "0.pcap")
    if is_collected_as_file:
        run_collect(cluster, *options, directory / "1.pcap")

    for _ in range(2):
        collect_stream(cluster, directory / "1.pcap", "pipe", *options)

    check_counts(cluster, directory, options, make_sflow_capture(range(201, 221)), 220)


@pytest.mark.parametrize("template_file", [0, 1])
def test_equal_options_messages_of_two_exporters_are_both_applied(
        cluster, directory, template_file):  # noqa: F811
    templates = make_ipfix_message(
        0, TEMPLATE_SET + make_ipfix_set(3, ">7H", 257, 2, 1, 149, 4, 34, 4))
    rate = make_ipfix_message(0, make_ipfix_set(257, ">II", 1, 1), 1)
    files = [[(1, templates)], []]
    files[template_file].append((2, templates))
    for sender, messages in enumerate(files, 1):
        messages += [(sender, rate), *((sender, make_ipfix_message(
            sequence, make_ipfix_sample(sequence, sender), 2)) for sequence in range(1, 6))]
    for number, messages in enumerate(files):
        (directory / f"{number}.pcap").write_bytes(FILE_HEADER + b"".join(
            make_udp_record(index, message, sender)
            for index, (sender, message) in enumerate(messages, 100 * number)))
        run_collect(cluster, "--input-format=ipfix", directory / f"{number}.pcap")

    status = wait_until(lambda: get_feed_status(cluster, 10))
    assert (status["valid_packets"], status["unknown_losses"]) == (10, 0)


IPFIX_OPTIONS = ["--input-format=ipfix", "--ipfix-sampling-rate=1"]


def make_running_captures(*sequence_ranges):
    """Timestamps that are not in the past identify a running capture."""
    first_index = (int(time.time()) + 3600 - 1_700_000_000) * 1000
    return [make_ipfix_capture(sequences, first_index) for sequences in sequence_ranges]


def collect_spooled_pipe(cluster, spool_directory, content):  # noqa: F811
    with open_collector(cluster, *IPFIX_OPTIONS, "--spool-dir", spool_directory, "-") as collector:
        _, messages = collector.communicate(content, timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0, messages


def collect_pipe_during_outage(cluster, spool_directory, content,  # noqa: F811
                               options=IPFIX_OPTIONS):
    """Leaves the samples of `content` in the spool."""
    cluster.kill_node(0)
    with open_collector(cluster, *options, "--spool-dir", spool_directory, "-",
                        first_message=b"retrying") as collector:
        write_input(collector, content)
        wait_until(lambda: is_pipe_empty(collector.stdin))
        collector.stdin.close()
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 1
    cluster.restart_node(0)


@pytest.mark.parametrize("missing_count", [0, 3])
def test_spooled_pipe_continues_the_templates_and_sequence(
        cluster, directory, tmp_path, missing_count):  # noqa: F811
    captures = make_running_captures(
        range(10), range(10 + missing_count, 30), range(30 + missing_count, 40))
    check_counts(cluster, directory, IPFIX_OPTIONS, captures[0], 10)

    collect_spooled_pipe(cluster, tmp_path / "spool", captures[1])
    (directory / "2.pcap").write_bytes(captures[2])
    run_collect(cluster, *IPFIX_OPTIONS, directory / "2.pcap")

    status = wait_until(lambda: get_feed_status(cluster, 40 - 2 * missing_count))
    assert [status[name] for name in ("valid_packets", "lost_packets", "unknown_losses")] == [
        40 - 2 * missing_count, 2 * missing_count, 0]


def test_spooled_pipe_of_a_file_that_needed_an_earlier_template_counts_once(
        cluster, directory, tmp_path):  # noqa: F811
    captures = make_running_captures(range(10), range(10, 30), range(30, 40))
    for number in (0, 1):
        (directory / f"{number}.pcap").write_bytes(captures[number])
    run_collect(cluster, *IPFIX_OPTIONS, directory)

    collect_spooled_pipe(cluster, tmp_path / "spool", captures[1])

    check_counts(cluster, directory, IPFIX_OPTIONS, captures[2], 40)


@pytest.mark.parametrize("has_second_pipe", [False, True])
def test_samples_that_were_piped_during_an_outage_are_no_loss(
        cluster, directory, tmp_path, has_second_pipe):  # noqa: F811
    end = 60 if has_second_pipe else 40
    captures = make_running_captures(range(20), range(20, 40), range(40, end), range(end, 80))
    check_counts(cluster, directory, IPFIX_OPTIONS, captures[0], 20)
    collect_pipe_during_outage(cluster, tmp_path / "spool", captures[1])
    if has_second_pipe:
        collect_spooled_pipe(cluster, tmp_path / "spool", captures[2])

    check_counts(
        cluster, directory, [*IPFIX_OPTIONS, "--spool-dir", tmp_path / "spool"], captures[3], 80)


@pytest.mark.parametrize("mode", ["pipe", "redirection"])
@pytest.mark.parametrize("end", [70, 90])
def test_pipe_that_lacked_the_stored_template_resumes(cluster, directory, mode, end):  # noqa: F811
    path = directory / "1.pcap"
    path.write_bytes(make_ipfix_capture(range(30, 70)))
    collect_stream(cluster, path, mode, *IPFIX_OPTIONS)
    (directory / "0.pcap").write_bytes(make_ipfix_capture(range(30)))
    run_collect(cluster, *IPFIX_OPTIONS, directory / "0.pcap")

    for copy_end in (end, 100):
        path.write_bytes(make_ipfix_capture(range(30, copy_end)))
        collect_stream(cluster, path, mode, *IPFIX_OPTIONS)

    assert wait_for_counts(cluster, 90) == [90, 10, 0]


def wait_for_counts(cluster, valid_count):  # noqa: F811
    status = wait_until(lambda: get_feed_status(cluster, valid_count))
    return [status[name] for name in ("valid_packets", "lost_packets", "unknown_losses")]


@pytest.mark.parametrize("is_piped", [False, True])
@pytest.mark.parametrize("template_offset", [0, 5])
def test_copy_of_a_pipe_that_crashed_during_an_outage_resumes(
        cluster, directory, tmp_path, is_piped, template_offset):  # noqa: F811
    """Exporter 2 repeats its template `template_offset` messages after exporter 1."""
    first_index = (int(time.time()) + 3600 - 1_700_000_000) * 1000

    def make_record(sequence, sender):
        has_template = sequence in (0, 20 + (sender - 1) * template_offset)
        return make_udp_record(first_index + 2 * sequence + sender, make_ipfix_message(
            sequence, TEMPLATE_SET * has_template + make_ipfix_sample(sequence, sender), sequence),
            sender)

    def write_capture(begin, end):
        path = directory / f"{begin}-{end}.pcap"
        path.write_bytes(FILE_HEADER + b"".join(
            make_record(sequence, sender) for sequence in range(begin, end) for sender in (1, 2)))
        return path

    spool_directory = tmp_path / "spool"
    options = [*IPFIX_OPTIONS, "--spool-dir", spool_directory]
    run_collect(cluster, *IPFIX_OPTIONS, write_capture(0, 10))
    cluster.kill_node(0)
    with open_collector(cluster, *options, "-", first_message=b"retrying") as collector:
        write_input(collector, write_capture(10, 30).read_bytes())
        wait_until(lambda: list(spool_directory.glob("*.records")))
    cluster.restart_node(0)

    for end in (50, 60):
        if is_piped:
            collect_stream(cluster, write_capture(10, end), "pipe", *options)
        else:
            run_collect(cluster, *options, write_capture(10, end))
    run_collect(cluster, *options, write_capture(60, 70))

    assert wait_for_counts(cluster, 140) == [140, 0, 0]

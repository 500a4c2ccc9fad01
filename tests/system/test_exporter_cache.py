"""Sockets and pipes that begin during an outage, and get their exporters' state from the spool."""

import json
import time

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.test_directory_listings import make_udp_record
from system.test_piped_samples import (
    IPFIX_OPTIONS, TEMPLATE_SET, collect_pipe_during_outage, collect_stream, make_ipfix_message,
    make_ipfix_sample, wait_for_counts)
from system.test_rotated_files import FILE_HEADER, cluster, directory  # noqa: F401
from system.test_sample_command_boundaries import make_port_datagrams
from system.test_sampled_captures import read_counts, write_capture
from system.test_socket_restarts import (  # noqa: F401
    STATE_MESSAGE, collect_datagrams, make_data_messages, open_listener)

RUN_ENDS = [24, 36, 48]  # The valid packets after each run.


def make_run_datagrams(input_format, run):
    """The later runs need the state of run 0."""
    if input_format == "ipfix":
        sequences = range(1 + [0, *RUN_ENDS][run], 1 + RUN_ENDS[run])
        return [STATE_MESSAGE] * (run == 0) + make_data_messages(sequences)
    # The default direction needs two ingress samples of a port.
    return make_port_datagrams(0, 1, 12) * (run == 0) + make_port_datagrams(run + 1, 1, 12)


def spool_datagrams(open_listener, datagrams, options):  # noqa: F811
    with open_listener(*options, first_message=b"retrying") as (collector, send_datagrams):
        send_datagrams(datagrams)
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 1


def deliver_spool(cluster, spool_directory):  # noqa: F811
    """Returns the feed's counts once they include the spool."""
    result = run_collect(
        cluster, "--spool-dir", spool_directory, "--input-format=hdr", "-", input="")
    wait_for_seen_packets(cluster, json.loads(result.stdout)["next_sequence"])
    return wait_for_counts(cluster, 1)


@pytest.mark.parametrize("input_format", ["ipfix", "sflow"])
def test_socket_in_an_outage_uses_the_cached_state(
        cluster, open_listener, tmp_path, input_format):  # noqa: F811
    options = ["--input-format", input_format, "--spool-dir", tmp_path / "spool"]
    rate = collect_datagrams(
        cluster, open_listener, make_run_datagrams(input_format, 0), *options)[1]
    cluster.kill_node(0)

    spool_datagrams(open_listener, make_run_datagrams(input_format, 1), options)

    cluster.restart_node(0)
    assert deliver_spool(cluster, tmp_path / "spool") == [RUN_ENDS[1], 0, 1]
    assert read_counts(cluster, 1)[1] == rate
    assert bytes([127, 0, 0, 1]) not in (tmp_path / "spool" / "exporters").read_bytes()


@pytest.mark.parametrize("input_format", ["ipfix", "sflow"])
def test_socket_uses_the_state_of_a_socket_that_lay_within_an_outage(
        cluster, open_listener, tmp_path, input_format):  # noqa: F811
    options = ["--input-format", input_format, "--spool-dir", tmp_path / "spool"]
    cluster.kill_node(0)
    spool_datagrams(open_listener, make_run_datagrams(input_format, 0), options)
    cluster.restart_node(0)

    counts = collect_datagrams(
        cluster, open_listener, make_run_datagrams(input_format, 1), *options)

    assert (counts[0], *counts[2:]) == (RUN_ENDS[1], 0, 1)


@pytest.mark.parametrize("is_damaged", [False, True], ids=["restarted_exporter", "damaged_cache"])
def test_socket_ignores_an_invalid_cached_state(
        cluster, open_listener, tmp_path, is_damaged):  # noqa: F811
    options = ["--input-format=ipfix", "--spool-dir", tmp_path / "spool"]
    collect_datagrams(cluster, open_listener, make_run_datagrams("ipfix", 0), *options)
    cluster.kill_node(0)
    if is_damaged:
        path = tmp_path / "spool" / "exporters"
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))

    spool_datagrams(open_listener, make_data_messages([25 if is_damaged else 2]), options)

    cluster.restart_node(0)
    assert deliver_spool(cluster, tmp_path / "spool")[0] == RUN_ENDS[0]


@pytest.mark.parametrize("copy_mode", [None, "file", "pipe"])
@pytest.mark.parametrize("input_format", ["ipfix", "sflow"])
def test_pipe_in_an_outage_uses_the_cached_state(
        cluster, directory, tmp_path, input_format, copy_mode):  # noqa: F811
    spool_directory = tmp_path / "spool"
    options = ["--input-format", input_format, "--spool-dir", spool_directory]
    second = int(time.time()) + 3600 - 1_700_000_000
    runs = [make_run_datagrams(input_format, run) for run in range(3)]
    run_collect(cluster, *options, write_capture(directory / "0.pcap", runs[0], second))
    cluster.kill_node(0)

    with open_collector(cluster, *options, "-", first_message=b"retrying") as collector:
        path = write_capture(directory / "1.pcap", runs[1], second + 1)
        write_input(collector, path.read_bytes())
        collector.stdin.close()
        wait_until(lambda: list(spool_directory.glob("*.group")))
        wait_until(lambda: not list(spool_directory.glob("*.running")))
    cluster.restart_node(0)
    path = write_capture(directory / "1.pcap", runs[1] + runs[2], second + 1)
    if copy_mode == "file":
        run_collect(cluster, *options, path)
    elif copy_mode == "pipe":
        collect_stream(cluster, path, "pipe", *options)

    assert deliver_spool(cluster, spool_directory) == [RUN_ENDS[2 if copy_mode else 1], 0, 0]


def collect_copy_of_buffered_pipe(cluster, directory, cached_senders, is_second):  # noqa: F811
    """The feed has the templates of two exporters, and the spool those of `cached_senders`."""
    first_index = (int(time.time()) + 3600 - 1_700_000_000) * 1000

    def make_capture(sequences, senders=(1, 2)):
        """Exporter 2 repeats its template 5 messages after exporter 1."""
        return FILE_HEADER + b"".join(make_udp_record(
            first_index + 2 * sequence + sender, make_ipfix_message(
                sequence, TEMPLATE_SET * (sequence in (0, 5, 15 + 5 * sender))
                + make_ipfix_sample(sequence, sender), sequence), sender)
            for sequence in sequences for sender in senders)

    spool_directory = directory.parent / "spool"
    options = [*IPFIX_OPTIONS, "--spool-dir", spool_directory]
    if cached_senders:
        (directory.parent / "cached.pcap").write_bytes(make_capture(range(5), cached_senders))
        run_collect(cluster, *options, directory.parent / "cached.pcap")
    (directory / "0.pcap").write_bytes(make_capture(range(5, 10)))
    run_collect(cluster, *IPFIX_OPTIONS, directory)
    collect_pipe_during_outage(cluster, spool_directory, make_capture(range(10, 30)))
    (directory / "1.pcap").write_bytes(make_capture(range(10, 50)))
    return run_collect(
        cluster, *options, directory if is_second else directory / "1.pcap", check=False)


def test_copy_of_a_pipe_with_cached_templates_is_accepted_as_a_second_input(
        cluster, directory):  # noqa: F811
    result = collect_copy_of_buffered_pipe(cluster, directory, [1, 2], is_second=True)

    assert result.returncode == 0, result.stderr
    assert wait_for_counts(cluster, 100) == [100, 0, 0]


@pytest.mark.parametrize("copy_end", [60, 80])
def test_copy_is_accepted_after_the_copy_of_an_earlier_pipe_adds_a_template(
        cluster, directory, tmp_path, copy_end):  # noqa: F811
    first_index = (int(time.time()) + 3600 - 1_700_000_000) * 1000
    spool_directory = tmp_path / "spool"

    def make_capture(begin, end):
        """Exporter 2 starts at step 30. Each exporter sends its template every 15 messages."""
        return FILE_HEADER + b"".join(make_udp_record(
            first_index + 2 * step + sender, make_ipfix_message(
                sequence, TEMPLATE_SET * (sequence % 15 == 0)
                + make_ipfix_sample(sequence, sender), sequence), sender)
            for step in range(begin, end)
            for sender, sequence in ((1, step), (2, step - 30)) if sequence >= 0)

    def collect_steps(begin, end):
        path = directory / f"{begin}.pcap"
        path.write_bytes(make_capture(begin, end))
        run_collect(cluster, *IPFIX_OPTIONS, "--spool-dir", spool_directory, path)

    collect_steps(0, 20)
    for begin in (20, 40):
        collect_pipe_during_outage(cluster, spool_directory, make_capture(begin, begin + 20))
    collect_steps(20, 40)

    # The second pipe had no template for 5 samples of exporter 2.
    for begin, end in ((40, copy_end), (40, copy_end), (40, 90), (90, 100)):
        collect_steps(begin, end)
        assert wait_for_counts(cluster, 2 * end - 35) == [2 * end - 35, 5, 0]

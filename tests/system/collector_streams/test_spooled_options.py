"""Spooled records and the options of two commands: refusals of the decoder, and sampling rates."""

import pytest
from harness.collection import open_collector, write_input
from harness.processes import TIMEOUT_SECONDS
from harness.sflow import SflowAgent
from harness.streams import (
    HDR_PIPE, collect_pipe, deliver_spool, list_spool_files, make_capture, make_hdr_content,
    wait_for_spool_files, wait_for_totals, wait_until_read)
from system.collector_streams.test_collector_handovers import cluster  # noqa: F401
from system.collector_streams.test_loss import make_valid_headers, start_collector  # noqa: F401
from system.sampling.test_sampled_captures import make_ipfix_messages, read_counts, write_capture
from system.sampling.test_sflow_repeated_traffic import make_two_switch_datagrams
from system.collector_streams.test_socket_restarts import open_listener  # noqa: F401


def test_refusal_of_two_switches_keeps_the_spool(cluster, open_listener, tmp_path):  # noqa: F811
    spool_directory = tmp_path / "spool"
    cluster.kill_node(0)
    with open_listener("--spool-dir", spool_directory, first_message=b"retrying") as (
            collector, send_datagrams):
        datagrams = make_two_switch_datagrams(range(20), first_shared_index=5)
        # The decoder divides batches by arrival time, so the unshared traffic gets its own chunk.
        send_datagrams(datagrams[:10])
        chunk_count = len(wait_for_spool_files(spool_directory, "*.records"))
        send_datagrams(datagrams[10:])
        wait_for_spool_files(spool_directory, "*.records", chunk_count + 1)
        cluster.restart_node(0)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 1 and b"--sflow-exclude-ports" in messages
    assert list(spool_directory.glob("*.records"))

    deliver_spool(cluster, spool_directory, "--sflow-exclude-ports=none")

    # One for the second agent, and one for the refusal.
    assert wait_for_totals(cluster, 40) == [40, 0, 2]
    assert list_spool_files(spool_directory) == []


def test_refused_pipe_keeps_the_spool_and_states_its_unread_rest(cluster, tmp_path):  # noqa: F811
    spool_directory = tmp_path / "spool"
    path = write_capture(tmp_path / "0.pcap", make_two_switch_datagrams(range(20), 5))
    cluster.kill_node(0)
    with open_collector(cluster, "--spool-dir", spool_directory, "--input-format=sflow", "-",
                        first_message=b"retrying") as collector:
        write_input(collector, path.read_bytes())
        wait_for_spool_files(spool_directory, "*.records")
        cluster.restart_node(0)
        assert collector.wait(TIMEOUT_SECONDS) == 1
    assert list(spool_directory.glob("*.records"))

    deliver_spool(cluster, spool_directory, "--sflow-exclude-ports=none")

    # The refusal also marks the first two samples, which were committed before it.
    assert wait_for_totals(cluster, 40) == [40, 0, 2]


@pytest.mark.parametrize("repeats_refusal", [False, True])
def test_refusal_of_ipfix_without_a_rate_keeps_the_spool(
        cluster, open_listener, tmp_path, repeats_refusal):  # noqa: F811
    spool_directory = tmp_path / "spool"
    cluster.kill_node(0)
    with open_listener("--spool-dir", spool_directory, "--input-format=ipfix",
                       first_message=b"retrying") as (collector, send_datagrams):
        send_datagrams(make_ipfix_messages(range(21), has_rate=False))
        wait_for_spool_files(spool_directory, "*.records")
        cluster.restart_node(0)
        assert any(line.startswith(b"collecting") for line in collector.stderr)
        collector.terminate()
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 1 and b"--ipfix-sampling-rate" in messages
    assert list(spool_directory.glob("*.records"))
    if repeats_refusal:
        with open_collector(cluster, "--spool-dir", spool_directory, *HDR_PIPE,
                            first_message=None) as collector:
            assert b"--ipfix-sampling-rate" in collector.communicate(timeout=TIMEOUT_SECONDS)[1]

    report = deliver_spool(cluster, spool_directory, "--ipfix-sampling-rate=1")

    assert report["recovered_packets"] == 20
    assert wait_for_totals(cluster, 20) == [20, 0, 0]


@pytest.mark.parametrize("has_spool", [False, True])
@pytest.mark.parametrize("input_format", ["sflow", "ipfix"])
def test_refused_datagrams_in_memory_are_a_loss(
        cluster, open_listener, tmp_path, input_format, has_spool):  # noqa: F811
    options = [f"--input-format={input_format}", *["--spool-dir", tmp_path / "spool"] * has_spool]
    with open_listener(*options) as (collector, send_datagrams):
        send_datagrams(make_two_switch_datagrams(range(20), 0) if input_format == "sflow"
                       else make_ipfix_messages(range(21), has_rate=False))
        collector.terminate()
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 1 and f"--{input_format}-".encode() in messages

    # If a slow start has spooled the datagrams, this command recovers them.
    report = collect_pipe(cluster, make_capture(1000, 100), *options[1:], "--sampling-rate=1",
                          "--sflow-exclude-ports=none", "--ipfix-sampling-rate=1")

    assert wait_for_totals(cluster, 100)[2] == 1 or report.get("recovered_packets", 0) >= 20


def test_refused_records_of_a_stopped_pipe_are_a_loss(cluster, tmp_path):  # noqa: F811
    path = write_capture(tmp_path / "0.pcap", make_ipfix_messages(range(21), has_rate=False))
    with open_collector(cluster, "--input-format=ipfix", "-") as collector:
        write_input(collector, path.read_bytes())
        wait_until_read(collector.stdin)
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 1
        assert b"--ipfix-sampling-rate" in collector.stderr.read()

    collect_pipe(cluster, make_capture(1000, 100))

    assert wait_for_totals(cluster, 100) == [100, 0, 1]


def spool_samples(cluster, start_collector, *options):  # noqa: F811
    """Leaves 10 undecoded samples at 1:512."""
    cluster.kill_node(0)
    collector = start_collector(cluster, *options)
    SflowAgent(512).send_headers(collector.port, make_valid_headers(1, 10))
    assert "in the spool" in collector.stop(expected_status=1)
    cluster.restart_node(0)


def test_rate_of_spooled_samples_does_not_thin_the_new_input(
        cluster, start_collector, tmp_path):  # noqa: F811
    options = ["--spool-dir", tmp_path / "spool"]
    spool_samples(cluster, start_collector, *options)

    report = collect_pipe(cluster, make_hdr_content(1000), *options, HDR_PIPE[0])

    assert "thinned" not in report["messages"]
    assert read_counts(cluster, 1010) == [1010, 1, 0, 0]


def test_spooled_samples_have_the_rate_option_of_their_command(
        cluster, start_collector, tmp_path):  # noqa: F811
    spool_samples(cluster, start_collector, "--spool-dir", tmp_path / "spool", "--sampling-rate=1")

    deliver_spool(cluster, tmp_path / "spool")

    assert read_counts(cluster, 10) == [5120, 1, 0, 0]

"""Losses of sFlow and IPFIX that depend on exporter state which the feed does not store."""

from harness.collection import run_collect
from known_issues.expected_failures import check_promise, expect_failure
from system.test_sample_and_segment_counts import (
    analyze_file, collect_from_socket, make_ingress_datagram, write_drop_counts)
from system.test_sample_continuation import SUB_AGENT_OFFSET, collect_sflow_capture, replace_word
from system.test_sample_rotations import (
    collect_ipfix, make_periodic_messages, make_sflow_datagrams, write_rotated_file)
from system.test_sampled_captures import read_counts


def check_loss(cluster, valid_count, expects_loss):
    counts = read_counts(cluster, valid_count)
    check_promise(any(counts[2:]) == expects_loss, counts)


def collect_second_file_alone(cluster, directory, messages):
    write_rotated_file(directory, messages, 0)
    collect_ipfix(cluster, directory)
    (directory / "0.pcap").unlink()
    write_rotated_file(directory, messages, 1)
    return collect_ipfix(cluster, directory, check=False)


@expect_failure("the feed stores no templates")
def test_new_ipfix_records_count_after_their_template_is_deleted(cluster, directory):
    collect_second_file_alone(cluster, directory, make_periodic_messages(template_interval=40))

    check_loss(cluster, 35, expects_loss=False)


@expect_failure("the feed stores no rates")
def test_last_ipfix_file_is_accepted_after_its_rate_is_deleted(cluster, directory):
    result = collect_second_file_alone(cluster, directory,
                                       make_periodic_messages(template_interval=1)[:40])

    assert result.returncode == 0 or "--ipfix-sampling-rate" in result.stderr
    check_promise(result.returncode == 0, result.stderr)


@expect_failure("a cursor stores 64 sequence numbers")
def test_gap_between_commands_is_a_loss_beyond_64_sequences(cluster, directory):
    first, later = make_sflow_datagrams([1, 10])
    collect_sflow_capture(cluster, directory, 0, [
        replace_word(first, SUB_AGENT_OFFSET, sub_agent) for sub_agent in range(65)])
    collect_sflow_capture(cluster, directory, 1, [later])

    check_loss(cluster, 66, expects_loss=True)


@expect_failure("a cursor stores one drop counter per data source")
def test_increase_of_drops_between_commands_is_a_loss_with_two_samplers(cluster, directory):
    for second in range(2):
        collect_sflow_capture(cluster, directory, second, [
            make_ingress_datagram(index, index // 2, drop_count=index % 2 * 50 + 7 * second)
            for index in range(10 * second, 10 * second + 10)])

    check_loss(cluster, 20, expects_loss=True)


@expect_failure("a socket's collector stores no sequence numbers")
def test_gap_between_a_socket_and_a_capture_is_a_loss(cluster, directory):
    collect_from_socket(cluster, make_sflow_datagrams(range(10)), 10)
    collect_sflow_capture(cluster, directory, 0, make_sflow_datagrams(range(20, 30)))

    check_loss(cluster, 20, expects_loss=True)


@expect_failure("a socket's collector stores no sequence numbers")
def test_socket_samples_between_the_captures_of_one_command_are_no_loss(cluster, directory):
    datagrams = make_sflow_datagrams(range(75))
    collect_from_socket(cluster, datagrams[25:50], 25)
    for index in (0, 2):
        write_rotated_file(directory, datagrams, index)
    run_collect(cluster, "--input-format=sflow", directory)

    check_loss(cluster, 75, expects_loss=False)


@expect_failure("a sample does not name its sampler")
def test_sflow_sampler_that_does_not_recur_states_no_loss(tmp_path):
    path = write_drop_counts(tmp_path / "0.pcap", [(1, 0), (100, 50), (101, 50)])

    report = analyze_file(path, "--input-format=sflow")

    check_promise(not report.get("lost_packets"), report)


@expect_failure("a capture is compared with the previous capture")
def test_socket_samples_between_two_commands_are_no_loss(cluster, directory):
    collect_sflow_capture(cluster, directory, 0, make_sflow_datagrams(range(10)))
    collect_from_socket(cluster, make_sflow_datagrams(range(10, 20)), 20)
    collect_sflow_capture(cluster, directory, 1, make_sflow_datagrams(range(20, 30)))

    check_loss(cluster, 30, expects_loss=False)

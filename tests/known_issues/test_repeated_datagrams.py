"""Datagrams that arrive again after the collector has forgotten their originals."""

import pytest
from harness.collection import open_collector, run_collect
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import (
    check_exact_or_stated, wait_for_command_counts, wait_for_feed_counts)
from system.sampling.test_sample_command_boundaries import make_datagrams
from system.sampling.test_sample_continuation import replace_word
from system.sampling.test_sampled_captures import write_capture

# A command leaves its last 4,096 datagrams to the next one. In IPFIX, a step back to the first half
# of a sequence is a restart.
SAMPLE_COUNT = 10_000
UPTIME_OFFSET, EXPORT_TIME_OFFSET = 20, 4


def make_sflow_datagrams(count, first_uptime_seconds):
    return [replace_word(datagram, UPTIME_OFFSET, 1000 * first_uptime_seconds + index)
            for index, datagram in enumerate(make_datagrams("sflow", range(1, count + 1)))]


def make_ipfix_messages(last_export_seconds):
    """All messages but the last have the export time 0."""
    *messages, last = make_datagrams("ipfix", range(SAMPLE_COUNT + 1))
    return [*messages, replace_word(last, EXPORT_TIME_OFFSET, last_export_seconds)]


@expect_failure("a forgotten datagram with these times is taken for a restart or a late one")
@pytest.mark.parametrize("input_format, datagrams, repeated_index", [
    ("sflow", make_sflow_datagrams(SAMPLE_COUNT, 0), 0),
    ("ipfix", make_ipfix_messages(0), 5500),
    ("ipfix", make_ipfix_messages(3601), 5500),
], ids=["sflow_low_uptime", "ipfix_newest_time", "ipfix_old_time"])
def test_datagram_that_a_later_command_repeats_counts_once_or_is_stated(
        cluster, directory, input_format, datagrams, repeated_index):
    option = f"--input-format={input_format}"
    result = run_collect(cluster, option, write_capture(directory / "0.pcap", datagrams))
    assert wait_for_command_counts(cluster, result)["valid_packets"] == SAMPLE_COUNT

    result = run_collect(
        cluster, option, write_capture(directory / "1.pcap", [datagrams[repeated_index]], 1))

    check_exact_or_stated(wait_for_command_counts(cluster, result), SAMPLE_COUNT)


@expect_failure("a commit stores only the last 64 datagrams")
def test_datagram_that_repeats_after_a_crash_counts_once(cluster, directory):
    datagrams = make_sflow_datagrams(200, 3600)
    path = write_capture(directory / "0.pcap", datagrams)
    with open_collector(cluster, "--input-format=sflow", "--follow", directory):
        assert wait_for_feed_counts(cluster, 200)["valid_packets"] == 200
    path.unlink()

    result = run_collect(
        cluster, "--input-format=sflow", write_capture(directory / "1.pcap", [datagrams[50]], 1))

    counts = wait_for_command_counts(cluster, result)
    assert counts["valid_packets"] == 200 or counts["unknown_losses"]
    check_promise(counts["valid_packets"] == 200, counts)

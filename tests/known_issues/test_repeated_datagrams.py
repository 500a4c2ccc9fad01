"""Datagrams that arrive again after the collector has forgotten their originals."""

from harness.collection import open_collector, run_collect
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import (
    check_exact_or_stated, wait_for_command_counts, wait_for_feed_counts)
from system.sampling.test_sample_command_boundaries import make_datagrams
from system.sampling.test_sample_continuation import replace_word
from system.sampling.test_sampled_captures import write_capture

# A command leaves its last 4,096 datagrams to the next one.
SAMPLE_COUNT = 10_000
UPTIME_OFFSET = 20


def make_sflow_datagrams(count, first_uptime_seconds):
    return [replace_word(datagram, UPTIME_OFFSET, 1000 * first_uptime_seconds + index)
            for index, datagram in enumerate(make_datagrams("sflow", range(1, count + 1)))]


@expect_failure("a forgotten first datagram with a low uptime equals that of a restart")
def test_datagram_that_a_later_command_repeats_counts_once_or_is_stated(cluster, directory):
    datagrams, option = make_sflow_datagrams(SAMPLE_COUNT, 0), "--input-format=sflow"
    result = run_collect(cluster, option, write_capture(directory / "0.pcap", datagrams))
    assert wait_for_command_counts(cluster, result)["valid_packets"] == SAMPLE_COUNT

    result = run_collect(cluster, option, write_capture(directory / "1.pcap", datagrams[:1], 1))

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

"""An IPFIX exporter that restarts in a pause of 60 s, and passes its former sequence number."""

import struct

from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import check_exact_or_stated
from system.sampling.test_sample_and_segment_counts import analyze_file
from system.sampling.test_sampled_captures import (
    RATE, make_ip_packet, make_ipfix_message, make_ipfix_messages, write_capture)


def analyze_restart(tmp_path, later_messages):
    """The first run has 10 samples, and ends before the sequence number 11."""
    return analyze_file(write_capture(tmp_path / "1.pcap", later_messages, 60),
                        "--input-format=ipfix",
                        write_capture(tmp_path / "0.pcap", make_ipfix_messages(range(11))))


@expect_failure("a changed template does not mark the records that its predecessor has decoded")
def test_records_of_a_changed_template_count_once_or_are_stated(tmp_path):
    """The new template has a section of 40 bytes instead of 20, and the packets are IP in IP."""
    def make_data_set(index):
        return 256, make_ip_packet(index, 4, make_ip_packet(1000 + index))

    report = analyze_restart(tmp_path, [
        *(make_ipfix_message(index, make_data_set(index)) for index in range(20, 30)),
        make_ipfix_message(30, (2, struct.pack(">4H", 256, 1, 313, 40)), make_data_set(30))])

    check_exact_or_stated(report, 21)


@expect_failure("the records before the next options record keep the former rate")
def test_records_of_a_changed_rate_count_at_that_rate(tmp_path):
    report = analyze_restart(tmp_path, [
        *make_ipfix_messages(range(20, 30)),
        make_ipfix_message(30, (257, struct.pack(">I", 4 * RATE)))])

    expected_count = 10 * RATE + 10 * 4 * RATE
    assert report["represented_packets"] == expected_count or report["unknown_losses"]
    check_promise(report["represented_packets"] == expected_count, report)

"""Followed files without their header, as after `copytruncate`."""

from harness.collection import open_collector
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_rotated_files import get_feed_status, write_idle_file
from system.collector_files.test_unproven_continuity import wait_for_losses
from system.collector_streams.test_repeated_handover_packets import make_pcapng


@expect_failure("only the records of pcap are searched after a hole")
def test_pcapng_packets_after_copytruncate_count(cluster, directory):
    start = 1_700_000_000 * 10**6
    header_size = len(make_pcapng(b"eth0", [], start))
    write_idle_file(directory / "0.pcapng",
                    bytes(header_size) + make_pcapng(b"eth0", range(100), start)[header_size:])

    with open_collector(cluster, "--follow", directory):
        wait_for_losses(cluster, 1)
        write_idle_file(directory / "1.pcapng", make_pcapng(b"eth0", range(100, 300), start))
        status = wait_until(lambda: get_feed_status(cluster, 200))

    check_promise(status["valid_packets"] == 300, status)

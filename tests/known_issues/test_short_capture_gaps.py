"""A gap between two followed files that no listing sees."""

from harness.collection import open_collector
from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_directory_listings import pause_process
from system.collector_files.test_replaced_files import wait_for_listing
from system.collector_files.test_rotated_files import make_capture, wait_for_counts


@expect_failure("inotify's events have no times, so a restart looks like a rotation")
def test_restart_of_the_capture_program_during_a_pause_of_the_follower_is_unobserved(
        cluster, directory):
    with open_collector(cluster, "--follow", directory) as follower:
        with open(directory / "0.pcap", "wb", buffering=0) as file:
            file.write(make_capture(0))
            wait_for_listing(directory, 3)
            with pause_process(follower):
                file.close()
                (directory / "1.pcap").write_bytes(make_capture(1000))
        status = wait_for_counts(cluster, 200, 0)

    check_promise(status["unobserved_seconds"] > 1, status)

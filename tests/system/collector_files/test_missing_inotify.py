"""A follower that gets no events for its directory."""

from harness.collection import open_collector
from harness.other_hosts import use_namespace
from system.collector_files.test_rotated_files import (  # noqa: F401
    cluster, directory, make_capture, pause_process, wait_for_counts, wait_for_gap, write_idle_file)


def test_file_between_two_listings_is_unobserved_time(cluster, directory, tmp_path):  # noqa: F811
    with (use_namespace(tmp_path, "echo 0 >/proc/sys/user/max_inotify_instances"),
          open_collector(cluster, "--follow", directory, first_message=None) as follower):
        assert b"inotify" in follower.stderr.readline()
        write_idle_file(directory / "0.pcap", make_capture(0))
        wait_for_counts(cluster, 100, 0)
        with pause_process(follower):
            write_idle_file(directory / "1.pcap", make_capture(1))
            (directory / "1.pcap").unlink()
        write_idle_file(directory / "2.pcap", make_capture(2))

        wait_for_gap(cluster, 200, 100)

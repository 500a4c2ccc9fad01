"""Copies of files that release 0.1.0 collected, and that were deleted before the upgrade."""

from compatibility.collected_inputs import write_capture
from compatibility.test_collected_inputs import upgrade_feed, use_binaries  # noqa: F401
from harness.collection import run_collect
from known_issues.expected_failures import check_promise, expect_failure


@expect_failure("only the time before a file is searched for the start of a deleted one")
@use_binaries("0.1.0")
def test_file_that_contains_a_deleted_later_capture_is_refused(upgrade_feed):  # noqa: F811
    def collect_out_of_order(cluster, feed, directory):
        for number in (2, 0):
            path = directory / f"{number}.pcap"
            run_collect(cluster, write_capture(path, range(300 * number, 300 * number + 300)),
                        feed=feed)
        (directory / "2.pcap").unlink()

    feed = upgrade_feed(collect_out_of_order)
    path = write_capture(feed.directory / "concatenation", range(300, 900))

    result = run_collect(feed.cluster, path, feed=feed.feed, check=False)

    check_promise("--overlap" in result.stderr, result.stdout)

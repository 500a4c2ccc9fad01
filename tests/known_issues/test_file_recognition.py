"""Files that `collect` refuses although they are ordinary."""

from harness.collection import run_collect
from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_late_packets import write_captures_with_late_packets


@expect_failure("consecutive packets in the period of a deleted file can be a copy of it")
def test_consecutive_late_packets_do_not_refuse_the_rest_of_their_file(cluster, directory):
    write_captures_with_late_packets(cluster, directory, {5010, 5011})

    result = run_collect(cluster, directory, check=False)

    check_promise(result.returncode == 0, result.stderr)

"""A capture that has one link and one timestamp cannot be told from the start of its successor."""

from pathlib import Path

from harness.cluster import Cluster
from known_issues.expected_failures import expect_failure
from known_issues.test_input_recognition import check_only_new_packets_are_sent
from system.test_repeated_inputs import collect_file
from system.test_rotated_files import FILE_HEADER, make_record, make_records


@expect_failure("the successor looks like a grown copy of the deleted capture")
def test_burst_that_continues_a_deleted_capture_is_sent(cluster: Cluster, tmp_path: Path) -> None:
    burst = FILE_HEADER + make_record(0, 0) * 3
    collect_file(cluster, tmp_path / "0.pcap", burst)
    (tmp_path / "0.pcap").unlink()

    result = collect_file(cluster, tmp_path / "1.pcap", burst + make_records(1, 101), check=False)

    check_only_new_packets_are_sent(result, 103)

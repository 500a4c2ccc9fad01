"""The spool of a crashed pipe whose saved copy was collected without that spool."""

from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.test_piped_samples import collect_stream
from system.test_repeated_inputs import collect_file, make_hdr_records, make_recent_records
from system.test_rotated_files import FILE_HEADER, get_feed_status


@expect_failure("a feed stores only the last capture that has ended")
def test_saved_copy_is_no_loss_after_another_pipe(cluster, tmp_path):
    options = ["--spool-dir", tmp_path / "spool"]
    content = FILE_HEADER + b"".join(make_recent_records(100))
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, content)
        wait_for_seen_packets(cluster, 100)
        wait_until(lambda: any(path.stat().st_size
                               for path in (tmp_path / "spool").glob("*.running")))
    collect_file(cluster, tmp_path / "saved.pcap", content)
    (tmp_path / "other.pcap").write_bytes(FILE_HEADER + b"".join(make_recent_records(100)))
    collect_stream(cluster, tmp_path / "other.pcap", "pipe")

    run_collect(cluster, *options, "--input-format=hdr", "-", input="")
    collect_file(cluster, tmp_path / "later.hdr", make_hdr_records(1, 11))

    status = wait_until(lambda: get_feed_status(cluster, 210))
    check_promise(status["unknown_losses"] == 0, status)

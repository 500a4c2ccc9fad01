"""Losses of sFlow and IPFIX that depend on exporter state which the feed does not store."""

from harness.collection import run_collect
from known_issues.expected_failures import check_promise, expect_failure
from system.test_exporter_cache import collect_copy_of_buffered_pipe
from system.test_piped_samples import (
    IPFIX_OPTIONS, check_counts, collect_pipe_during_outage, make_running_captures)
from system.test_rotated_files import FILE_HEADER
from system.test_sample_and_segment_counts import (
    analyze_file, make_ingress_datagram, write_drop_counts)
from system.test_sample_command_boundaries import collect_port_captures, collect_separately
from system.test_sample_continuation import SOURCE_OFFSET, replace_word
from system.test_sample_cursor_limits import write_uptime_capture
from system.test_sample_rotations import make_sflow_datagrams
from system.test_sampled_captures import read_counts


def count_file_and_buffered_pipe(cluster, directory, piped_sequences):
    spool_directory = directory.parent / "spool"
    captures = make_running_captures(range(10), piped_sequences)
    check_counts(cluster, directory, IPFIX_OPTIONS, captures[0], 10)
    collect_pipe_during_outage(cluster, spool_directory, captures[1])
    run_collect(cluster, "--spool-dir", spool_directory, "--input-format=hdr", "-", input="")
    return read_counts(cluster, 20)


@expect_failure("a running capture's pipe does not wait for the feed's templates in an outage")
def test_piped_ipfix_records_count_by_the_template_of_an_earlier_command(cluster, directory):
    counts = count_file_and_buffered_pipe(cluster, directory, range(10, 30))

    check_promise(counts[0] == 30 and not any(counts[2:]), counts)


@expect_failure("a cursor stores at most 32 KiB of sFlow ports")
def test_both_sflow_directions_count_once_beyond_the_stored_ports(cluster, directory):
    excess_count = collect_port_captures(cluster, directory, 1, 12000)

    check_promise(excess_count == 0, excess_count)


@expect_failure("a sample does not name its sampler")
def test_sflow_sampler_that_does_not_recur_states_no_loss(tmp_path):
    path = write_drop_counts(tmp_path / "0.pcap", [(1, 0), (100, 50), (101, 50)])

    report = analyze_file(path, "--input-format=sflow")

    check_promise(not report.get("lost_packets"), report)


@expect_failure("a capture that is read later could fill the gap")
def test_gap_at_a_clock_step_before_a_pending_capture_is_a_loss(cluster, directory):
    for indexes, second in [(range(10), 100), (range(20, 30), 50)]:
        write_uptime_capture(directory, indexes, second)
        run_collect(cluster, "--input-format=sflow", directory)

    counts = read_counts(cluster, 20)
    check_promise(any(counts[2:]), counts)


@expect_failure("within one command, a capture that overlaps its predecessor resets the sequences")
def test_gap_at_a_clock_step_between_overlapping_captures_is_a_loss(cluster, directory):
    first_path = write_uptime_capture(directory, range(5), 100)
    suffix_path = write_uptime_capture(directory, range(5, 10), 120)
    first_path.write_bytes(first_path.read_bytes() + suffix_path.read_bytes()[len(FILE_HEADER):])
    suffix_path.unlink()
    write_uptime_capture(directory, range(20, 30), 110)

    run_collect(cluster, "--input-format=sflow", directory)

    counts = read_counts(cluster, 20)
    check_promise(any(counts[2:]), counts)


@expect_failure("such a capture resembles one from before a restart of its exporter")
def test_gap_at_a_backward_clock_step_is_a_loss(cluster, directory):
    collect_separately(cluster, directory, "sflow",
                       map(make_sflow_datagrams, [range(10), range(20, 30)]), [100, 50])

    counts = read_counts(cluster, 20)
    check_promise(any(counts[2:]), counts)


@expect_failure("only the first input of a command can be decoded without the earlier templates")
def test_copy_of_a_buffered_pipe_is_accepted_as_a_second_input(cluster, directory):
    result = collect_copy_of_buffered_pipe(cluster, directory, cached_senders=[], is_second=True)

    check_promise(result.returncode == 0, result.stderr)


@expect_failure("a copy is decoded with the feed's templates, not with those of the spool")
def test_copy_of_a_pipe_with_an_outdated_cache_is_accepted(cluster, directory):
    result = collect_copy_of_buffered_pipe(cluster, directory, cached_senders=[1], is_second=False)

    check_promise(result.returncode == 0, result.stderr)


@expect_failure("a cursor stores the drops of 63 data sources")
def test_increase_of_drops_is_a_loss_beyond_64_data_sources(cluster, directory):
    first = [replace_word(make_ingress_datagram(index, 0), SOURCE_OFFSET, 10 + index)
             for index in range(100)]
    second = [replace_word(make_ingress_datagram(100, 1, drop_count=5), SOURCE_OFFSET, 10)]
    collect_separately(cluster, directory, "sflow", [first, second])

    counts = read_counts(cluster, 101)
    check_promise(any(counts[2:]), counts)

"""IPFIX inputs that follow a pipe that began during an outage. All commands have one spool."""

import time

from harness.collection import open_collector, run_collect, write_input
from harness.processes import TIMEOUT_SECONDS
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.test_directory_listings import make_udp_record
from system.test_exporter_cache import deliver_spool
from system.test_piped_samples import (
    IPFIX_OPTIONS, TEMPLATE_SET, make_ipfix_message, make_ipfix_sample, make_ipfix_set)
from system.test_rotated_files import FILE_HEADER


def get_first_index():
    """Returns a make_udp_record() index whose timestamp identifies a running capture."""
    return (int(time.time()) + 3600 - 1_700_000_000) * 1000


def spool_pipe(cluster, spool_directory, content, *options):
    """Collects `content` from a pipe that begins and is terminated during an outage."""
    cluster.kill_node(0)
    with open_collector(cluster, *options, "--spool-dir", spool_directory, "-",
                        first_message=b"retrying") as collector:
        write_input(collector, content)
        time.sleep(4)  # Without a template in `content`, the spool shows no progress.
        collector.terminate()
        collector.wait(TIMEOUT_SECONDS)
    cluster.restart_node(0)


def collect_inputs(cluster, directory, exporters, inputs):
    """Returns the standard error of each refused file.

    Each of `exporters` is (sender, first step, template period), and each of `inputs` is
    ("file" or "pipe", begin step, end step).
    """
    first_index, spool_directory, errors = get_first_index(), directory.parent / "spool", []
    for kind, begin, end in inputs:
        content = FILE_HEADER + b"".join(make_udp_record(
            first_index + 4 * step + index, make_ipfix_message(
                step - first_step, TEMPLATE_SET * ((step - first_step) % period == 0)
                + make_ipfix_sample(step, sender), step), sender)
            for step in range(begin, end)
            for index, (sender, first_step, period) in enumerate(exporters) if step >= first_step)
        if kind == "pipe":
            spool_pipe(cluster, spool_directory, content, *IPFIX_OPTIONS)
            continue
        path = directory / f"{begin}.pcap"
        path.write_bytes(content)
        result = run_collect(
            cluster, *IPFIX_OPTIONS, "--spool-dir", spool_directory, path, check=False)
        if result.returncode != 0:
            errors.append(result.stderr)
    return errors


PIPES_AND_COPIES = [("file", 0, 20), ("pipe", 20, 23), ("pipe", 40, 43), ("file", 20, 40),
                    ("file", 40, 80), ("file", 80, 100)]


@expect_slow_failure("the copy's cursor has no state for an exporter that its pipe did not decode")
def test_file_after_the_copy_of_a_pipe_uses_the_stored_template(cluster, directory):
    assert not collect_inputs(cluster, directory, [(1, 0, 1000), (2, 30, 1000)], PIPES_AND_COPIES)

    counts = deliver_spool(cluster, directory.parent / "spool")
    # The second pipe had no template for 3 of the 170 samples.
    check_promise(counts[0] >= 167, counts)


@expect_slow_failure("a copy without a template is not matched with a pipe that begins later")
def test_copy_of_a_pipe_without_a_template_is_accepted(cluster, directory):
    errors = collect_inputs(cluster, directory, [(2, 30, 1000), (1, 0, 1000)], PIPES_AND_COPIES)

    check_promise(not errors, errors)


@expect_slow_failure("the copy does not give the samples of its pipe, for an unknown reason")
def test_copies_of_pipes_are_accepted_after_two_new_exporters(cluster, directory):
    errors = collect_inputs(cluster, directory, [(1, 0, 7), (3, 27, 33), (2, 64, 33)], [
        ("file", 0, 20), ("pipe", 20, 23), ("pipe", 40, 50), ("file", 20, 40), ("file", 40, 60),
        ("pipe", 60, 63), ("pipe", 80, 100), ("file", 60, 80), ("file", 80, 100)])

    check_promise(not errors, errors)


@expect_slow_failure("a loss is stated although the feed has all samples, for an unknown reason")
def test_complete_copies_of_pipes_leave_no_loss(cluster, directory):
    assert not collect_inputs(cluster, directory, [(2, 54, 7), (1, 0, 33)], [
        ("file", 0, 40), ("pipe", 40, 60), ("pipe", 60, 80), ("file", 40, 60), ("file", 60, 80),
        ("file", 80, 100)])

    counts = deliver_spool(cluster, directory.parent / "spool")
    check_promise(counts == [146, 0, 0], counts)


@expect_slow_failure("such a pipe stores no rate, so the next input uses an older cursor's")
def test_rate_change_in_a_buffered_pipe_applies_to_the_next_input(cluster, directory):
    first_index, spool_directory = get_first_index(), directory.parent / "spool"
    rates = {0: 100, 20: 100, 30: 1000, 90: 1000}  # By the step that has the options record.

    def make_message(step):
        sets = TEMPLATE_SET * (step % 10 == 0)
        if step in rates:
            sets += (make_ipfix_set(3, ">7H", 257, 2, 1, 149, 4, 34, 4)
                     + make_ipfix_set(257, ">II", 1, rates[step]))
        sequence = step + sum(options_step < step for options_step in rates)
        return make_ipfix_message(sequence, sets + make_ipfix_sample(step), step)

    def make_capture(begin, end):
        return FILE_HEADER + b"".join(
            make_udp_record(first_index + step, make_message(step)) for step in range(begin, end))

    def collect_steps(begin, end):
        path = directory / f"{begin}.pcap"
        path.write_bytes(make_capture(begin, end))
        run_collect(cluster, "--input-format=ipfix", "--spool-dir", spool_directory, path)

    collect_steps(0, 20)
    spool_pipe(cluster, spool_directory, make_capture(20, 40), "--input-format=ipfix")
    collect_steps(40, 100)

    counts = deliver_spool(cluster, spool_directory)
    expected_count = 30 + 70 * 10  # At the feed's rate of 100.
    check_promise(counts[0] + counts[1] == expected_count or counts[2] > 0, counts)

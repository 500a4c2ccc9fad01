"""Collectors with a spool that crash while their first packets wait for the feed's leader."""

import json
import time

import pytest
from harness.collection import open_collector, run_collect, write_input
from harness.processes import TIMEOUT_SECONDS
from harness.rpc_proxy import RpcProxy
from known_issues.expected_failures import check_promise, expect_slow_failure
from system import test_interrupted_lookups as lookups
from system.test_collector_faults import make_capture
from system.test_exporter_cache import deliver_spool
from system.test_piped_samples import IPFIX_OPTIONS, check_counts, make_running_captures
from system.test_spool_recovery import HDR_PIPE


def check_spool_has_packets(cluster, spool_directory, expected_count):
    report = json.loads(
        run_collect(cluster, "--spool-dir", spool_directory, *HDR_PIPE, input="").stdout)
    check_promise(report["recovered_packets"] == expected_count, report)


@expect_slow_failure("samples are not decoded until kCursorLookupTimeout has passed")
@pytest.mark.parametrize("is_socket", [False, True])
def test_crash_during_the_first_lookup_loses_at_most_750_ms(cluster, directory, is_socket):
    content = lookups.collect_first_samples(cluster, directory, missing_count=0)
    spool_directory = directory.parent / "spool"
    with (RpcProxy(cluster, lookups.CURSOR_LOOKUP_PATTERN) as proxy,
          lookups.open_sample_collector(proxy, spool_directory, content, is_socket)):
        assert proxy.is_holding.wait(TIMEOUT_SECONDS)
        time.sleep(2)

    check_spool_has_packets(cluster, spool_directory, 10)


@expect_slow_failure("a pipe's packets are not spooled while it waits for its session")
def test_crash_before_the_session_of_a_pipe_loses_at_most_750_ms(cluster, tmp_path):
    spool_directory = tmp_path / "spool"
    cluster.kill_node(0)
    with open_collector(
            cluster, "--spool-dir", spool_directory, "-", first_message=None) as collector:
        write_input(collector, make_capture(int(time.time()) + 3600, 100))
        time.sleep(0.9)
    cluster.restart_node(0)

    check_spool_has_packets(cluster, spool_directory, 100)


@expect_slow_failure("stored templates apply only once the pipe has a sample without them, or ends")
@pytest.mark.parametrize("has_outage", [False, True])
def test_crash_before_the_first_template_of_a_pipe_loses_at_most_750_ms(
        cluster, directory, has_outage):
    spool_directory = directory.parent / "spool"
    options = [*IPFIX_OPTIONS, "--spool-dir", spool_directory]
    captures = make_running_captures(range(10), range(10, 20))
    check_counts(cluster, directory, options, captures[0], 10)
    if has_outage:
        cluster.kill_node(0)
    with open_collector(cluster, *options, "-",
                        first_message=b"retrying" if has_outage else b"collecting") as collector:
        write_input(collector, captures[1])
        time.sleep(10)
    if has_outage:
        cluster.restart_node(0)

    counts = deliver_spool(cluster, spool_directory)
    check_promise(counts[0] == 20, counts)

"""Collectors that crash, compete, or outlive their spool's state or the cluster's nodes."""

import json
import shutil
import signal
import time
import types

from harness.collection import open_collector, run_collect, wait_for_seen_packets
from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.test_input_recognition import wait_for_loss_count
from system.test_collector_faults import PCAP_HEADER, make_capture, make_valid_headers
from system.test_spool_recovery import spool_headers

HDR_PIPE = ["--input-format=hdr", "-"]


def write_input(collector, content):
    collector.stdin.write(content)
    collector.stdin.flush()


def collect_headers(cluster, spool_directory, header_count):
    content = "\1\1\1\1\2\2\2\2\0" * header_count
    result = run_collect(cluster, "--spool-dir", spool_directory, *HDR_PIPE, input=content)
    return json.loads(result.stdout)


@expect_failure("only a spool records that a collector of a pipe has crashed")
def test_crash_on_a_pipe_without_a_spool_is_a_loss(cluster):
    start_seconds = int(time.time()) + 3600  # Recent timestamps identify a running capture.
    with open_collector(cluster, "-") as collector:
        write_input(collector, make_capture(start_seconds, 100))
        wait_for_seen_packets(cluster, 100)
        cluster.kill_node(0)
        write_input(collector, make_capture(start_seconds + 1, 100).removeprefix(PCAP_HEADER))
    cluster.restart_node(0)

    with open_collector(cluster, "-") as collector:
        collector.communicate(make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 200) > 0, "no loss is stated")


@expect_failure("the log's spool cursor covers every run before its four most recent ones")
def test_cloned_spool_is_delivered_after_four_runs_of_the_original(cluster, tmp_path):
    original, clone = tmp_path / "original", tmp_path / "clone"
    collect_headers(cluster, original, 10)
    shutil.copytree(original, clone)
    cluster.kill_node(0)
    with open_collector(
            cluster, "--spool-dir", clone, *HDR_PIPE, first_message=b"retrying") as collector:
        write_input(collector, make_valid_headers(500).tobytes())
        wait_until(lambda: list(clone.glob("*.group")))
    cluster.restart_node(0)
    for _ in range(4):
        collect_headers(cluster, original, 10)

    report = collect_headers(cluster, clone, 0)

    status = cluster.api.get_status()["feeds"][0]
    check_promise(report.get("recovered_packets") or status["lost_packets"]
                  or status["unknown_losses"], report)


@expect_failure("the next leader does not know a session without a record", strict=False)
def test_older_collector_does_not_fence_an_idle_newer_one_after_a_failover(cluster):
    cluster.kill_node(0)
    with open_collector(cluster, *HDR_PIPE, first_message=b"retrying") as older:
        older.send_signal(signal.SIGSTOP)
        cluster.restart_node(0)
        with open_collector(cluster, *HDR_PIPE) as newer:
            cluster.kill_node(0)
            cluster.restart_node(0)
            older.send_signal(signal.SIGCONT)
            older.communicate(make_valid_headers(5).tobytes(), timeout=TIMEOUT_SECONDS)

            _, messages = newer.communicate(
                make_valid_headers(7).tobytes(), timeout=TIMEOUT_SECONDS)

    check_promise(newer.returncode == 0, messages)


@expect_failure("an idle collector learns no node addresses", strict=False)
def test_idle_collector_outlives_the_replacement_of_all_nodes(site):
    site.create_cluster(node_count=1)
    collector_view = types.SimpleNamespace(cluster_file=site.site / "collector" / "cluster.json")
    with open_collector(collector_view, "--token-file", site.site / "tokens" / "feed-0.token",
                        "--timeout=15s", *HDR_PIPE) as collector:
        site.write_files(4, *site.etcd_option)
        site.start_nodes([1, 2, 3])
        wait_until(lambda: len(site.get_status()["nodes"]) == 4)
        site.run_as("operator", "admin", "drain-node", 0)
        wait_until(lambda: site.get_status()["nodes"][0]["state"] == "drained")
        site.stop_processes("node-0")

        _, messages = collector.communicate(
            make_valid_headers(7).tobytes(), timeout=TIMEOUT_SECONDS)

    check_promise(collector.returncode == 0, messages)


@expect_failure("a spooled feed name that does not resolve fails the writer")
def test_spool_of_a_misspelled_feed_name_does_not_block_a_collector(cluster, tmp_path):
    spool_directory = tmp_path / "spool"
    spool_headers(cluster, spool_directory, 100, feed="misspelled")

    result = run_collect(cluster, "--spool-dir", spool_directory, *HDR_PIPE, input="", check=False)

    check_promise(result.returncode == 0, result.stderr)

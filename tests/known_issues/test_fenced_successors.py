"""The newest collector of a feed exits as fenced."""

import math
import signal
import time
import types

from harness.collection import open_collector, run_collect
from harness.other_hosts import use_clock_offset, use_other_host
from harness.processes import TIMEOUT_SECONDS, suspend_process, wait_until
from harness.streams import FENCED_OPTION, HDR_PIPE, make_hdr_content
from known_issues.expected_failures import check_promise, expect_failure


def check_not_fenced(collector):
    _, messages = collector.communicate(make_hdr_content(7), timeout=TIMEOUT_SECONDS)
    assert collector.returncode in (0, 3), messages
    check_promise(collector.returncode == 0, messages)


@expect_failure("only etcd has the session of a collector that has sent nothing")
def test_older_collector_does_not_fence_an_idle_newer_one_after_a_rebuild_of_etcd(site):
    site.create_cluster(node_count=1)
    cluster = types.SimpleNamespace(cluster_file=site.site / "collector" / "cluster.json")
    options = ["--token-file", site.site / "tokens" / "feed-0.token", FENCED_OPTION, *HDR_PIPE]
    site.stop_processes("node-0")
    with open_collector(cluster, *options, first_message=b"retrying") as older:
        suspend_process(older.pid)
        site.start_nodes([0])
        with open_collector(cluster, *options) as newer:
            suspend_process(newer.pid)  # The older collector reconnects first.
            site.stop_processes("node-0")
            site.replace_etcd()
            site.recover_etcd(site.write_inventories([0]))
            site.start_nodes([0])
            older.send_signal(signal.SIGCONT)
            older.communicate(make_hdr_content(5), timeout=TIMEOUT_SECONDS)
            newer.send_signal(signal.SIGCONT)

            check_not_fenced(newer)


@expect_failure("by both clocks, the new collector has started before the exited one", strict=False)
def test_exited_collector_does_not_fence_a_successor_whose_clocks_are_behind(cluster, tmp_path):
    """A clock reading whose round trip exceeds 0.5 s can admit the successor."""
    begin_time = time.time()
    run_collect(cluster, *HDR_PIPE, input="\1\1\1\1\2\2\2\2\0")
    end_time = time.time()
    cluster.kill_node(0)

    with use_other_host(tmp_path), use_clock_offset(tmp_path) as control:
        control.clock_offset_seconds = -3600
        with open_collector(cluster, FENCED_OPTION, *HDR_PIPE,
                            first_message=b"retrying") as successor:
            # By the next leader's clock, the exited collector started after the successor, and
            # before the takeover.
            control.clock_offset_seconds = -math.ceil(time.time() - begin_time + 0.5)
            wait_until(lambda: time.time() + control.clock_offset_seconds > end_time)
            cluster.restart_node(0)

            check_not_fenced(successor)

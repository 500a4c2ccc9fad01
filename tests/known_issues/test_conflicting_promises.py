"""Promises that conflict with other documented behaviour."""

import gzip
import time
from collections.abc import Callable

from harness.cluster import Cluster
from harness.collection import open_collector, wait_for_seen_packets, write_input
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.collector_files.test_repeated_inputs import make_hdr_records


@expect_slow_failure("a compressed member is sent only after its checksum is verified")
def test_headers_of_an_unfinished_member_are_sent(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(node_count=1, feed_count=1)
    with open_collector(cluster, "--input-format=hdr", "-") as collector:
        write_input(collector, gzip.compress(make_hdr_records(0, 100_000)))
        wait_for_seen_packets(cluster, 100_000)
        write_input(collector, gzip.compress(make_hdr_records(100_000, 200_000))[:-8])
        time.sleep(3)

        seen_count = cluster.api.get_status()["feeds"][0]["seen_packets"]
    check_promise(seen_count == 200_000, seen_count)

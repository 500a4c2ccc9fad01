"""A feed after a rebuild of etcd, while the node with its longest copy is down."""

import contextlib
import time

from harness.api import Api
from harness.processes import wait_until
from harness.segment_files import FEED_LOG, list_segments
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.metadata.test_etcd_loss import FIRST_COUNT, HEADERS, site  # noqa: F401

TAKEOVER_TIMEOUT_SECONDS = 10


@expect_slow_failure("a takeover after a rebuild needs the longest copy or all members")
def test_two_of_three_nodes_accept_a_batch_after_a_rebuild(site):  # noqa: F811
    site.create_cluster()
    leader = site.get_status()["feeds"][0]["leader"]
    others = [node for node in range(3) if node != leader]
    (segment,) = list_segments({"data_directory": site.data / f"node-{leader}"}, FEED_LOG)
    earlier_bytes = len(segment.read_bytes().rstrip(b"\0"))
    site.stop_processes("etcd-0", *(f"node-{node}" for node in others))
    api = site.connect_as("feed-0")
    tail = HEADERS[FIRST_COUNT:][:10_000]
    target = f"/v1/feeds/0/batches?first_sequence={FIRST_COUNT}"
    with contextlib.closing(
            Api([api.addresses[leader]], tls_context=api.tls_context).open_connection()) as upload:
        upload.request("POST", target, tail.tobytes(), api.headers)
        wait_until(lambda: len(segment.read_bytes().rstrip(b"\0")) > earlier_bytes + 4096)
        site.stop_processes(f"node-{leader}")
    site.start_processes("etcd-0")
    site.replace_etcd()
    site.recover_etcd(site.write_inventories(range(3)))

    site.start_nodes(others)

    wait_until(lambda: [node["state"] for node in site.get_status()["nodes"]].count("up") == 2)
    del api.addresses[leader]
    deadline = time.monotonic() + TAKEOVER_TIMEOUT_SECONDS
    while ((response := api.request_once("POST", target, tail.tobytes())).status == 503
           and time.monotonic() < deadline):
        time.sleep(0.1)
    check_promise(response.status == 200, response.body)

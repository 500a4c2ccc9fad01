"""Adding or retiring a feed changes no earlier answer and blocks no other feed."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from harness.processes import suspend_process, wait_until
from harness.reference import HEADER, make_headers
from system.security.test_credential_faults import connect_to_node, pause_processes
from system.metadata.test_etcd_loss import site  # noqa: F401
from system.queries.test_time_range import format_current_time

WINDOW_SIZE = 2**17
HEADERS = make_headers(0, 2 * WINDOW_SIZE, invalid_share=0)


def start_site(site, setting):  # noqa: F811
    """Returns an Api that may also write the feeds 0 to 2."""
    site.write_files(
        3, "--etcd-hosts", "127.0.0.1", "--set", "memory_limit=256MiB", "--set", setting)
    site.start_processes("etcd-0", "node-0", "node-1", "node-2")
    site.wait_until_healthy()
    response = site.connect_as("operator").request(
        "POST", "/v1/credentials/writer?roles=analyst,operator&feeds=0-2", "ab" * 24)
    (site.site / "tokens" / "writer.token").write_text(response.json["token"])
    return site.connect_as("writer")


def start_with_separate_replicas(start_cluster):
    """Returns a cluster, a write quorum of only one feed with its leader, that feed and another."""
    cluster = start_cluster("--memory-limit", "256MiB", node_count=7, feed_count=3)
    for feed in range(3):
        cluster.api.send_headers(feed, HEADERS, end=WINDOW_SIZE)
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17&index=0").status == 200)
    status = cluster.api.get_status()
    for nodes in map(set, itertools.combinations(range(7), 3)):
        logs = [log for log in [*status["feeds"], status["publisher"]]
                if nodes <= set(log["replicas"])]
        if len(logs) == 1 and logs[0] is not status["publisher"] and logs[0]["leader"] in nodes:
            return cluster, nodes, logs[0]["feed"], (logs[0]["feed"] + 1) % 3
    raise AssertionError(f"every write quorum is shared by several logs: {status}")


def kill_nodes(cluster, nodes):
    for node in nodes:  # No takeover may complete between the failures.
        suspend_process(cluster.nodes[node]["pid"])
    for node in nodes:
        cluster.kill_node(node)
        cluster.api.addresses.remove(cluster.nodes[node]["http_address"])


def test_retirement_of_an_unreachable_feed_blocks_no_other_feed(start_cluster):
    cluster, nodes, lost_feed, other_feed = start_with_separate_replicas(start_cluster)
    api = cluster.api
    kill_nodes(cluster, nodes)
    wait_until(lambda: api.request_once(
        "GET", f"/v1/query?level=17&feeds={lost_feed}").status == 503)

    def try_retirement():
        api.request_once("DELETE", f"/v1/feeds/{lost_feed}")
        return api.get_json("/v1/feeds")["feeds"][lost_feed]["retired"]

    wait_until(try_retirement)
    api.send_headers(other_feed, HEADERS, begin=WINDOW_SIZE)

    for target in ("query?level=17", "query?from=-5m", "windows?level=17", "history?level=17",
                   "follow?level=17&cursor=17&wait=0s"):
        assert api.request("GET", f"/v1/{target}&feeds={other_feed}").status == 200, target


def test_unreachable_retired_feed_blocks_no_later_range(start_cluster):
    cluster, nodes, lost_feed, other_feed = start_with_separate_replicas(start_cluster)
    api = cluster.api
    assert api.request("DELETE", f"/v1/feeds/{lost_feed}").status == 200
    time.sleep(8)  # The log closes in the background.
    kill_nodes(cluster, nodes)
    wait_until(lambda: api.get_status()["feeds"][lost_feed]["problem"])
    time.sleep(5)

    begin_time = format_current_time()
    api.send_headers(other_feed, HEADERS, begin=WINDOW_SIZE)

    assert api.query(**{"from": begin_time})["valid_packets"] == WINDOW_SIZE


def seal_range_and_add_feed(api):
    """Returns the parameters and the answer of a sealed range, after which feed 2 was added."""
    begin_time = format_current_time()
    for feed in (0, 1):
        api.send_headers(feed, HEADERS, end=WINDOW_SIZE)
    parameters = {"from": begin_time, "to": format_current_time()}
    for feed in (0, 1):
        api.send_headers(feed, HEADERS, begin=WINDOW_SIZE)
    answer = api.query(**parameters)
    assert answer["state"] == "sealed"
    assert api.request("PUT", "/v1/feeds/2").status == 200
    return parameters, answer


def test_retention_of_an_added_feed_expires_no_earlier_range(site, tmp_path):  # noqa: F811
    api = start_site(site, "retention_age=3s")
    parameters, answer = seal_range_and_add_feed(api)
    path = tmp_path / "one-link.hdr"
    np.full(2**24, np.array((1, 2, 0), HEADER)).tofile(path)

    def send_until_expired():
        site.run_as("writer", "collect", "--feed", 2, "--replay", *[path] * 8)
        time.sleep(4)
        return api.get_json("/v1/windows", level=27)["feeds"][2]["index_begin"] > 0

    assert any(send_until_expired() for _ in range(6))
    assert api.query(**parameters) == answer


def test_summary_retention_adds_no_feed_to_a_sealed_range(site):  # noqa: F811
    api = start_site(site, "summary_retention_age=8s")
    parameters, answer = seal_range_and_add_feed(api)

    for index in range(2, 32):
        assert api.post_batch(0, index * WINDOW_SIZE, HEADERS[:WINDOW_SIZE]).status == 200
        time.sleep(1)

    assert api.request("GET", f"/v1/query?level=17&at={parameters['to']}").status == 410
    for node in range(3):
        assert connect_to_node(site, "ana", node).query(**parameters) == answer


def test_history_has_the_peak_of_a_feed_that_was_retired_within_a_step(start_cluster):
    api = start_cluster().api
    api.send_headers(0, HEADERS, end=WINDOW_SIZE)
    scan = np.zeros(3 * WINDOW_SIZE, HEADER)
    scan["destination"] = np.arange(len(scan))

    def get_peak_fan_out(**parameters):
        points = api.get_json("/v1/history", **{"from": "-1h"}, step="1h", **parameters)["points"]
        peaks = [point["step"]["peaks"]["max_fan_out"] for point in points]
        return max((peak["value"] for peak in peaks if peak), default=0)

    assert api.request("PUT", "/v1/feeds/1").status == 200
    api.post_batch(1, 0, scan)
    wait_until(lambda: get_peak_fan_out() >= len(scan))
    assert api.request("DELETE", "/v1/feeds/1").status == 200

    assert get_peak_fan_out(level=17, peaks="intervals") >= len(scan)
    wait_until(lambda: get_peak_fan_out(level=17, peaks="windows") >= WINDOW_SIZE)


def test_batch_that_a_retired_feed_refused_never_commits(site):  # noqa: F811
    """A paused tile owner holds the batch back until its client has repeated it."""
    start_site(site, "failure_timeout=10s")
    status = site.get_status()
    leader = status["feeds"][0]["leader"]
    paused_node = max({0, 1, 2} - {leader, status["publisher"]["leader"]})
    api = connect_to_node(site, "writer", leader)
    first_batch = make_headers(1, 3 * 2**20, invalid_share=0)
    begin_time = format_current_time()

    with ThreadPoolExecutor() as executor:
        with pause_processes(site, f"node-{paused_node}"):
            assert api.post_batch(0, 0, first_batch).status == 200
            time.sleep(1.3)
            attempts = [executor.submit(api.post_batch, 0, len(first_batch), HEADERS[:1000])]
            time.sleep(0.2)
            retirement = executor.submit(api.request, "DELETE", "/v1/feeds/0")
            time.sleep(0.5)
            attempts.append(executor.submit(api.post_batch, 0, len(first_batch), HEADERS[:1000]))
            time.sleep(0.3)
        assert retirement.result().status == 200
        parameters = {"from": begin_time, "to": format_current_time(), "feeds": 0}
        answer = api.query(**parameters)
        statuses = {attempt.result().status for attempt in attempts}
    time.sleep(3)

    assert statuses in ({200}, {404})
    expected_count = len(first_batch) + 1000 * (statuses == {200})
    assert site.get_status()["feeds"][0]["next_sequence"] == expected_count
    assert answer["state"] != "sealed" or answer["valid_packets"] == expected_count

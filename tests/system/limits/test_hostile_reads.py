"""No client can stop ingest, lock out other clients, or take a node past memory_limit."""

import contextlib
import re
import socket
import time

import numpy as np
import pytest
from harness.hostile_clients import LISTING, LONG_RANKING, REPEATED_FEEDS, HostileClients
from harness.processes import is_sanitizer_build, wait_until
from harness.reference import make_headers

MEMORY_LIMIT_MIB = 192
WINDOW_COUNT = 24
PACKET_COUNT = WINDOW_COUNT << 17
EXPORT = "/v1/export?level=21&index=0"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", node_count=1)
    headers = make_headers(0, PACKET_COUNT, invalid_share=0)
    for seed, field in enumerate(["source", "destination"]):
        headers[field] = np.random.default_rng(seed).integers(0, 2**32, len(headers))
    cluster.api.send_headers(0, headers)
    cluster.api.query(level=21, index=0)
    return cluster


@pytest.fixture
def clients(cluster):
    host, port = cluster.api.addresses[0].split(":")
    clients = HostileClients(lambda: socket.create_connection((host, int(port)), timeout=60))
    with contextlib.closing(clients):
        yield clients


def read_metric(api, name):
    text = api.request("GET", "/metrics").body.decode()
    return float(re.search(rf"^trafmat_{name} (\S+)$", text, re.MULTILINE).group(1))


def check_service(api):
    """Batches, small and large answers and exports succeed, within the memory limit."""
    assert api.request_once("GET", "/healthz").status == 200
    assert api.post_batch(0, PACKET_COUNT, make_headers(1, 1 << 17, invalid_share=0)).status == 200
    assert api.query(level=17, index=WINDOW_COUNT)["valid_packets"] == 1 << 17
    assert len(api.query(level=17, index=1, top=10000)["top_sources"]) == 10000
    assert api.request("GET", "/v1/export?level=17&index=2").body.count(b"\n") == (1 << 17) + 1
    if not is_sanitizer_build():
        assert api.get_json("/v1/node")["peak_resident_bytes"] <= MEMORY_LIMIT_MIB << 20


@pytest.mark.parametrize("connection_count, request_count", [(1, 1000), (200, 5)])
def test_unread_responses(cluster, clients, connection_count, request_count):
    clients.pipeline_without_reading(LONG_RANKING, connection_count, request_count)
    check_service(cluster.api)


def test_unread_follow_responses_yield_their_memory_to_a_history(cluster, clients):
    headers = make_headers(0, PACKET_COUNT, invalid_share=0)
    headers["source"] = headers["destination"] = np.arange(PACKET_COUNT) % 128
    assert cluster.api.post_batch(0, PACKET_COUNT, headers).status == 200
    target = "/v1/follow?level=17&cursor=17&top=100"
    wait_until(lambda: len(cluster.api.request("GET", target).json["answers"]) > 40)

    # These responses fill the memory of the query service, but not that of the HTTP server.
    deadline = time.monotonic() + 50  # Any stalled connection is closed after 60 s.
    for _ in range(4):
        clients.hold_connections(1)
        for _ in range(8):
            with contextlib.suppress(OSError):
                clients.sockets[-1].sendall(clients.encode_request(target))
            time.sleep(0.04)
    time.sleep(1)
    history = "/v1/history?level=17&top=100&from=-400s&step=1s"
    while cluster.api.request_once("GET", history).status != 200:
        assert time.monotonic() < deadline


@pytest.mark.parametrize("sent_bytes", [0, 100_000])
def test_stalled_uploads(cluster, clients, sent_bytes):
    clients.stall_uploads(200, sent_bytes)
    check_service(cluster.api)


def test_idle_connections_yield_to_new_ones(cluster, clients):
    clients.hold_connections(600)
    check_service(cluster.api)
    wait_until(lambda: read_metric(cluster.api, "http_connections") <= 512)


def test_listings_and_repeated_feed_ranges(cluster, clients):
    expected = cluster.api.request("GET", LISTING).json["feeds"][0]["windows"]
    cluster.kill_node(0)
    cluster.restart_node(0)
    clients.repeat_requests(30, lambda: LISTING)
    clients.repeat_requests(2, lambda: REPEATED_FEEDS)
    assert cluster.api.request("GET", LISTING).json["feeds"][0]["windows"] == expected
    assert len(expected) == WINDOW_COUNT
    check_service(cluster.api)


def test_stalled_exports_do_not_refuse_another(cluster, clients):
    for export_count in range(1, 5):
        clients.pipeline_without_reading(EXPORT, 1, 1)
        clients.sockets[-1].settimeout(60)
        assert clients.sockets[-1].recv(12) == b"HTTP/1.1 200"
        assert read_metric(cluster.api, "exports") == export_count
    assert cluster.api.request_once("GET", "/v1/export?level=17&index=2").status == 200
    check_service(cluster.api)


def test_disconnect_cancels_queued_and_running_evaluations(cluster, clients):
    request_count = 16
    initial_count = read_metric(cluster.api, "query_evaluations_total")
    clients.hold_connections(1, b"".join(
        clients.encode_request(clients.make_costly_target("query", 21, "index=0"))
        for _ in range(request_count)))
    wait_until(lambda: read_metric(cluster.api, "node_queued_evaluations") > 0)
    clients.close()
    wait_until(lambda: read_metric(cluster.api, "node_queued_evaluations") == 0)
    wait_until(lambda: read_metric(cluster.api, "node_running_evaluations") == 0)
    assert read_metric(cluster.api, "query_evaluations_total") < initial_count + request_count


def make_long_poll(api):
    # A cursor from an earlier frontier would return the remaining windows without waiting.
    wait_until(lambda: api.query(level=17)["windows"][0]["index"] == WINDOW_COUNT - 1)
    cursor = api.get_json("/v1/follow", level=17)["cursor"]
    return f"/v1/follow?level=17&wait=30s&cursor={cursor}"


@pytest.mark.parametrize("request_count", [1, 16, 200])  # The server pauses its input at 16.
def test_disconnect_cancels_a_request_before_any_response(cluster, clients, request_count):
    clients.pipeline_without_reading(make_long_poll(cluster.api), 1, request_count)
    initial_metrics = cluster.api.request("GET", "/metrics").body
    clients.close()

    def count_refusals(metrics):
        return re.findall(rb'http_responses_total{code="503"} (\d+)', metrics)

    wait_until(lambda: count_refusals(cluster.api.request("GET", "/metrics").body)
               != count_refusals(initial_metrics))


def test_long_polls_cannot_hold_every_connection(cluster, clients):
    clients.pipeline_without_reading(make_long_poll(cluster.api), 600, 1)
    check_service(cluster.api)


def test_new_connection_among_long_polls_outlasts_the_next_one(cluster, clients):
    clients.pipeline_without_reading(make_long_poll(cluster.api), 600, 1)
    request = clients.encode_request("/healthz")
    for _ in range(2):  # Each response shows that the earlier connections have been accepted.
        assert cluster.api.request_once("GET", "/healthz").status == 200
    with clients.open_socket() as first:
        clients.pipeline_without_reading(make_long_poll(cluster.api), 20, 1)
        first.sendall(request)
        assert first.makefile("rb").readline() == b"HTTP/1.1 200 OK\r\n"


def test_half_closed_client_still_gets_a_costly_answer(cluster, clients):
    with clients.open_socket() as connection:
        target = clients.make_costly_target("query", 21, "at=now")
        connection.sendall(clients.encode_request(target))
        connection.shutdown(socket.SHUT_WR)
        assert connection.makefile("rb").read().startswith(b"HTTP/1.1 200 OK\r\n")


def test_half_closed_client_gets_every_pipelined_answer(cluster, clients):
    with clients.open_socket() as connection:
        target = make_long_poll(cluster.api).replace("wait=30s", "wait=500ms")
        connection.sendall(clients.encode_request(target) * 20)
        connection.shutdown(socket.SHUT_WR)
        assert connection.makefile("rb").read().count(b"HTTP/1.1 200 OK\r\n") == 20

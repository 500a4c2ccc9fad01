"""Requests and connections, with or without a token, end no node and stay within its limits."""

import contextlib
import os
import resource
import signal
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import BINARY, is_sanitizer_build, wait_until

MEMORY_LIMIT_MIB = 192
APPEND_FRAME_METHOD_ID = 0xA0A6F4AE  # XXH32 of ingest.append_frame
CHUNKED_HEAD = b"GET /healthz HTTP/1.1\r\nTransfer-Encoding: chunked\r\n"


def start_small_cluster(start_cluster, **options):
    return start_cluster("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", **options)


@pytest.fixture
def cluster(start_cluster):
    return start_small_cluster(start_cluster, node_count=1)


def connect(cluster, name="http_address"):
    host, port = cluster.nodes[0][name].split(":")
    return socket.create_connection((host, int(port)), timeout=120)


def read_status(cluster, request):
    with connect(cluster) as connection:
        connection.sendall(request)
        return int(connection.makefile("rb").readline().split()[1])


def check_peak_memory(cluster):
    cluster.api.addresses = cluster.api.addresses[:1]
    peak_bytes = cluster.api.get_json("/v1/node")["peak_resident_bytes"]
    assert peak_bytes <= MEMORY_LIMIT_MIB << 20 or is_sanitizer_build()


def test_trailers_are_discarded(cluster):
    for trailer, status in [(b"X: " + b"a" * 70_000, 200), (b"a" * 70_000 + b": b", 200),
                            (b"a:\r\n" * 20_000 + b"b:", 200), (b"X: " + b"a" * 200_000, 413)]:
        assert read_status(cluster, CHUNKED_HEAD + b"\r\n0\r\n" + trailer + b"\r\n\r\n") == status


def test_fields_and_parameters_are_bounded(cluster):
    for target, fields, status in [
        (b"", b"a:\r\n" * 128, 200),
        (b"", b"a:\r\n" * 129, 413),
        (b"?a=" + b"b" * 40_000, b"a: " + b"b" * 40_000 + b"\r\n", 413),
        (b"?" + b"&".join(b"p%d" % index for index in range(65)), b"", 400),
    ]:
        request = b"GET /healthz" + target + b" HTTP/1.1\r\n" + fields + b"\r\n"
        assert read_status(cluster, request) == status


def test_unread_error_responses_are_bounded(cluster):
    def send_requests(connection):
        connection.settimeout(3)
        with contextlib.suppress(TimeoutError):
            for _ in range(1024):
                connection.sendall(b"X" * 60_000 + b" / HTTP/1.1\r\n\r\n")

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(6) as pool:
        list(pool.map(send_requests, [stack.enter_context(connect(cluster)) for _ in range(6)]))
        check_peak_memory(cluster)


@pytest.mark.parametrize("method_id", [1, APPEND_FRAME_METHOD_ID])
def test_large_rpc_messages_of_a_token_are_not_allocated(cluster, method_id):
    token = cluster.read_token("operator").encode()
    with contextlib.ExitStack() as stack:
        for call_id in range(2):
            connection = stack.enter_context(connect(cluster, "rpc_address"))
            connection.sendall(b"TMRP" + struct.pack("<BBHQ", 4, 2, len(token), 0) + token)
            reply = struct.pack("<QIBBHIIB", 0, 0, 0, 0, 0, 1, 0, 4)  # States the feature version.
            assert connection.recv(len(reply), socket.MSG_WAITALL) == reply
            connection.sendall(struct.pack("<QIBBHII", call_id, method_id, 0, 0, 0, 250 << 20, 0))
            for _ in range(249):
                connection.sendall(bytes(1 << 20))
        connection.sendall(bytes(1 << 20))
        assert connection.recv(24, socket.MSG_WAITALL)[12] != 0, "expected an error code"
        check_peak_memory(cluster)


@pytest.mark.parametrize("address_name", ["http_address", "rpc_address"])
def test_idle_connections_leave_descriptors_for_storage(cluster, address_name):
    descriptor_limit = 512
    cluster.kill_node(0)
    node = cluster.restarted_nodes[0] = subprocess.Popen(
        [BINARY, "node", "--config", cluster.nodes[0]["config_path"]],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit,) * 2))
    assert cluster.api.request("GET", "/v1/ready").status == 200
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(connect(cluster, address_name)) for _ in range(600)]
        # The oldest are closed long before any idle timeout.
        connections[0].settimeout(8)
        assert connections[0].recv(1) == b""
        wait_until(lambda: len(os.listdir(f"/proc/{node.pid}/fd")) < descriptor_limit // 2)


def test_pipelined_batches_of_many_connections_are_bounded(start_cluster):
    feed_count, batch_count = 64, 1024
    cluster = start_small_cluster(start_cluster, feed_count=feed_count)

    def send_batches(feed):
        with connect(cluster) as connection, contextlib.suppress(OSError):
            connection.settimeout(1.5)
            connection.sendall(b"".join(
                b"POST /v1/feeds/%d/batches?first_sequence=%d HTTP/1.1\r\n"
                b"Content-Length: 900\r\n\r\n%s" % (feed, index * 100, bytes(900))
                for index in range(batch_count)))
            connection.recv(1)

    for node in cluster.nodes[1:]:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(feed_count) as pool:
            list(pool.map(send_batches, range(feed_count)))
    finally:
        for node in cluster.nodes[1:]:
            os.kill(node["pid"], signal.SIGCONT)
    check_peak_memory(cluster)

import http.server
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import trafmat
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.reference import check_answer, make_headers
from trafmat.errors import parse_error_response

HEADERS = make_headers(1, 140_000)


class TruncatingHandler(http.server.BaseHTTPRequestHandler):
    """Forwards every request, and truncates the responses that `server.truncations` selects."""

    protocol_version = "HTTP/1.1"

    def forward_request(self):
        request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        response = self.server.api.request(self.command, self.path, request_body)
        self.close_connection = bool(self.server.truncations and self.server.truncations.pop(0))
        self.send_response(response.status)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        body = response.body[:len(response.body) // 2] if self.close_connection else response.body
        final_chunk = b"" if self.close_connection else b"0\r\n\r\n"
        self.wfile.write(b"%x\r\n%s\r\n%s" % (len(body), body, final_chunk))

    do_GET = do_POST = forward_request


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1)


@pytest.fixture
def proxy(cluster):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), TruncatingHandler) as proxy:
        proxy.api, proxy.url = cluster.api, f"http://127.0.0.1:{proxy.server_port}"
        threading.Thread(target=proxy.serve_forever).start()
        yield proxy
        proxy.shutdown()


def check_feed(cluster):
    assert cluster.api.get_status()["feeds"][0]["next_sequence"] == len(HEADERS)
    check_answer(cluster.api.query(level=17, index=0), cluster.key, {0: HEADERS})


def test_lost_acknowledgements_and_a_restarted_sender_count_once(cluster, proxy):
    proxy.truncations = [True, False, True, True, False, True]
    client = trafmat.Client(proxy.url)
    for header_count in (90_000, len(HEADERS)):
        sender = client.create_sender(feed=0, first_sequence=0, batch_size=30_000)
        sender.send_headers(HEADERS[:header_count])
        assert (sender.next_sequence, sender.pending_count) == (header_count, 0)
    check_feed(cluster)

    for first_sequence, code in [(0, "conflict"), (1, "overlap"), (200_000, "gap")]:
        sender = client.create_sender(feed=0, first_sequence=first_sequence, batch_size=30_000)
        with pytest.raises(trafmat.BatchRefusedError) as refusal:
            sender.send_headers(HEADERS[::-1])
        assert (refusal.value.code, refusal.value.next_sequence) == (code, len(HEADERS))
        assert sender.next_sequence == first_sequence


def test_sender_keeps_unacknowledged_headers_after_a_failure(cluster, proxy):
    proxy.truncations = [False, True]
    client = trafmat.Client(proxy.url, retry_timeout=0)
    sender = client.create_sender(feed=0, first_sequence=0, batch_size=30_000)
    reused_buffer = HEADERS.copy()
    with pytest.raises(trafmat.UnavailableError):
        sender.send_headers(reused_buffer)
    assert sender.next_sequence + sender.pending_count == len(HEADERS)
    reused_buffer["source"] = 7
    with pytest.raises(RuntimeError, match="retry_pending"):
        sender.send_headers(reused_buffer)
    sender.retry_pending()
    check_feed(cluster)


def test_truncated_export_is_repeated_or_leaves_the_file_unchanged(cluster, proxy, tmp_path):
    cluster.api.send_headers(0, HEADERS)
    path = tmp_path / "links.csv"
    path.write_text("previous")
    proxy.truncations = [True, True, False, True]
    with pytest.raises(trafmat.UnavailableError):
        trafmat.Client(proxy.url, retry_timeout=0).export_file(path, level=17, index=0)
    assert (list(tmp_path.glob("links*")), path.read_text()) == ([path], "previous")

    client = trafmat.Client(proxy.url)
    client.export_file(path, level=17, index=0)
    assert path.read_bytes() == cluster.api.request("GET", "/v1/export?level=17&index=0").body
    assert client.read_links(level=17, index=0).packets.sum() == 1 << 17
    assert proxy.truncations == []


def test_sender_fails_over_from_each_paused_node(start_cluster):
    cluster = start_cluster()
    client = trafmat.Client.from_cluster_file(
        cluster.cluster_file, response_timeout=3, retry_timeout=TIMEOUT_SECONDS)
    sender = client.create_sender(feed=0, first_sequence=0, batch_size=10_000)
    for node, headers in zip(cluster.nodes, np.array_split(HEADERS, 3)):
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            sender.send_headers(headers)
        finally:
            os.kill(node["pid"], signal.SIGCONT)
        wait_until(lambda: cluster.api.get_status()["healthy"])
    check_feed(cluster)


def test_query_leaves_a_paused_node_without_waiting_for_response_timeout(start_cluster):
    cluster = start_cluster()
    cluster.api.send_headers(0, HEADERS)
    client = trafmat.Client.from_cluster_file(
        cluster.cluster_file, response_timeout=100 * TIMEOUT_SECONDS, retry_timeout=TIMEOUT_SECONDS)
    for node in cluster.nodes:
        with ThreadPoolExecutor() as executor:
            os.kill(node["pid"], signal.SIGSTOP)
            try:
                future = executor.submit(client.query_cut, level=17, index=0)
                answer = future.result(TIMEOUT_SECONDS)
            finally:
                os.kill(node["pid"], signal.SIGCONT)
        assert answer["valid_packets"] == 1 << 17
        wait_until(lambda: cluster.api.get_status()["healthy"])


def test_make_headers_converts_addresses_and_refuses_lossy_values():
    headers = trafmat.make_headers("1.2.3.4", [0, 2**32 - 1], [0, 2])
    assert headers.tolist() == [(0x01020304, 0, 0), (0x01020304, 2**32 - 1, 2)]
    for sources in ([-1], [2**32], [1.5], ["192.0.2.1/24"], [None]):
        with pytest.raises(ValueError, match="sources") as error:
            trafmat.make_headers(sources, 0)
        assert "192.0.2.1" not in str(error.value)


def test_sender_refuses_invalid_arguments(cluster):
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    with pytest.raises(ValueError, match="batch_size=0"):
        client.create_sender(feed=0, first_sequence=0, batch_size=0)
    with pytest.raises(ValueError, match="HEADER_DTYPE"):
        client.create_sender(feed=0, first_sequence=0).send_headers(np.arange(9))


def test_expired_batch_is_a_refusal_and_an_expired_window_is_not():
    error = parse_error_response(410, b'{"error": "expired", "message": "", "next_sequence": 7}')
    assert isinstance(error, trafmat.BatchRefusedError)
    assert (error.code, error.next_sequence) == ("expired", 7)
    error = parse_error_response(410, b'{"error": "expired", "message": ""}')
    assert isinstance(error, trafmat.ExpiredError)

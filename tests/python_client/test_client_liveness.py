"""The client leaves a node that stops in any phase of a request."""

import http.server
import io
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import urllib3
from harness.processes import TIMEOUT_SECONDS
from trafmat import liveness, transport

LONG_TIMEOUT_SECONDS = 2 * TIMEOUT_SECONDS


class CountingHandler(http.server.BaseHTTPRequestHandler):
    """Answers with the size of the request's body."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = b"%d" % len(self.rfile.read(int(self.headers["Content-Length"])))
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


class DelayedHandler(CountingHandler):
    """Accepts at once and answers late, like a local port forward to a distant node."""

    def do_GET(self):
        time.sleep(0.8)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    def do_POST(self):
        time.sleep(1)
        super().do_POST()


@pytest.fixture
def running_url(request):
    handler = getattr(request, "param", CountingHandler)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("scheme, byte_count, partial_response", [
    pytest.param("https", 1, b"", id="handshake"),
    pytest.param("http", 64 << 20, b"", id="upload"),
    pytest.param("http", 1, b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n1", id="download"),
])
def test_client_leaves_a_paused_node(running_url, monkeypatch, scheme, byte_count,
                                     partial_response):
    monkeypatch.setattr(transport, "CONNECT_TIMEOUT_SECONDS", LONG_TIMEOUT_SECONDS)
    # The kernel of a paused node still accepts connections.
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as listener:
        paused_url = f"{scheme}://127.0.0.1:{listener.getsockname()[1]}"
        client = transport.Transport([paused_url, running_url], None, None, LONG_TIMEOUT_SECONDS,
                                     TIMEOUT_SECONDS)
        client._node_index = 0
        future = executor.submit(client.request_json, "/v1/test", {}, bytes(byte_count))
        with listener.accept()[0] as connection:
            connection.sendall(partial_response)
            assert future.result(TIMEOUT_SECONDS) == byte_count


@pytest.mark.parametrize("running_url", [DelayedHandler], indirect=True)
def test_fast_handshake_keeps_the_timeout_of_slow_probes(running_url):
    urls = [running_url, running_url.replace("127.0.0.1", "localhost")]
    client = transport.Transport(urls, None, None, LONG_TIMEOUT_SECONDS, TIMEOUT_SECONDS)

    assert client.request_json("/v1/test", {}, bytes(1)) == 1


def test_time_of_a_download_is_not_part_of_retry_timeout(running_url, monkeypatch):
    clock = SimpleNamespace(now=1000.0, monotonic=lambda: clock.now, sleep=lambda seconds: None)
    monkeypatch.setattr(transport, "time", clock)
    failure_seconds = [0, 70]

    def read_body(response):
        if not failure_seconds:
            return response.read()
        clock.now += failure_seconds.pop(0)
        raise urllib3.exceptions.ProtocolError("the connection has stalled")

    client = transport.Transport([running_url], None, None, LONG_TIMEOUT_SECONDS, 60)

    assert client.send_request("/v1/test", {}, bytes(3), read_body) == b"3"
    failure_seconds.extend([45] * 10)
    with pytest.raises(transport.UnavailableError):
        client.send_request("/v1/test", {}, bytes(3), read_body)
    assert len(failure_seconds) == 6


def test_stalled_response_is_awaited_for_as_long_as_it_has_been_arriving(monkeypatch):
    class Socket:
        """Each 0.1 s of the first 10 s has a byte, and the last one follows 3 s later."""

        now = 1000.0
        timeout = 45
        arrival_times = [1000 + 0.1 * index for index in range(100)] + [1013]

        def gettimeout(self):
            return self.timeout

        def settimeout(self, timeout):
            self.timeout = timeout

        def receive_byte(self):
            self.now = min(self.now + self.timeout, self.arrival_times[0])
            if self.now < self.arrival_times[0]:
                raise TimeoutError
            self.arrival_times.pop(0)
            return 1

    connection = Socket()
    monkeypatch.setattr(liveness, "time", SimpleNamespace(monotonic=lambda: connection.now))
    monitor = liveness.LivenessMonitor(None)
    monkeypatch.setattr(monitor, "_probe_node", lambda url: False)
    reader = liveness._MonitoredReader(io.BytesIO(), lambda buffer, *options: monitor.run_operation(
        "", connection, connection.receive_byte, *options))

    assert [reader.readinto(None) for _ in range(101)] == [1] * 101
    connection.arrival_times.append(connection.now + 44)
    with pytest.raises(ConnectionError):
        reader.readinto(None)

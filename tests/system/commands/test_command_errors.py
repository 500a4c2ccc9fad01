"""The errors of commands, and input that is no error."""

import json
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.processes import run_trafmat


class RefusingHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = b'{"error": "unavailable", "message": "etcd has no quorum"}'
        self.send_response(503)
        self.send_header("Retry-After", "60")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_refusal_is_reported_instead_of_an_unreachable_node(start_cluster, tmp_path):
    description = json.loads(start_cluster(node_count=1).cluster_file.read_text())
    server = ThreadingHTTPServer(("127.0.0.1", 0), RefusingHandler)
    with server, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        description["nodes"] = [
            description["nodes"][0] | {"id": node, "http_address": f"127.0.0.1:{port}"}
            for node, port in enumerate([server.server_port, closed.getsockname()[1]])]
        path = tmp_path / "failing.json"
        path.write_text(json.dumps(description))
        result = run_trafmat("status", "--cluster", path, "--timeout", "5s", check=False)
        server.shutdown()

    assert "etcd has no quorum" in result.stderr


def test_unknown_subcommand_is_named():
    result = run_trafmat("qeury", "--level", 20, check=False)
    assert result.returncode != 0
    assert "unknown subcommand 'qeury'" in result.stderr


def test_lists_may_end_with_a_comma(start_cluster):
    cluster = start_cluster("--feed-names", "ams,fra,", node_count=1)
    answer = cluster.api.query(level=17, index="open", feeds="fra, ", sources="10.0.0.0/8,")
    assert [window["feed"] for window in answer["windows"]] == [1]


def test_command_keeps_a_slow_body_although_its_probes_time_out(tmp_path):
    """A probe waits behind the body in the queue of a slow link."""
    is_sending = threading.Event()
    has_finished = threading.Event()

    class SlowHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            if is_sending.is_set():
                has_finished.wait()
                return
            padding_count = 0 if self.path == "/healthz" else 80
            body = b'{"label_tables": []}'
            self.send_response(200)
            self.send_header("Content-Length", str(padding_count + len(body)))
            self.end_headers()
            for _ in range(padding_count):
                is_sending.set()
                self.wfile.write(b" ")
                has_finished.wait(0.1)
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), SlowHandler) as server:
        path = tmp_path / "cluster.json"
        path.write_text(json.dumps(
            {"nodes": [{"id": 0, "http_address": f"127.0.0.1:{server.server_port}"}]}))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            result = run_trafmat("admin", "--cluster", path, "list-labels", check=False)
        finally:
            has_finished.set()
            server.shutdown()
    assert result.returncode == 0, result.stderr


def test_command_continues_a_slow_upload_although_its_probes_time_out(tmp_path):
    upload_sizes = []
    has_finished = threading.Event()

    class SlowHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def send_body(self, status, body):
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            if upload_sizes:
                has_finished.wait()
            else:
                self.send_body(200, b'{"etag": "0"}')

        def do_PUT(self):
            for _ in range(128):
                upload_sizes.append(len(self.rfile.read(1 << 16)))
                has_finished.wait(0.1)
            self.send_body(400, b'{"error": "invalid_argument", "message": "upload has ended"}')

    (tmp_path / "table.csv").write_bytes(b"#" * (128 << 16))
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowHandler) as server:
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        path = tmp_path / "cluster.json"
        path.write_text(json.dumps(
            {"nodes": [{"id": 0, "http_address": f"127.0.0.1:{server.server_port}"}]}))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            result = run_trafmat("admin", "--cluster", path, "set-labels", "members",
                                 tmp_path / "table.csv", check=False)
        finally:
            has_finished.set()
            server.shutdown()
    assert "upload has ended" in result.stderr


def test_command_leaves_a_node_that_pauses_within_a_body(tmp_path):
    paused_servers = []
    has_finished = threading.Event()

    class PausingHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            body = b'{"label_tables": []}'
            if self.server not in paused_servers:
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                if self.path != "/healthz" and not paused_servers:
                    paused_servers.append(self.server)
                self.wfile.write(body[:1] if self.server in paused_servers else body)
            if self.server in paused_servers:
                has_finished.wait()

    servers = [ThreadingHTTPServer(("127.0.0.1", 0), PausingHandler) for _ in range(2)]
    path = tmp_path / "cluster.json"
    path.write_text(json.dumps({"nodes": [
        {"id": node, "http_address": f"127.0.0.1:{server.server_port}"}
        for node, server in enumerate(servers)]}))
    for server in servers:
        threading.Thread(target=server.serve_forever, daemon=True).start()
    try:  # Without probes, the body's timeout of 90 s exceeds that of the retries.
        run_trafmat("admin", "--cluster", path, "list-labels")
    finally:
        has_finished.set()
        for server in servers:
            server.shutdown()
            server.server_close()
    assert len(paused_servers) == 1

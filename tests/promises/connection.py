"""HTTPS connections to the nodes of a site, which is the output directory of `trafmat init`."""

import http.client
import json
import socket
import ssl
from dataclasses import dataclass

RESPONSE_TIMEOUT_SECONDS = 35
CONNECT_TIMEOUT_SECONDS = 2


class Site:
    def __init__(self, directory):
        self.directory = directory
        nodes = json.loads((directory / "client" / "cluster.json").read_text())["nodes"]
        self.addresses = {node["id"]: node["http_address"] for node in nodes}
        self.nodes = sorted(self.addresses)
        self.tls_context = ssl.create_default_context(cafile=directory / "client" / "ca.pem")

    def get_token_path(self, credential):
        return self.directory / "tokens" / f"{credential}.token"


@dataclass
class Response:
    status: int  # 0 if no complete response arrived; body is then the client's error.
    body: str
    retry_after: bool = False


class Connection:
    """A keep-alive connection with pipelining, which http.client lacks. Never retries."""

    def __init__(self, site, node, credential, timeout=RESPONSE_TIMEOUT_SECONDS):
        self.site = site
        self.node = node
        self.token = site.get_token_path(credential).read_text().strip()
        self.timeout = timeout
        self.socket = None

    def open_socket(self):
        host, port = self.site.addresses[self.node].rsplit(":", 1)
        plain = socket.create_connection((host, port), CONNECT_TIMEOUT_SECONDS)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = self.site.tls_context.wrap_socket(plain, server_hostname=host)
        self.socket.settimeout(self.timeout)
        self.reader = self.socket.makefile("rb")

    def close(self):
        if self.socket:
            self.reader.close()
            self.socket.close()
            self.socket = None

    def send_request(self, target, body):
        self.socket.sendall((
            f"{'POST' if body else 'GET'} {target} HTTP/1.1\r\n"
            f"Host: {self.site.addresses[self.node]}\r\n"
            f"Authorization: Bearer {self.token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n").encode() + body)

    def read_response(self):
        status_line = self.reader.readline()
        headers = http.client.parse_headers(self.reader)
        length = int(headers.get("Content-Length") or 0)
        body = self.reader.read(length)
        if not body or len(body) < length:
            raise ConnectionError("the connection closed before the end of the response")
        return Response(int(status_line.split()[1]), body.decode(), "Retry-After" in headers)

    def exchange_requests(self, requests):
        """Sends every (target, body), then yields one Response for each as it arrives."""
        response_count = 0
        try:
            if not self.socket:
                self.open_socket()
            for target, body in requests:
                self.send_request(target, body)
            for _ in requests:
                yield self.read_response()
                response_count += 1
        except OSError as error:
            self.close()
            yield from [Response(0, repr(error))] * (len(requests) - response_count)

    def get_response(self, target):
        return next(self.exchange_requests([(target, b"")]))

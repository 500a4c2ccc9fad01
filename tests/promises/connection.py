"""HTTPS connections to the nodes of a site, which is the output directory of `trafmat init`."""

import http.client
import io
import json
import socket
import ssl
from dataclasses import dataclass

from promises.exports import SIGNATURE, summarize_export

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

    def read_token(self, credential):
        return self.get_token_path(credential).read_text().strip()


@dataclass
class Response:
    status: int  # 0 if no complete response arrived; body is then the client's error.
    body: bytes
    retry_after: bool = False

    def is_retryable(self):
        return self.status in (0, 429, 503)

    def get_event_fields(self):
        is_export = self.body.startswith(SIGNATURE)
        body = json.dumps(summarize_export(self.body)) if is_export else self.body.decode()
        return {"status": self.status, "body": body, "retry_after": self.retry_after}


class SharedReader(io.BufferedReader):
    """Stands in for the socket of successive HTTPResponses, each of which closes its reader."""

    def makefile(self, mode):
        return self

    def close(self):
        pass


class Connection:
    """A keep-alive connection with pipelining, which http.client lacks. Never retries."""

    def __init__(self, site, node, token, timeout=RESPONSE_TIMEOUT_SECONDS):
        self.site = site
        self.node = node
        self.token = token
        self.timeout = timeout
        self.socket = None

    def open_socket(self):
        host, port = self.site.addresses[self.node].rsplit(":", 1)
        plain = socket.create_connection((host, port), CONNECT_TIMEOUT_SECONDS)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = self.site.tls_context.wrap_socket(plain, server_hostname=host)
        self.socket.settimeout(self.timeout)
        self.reader = SharedReader(self.socket.makefile("rb", buffering=0))

    def close(self):
        if self.socket:
            self.reader.raw.close()
            self.socket.close()
            self.socket = None

    def encode_request(self, method, target, body, headers=None):
        extra_lines = "".join(f"{name}: {value}\r\n" for name, value in (headers or {}).items())
        return (
            f"{method} {target} HTTP/1.1\r\n"
            f"Host: {self.site.addresses[self.node]}\r\n"
            f"Authorization: Bearer {self.token}\r\n{extra_lines}"
            f"Content-Length: {len(body)}\r\n\r\n").encode() + body

    def read_response(self):
        with http.client.HTTPResponse(self.reader) as response:
            response.begin()
            if response.length is None and not response.chunked:
                raise ConnectionError("the connection closed before the end of the headers")
            return Response(response.status, response.read(), "Retry-After" in response.headers)

    def exchange_requests(self, requests):
        """Sends every (method, target, body), then yields one Response for each as it arrives."""
        response_count = 0
        try:
            if not self.socket:
                self.open_socket()
            self.socket.sendall(b"".join(self.encode_request(*request) for request in requests))
            for _ in requests:
                yield self.read_response()
                response_count += 1
        except (OSError, http.client.HTTPException) as error:
            self.close()
            yield from [Response(0, repr(error).encode())] * (len(requests) - response_count)

    def get_response(self, target, method="GET", body=b"", headers=None):
        return next(self.exchange_requests([(method, target, body, headers)]))

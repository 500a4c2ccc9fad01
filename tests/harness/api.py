import contextlib
import http.client
import json
import random
import time
from dataclasses import dataclass
from urllib.parse import urlencode

from harness.processes import TIMEOUT_SECONDS


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)


class Api:
    """Calls the HTTP API of randomly selected nodes."""

    def __init__(self, addresses, token=None, tls_context=None):
        self.addresses = addresses
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        self.tls_context = tls_context
        self.random = random.Random(1)

    def open_connection(self):
        address = self.random.choice(self.addresses)
        if self.tls_context:
            return http.client.HTTPSConnection(address, timeout=90, context=self.tls_context)
        return http.client.HTTPConnection(address, timeout=90)

    def request_once(self, method, target, body=None, headers=None):
        with contextlib.closing(self.open_connection()) as connection:
            connection.request(method, target, body, self.headers | (headers or {}))
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())

    def request(self, method, target, body=None):
        """Retries after connection errors, 429 and 503."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                outcome = self.request_once(method, target, body)
                if outcome.status not in (429, 503):
                    return outcome
            except (OSError, http.client.HTTPException) as error:
                outcome = error
            assert time.monotonic() < deadline, f"{method} {target}: {outcome}"
            time.sleep(0.05)

    def get_json(self, path, **parameters):
        response = self.request("GET", f"{path}?{urlencode(parameters)}")
        assert response.status == 200, response.body
        return response.json

    def query(self, **parameters):
        return self.get_json("/v1/query", **parameters)

    def get_status(self):
        return self.get_json("/v1/status")

    def post_batch(self, feed, first_sequence, headers):
        target = f"/v1/feeds/{feed}/batches?first_sequence={first_sequence}"
        return self.request("POST", target, headers.tobytes())

    def send_headers(self, feed, headers, begin=0, end=None, batch_size=100_003):
        headers = headers[:end]
        for sequence in range(begin, len(headers), batch_size):
            response = self.post_batch(feed, sequence, headers[sequence:sequence + batch_size])
            assert response.status == 200, response.body

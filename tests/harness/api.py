import contextlib
import http.client
import json
import random
import secrets
import time
from dataclasses import dataclass
from urllib.parse import urlencode

from harness.processes import TIMEOUT_SECONDS


def is_admin_change(method, target):
    return (method in ("PUT", "DELETE") and not target.startswith("/v1/jobs/")) or (
        method == "POST" and target.startswith("/v1/credentials/"))


def make_admin_headers(etag):
    """Returns the headers of one new admin change. `etag` is that of GET /v1/admin."""
    return {"If-Match": f'"{etag}"', "Idempotency-Key": secrets.token_hex(16)}


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes
    is_repeat: bool = False  # Whether an earlier attempt of Api.request may have been applied.

    @property
    def json(self):
        return json.loads(self.body)

    def check_appended(self, next_sequence):
        """Only an earlier attempt of the same request may have appended the batch."""
        assert self.json == {"next_sequence": next_sequence,
                             "duplicate": self.is_repeat and self.json.get("duplicate")}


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

    def send_request(self, connection, method, target, body=None, headers=None):
        connection.request(method, target, body, self.headers | (headers or {}))
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())

    def request_once(self, method, target, body=None, headers=None):
        """Without `headers`, an admin change gets those of a new request at the current ETag."""
        with contextlib.closing(self.open_connection()) as connection:
            if headers is None and is_admin_change(method, target):
                state = self.send_request(connection, "GET", "/v1/admin")
                if state.status in (429, 503):
                    return state
                if state.status == 200:  # Otherwise the change gets its own 401 or 403.
                    headers = make_admin_headers(state.json["etag"])
            return self.send_request(connection, method, target, body, headers)

    def get_admin_headers(self):
        return make_admin_headers(self.get_json("/v1/admin")["etag"])

    def request(self, method, target, body=None, headers=None):
        """Retries after connection errors, 429 and 503, and without `headers` after 412."""
        retried_statuses = (429, 503, 412) if headers is None else (429, 503)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        is_repeat = False
        while True:
            try:
                outcome = self.request_once(method, target, body, headers)
                if outcome.status not in retried_statuses:
                    outcome.is_repeat = is_repeat
                    return outcome
                is_repeat |= outcome.status == 503
            except (OSError, http.client.HTTPException) as error:
                outcome, is_repeat = error, True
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

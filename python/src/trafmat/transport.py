"""HTTP requests that fail over between the nodes of a cluster."""

import contextlib
import functools
import ipaddress
import json
import math
import os
import random
import re
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar
from urllib.parse import urljoin, urlsplit

import urllib3

from .errors import TrafmatError, UnavailableError, parse_error_response
from .liveness import LivenessMonitor
from .parameters import encode_parameters
from .progress import ProgressCallback

T = TypeVar("T")

CONNECT_TIMEOUT_SECONDS = 5
CANCEL_TIMEOUT_SECONDS = 1
MIN_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 1.0
MAX_IDLE_CONNECTIONS = 16


def _is_certificate_error(error: Exception) -> bool:
    return isinstance(error, urllib3.exceptions.SSLError) and any(
        # urllib3 reports a host name mismatch with its own subclass of ValueError.
        isinstance(cause, (ssl.SSLCertVerificationError, ValueError)) for cause in error.args)


def _is_loopback_url(url: str) -> bool:
    host = urlsplit(url).hostname or ""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class Transport:
    """Uses one node until it fails, then the next. Requests must be idempotent.

    Threads and forked processes can share it.
    """

    def __init__(self, urls: Sequence[str], token: str | None, ca_file: str | None,
                 response_timeout: float, retry_timeout: float,
                 progress: ProgressCallback | None = None) -> None:
        if not urls or not all(re.fullmatch(r"https?://[^/]+/?", url) for url in urls):
            raise ValueError(f"urls={urls} must be of the form http[s]://HOST:PORT")
        for url in urls:
            if url.startswith("http:") and not _is_loopback_url(url):
                raise ValueError(f"url={url} is not a loopback address, so it requires https")
        if token is not None and not re.fullmatch(r"[!-~]+", token):
            raise ValueError("token must consist of printable ASCII characters")
        self._urls = [url.rstrip("/") for url in urls]
        self._node_index = random.SystemRandom().randrange(len(urls))
        self._retry_timeout = retry_timeout
        self._progress = progress
        self._create_plain_pool = functools.partial(
            urllib3.PoolManager,
            headers={"Prefer": "respond-async",
                     **({"Authorization": f"Bearer {token}"} if token else {})},
            ca_certs=ca_file,
            maxsize=MAX_IDLE_CONNECTIONS,
            retries=False,
            timeout=urllib3.Timeout(connect=CONNECT_TIMEOUT_SECONDS, read=response_timeout),
        )
        self._process_pool = os.getpid(), self._create_pool()

    def close(self) -> None:
        self._get_pool().clear()

    def request_json(self, path: str, parameters: Mapping[str, object],
                     body: bytes | None = None) -> Any:
        return self.send_request(path, parameters, body, json.load)

    def send_request(self, path: str, parameters: Mapping[str, object], body: bytes | None,
                     read_body: Callable[[Any], T]) -> T:
        """Sends GET, or POST if there is a `body`, and returns the result of `read_body`.

        `read_body` gets the urllib3 response, and must read it to the end. If the response is
        truncated, it is called again with the response to a new request.
        """
        query_string = encode_parameters(parameters)
        target = f"{path}?{query_string}" if query_string else path
        deadline: float | None = None
        backoff_seconds = MIN_BACKOFF_SECONDS
        node_count = len(self._urls)
        ready_times = [0.0] * node_count  # When each node may be called again.
        failure: TrafmatError | None = None
        node_index = self._node_index
        max_body_seconds = 0.0  # The longest download does not count toward the deadline.

        def read_and_time_body(response: Any) -> T:
            nonlocal max_body_seconds
            start_time = time.monotonic()
            try:
                return read_body(response)
            finally:
                if deadline is not None:
                    max_body_seconds = max(max_body_seconds, time.monotonic() - start_time)

        while True:
            url = self._urls[node_index]
            try:
                return self._call_node(url + target, body, read_and_time_body)
            except UnavailableError as error:
                failure = error
                ready_times[node_index] = time.monotonic() + error.retry_after
            except urllib3.exceptions.HTTPError as error:
                if _is_certificate_error(error):
                    ready_times[node_index] = math.inf
                    failure = failure or TrafmatError(
                        f"the certificate of {url} is invalid: {error}")
                else:
                    failure = UnavailableError(f"no complete response from {url}: {error}")
                failure.__cause__ = failure.__cause__ or error
            now = time.monotonic()
            deadline = deadline or now + self._retry_timeout
            successors = [(node_index + step + 1) % node_count for step in range(node_count)]
            node_index = min(successors, key=lambda index: max(ready_times[index], now))
            self._node_index = node_index
            if max(ready_times[node_index], now) >= deadline + max_body_seconds:
                raise failure
            time.sleep(max(backoff_seconds, ready_times[node_index] - now))
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

    def _create_pool(self) -> urllib3.PoolManager:
        pool = self._create_plain_pool()
        if len(self._urls) > 1 and self._retry_timeout > 0:
            LivenessMonitor(self._create_plain_pool()).monitor_pool(pool)
        return pool

    def _get_pool(self) -> urllib3.PoolManager:
        """Processes that shared a connection after fork() would read each other's responses."""
        process_id, pool = self._process_pool
        if process_id != os.getpid():
            pool = self._create_pool()
            self._process_pool = os.getpid(), pool
        return pool

    def _open_response(self, url: str, body: bytes | None = None) -> Any:
        return self._get_pool().urlopen(
            "GET" if body is None else "POST", url, body=body, redirect=False,
            preload_content=False, enforce_content_length=True)

    def _wait_for_job(self, url: str, response: Any) -> Any:
        """Polls the job of a 202 `response` until its result. Any exception cancels the job."""
        job_url = None
        packet_count = 0
        try:
            while response.status == 202:
                job = json.load(response)
                job_url = urljoin(url, f"/v1/jobs/{job['job']}")
                packet_count = job["valid_packets"]
                response.release_conn()
                if self._progress:
                    self._progress(min(job["loaded_packets"], packet_count - 1), packet_count)
                response = self._open_response(job_url)
        except BaseException:
            if job_url:
                with contextlib.suppress(urllib3.exceptions.HTTPError):
                    self._get_pool().urlopen("DELETE", job_url, redirect=False,
                                             timeout=CANCEL_TIMEOUT_SECONDS)
            raise
        if response.status == 404:
            response.drain_conn()
            raise UnavailableError(f"the node has lost the job at {job_url}")
        if self._progress and response.status == 200:
            self._progress(packet_count, packet_count)
        return response

    def _call_node(self, url: str, body: bytes | None, read_body: Callable[[Any], T]) -> T:
        response = self._open_response(url, body)
        if response.status == 202:
            response = self._wait_for_job(url, response)
        try:
            # http.client takes the end of the stream for the end of the header and of such a body.
            if not response.chunked and response.length_remaining is None:
                raise urllib3.exceptions.ProtocolError(
                    f"the response with HTTP status={response.status} has neither Content-Length "
                    "nor Transfer-Encoding: chunked, so it may be truncated")
            if response.status != 200:
                error = parse_error_response(response.status, response.read())
                if isinstance(error, UnavailableError):
                    error.retry_after = urllib3.Retry().get_retry_after(response) or 0
                raise error
            return read_body(response)
        except BaseException:
            response.close()
            raise
        finally:
            response.release_conn()

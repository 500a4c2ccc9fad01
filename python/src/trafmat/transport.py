"""HTTP requests that fail over between the nodes of a cluster."""

import ipaddress
import json
import random
import re
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any, BinaryIO, TypeVar
from urllib.parse import urlsplit

import urllib3

from .errors import TrafmatError, UnavailableError, parse_error_response
from .parameters import encode_parameters

T = TypeVar("T")

CONNECT_TIMEOUT_SECONDS = 5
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
    """Uses one node until it fails, then the next. Thread-safe. Requests must be idempotent."""

    def __init__(self, urls: Sequence[str], token: str | None, ca_file: str | None,
                 response_timeout: float, retry_timeout: float) -> None:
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
        self._connections = urllib3.PoolManager(
            headers={"Authorization": f"Bearer {token}"} if token else {},
            ca_certs=ca_file,
            maxsize=MAX_IDLE_CONNECTIONS,
            retries=False,
            timeout=urllib3.Timeout(connect=CONNECT_TIMEOUT_SECONDS, read=response_timeout),
        )

    def close(self) -> None:
        self._connections.clear()

    def request_json(self, path: str, parameters: Mapping[str, object],
                     body: bytes | None = None) -> Any:
        return self.send_request(path, parameters, body, json.load)

    def send_request(self, path: str, parameters: Mapping[str, object], body: bytes | None,
                     read_body: Callable[[BinaryIO], T]) -> T:
        """Sends GET, or POST if there is a `body`, and returns the result of `read_body`.

        `read_body` must read to the end. If the response is truncated, it is called again with the
        response to a new request.
        """
        query_string = encode_parameters(parameters)
        target = f"{path}?{query_string}" if query_string else path
        deadline = None
        backoff_seconds = MIN_BACKOFF_SECONDS
        while True:
            node_index = self._node_index
            url = self._urls[node_index]
            try:
                return self._call_node(url + target, body, read_body)
            except (urllib3.exceptions.HTTPError, UnavailableError) as error:
                if _is_certificate_error(error):
                    raise TrafmatError(f"the certificate of {url} is invalid: {error}") from error
                self._node_index = (node_index + 1) % len(self._urls)
                deadline = deadline or time.monotonic() + self._retry_timeout
                if time.monotonic() >= deadline:
                    if isinstance(error, UnavailableError):
                        raise
                    raise UnavailableError(f"no complete response from {url}: {error}") from error
            time.sleep(backoff_seconds)
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

    def _call_node(self, url: str, body: bytes | None, read_body: Callable[[BinaryIO], T]) -> T:
        response: Any = self._connections.urlopen(
            "GET" if body is None else "POST", url, body=body, redirect=False,
            preload_content=False, enforce_content_length=True)
        try:
            if response.status != 200:
                raise parse_error_response(response.status, response.read())
            return read_body(response)
        except BaseException:
            response.close()
            raise
        finally:
            response.release_conn()

"""Ends the wait for a connection, a write or a read once its node stops answering `/healthz`."""

import contextlib
import functools
import http.client
import io
import math
import socket
import time
from collections.abc import Callable, Iterator
from typing import Any

import urllib3

MIN_PROBE_DELAY_SECONDS = 0.25
MAX_PROBE_DELAY_SECONDS = 2.0
MIN_PROBE_TIMEOUT_SECONDS = 0.5
MAX_PROBE_TIMEOUT_SECONDS = 8.0
# The timeout of a probe, relative to the duration of the last answered one.
PROBE_DURATION_FACTOR = 4
# Of the last attempt of an operation, after a failed probe.
FINAL_TIMEOUT_SECONDS = 0.001


class LivenessMonitor:
    """Tells a costly request from a paused node, whose connections stay open.

    The timeout of a probe doubles when it expires, so a distant or busy cluster still answers.
    """

    def __init__(self, probe_pool: urllib3.PoolManager) -> None:
        self._probe_pool = probe_pool
        self._probe_timeout = MIN_PROBE_TIMEOUT_SECONDS

    def monitor_pool(self, pool: Any) -> None:
        """Makes the later connections of the PoolManager `pool` use this monitor."""
        pool.pool_classes_by_scheme = {
            scheme: _derive_pool_class(pool_class, self)
            for scheme, pool_class in pool.pool_classes_by_scheme.items()}

    def run_operation(self, base_url: str, connection_socket: socket.socket,
                      operation: Callable[[], int], min_wait_seconds: float = 0) -> int:
        """Repeats a `send` or `recv_into` for the socket's timeout, while the node is alive.

        No probe is sent for the first `min_wait_seconds`.
        """
        timeout = connection_socket.gettimeout()
        start_time = time.monotonic()
        delay = max(MIN_PROBE_DELAY_SECONDS, min(min_wait_seconds, timeout or math.inf))
        try:
            while True:
                connection_socket.settimeout(delay)
                with contextlib.suppress(TimeoutError):
                    return operation()
                if delay == FINAL_TIMEOUT_SECONDS:
                    raise ConnectionError("the node answers neither the request nor /healthz")
                if timeout is not None and time.monotonic() - start_time >= timeout:
                    raise TimeoutError(f"timeout={timeout} s has passed")
                delay = (min(2 * delay, MAX_PROBE_DELAY_SECONDS) if self._probe_node(base_url)
                         else FINAL_TIMEOUT_SECONDS)
        finally:
            connection_socket.settimeout(timeout)

    @contextlib.contextmanager
    def time_probe(self, is_handshake: bool = False) -> Iterator[float]:
        """Yields the timeout of a probe or a handshake, and adapts it to the outcome.

        A handshake never lowers it, because a local port forward or a busy node accepts at once.
        """
        start_time = time.monotonic()
        timeout = self._probe_timeout
        try:
            yield timeout
        except Exception:
            if time.monotonic() - start_time >= timeout:
                self._probe_timeout = min(2 * timeout, MAX_PROBE_TIMEOUT_SECONDS)
            raise
        min_timeout = self._probe_timeout if is_handshake else MIN_PROBE_TIMEOUT_SECONDS
        self._probe_timeout = max(min_timeout,
                                  PROBE_DURATION_FACTOR * (time.monotonic() - start_time))

    def _probe_node(self, base_url: str) -> bool:
        try:
            with self.time_probe() as timeout:
                self._probe_pool.urlopen("GET", f"{base_url}/healthz", redirect=False,
                                         timeout=timeout)
        except urllib3.exceptions.HTTPError:
            return False
        return True


class _MonitoredReader(io.RawIOBase):
    """Replaces `socket_file`, which is unusable after a timeout but keeps the socket open.

    Another node would start at the first byte, so a stalled response is awaited for as long as it
    has been arriving.
    """

    def __init__(self, socket_file: Any, receive_into: Callable[[Any, float], int]) -> None:
        self._socket_file = socket_file
        self._receive_into = receive_into
        self._first_byte_time: float | None = None

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        now = time.monotonic()
        byte_count = self._receive_into(buffer, now - (self._first_byte_time or now))
        self._first_byte_time = self._first_byte_time or time.monotonic()
        return byte_count

    def close(self) -> None:
        self._socket_file.close()
        super().close()


def _derive_pool_class(pool_class: Any, monitor: LivenessMonitor) -> type:
    connection_class: Any = pool_class.ConnectionCls

    class MonitoredConnection(connection_class):  # type: ignore[misc]
        timeout: float

        def connect(self) -> None:
            timeout = self.timeout
            try:
                with monitor.time_probe(is_handshake=True) as self.timeout:
                    super().connect()
            finally:
                self.timeout = timeout
            self.sock.settimeout(timeout)

        def putrequest(self, method: str, url: str, *arguments: Any, **options: Any) -> None:
            # Another node would have to start the job again.
            self.is_monitored = not url.startswith("/v1/jobs/")
            super().putrequest(method, url, *arguments, **options)

        def send(self, data: bytes) -> None:
            if not self.sock:
                self.connect()
            connection_socket: Any = self.sock
            remainder = memoryview(data).cast("B")
            while remainder:
                byte_count = self.run_operation(
                    connection_socket, connection_socket.send, remainder)
                remainder = remainder[byte_count:]

        def response_class(self, connection_socket: socket.socket, *arguments: Any,
                           **options: Any) -> http.client.HTTPResponse:
            response = http.client.HTTPResponse(connection_socket, *arguments, **options)
            response.fp = io.BufferedReader(_MonitoredReader(response.fp, functools.partial(
                self.run_operation, connection_socket, connection_socket.recv_into)))
            return response

        def run_operation(self, connection_socket: socket.socket,
                          operation: Callable[[Any], int], buffer: Any,
                          min_wait_seconds: float = 0) -> int:
            if not self.is_monitored:
                return operation(buffer)
            host = f"[{self.host}]" if ":" in self.host else self.host
            return monitor.run_operation(f"{pool_class.scheme}://{host}:{self.port}",
                                         connection_socket, lambda: operation(buffer),
                                         min_wait_seconds)

    return type(pool_class.__name__, (pool_class,), {"ConnectionCls": MonitoredConnection})

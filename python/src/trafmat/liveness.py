"""Ends the wait for a response once its node stops answering `/healthz`."""

import time
from collections.abc import Callable
from typing import Any

import urllib3

MIN_PROBE_DELAY_SECONDS = 0.25
MAX_PROBE_DELAY_SECONDS = 2.0
MIN_PROBE_TIMEOUT_SECONDS = 0.5
MAX_PROBE_TIMEOUT_SECONDS = 8.0
# The timeout of a probe, relative to the duration of the last answered one.
PROBE_DURATION_FACTOR = 4


class LivenessMonitor:
    """Tells a costly request from a paused node, whose connections stay open.

    The timeout of a probe doubles when it expires, so a distant or busy cluster still answers.
    """

    def __init__(self, probe_pool: urllib3.PoolManager, response_timeout: float) -> None:
        self._probe_pool = probe_pool
        self._response_timeout = response_timeout
        self._probe_timeout = MIN_PROBE_TIMEOUT_SECONDS

    def monitor_pool(self, pool: Any) -> None:
        """Makes the later connections of the PoolManager `pool` use this monitor."""
        pool.pool_classes_by_scheme = {
            scheme: _derive_pool_class(pool_class, self._wait_for_response)
            for scheme, pool_class in pool.pool_classes_by_scheme.items()}

    def _wait_for_response(self, base_url: str, connection_socket: Any) -> None:
        start_time = time.monotonic()
        delay = MIN_PROBE_DELAY_SECONDS
        while not urllib3.util.wait_for_read(connection_socket, delay):
            if time.monotonic() - start_time >= self._response_timeout:
                raise TimeoutError(f"response_timeout={self._response_timeout} s has passed")
            if not self._probe_node(base_url) and not urllib3.util.wait_for_read(
                    connection_socket, 0):
                raise ConnectionError("the node answers neither the request nor /healthz")
            delay = min(2 * delay, MAX_PROBE_DELAY_SECONDS)

    def _probe_node(self, base_url: str) -> bool:
        start_time = time.monotonic()
        try:
            self._probe_pool.urlopen("GET", f"{base_url}/healthz", redirect=False,
                                     timeout=self._probe_timeout)
        except urllib3.exceptions.HTTPError:
            self._probe_timeout = min(2 * self._probe_timeout, MAX_PROBE_TIMEOUT_SECONDS)
            return False
        self._probe_timeout = max(MIN_PROBE_TIMEOUT_SECONDS,
                                  PROBE_DURATION_FACTOR * (time.monotonic() - start_time))
        return True


def _derive_pool_class(pool_class: Any, wait_for_response: Callable[[str, Any], None]) -> type:
    connection_class: Any = pool_class.ConnectionCls

    class MonitoredConnection(connection_class):  # type: ignore[misc]
        def putrequest(self, method: str, url: str, *arguments: Any, **options: Any) -> None:
            # Another node would have to start the job again.
            self.is_monitored = not url.startswith("/v1/jobs/")
            super().putrequest(method, url, *arguments, **options)

        def getresponse(self) -> Any:
            if self.is_monitored:
                host = f"[{self.host}]" if ":" in self.host else self.host
                wait_for_response(f"{pool_class.scheme}://{host}:{self.port}", self.sock)
            return super().getresponse()

    return type(pool_class.__name__, (pool_class,), {"ConnectionCls": MonitoredConnection})

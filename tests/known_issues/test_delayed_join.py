"""The join of a node's previous process commits after the node has been downgraded."""

import contextlib
import os
import re
import select
import signal
import socket
import socketserver
import threading
import time
from pathlib import Path

from compatibility.test_feature_version import cluster  # noqa: F401
from compatibility.test_feature_version import (PREVIOUS_RELEASE, THIS_RELEASE, restart_node,
                                                start_release)
from harness.api import Api
from harness.metrics import sum_counter
from harness.processes import suspend_process, wait_until
from known_issues.expected_failures import check_promise, expect_slow_failure

COMMIT_SECONDS = 2


class DelayingProxy(socketserver.ThreadingTCPServer):
    """Forwards to `address`, and holds all bytes while `is_open` is not set."""

    daemon_threads = True

    def __init__(self, address, is_open):
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.address, self.is_open = address.split(":"), is_open
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, request, _):
        with contextlib.suppress(OSError), socket.create_connection(self.address) as server:
            while content := (source := select.select([request, server], [], [])[0][0]).recv(65536):
                self.is_open.wait()
                (server if source is request else request).sendall(content)


@expect_slow_failure("a delayed join lists the previous process's range again")
def test_raise_is_refused_after_a_downgrade_despite_a_delayed_join(cluster):  # noqa: F811
    apis = [Api([address]) for address in cluster.api.addresses[:2]]
    cluster.api.addresses = cluster.api.addresses[:2]
    log_path = cluster.directory / "logs" / "node-2.log"
    is_etcd_reachable = threading.Event()
    is_etcd_reachable.set()

    def start_process(release):
        with open(log_path, "wb") as log:
            cluster.restarted_nodes[2] = start_release(
                release, "node", "--config", cluster.nodes[2]["config_path"], stderr=log)

    with contextlib.ExitStack() as stack:
        def insert_proxy(match):
            proxy = stack.enter_context(DelayingProxy(match[0], is_etcd_reachable))
            return f"127.0.0.1:{proxy.server_address[1]}"

        for node in (0, 1):
            path = Path(cluster.nodes[node]["config_path"])
            path.write_text(re.sub(r"etcd_endpoints = \[[^]]*", lambda line: re.sub(
                r"127\.0\.0\.1:\d+", insert_proxy, line[0]), path.read_text()))
            restart_node(cluster, node, THIS_RELEASE)
        restart_node(cluster, 2, THIS_RELEASE)
        cluster.kill_node(2)
        wait_until(lambda: cluster.api.get_status()["nodes"][2]["state"] == "down")

        def count_joins():
            return sum_counter(apis, 'rpc_requests_total{method="cluster.join"}')

        join_count = count_joins()
        is_etcd_reachable.clear()
        start_process(THIS_RELEASE)
        wait_until(lambda: count_joins() > join_count)
        cluster.kill_node(2)
        start_process(PREVIOUS_RELEASE)
        wait_until(lambda: "joined cluster" in log_path.read_text())
        suspend_process(cluster.restarted_nodes[2].pid)  # It would join again at once.
        is_etcd_reachable.set()
        time.sleep(COMMIT_SECONDS)

        response = cluster.api.request("PUT", "/v1/feature-version/5")

        os.kill(cluster.restarted_nodes[2].pid, signal.SIGCONT)
        check_promise(response.status == 409, response.body)

"""A proxy between a collector and one node that holds selected requests."""

import contextlib
import json
import re
import select
import socket
import socketserver
import threading


class RpcProxy(socketserver.ThreadingTCPServer):
    """Replaces the cluster in open_collector().

    A request that matches `pattern` sets `is_holding`, and blocks its connection until
    `is_released` is set.
    """

    daemon_threads = True

    def __init__(self, cluster, pattern):
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.pattern = re.compile(pattern, re.DOTALL)
        self.is_holding, self.is_released = threading.Event(), threading.Event()
        description = json.loads(cluster.cluster_file.read_text())
        [node] = description["nodes"]
        self.node_address = node["rpc_address"]
        self.proxy_address = node["rpc_address"] = f"127.0.0.1:{self.server_address[1]}"
        assert len(self.proxy_address) == len(self.node_address)
        self.cluster_file = cluster.cluster_file.with_name("proxy.json")
        self.cluster_file.write_text(json.dumps(description))
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, request, _):
        host, port = self.node_address.split(":")
        with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as node:
            poller = select.poll()
            for connection in (request, node):
                poller.register(connection, select.POLLIN)
            while True:
                source = node if poller.poll()[0][0] == node.fileno() else request
                if not (content := source.recv(1 << 20)):
                    return
                if source is node:
                    request.sendall(
                        content.replace(self.node_address.encode(), self.proxy_address.encode()))
                    continue
                if self.pattern.search(content):
                    self.is_holding.set()
                    self.is_released.wait()
                node.sendall(content)

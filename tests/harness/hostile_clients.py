"""Clients that try to take a node's time, memory or connections away from everyone else."""

import contextlib
import ipaddress
import random
import threading

LISTING = "/v1/windows?level=17&limit=2560"
LONG_RANKING = "/v1/query?level=17&index=0&top=10000"
REPEATED_FEEDS = "/v1/query?level=17&feeds=" + ",".join(["0-1023"] * 9000)
MAX_BODY_BYTES = 9 << 22


class HostileClients:
    """Runs until it is closed. open_socket() returns a connected socket, with or without TLS."""

    def __init__(self, open_socket, token=None, seed=1):
        self.open_socket = open_socket
        self.authorization = f"Authorization: Bearer {token}\r\n" if token else ""
        self.random = random.Random(seed)
        self.stopping = threading.Event()
        self.threads = []
        self.sockets = []

    def close(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        for connection in self.sockets:
            connection.close()

    def encode_request(self, target, method="GET", headers=""):
        return f"{method} {target} HTTP/1.1\r\n{self.authorization}{headers}\r\n".encode()

    def make_costly_target(self, path, level, selector):
        """Returns a request whose filter no cache has seen."""
        address = ipaddress.IPv4Address(self.random.getrandbits(32))
        return f"/v1/{path}?level={level}&{selector}&metrics=all&exclude_sources={address}"

    def hold_connections(self, count, request=b""):
        """Sends request on each of count connections, and reads nothing."""
        for _ in range(count):
            with contextlib.suppress(OSError):
                self.sockets.append(self.open_socket())
                self.sockets[-1].settimeout(0.1)
                self.sockets[-1].sendall(request)

    def pipeline_without_reading(self, target, connection_count, request_count):
        self.hold_connections(connection_count, self.encode_request(target) * request_count)

    def stall_uploads(self, count, sent_bytes):
        header = self.encode_request("/v1/feeds/0/batches?first_sequence=0", "POST",
                                     f"Content-Length: {MAX_BODY_BYTES}\r\n")
        self.hold_connections(count, header + bytes(sent_bytes))

    def repeat_requests(self, client_count, make_target, read_timeout=5):
        """Each client disconnects once a response ends, or pauses for read_timeout seconds."""
        def run_client():
            while not self.stopping.is_set():
                with contextlib.suppress(OSError), self.open_socket() as connection:
                    connection.settimeout(read_timeout)
                    connection.sendall(
                        self.encode_request(make_target(), headers="Connection: close\r\n"))
                    while connection.recv(1 << 20) and not self.stopping.is_set():
                        pass
                self.stopping.wait(0.01)

        for _ in range(client_count):
            self.threads.append(threading.Thread(target=run_client, daemon=True))
            self.threads[-1].start()

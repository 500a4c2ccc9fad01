"""An attempt that a client has abandoned must not undo what the client did afterward."""

import contextlib
import http.client
import os
import signal
import socket
import time

from harness.api import Api
from harness.processes import suspend_process, wait_until


@contextlib.contextmanager
def pause_process(pid):
    suspend_process(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def open_request(cluster, node, method, target):
    host, port = cluster.nodes[node]["http_address"].split(":")
    connection = socket.create_connection((host, int(port)), timeout=60)
    connection.sendall(f"{method} {target} HTTP/1.1\r\nHost: {host}\r\n"
                       f"Authorization: Bearer {cluster.read_token('operator')}\r\n\r\n".encode())
    return connection


def test_revoked_token_cannot_be_added_again(start_cluster):
    cluster = start_cluster()
    first, second = (
        Api([address], cluster.read_token("operator")) for address in cluster.api.addresses[:2])
    token, target = "ab" * 24, "/v1/credentials/ben?roles=analyst"
    assert first.request("POST", target, token).status == 200
    assert first.request("DELETE", "/v1/credentials/ben").status in (200, 404)

    refusal = second.request("POST", target, token)

    assert refusal.status == 409 and "revoked" in refusal.json["message"]
    assert Api(second.addresses, token).request("GET", "/v1/feeds").status == 401
    assert second.request("POST", target, "cd" * 24).status == 200


def test_abandoned_requests_change_nothing_after_a_pause(start_cluster):
    cluster = start_cluster(node_count=4)
    operator = Api([cluster.nodes[0]["http_address"]], cluster.read_token("operator"))
    wait_until(lambda: operator.get_status()["healthy"])
    assert operator.request("POST", "/v1/credentials/ben?roles=analyst", "ab" * 24).status == 200
    assert operator.request("PUT", "/v1/feeds/0/name?name=current").status == 200

    with pause_process(cluster.nodes[2]["pid"]):
        for method, target in [("DELETE", "/v1/credentials/ben"), ("PUT", "/v1/nodes/3/drain"),
                               ("PUT", "/v1/feeds/0/name?name=outdated")]:
            open_request(cluster, 2, method, target).close()
    time.sleep(3)

    names = [entry["name"] for entry in operator.get_json("/v1/credentials")["credentials"]]
    feed_name = operator.get_json("/v1/feeds")["feeds"][0]["name"]
    is_draining = operator.get_status()["nodes"][3]["state"] in ("draining", "drained")
    assert ("ben" in names, feed_name, is_draining) == (True, "current", False)


def test_half_closed_client_can_name_a_feed(start_cluster):
    cluster = start_cluster(node_count=1)
    with pause_process(cluster.nodes[0]["pid"]):
        connection = open_request(cluster, 0, "PUT", "/v1/feeds/0/name?name=uplink")
        connection.shutdown(socket.SHUT_WR)

    with connection, http.client.HTTPResponse(connection) as response:
        response.begin()
        assert response.status == 200 or b"have saved it" in response.read()  # A slow disk.
    assert cluster.api.get_json("/v1/feeds")["feeds"][0]["name"] == "uplink"

"""An admin change applies at most once, and never after a later one."""

import contextlib
import http.client
import os
import shutil
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.api import Api
from harness.processes import TIMEOUT_SECONDS, run_trafmat, suspend_process, wait_until
from known_issues.expected_failures import RUNS_SLOW_TESTS


@contextlib.contextmanager
def pause_process(pid):
    suspend_process(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def open_request(cluster, node, method, target, admin_headers):
    host, port = cluster.nodes[node]["http_address"].split(":")
    headers = {"Host": host, "Authorization": f"Bearer {cluster.read_token('operator')}"}
    lines = "".join(f"{name}: {value}\r\n" for name, value in (headers | admin_headers).items())
    connection = socket.create_connection((host, int(port)), timeout=60)
    connection.sendall(f"{method} {target} HTTP/1.1\r\n{lines}\r\n".encode())
    return connection


def connect_as_operator(cluster):
    return Api([cluster.nodes[0]["http_address"]], cluster.read_token("operator"))


def get_feed_name(api):
    return api.get_json("/v1/feeds")["feeds"][0]["name"]


def is_draining(api, node):
    return api.get_status()["nodes"][node]["state"] in ("draining", "drained")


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


@pytest.mark.parametrize("is_closed", [True, False])
def test_delayed_requests_undo_no_later_change(start_cluster, is_closed):
    """A proxy can keep a connection open after its client has left."""
    cluster = start_cluster(node_count=4)
    operator = connect_as_operator(cluster)
    wait_until(lambda: operator.get_status()["healthy"])
    addition = ("POST", "/v1/credentials/ben?roles=analyst")
    assert operator.request(*addition).status == 200

    connections = []
    with pause_process(cluster.nodes[2]["pid"]):
        for delayed_change, later_change in [
                (("DELETE", "/v1/credentials/ben"), addition),
                (("PUT", "/v1/nodes/3/drain"), ("DELETE", "/v1/nodes/3/drain")),
                (("PUT", "/v1/feeds/0/name?name=old"), ("PUT", "/v1/feeds/0/name?name=current"))]:
            headers = operator.get_admin_headers()
            connections.append(open_request(cluster, 2, *delayed_change, headers))
            if is_closed:
                connections.pop().close()
            assert operator.request(*delayed_change, headers=headers).status == 200
            assert operator.request(*later_change).status == 200
    for connection in connections:
        with connection:
            assert connection.recv(1)
    time.sleep(3)

    names = [entry["name"] for entry in operator.get_json("/v1/credentials")["credentials"]]
    assert "ben" in names and get_feed_name(operator) == "current" and not is_draining(operator, 3)


def test_change_that_alters_nothing_cancels_every_earlier_request(start_cluster):
    cluster = start_cluster(node_count=4, feed_count=2)
    operator = connect_as_operator(cluster)
    assert operator.request("POST", "/v1/credentials/ben?roles=analyst").status == 200
    assert operator.request("PUT", "/v1/feeds/0/name?name=current").status == 200

    for no_op in [("DELETE", "/v1/nodes/3/drain"), ("PUT", "/v1/feeds/0/name?name=current")]:
        headers = operator.get_admin_headers()
        assert operator.request(*no_op).status == 200
        for method, target in [
                ("PUT", "/v1/nodes/3/drain"), ("DELETE", "/v1/nodes/3/drain"),
                ("DELETE", "/v1/nodes/9"), ("DELETE", "/v1/nodes/9?confirm_stopped=true"),
                ("PUT", "/v1/feeds/2"), ("DELETE", "/v1/feeds/1"),
                ("PUT", "/v1/feeds/0/name?name=old"), ("DELETE", "/v1/credentials/ben"),
                ("POST", "/v1/credentials/cleo?roles=analyst")]:
            assert operator.request(method, target, headers=headers).status == 412, target
            for name in headers:
                assert operator.request(method, target, headers={name: headers[name]}).status == 428

    assert [feed["retired"] for feed in operator.get_json("/v1/feeds")["feeds"]] == [False, False]
    assert get_feed_name(operator) == "current" and not is_draining(operator, 3)


def test_delayed_copy_of_a_refused_request_does_not_apply_once_its_cause_has_ended(start_cluster):
    cluster = start_cluster(node_count=4)
    operator = connect_as_operator(cluster)
    assert operator.request("PUT", "/v1/nodes/3/drain").status == 200
    wait_until(lambda: operator.get_status()["nodes"][3]["state"] == "drained")
    headers = operator.get_admin_headers()
    assert operator.request("DELETE", "/v1/nodes/3", headers=headers).status == 409

    cluster.kill_node(3)
    wait_until(lambda: operator.request("DELETE", "/v1/nodes/3", headers=headers).status != 409)

    assert operator.request("DELETE", "/v1/nodes/3", headers=headers).status in (409, 412)
    assert len(operator.get_status()["nodes"]) == 4
    wait_until(lambda: operator.request("DELETE", "/v1/nodes/3").status == 200)


def test_repeat_is_recognized_among_the_last_64_changes(start_cluster):
    cluster = start_cluster(node_count=1)
    operator = connect_as_operator(cluster)
    target, headers = "/v1/feeds/0/name?name=first", operator.get_admin_headers()
    response = operator.request("PUT", target, headers=headers)
    assert response.headers["ETag"] == operator.request("GET", "/v1/admin").headers["ETag"]

    for expected_status, change_count in [(200, 63), (412, 1)]:
        for _ in range(change_count):
            assert operator.request("PUT", "/v1/feeds/0/name?name=current").status == 200
        assert operator.request("PUT", target, headers=headers).status == expected_status
        assert get_feed_name(operator) == "current"


def test_request_id_that_is_used_again_hides_no_other_change(start_cluster):
    operator = connect_as_operator(start_cluster(node_count=1))
    for name in ("first", "second", "first"):
        headers = operator.get_admin_headers() | {"Idempotency-Key": "constant"}
        assert operator.request("PUT", f"/v1/feeds/0/name?name={name}", None, headers).status == 200
        assert get_feed_name(operator) == name


def test_repeated_addition_returns_no_token_that_the_cluster_lacks(start_cluster):
    operator = connect_as_operator(start_cluster(node_count=1))
    for name, token, repeat_status in [("ben", "ab" * 24, 200), ("cleo", None, 409)]:
        target, headers = f"/v1/credentials/{name}?roles=analyst", operator.get_admin_headers()
        statuses = [operator.request("POST", target, token, headers).status for _ in range(2)]
        assert statuses == [200, repeat_status]


def test_failover_keeps_the_etag_and_recovery_replaces_it(start_cluster):
    cluster = start_cluster()
    operator = connect_as_operator(cluster)
    headers = operator.get_admin_headers()
    cluster.kill_node(2)
    wait_until(lambda: operator.get_status()["nodes"][2]["state"] == "down")
    assert operator.get_admin_headers()["If-Match"] == headers["If-Match"]

    cluster.stop()
    for directory in cluster.directory.glob("etcd-*/"):
        shutil.rmtree(directory)
    run_trafmat("recover", "--data-dir", cluster.directory)
    operator = connect_as_operator(start_cluster())
    assert operator.request("DELETE", "/v1/feeds/0", headers=headers).status == 412


def test_concurrent_admin_commands_all_succeed(start_cluster):
    cluster = start_cluster()
    names = [f"user-{index:02}" for index in range(24)]
    options = [] if RUNS_SLOW_TESTS else [f"--timeout={TIMEOUT_SECONDS}s"]

    def add_credential(name):
        return run_trafmat("admin", "--cluster", cluster.cluster_file, "--token-file",
                           cluster.directory / "tokens" / "operator.token",
                           *options, "add-credential", name,
                           "--roles", "analyst").stdout.strip()

    with ThreadPoolExecutor(len(names)) as executor:
        tokens = list(executor.map(add_credential, names))
    for token in tokens:
        assert Api(cluster.api.addresses, token).request("GET", "/v1/node").status == 200


def test_half_closed_client_can_name_a_feed(start_cluster):
    cluster = start_cluster(node_count=1)
    headers = cluster.api.get_admin_headers()
    with pause_process(cluster.nodes[0]["pid"]):
        connection = open_request(cluster, 0, "PUT", "/v1/feeds/0/name?name=uplink", headers)
        connection.shutdown(socket.SHUT_WR)

    with connection, http.client.HTTPResponse(connection) as response:
        response.begin()
        assert response.status == 200 or b"have saved it" in response.read()  # A slow disk.
    assert cluster.api.get_json("/v1/feeds")["feeds"][0]["name"] == "uplink"

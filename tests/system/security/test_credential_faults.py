"""Credentials and feed names under lost responses, partitions, failed saves and recovery."""

import contextlib
import os
import re
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.api import Api
from harness.processes import run_trafmat, wait_until
from system.security.test_delayed_admin_requests import pause_process
from system.metadata.test_etcd_loss import site  # noqa: F401

LEASE_SECONDS = 10


def connect_to_node(site, name, node):  # noqa: F811
    api = site.connect_as(name)
    api.addresses = sorted(api.addresses)[node:node + 1]
    return api


@contextlib.contextmanager
def pause_processes(site, *names):  # noqa: F811
    for name in names:
        site.running[name].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for name in names:
            site.running[name].send_signal(signal.SIGCONT)


def test_tables_stay_trusted_without_etcd_but_not_without_peers_too(site):  # noqa: F811
    site.create_cluster()
    analyst = connect_to_node(site, "ana", 0)
    with pause_processes(site, "etcd-0"):
        time.sleep(LEASE_SECONDS + 1)
        assert analyst.request("GET", "/v1/feeds").status == 200
        with pause_processes(site, "node-1", "node-2"):
            wait_until(lambda: analyst.request_once("GET", "/v1/feeds").status == 503)
            assert "credentials" in analyst.request_once("GET", "/v1/node").json["message"]
    assert analyst.request("GET", "/v1/feeds").status == 200


@contextlib.contextmanager
def pause_other_processes(cluster, running_nodes):
    children = Path(f"/proc/{cluster.supervisor.pid}/task").glob("*/children")
    pids = {int(pid) for path in children for pid in path.read_text().split()}
    pids -= {node["pid"] for node in running_nodes}
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_large_cluster_without_etcd_confirms_tables_without_calls_between_all_nodes(start_cluster):
    node_count = 49
    poll_seconds = 0.025 * node_count
    cluster = start_cluster("--memory-limit", "192MiB", node_count=node_count)
    operator = Api(cluster.api.addresses[20:21], cluster.read_token("operator"))

    def count_reads():
        metrics = operator.request("GET", "/metrics").body.decode()
        pattern = r'^trafmat_rpc_requests_total{method="credentials.read"} (.*)'
        return sum(map(float, re.findall(pattern, metrics, re.MULTILINE)))

    start_time, initial_count = time.monotonic(), count_reads()
    with pause_other_processes(cluster, cluster.nodes):
        time.sleep(5 * (poll_seconds + 1) + 1)
        assert operator.request("GET", "/v1/feeds").status == 200
        read_count = count_reads() - initial_count
        assert read_count < node_count / 2 * (time.monotonic() - start_time) / poll_seconds


def test_cut_off_node_resolves_no_feed_name(start_cluster):
    cluster = start_cluster()
    api = Api(cluster.api.addresses[:1])
    assert api.request("PUT", "/v1/feeds/0/name?name=uplink").status == 200
    with pause_other_processes(cluster, cluster.nodes[:1]):
        for name in ["unknown", "uplink"]:
            wait_until(lambda: "feed_names" in api.request_once(
                "GET", f"/v1/query?level=16&feeds={name}").json["message"])
    assert api.request("GET", "/v1/windows?level=17&feeds=uplink").status == 200


def test_cut_off_node_lists_no_credentials_once_it_can_have_missed_one(start_cluster):
    cluster = start_cluster()
    addresses = cluster.api.addresses[:1]
    operator, unknown = Api(addresses, cluster.read_token("operator")), Api(addresses, "ab" * 24)
    assert operator.request("GET", "/v1/credentials").status == 200
    with pause_other_processes(cluster, cluster.nodes[:1]):
        time.sleep(3)  # An addition waits 2 s for this node.
        wait_until(lambda: unknown.request_once("GET", "/v1/credentials").status == 503)
        assert operator.request_once("GET", "/v1/credentials").status == 503
    assert operator.request("GET", "/v1/credentials").status == 200


def test_repeated_move_of_a_feed_name_waits_for_leases(site):  # noqa: F811
    site.create_cluster()
    api = connect_to_node(site, "operator", 0)
    for feed, name in [(0, "uplink"), (0, "old-uplink")]:
        assert api.request("PUT", f"/v1/feeds/{feed}/name?name={name}").status == 200
    with pause_processes(site, "node-2"), ThreadPoolExecutor() as executor:
        start_time = time.monotonic()
        first_move = executor.submit(api.request, "PUT", "/v1/feeds/1/name?name=uplink")
        wait_until(lambda: api.get_json("/v1/feeds")["feeds"][1].get("name") == "uplink")

        assert api.request("PUT", "/v1/feeds/1/name?name=uplink").status == 200
        assert time.monotonic() - start_time >= LEASE_SECONDS
        assert first_move.result().status == 200


def test_revocation_returns_only_once_a_cut_off_node_refuses_the_token(site):  # noqa: F811
    site.create_cluster()
    operator, analyst = connect_to_node(site, "operator", 0), connect_to_node(site, "ana", 2)
    assert analyst.request("GET", "/v1/feeds").status == 200
    # The node runs only while every other process is paused.
    with pause_processes(site, "node-2"):
        start_time = time.monotonic()
        assert operator.request("DELETE", "/v1/credentials/ana").status == 200
        assert time.monotonic() - start_time >= LEASE_SECONDS
        with pause_processes(site, "etcd-0", "node-0", "node-1"):
            site.running["node-2"].send_signal(signal.SIGCONT)
            assert analyst.request_once("GET", "/v1/feeds").status in (401, 503)


def test_recovery_keeps_changes_that_the_first_node_lacks(site):  # noqa: F811
    site.create_cluster()
    site.run_as("operator", "admin", "remove-credential", "ana")
    site.run_as("operator", "admin", "name-feed", 1, "uplink")
    site.stop_processes("node-0", "node-1", "node-2")
    site.erase_data("node-0")
    site.replace_etcd()
    site.recover_etcd(site.write_inventories([1, 2]))

    site.start_nodes([0])
    assert connect_to_node(site, "ana", 0).request("GET", "/v1/feeds").status == 401
    feeds = connect_to_node(site, "operator", 0).get_json("/v1/feeds")["feeds"]
    assert feeds[1]["name"] == "uplink"


def test_revocation_is_confirmed_only_once_a_majority_has_saved_it(start_cluster):
    cluster = start_cluster()
    operator = Api(cluster.api.addresses[:1], cluster.read_token("operator"))
    wait_until(lambda: operator.get_status()["healthy"])
    assert operator.request("POST", "/v1/credentials/ben?roles=analyst").status == 200
    paths = [Path(node["data_directory"]) / "credentials.json" for node in cluster.nodes[1:]]
    for path in paths:
        path.unlink()
        path.mkdir()
    assert operator.request_once("POST", "/v1/credentials/cleo?roles=analyst").status == 503
    for _ in range(2):
        refusal = operator.request_once("DELETE", "/v1/credentials/ben")
        assert refusal.status == 503 and "only 1 of 3 nodes" in refusal.json["message"]
    paths[0].rmdir()
    assert operator.request("DELETE", "/v1/credentials/ben").status == 404
    assert "ben" not in paths[0].read_text()


def test_addition_that_lacks_a_majority_can_be_repeated(start_cluster):
    cluster = start_cluster(node_count=2)
    operator = Api(cluster.api.addresses[:1], cluster.read_token("operator"))
    cluster.kill_node(1)
    wait_until(lambda: operator.get_status()["nodes"][1]["state"] == "down")
    assert operator.request_once("POST", "/v1/credentials/cleo?roles=analyst").status == 503
    cluster.restart_node(1)
    assert operator.request("POST", "/v1/credentials/cleo?roles=analyst").status == 200


def test_cut_off_draining_node_counts_against_the_majority_of_a_revocation(start_cluster):
    cluster = start_cluster(node_count=4)
    operator = Api([cluster.nodes[0]["http_address"]], cluster.read_token("operator"))
    wait_until(lambda: operator.get_status()["healthy"])
    assert operator.request("POST", "/v1/credentials/ben?roles=analyst", "ab" * 24).status == 200
    path = Path(cluster.nodes[2]["data_directory"]) / "credentials.json"
    wait_until(lambda: "ben" in path.read_text())
    path.unlink()
    path.mkdir()
    with pause_process(cluster.nodes[3]["pid"]):
        wait_until(lambda: operator.get_status()["nodes"][3]["state"] == "down")
        assert operator.request("PUT", "/v1/nodes/3/drain").status == 200
        refusal = operator.request_once("DELETE", "/v1/credentials/ben")
    assert refusal.status == 503 and "of 4 nodes" in refusal.json["message"]


@contextlib.contextmanager
def drop_first_change_response(address):
    """Yields the address of a proxy that loses the first response to a POST or DELETE."""
    host, port = address.split(":")
    has_dropped = threading.Event()

    def copy_responses(server, client, is_change):
        with contextlib.suppress(OSError):
            while response := server.recv(65536):
                if is_change.is_set() and not has_dropped.is_set():
                    has_dropped.set()
                    break
                client.sendall(response)
            client.shutdown(socket.SHUT_RDWR)

    def serve_client(client):
        is_change = threading.Event()
        with client, socket.create_connection((host, int(port))) as server:
            threading.Thread(
                target=copy_responses, args=(server, client, is_change), daemon=True).start()
            with contextlib.suppress(OSError):
                while request := client.recv(65536):
                    if request.startswith((b"POST", b"DELETE")):
                        is_change.set()
                    server.sendall(request)

    def accept_clients(listener):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(
                    target=serve_client, args=(listener.accept()[0],), daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_clients, args=(listener,), daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)
    assert has_dropped.is_set()


def test_admin_reports_a_change_whose_response_was_lost(start_cluster):
    cluster = start_cluster(node_count=1)
    address = cluster.api.addresses[0]
    proxied_file = cluster.directory / "proxied.json"

    def run_admin(*arguments, check=True):
        with drop_first_change_response(address) as proxy_address:
            proxied_file.write_text(
                cluster.cluster_file.read_text().replace(address, proxy_address))
            return run_trafmat("admin", "--cluster", proxied_file, "--token-file",
                               cluster.directory / "tokens" / "operator.token", *arguments,
                               check=check)

    token = run_admin("add-credential", "cleo", "--roles", "analyst").stdout.strip()
    analyst = Api([address], token)
    assert analyst.request("GET", "/v1/node").status == 200
    assert "exists" in run_admin("add-credential", "cleo", "--roles", "analyst", check=False).stderr
    run_admin("remove-credential", "cleo")
    assert analyst.request("GET", "/v1/node").status == 401
    assert "does not exist" in run_admin("remove-credential", "cleo", check=False).stderr

import contextlib
import ipaddress
import json
import shutil
import socket
import ssl
import subprocess

import numpy as np
import pytest
from harness.api import Api
from harness.processes import (
    BASE_PORT, BINARY, TIMEOUT_SECONDS, run_trafmat, start_trafmat, wait_until)
from harness.reference import check_answer, make_headers

BATCH_TARGET = "/v1/feeds/1/batches?first_sequence=0"
ENVIRONMENT_COMMAND = ["sh", "-c", 'set -a; . ./etcd.env; exec "$@"', "sh"]


class Deployment:
    """Runs the output of `trafmat init` on loopback, with TLS and credentials."""

    def __init__(self, directory):
        self.directory = directory
        self.site = directory / "site"
        self.processes = []
        self.etcd_command = [BINARY, "etcd"]
        self.prepared_members = set()

    def write_files(self, node_count, *options):
        run_trafmat(
            "init", "--output-dir", self.site, "--hosts", ",".join(["127.0.0.1"] * node_count),
            "--listen-address", "127.0.0.1", "--base-port", BASE_PORT, "--feeds", 2,
            "--analysts", "ana", "--data-dir", self.directory / "data", *options)

    def prepare_etcd(self, index, *options, check=True):
        """Runs `trafmat etcd` with `options`, which are --format TOKEN or --join."""
        self.prepared_members.add(int(index))
        result = subprocess.run(
            [*ENVIRONMENT_COMMAND, BINARY, "etcd", *options], cwd=self.site / f"etcd-{index}",
            text=True, capture_output=True, timeout=TIMEOUT_SECONDS)
        assert result.returncode == 0 or not check, result.stderr
        return result

    def start_etcd(self, index):
        """Formats the member before its first start through `trafmat etcd`."""
        if int(index) not in self.prepared_members and self.etcd_command == [BINARY, "etcd"]:
            self.prepare_etcd(index, "--format", "first")
        self.prepared_members.add(int(index))
        with open(self.directory / f"etcd-{index}.log", "ab") as log:
            self.processes.append(subprocess.Popen(
                [*ENVIRONMENT_COMMAND, *self.etcd_command],
                cwd=self.site / f"etcd-{index}", stderr=log))

    def start_node(self, node_id):
        self.processes.append(start_trafmat(
            "node", "--config", self.site / f"node-{node_id}" / "node.toml",
            log_path=self.directory / f"node-{node_id}.log"))

    def remove(self):
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.directory / "data")

    def connect_as(self, name):
        nodes = json.loads((self.site / "client" / "cluster.json").read_text())["nodes"]
        token = name and (self.site / "tokens" / f"{name}.token").read_text().strip()
        context = ssl.create_default_context(cafile=self.site / "client" / "ca.pem")
        return Api([node["http_address"] for node in nodes], token, context)

    def run_as(self, name, command, *arguments, check=True):
        bundle = "collector" if command == "collect" else "client"
        return run_trafmat(
            command, "--cluster", self.site / bundle / "cluster.json",
            "--token-file", self.site / "tokens" / f"{name}.token", *arguments, check=check)


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    deployment.write_files(3)
    for index in range(3):
        deployment.start_etcd(index)
        deployment.start_node(index)
    yield deployment
    deployment.remove()


def check_access_rules(deployment):
    for name, method, target, expected_status in [
        (None, "GET", "/healthz", 200),
        (None, "GET", "/v1/status", 401),
        (None, "GET", "/v1/nodes", 401),
        (None, "POST", BATCH_TARGET, 401),
        ("ana", "GET", "/v1/status", 200),
        ("ana", "POST", BATCH_TARGET, 403),
        ("ana", "PUT", "/v1/feeds/5", 403),
        ("ana", "GET", "/v1/credentials", 403),
        ("feed-0", "POST", BATCH_TARGET, 403),
        ("feed-1", "GET", "/v1/query?level=17", 403),
        ("feed-1", "POST", BATCH_TARGET, 200),
    ]:
        body = bytes(9) if method == "POST" else None
        assert deployment.connect_as(name).request(method, target, body).status == expected_status
    with socket.create_connection(("127.0.0.1", BASE_PORT + 100), timeout=60) as plain:
        plain.sendall(b"GET /v1/status HTTP/1.1\r\n\r\n")
        with contextlib.suppress(ConnectionResetError):
            assert b"HTTP" not in plain.recv(4096)


def test_cluster_with_tls_grows_and_enforces_credentials(deployment, tmp_path):
    check_access_rules(deployment)
    deployment.run_as("operator", "admin", "add-feed", 2)
    token = deployment.run_as("operator", "admin", "add-credential", "feed-2", "--feeds", 2).stdout
    (deployment.site / "tokens" / "feed-2.token").write_text(token)
    deployment.run_as("operator", "admin", "remove-credential", "ana")

    deployment.write_files(4)
    deployment.start_node(3)
    revoked = deployment.connect_as("ana")
    for address in list(revoked.addresses):
        revoked.addresses = [address]
        wait_until(lambda: revoked.request("GET", "/v1/node").status == 401)

    headers = make_headers(2, 1_100_000)
    headers.tofile(tmp_path / "input.hdr")
    collect = ["collect", "--feed", 2, tmp_path / "input.hdr"]
    assert deployment.run_as("feed-0", *collect, check=False).returncode == 1
    deployment.run_as("feed-2", *collect)
    api = deployment.connect_as("operator")
    wait_until(lambda: [node["state"] for node in api.get_status()["nodes"]] == ["up"] * 4)
    key = (deployment.site / "authority" / "key").read_bytes()
    check_answer(api.query(level=20, index=0, feeds=2), key, {2: headers})


def test_collector_continues_with_a_rotated_token(deployment):
    token_path = deployment.site / "tokens" / "feed-0.token"
    api = deployment.connect_as("operator")
    headers = make_headers(1, 20)
    with subprocess.Popen(
            [BINARY, "collect", "--cluster", deployment.site / "collector" / "cluster.json",
             "--token-file", token_path, "--feed", "0", "--input-format", "hdr", "-"],
            stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0) as collector:
        try:
            collector.stdin.write(headers[:10].tobytes())
            wait_until(lambda: api.get_status()["feeds"][0].get("seen_packets") == 10)
            old_api = deployment.connect_as("feed-0")
            deployment.run_as("operator", "admin", "remove-credential", "feed-0")
            token = deployment.run_as(
                "operator", "admin", "add-credential", "feed-0", "--feeds", 0).stdout
            for address in list(old_api.addresses):
                old_api.addresses = [address]
                wait_until(lambda: old_api.request("GET", "/v1/node").status == 401)
            collector.stdin.write(headers[10:].tobytes())
            collector.stdin.close()
            assert any(b"waiting for a new token" in line for line in collector.stderr)
            token_path.write_text(token)
            assert collector.wait(TIMEOUT_SECONDS) == 0
        finally:
            collector.kill()
    assert api.get_status()["feeds"][0]["seen_packets"] == 20


def test_credential_change_is_saved_and_reaches_a_node_without_peers(deployment):
    operator = deployment.connect_as("operator")
    wait_until(lambda: [node["state"] for node in operator.get_status()["nodes"]] == ["up"] * 3)
    # Node 2 advertises an address on which it does not listen.
    config = deployment.site / "node-2" / "node.toml"
    config.write_text(
        config.read_text().replace("rpc_address = '127.0.0.1", "rpc_address = '127.0.0.2"))
    deployment.processes[-1].kill()
    deployment.processes[-1].wait()
    deployment.start_node(2)
    analyst = deployment.connect_as("ana")
    analyst.addresses = sorted(analyst.addresses)[2:]
    operator.addresses = sorted(operator.addresses)[:1]
    assert analyst.request("GET", "/v1/node").status == 200

    assert operator.request("DELETE", "/v1/credentials/ana").status == 200
    assert analyst.request("GET", "/v1/node").status == 401
    for node in deployment.processes[1::2] + deployment.processes[-1:]:
        node.terminate()
        node.wait()
    tables = [path.read_text() for path in deployment.directory.glob("data/**/credentials.json")]
    assert ['"ana"' in table for table in tables] == [False] * 3


def test_drill_down_export_and_reveal_use_tls_and_credentials(deployment, tmp_path):
    # A level-23 window is read from the tile owners, over the nodes' mutual TLS.
    headers = np.tile(make_headers(0, 1 << 16, invalid_share=0), 1 << 7)
    headers.tofile(tmp_path / "input.hdr")
    cluster_file = deployment.site / "collector" / "cluster.json"
    cluster_file.write_text(cluster_file.read_text().replace("rpc_address", "ignored"))
    deployment.run_as("feed-0", "collect", "--feed", 0, tmp_path / "input.hdr")
    (tmp_path / "input.hdr").unlink()
    token = deployment.run_as("operator", "admin", "add-credential", "rex", "--roles", "reveal")
    (deployment.site / "tokens" / "rex.token").write_text(token.stdout)

    def run_json(name, *arguments):
        return json.loads(
            deployment.run_as(name, *arguments, "--timeout", "4m", "--format", "json").stdout)

    address = str(ipaddress.IPv4Address(int(headers["source"][0])))
    row = headers["destination"][headers["source"] == headers["source"][0]]
    pseudonym = run_json("rex", "anonymize", address)["mappings"][0]["pseudonym"]
    assert run_json("rex", "reveal", pseudonym)["mappings"][0]["address"] == address
    assert {record["operation"] for record in run_json("operator", "audit")["records"]} == {
        "anonymize", "reveal"}

    analyst = deployment.connect_as("ana")
    wait_until(lambda: analyst.request("GET", "/v1/query?level=23").status == 200)
    answer = run_json("ana", "drill-down", "--level", 23, pseudonym)
    assert (answer["sent_packets"], answer["fan_out"]) == (len(row), len(set(row)))
    export = run_json("ana", "export", "--level", 23, "--manifest", tmp_path / "manifest.json")
    assert len(export["links"]) == len(np.unique(headers[:1 << 16]))
    assert sum(link["packets"] for link in export["links"]) == len(headers)
    manifest = json.loads((tmp_path / "manifest.json").read_text())
    assert export["missing_feeds"] == manifest["missing_feeds"] == [1]

    for method, target, unauthorized_name in [
        ("GET", f"/v1/drill-down?level=23&address={pseudonym}", "feed-0"),
        ("GET", "/v1/heat-map?level=23", "rex"),
        ("GET", "/v1/export?level=23", "feed-0"),
        ("HEAD", "/v1/export?level=23", "rex"),
        ("POST", "/v1/reveal", "ana"),
        ("POST", "/v1/anonymize", "operator"),
        ("GET", "/v1/audit", "rex"),
    ]:
        assert deployment.connect_as(None).request(method, target).status == 401
        assert deployment.connect_as(unauthorized_name).request(method, target).status == 403


def test_benchmark_uses_tls_and_credentials(deployment, tmp_path):
    site = deployment.site
    shutil.copy(site / "tokens" / "ana.token", site / "tokens" / "analyst.token")
    for transport in ["--raw=false", "--raw=true"]:
        result = run_trafmat(
            "bench", "smoke", "--cluster", site / "collector" / "cluster.json", "--feeds", 2,
            "--token-dir", site / "tokens", "--node-config", site / "node-0" / "node.toml",
            "--seed", 1, "--rate", "300k", "--duration", "3s", "--data-dir", tmp_path, transport,
            "--correctness-only", "--format", "json")
        assert None not in [row["seconds"] for row in json.loads(result.stdout)["cpu"]]

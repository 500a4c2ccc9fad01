"""The procedures of docs/operators/runbook.md, on a cluster with TLS."""

import json
import os
import shutil
import ssl
import subprocess

import pytest
from harness.processes import BASE_PORT, run_trafmat, wait_until
from harness.reference import check_answer, make_headers
from system.security.test_secure_deployment import deployment  # noqa: F401


class Operator:
    """Works on a deployment whose feed 0 holds one window."""

    def __init__(self, deployment):  # noqa: F811
        self.deployment = deployment
        self.site = deployment.site
        self.processes = {
            f"{kind}-{index}": deployment.processes[2 * index + offset]
            for index in range(3) for offset, kind in enumerate(["etcd", "node"])}
        self.headers = make_headers(0, 140_000)
        deployment.connect_as("feed-0").send_headers(0, self.headers)

    def stop_process(self, name):
        self.processes[name].terminate()
        self.processes[name].wait()

    def start_process(self, name):
        kind, index = name.split("-")
        (self.deployment.start_etcd if kind == "etcd" else self.deployment.start_node)(index)
        self.processes[name] = self.deployment.processes[-1]

    def get_status(self):
        return self.deployment.connect_as("operator").get_status()

    def wait_until_healthy(self, allows_warnings=False):
        wait_until(lambda: (status := self.get_status())["healthy"]
                   and (allows_warnings or not status["warnings"]))

    def check_window(self):
        answer = self.deployment.connect_as("ana").query(level=17, index=0, feeds=0)
        check_answer(answer, (self.site / "authority" / "key").read_bytes(), {0: self.headers})

    def restart_one_at_a_time(self, names, allows_warnings=False):
        for name in names:
            self.stop_process(name)
            self.check_window()
            self.start_process(name)
            self.wait_until_healthy(allows_warnings)

    def run_etcdctl(self, *arguments):
        variables = {"ETCDCTL_ENDPOINTS": f"https://127.0.0.1:{BASE_PORT + 2}",
                     "ETCDCTL_CACERT": "ca.pem", "ETCDCTL_CERT": "node.pem",
                     "ETCDCTL_KEY": "node-key.pem"}
        return subprocess.run(["etcdctl", *arguments], cwd=self.site / "etcd-1", text=True,
                              env=os.environ | variables, capture_output=True)

    def change_certificates(self, operation, check=True):
        return run_trafmat("certificates", operation, "--output-dir", self.site, check=check)


@pytest.fixture
def operator(deployment):  # noqa: F811
    operator = Operator(deployment)
    operator.wait_until_healthy()
    return operator


def test_authority_is_replaced_while_the_cluster_answers(operator):
    old_context = ssl.create_default_context(cafile=operator.site / "client" / "ca.pem")
    operator.change_certificates("add-authority")
    assert "renew" in operator.change_certificates("remove-old-authorities", check=False).stderr
    operator.restart_one_at_a_time(operator.processes)
    for operation in ["renew", "remove-old-authorities"]:
        operator.change_certificates(operation)
        operator.restart_one_at_a_time(operator.processes)

    api = operator.deployment.connect_as("ana")
    assert len(api.tls_context.get_ca_certs()) == 1
    connection = api.open_connection()
    connection.connect()
    certificate = connection.sock.getpeercert()
    connection.close()
    begin, end = (ssl.cert_time_to_seconds(certificate[name]) for name in ["notBefore", "notAfter"])
    assert end - begin + 1 == 825 * 86400
    assert api.get_json("/v1/node")["certificate_remaining_seconds"] // 86400 == 794
    api.tls_context = old_context
    with pytest.raises(ssl.SSLCertVerificationError):
        api.request_once("GET", "/healthz")


def test_lost_etcd_member_is_reported_and_moved(operator):
    operator.stop_process("etcd-0")
    status = operator.get_status()
    assert status["etcd"][0]["problem"] and f":{BASE_PORT}: " in status["warnings"][0]
    assert "Warning: etcd member" in operator.deployment.run_as("ana", "status").stdout

    run_trafmat("init", "--output-dir", operator.site, "--hosts", ",".join(["127.0.0.1"] * 3),
                "--etcd-hosts", "localhost,127.0.0.1,127.0.0.1")
    members = wait_until(lambda: operator.run_etcdctl("member", "list").stdout).splitlines()
    (member_id,) = [line.split(",")[0] for line in members if ", etcd-0, " in line]
    for arguments in [["remove", member_id],
                      ["add", "etcd-0", "--peer-urls", f"https://localhost:{BASE_PORT + 1}"]]:
        wait_until(lambda: operator.run_etcdctl("member", *arguments).returncode == 0)
    shutil.rmtree(operator.deployment.directory / "data" / "etcd-0")
    operator.deployment.prepare_etcd(0, "--join")
    operator.start_process("etcd-0")
    operator.restart_one_at_a_time(["node-0", "node-1", "node-2"], allows_warnings=True)
    operator.wait_until_healthy()
    assert operator.get_status()["etcd"][0]["etcd_address"] == f"localhost:{BASE_PORT}"

    operator.stop_process("etcd-2")
    assert operator.deployment.connect_as("operator").request("PUT", "/v1/feeds/9").status == 200


def test_etcd_grows_to_five_members_and_then_outlasts_two(operator):
    for member in (3, 4):
        run_trafmat("init", "--output-dir", operator.site, "--hosts", ",".join(["127.0.0.1"] * 3),
                    "--etcd-hosts", ",".join(["127.0.0.1"] * (member + 1)))
        wait_until(lambda: operator.run_etcdctl(
            "member", "add", f"etcd-{member}",
            "--peer-urls", f"https://127.0.0.1:{BASE_PORT + 2 * member + 1}").returncode == 0)
        operator.deployment.prepare_etcd(member, "--join")
        operator.start_process(f"etcd-{member}")
    operator.restart_one_at_a_time(["node-0", "node-1", "node-2"], allows_warnings=True)
    operator.wait_until_healthy()
    assert len(operator.get_status()["etcd"]) == 5

    operator.stop_process("etcd-0")
    operator.stop_process("etcd-1")

    assert operator.deployment.connect_as("operator").request("PUT", "/v1/feeds/9").status == 200


def test_full_etcd_is_reported(operator):
    operator.stop_process("etcd-1")
    with open(operator.site / "etcd-1" / "etcd.env", "a") as environment:
        environment.write("ETCD_QUOTA_BACKEND_BYTES=1\n")
    operator.start_process("etcd-1")
    wait_until(lambda: "space exceeded" in operator.run_etcdctl("put", "a", "b").stderr)
    wait_until(lambda: any("NOSPACE" in warning for warning in operator.get_status()["warnings"]))

    with open(operator.site / "etcd-1" / "etcd.env", "a") as environment:
        environment.write("ETCD_QUOTA_BACKEND_BYTES=8589934592\n")
    for name in ["etcd-1", "etcd-0", "etcd-2"]:
        operator.stop_process(name)
        assert operator.run_etcdctl(
            "defrag", "--data-dir", operator.deployment.directory / "data" / name).returncode == 0
        operator.start_process(name)
    wait_until(lambda: operator.run_etcdctl("alarm", "disarm").returncode == 0)
    operator.wait_until_healthy()
    operator.check_window()


def test_copy_of_the_stopped_nodes_restores_the_cluster(operator, tmp_path):
    data_directory = operator.deployment.directory / "data"
    node_names = [f"node-{node}" for node in range(3)]
    for name in node_names:
        operator.stop_process(name)
    subprocess.run(["tar", "--exclude", "./etcd-*", "-cSf", tmp_path / "backup.tar", "."],
                   cwd=data_directory, check=True)
    for name in node_names:
        operator.start_process(name)
    operator.deployment.connect_as("feed-0").send_headers(
        0, make_headers(1, 150_000), begin=140_000)
    operator.deployment.run_as("operator", "admin", "remove-credential", "feed-1")
    credentials = tmp_path / "credentials.json"
    credentials.write_text(max(
        (path.read_text() for path in data_directory.glob("node-*/credentials.json")),
        key=lambda text: json.loads(text)["revision"]))

    for name in operator.processes:
        operator.stop_process(name)
    shutil.rmtree(data_directory)
    data_directory.mkdir()
    subprocess.run(["tar", "-xf", tmp_path / "backup.tar"], cwd=data_directory, check=True)
    (tmp_path / "backup.tar").unlink()
    for index in range(3):
        operator.deployment.prepare_etcd(index, "--format", "second")
        operator.start_process(f"etcd-{index}")
    for name in node_names:
        run_trafmat("recover", "--config", operator.site / name / "node.toml",
                    "--write-inventory", tmp_path / f"{name}.inventory")
    run_trafmat("recover", "--config", operator.site / "node-0" / "node.toml", "--inventory",
                *tmp_path.glob("*.inventory"), "--restore", "--credentials", credentials)
    for name in node_names:
        operator.start_process(name)

    operator.check_window()
    assert operator.deployment.connect_as("feed-1").request("GET", "/v1/feeds").status == 401
    collector = operator.deployment.connect_as("feed-0")
    collector.send_headers(0, make_headers(0, 150_000), begin=140_000)
    operator.wait_until_healthy()

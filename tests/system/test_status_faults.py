"""`safe_to_stop`, /v1/ready and the warnings cover etcd, full disks and etcd's certificates."""

import datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from harness.processes import wait_until
from harness.reference import make_headers
from promises.machine import Machine, build_shim
from system.test_etcd_loss import site  # noqa: F401


def list_safe_nodes(status):
    return [node["id"] for node in status["nodes"] if node["safe_to_stop"]]


def test_no_node_is_safe_to_stop_without_etcd(site):  # noqa: F811
    site.create_cluster()
    wait_until(lambda: list_safe_nodes(site.get_status()) == [0, 1, 2])
    site.stop_processes("etcd-0")
    assert list_safe_nodes(site.get_status()) == []


def test_full_disks_limit_safe_to_stop_and_readiness(start_cluster):
    cluster = start_cluster()
    cluster.api.send_headers(0, make_headers(0, 1000))

    def fill_disk(node):
        cluster.kill_node(node)
        path = Path(cluster.nodes[node]["config_path"])
        path.write_text("disk_quota = '1KiB'\n" + path.read_text())
        cluster.restart_node(node)
        return wait_until(lambda: (status := cluster.api.get_status())["nodes"][node].get(
            "disk_full") and not status["feeds"][0]["problem"] and status)

    assert set(list_safe_nodes(fill_disk(1))) <= {1}
    assert cluster.api.request("GET", "/v1/ready").status == 200
    fill_disk(2)
    assert cluster.api.request_once("GET", "/v1/ready").status == 503


def test_failed_disk_limits_safe_to_stop(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster()
    machine = Machine(cluster.directory, tmp_path / "shim", build_shim(tmp_path))
    cluster.kill_node(1)
    with monkeypatch.context() as patch:
        for name, value in machine.environment.items():
            patch.setenv(name, str(value))
        cluster.restart_node(1)
    wait_until(lambda: cluster.api.get_status()["healthy"])

    machine.control.sync_fails = 1
    cluster.api.send_headers(0, make_headers(0, 1000))
    status = wait_until(lambda: (status := cluster.api.get_status())["nodes"][1].get("problem")
                        and 1 in list_safe_nodes(status) and status)
    assert list_safe_nodes(status) == [1]
    assert [node["disk_writable"] for node in status["nodes"]] == [True, False, True]


def test_expiring_certificate_of_an_etcd_member_is_reported(site):  # noqa: F811
    site.create_cluster(node_count=1)
    assert site.get_status()["warnings"] == []
    path = site.site / "etcd-0" / "node.pem"
    old = x509.load_pem_x509_certificate(path.read_bytes())
    builder = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, old.not_valid_before,
        datetime.datetime.utcnow() + datetime.timedelta(days=5, hours=1), list(old.extensions))
    key = serialization.load_pem_private_key(
        (site.site / "authority" / "ca-key.pem").read_bytes(), None)
    path.write_bytes(builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
    site.stop_processes("etcd-0")
    site.start_processes("etcd-0")
    wait_until(lambda: any("etcd member" in warning and "expires in 5 days" in warning
                           for warning in site.get_status()["warnings"]))

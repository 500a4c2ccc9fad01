"""`safe_to_stop`, /v1/ready and the warnings cover etcd, full disks and certificates."""

import datetime
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.reference import make_headers
from promises.machine import Machine, build_shim
from system.metadata.test_etcd_loss import site  # noqa: F401


def list_safe_nodes(status):
    return [node["id"] for node in status["nodes"] if node["safe_to_stop"]]


def restart_with_shim(cluster, node, directory, monkeypatch):
    """Returns the Machine that controls the node's disk."""
    machine = Machine(cluster.directory, directory / "shim", build_shim(directory))
    cluster.kill_node(node)
    with monkeypatch.context() as patch:
        for name, value in machine.environment.items():
            patch.setenv(name, str(value))
        cluster.restart_node(node)
    return machine


def test_idle_feed_without_a_write_quorum_is_unavailable(start_cluster):
    cluster = start_cluster(node_count=2, feed_count=1)
    cluster.api.send_headers(0, make_headers(0, 1000))
    follower = 1 - cluster.api.get_status()["feeds"][0]["leader"]
    cluster.kill_node(follower)
    wait_until(lambda: cluster.api.get_status()["nodes"][follower]["state"] == "down")
    (feed,) = cluster.api.get_status()["feeds"]
    assert feed["state"] == "unavailable" and feed["problem"]

    cluster.restart_node(follower)
    wait_until(lambda: cluster.api.get_status()["healthy"])


def test_no_node_is_safe_to_stop_without_etcd(site):  # noqa: F811
    site.create_cluster()
    wait_until(lambda: list_safe_nodes(site.get_status()) == [0, 1, 2])
    site.stop_processes("etcd-0")
    assert list_safe_nodes(site.get_status()) == []


def test_copies_on_a_stalled_disk_do_not_count(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(feed_count=2)
    cluster.api.send_headers(1, make_headers(0, 1000))
    status = cluster.api.get_status()
    node = min({0, 1, 2} - {feed["leader"] for feed in status["feeds"]})
    machine = restart_with_shim(cluster, node, tmp_path, monkeypatch)  # Closes the segments.
    wait_until(lambda: cluster.api.get_status()["healthy"])

    machine.control.sync_delay_us = 10**9
    cluster.api.send_headers(0, make_headers(0, 1000))

    # Feed 1 is idle, so only an audit can find that its closed and its open segment lack a copy.
    wait_until(lambda: cluster.api.get_status()["feeds"][1].get("degraded_segments") == 2)
    assert set(list_safe_nodes(cluster.api.get_status())) <= {node}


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


@pytest.mark.parametrize("node_count", [3, 6])
def test_full_disks_allow_a_rolling_restart(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count)
    paths = [Path(node["config_path"]) for node in cluster.nodes]
    configs = [path.read_text() for path in paths]
    for node, config in enumerate(configs):
        cluster.kill_node(node)
        paths[node].write_text("disk_quota = '8MiB'\n" + config)
        cluster.restart_node(node)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    headers = make_headers(0, 2**19, invalid_share=0)
    headers["source"] = numpy.arange(len(headers))  # Six nodes store such a batch as parts.
    sequence = 0
    while (response := cluster.api.request_once(
            "POST", f"/v1/feeds/0/batches?first_sequence={sequence}", headers.tobytes())
           ).status == 200 or b"full" not in response.body:
        sequence += len(headers) * (response.status == 200)

    with ThreadPoolExecutor() as executor:
        batch = executor.submit(cluster.api.post_batch, 0, sequence, headers)
        for node, config in enumerate(configs):
            wait_until(lambda: node in list_safe_nodes(cluster.api.get_status()))
            cluster.kill_node(node)
            assert cluster.api.query(level=17, index="open")["windows"]
            paths[node].write_text(config)
            cluster.restart_node(node)
        assert batch.result().status == 200
    wait_until(lambda: cluster.api.get_status()["healthy"])


def reissue_certificate(deployment, name, lifetime):
    """Returns the time at which the new certificate expires."""
    path = deployment.site / name / "node.pem"
    old = x509.load_pem_x509_certificate(path.read_bytes())
    expiry = datetime.datetime.utcnow() + lifetime
    builder = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), old.serial_number,
                                      old.not_valid_before, expiry, list(old.extensions))
    key = serialization.load_pem_private_key(
        (deployment.site / "authority" / "ca-key.pem").read_bytes(), None)
    path.write_bytes(builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
    return expiry


def test_clients_avoid_a_node_whose_certificate_has_expired(site, tmp_path):  # noqa: F811
    site.write_files(3, "--etcd-hosts", "127.0.0.1", "--set", "memory_limit=256MiB")
    site.start_processes("etcd-0")
    expiry = reissue_certificate(site, "node-1", datetime.timedelta(seconds=10))
    site.start_nodes(range(3))
    wait_until(lambda: datetime.datetime.utcnow() > expiry)

    for feed in range(2):
        make_headers(feed, 100).tofile(tmp_path / f"{feed}.hdr")
        site.run_as(f"feed-{feed}", "collect", "--feed", feed, tmp_path / f"{feed}.hdr")
    for _ in range(10):  # Each command begins with a random node.
        site.run_as("ana", "query", "--level", 17, "--index", "open",
                    f"--timeout={TIMEOUT_SECONDS}s")


def test_expiring_certificate_of_an_etcd_member_is_reported(site):  # noqa: F811
    site.create_cluster(node_count=1)
    assert site.get_status()["warnings"] == []
    reissue_certificate(site, "etcd-0", datetime.timedelta(days=5, hours=1))
    site.stop_processes("etcd-0")
    site.start_processes("etcd-0")
    wait_until(lambda: any("etcd member" in warning and "expires in 5 days" in warning
                           for warning in site.get_status()["warnings"]))

"""Audit records keep their copies through damage, failed appends, drains and upgrades."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness.processes import is_sanitizer_build, wait_until
from system.security.test_reveal import (
    REAL_ADDRESS, REVEAL_BODY, connect_as_auditor, connect_to_first_node)
from system.failover.test_status_faults import restart_with_shim

RECORD_COUNT = 30  # Their lines fill more than a page.


def list_audit_files(cluster):
    return [Path(node["data_directory"]) / "audit.jsonl" for node in cluster.nodes]


def test_damaged_record_is_not_listed_and_is_restored(start_cluster):
    cluster = start_cluster()
    operator, revealer, _ = connect_to_first_node(cluster)
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    path = list_audit_files(cluster)[1]
    record = wait_until(lambda: path.exists() and path.read_text())
    with path.open("r+") as file:
        file.write(record.replace('"ana"', '"anc"'))

    assert [entry["credential"] for entry in operator.get_json("/v1/audit")["records"]] == ["ana"]
    wait_until(lambda: record in path.read_text())
    assert "anc" not in list_audit_files(cluster)[0].read_text()


@pytest.mark.parametrize("offset", [0, -1], ids=["first_page", "last_page"])
def test_unreadable_records_are_restored(start_cluster, tmp_path, monkeypatch, offset):
    cluster = start_cluster()
    machine = restart_with_shim(cluster, 1, tmp_path, monkeypatch)
    operator, revealer, _ = connect_to_first_node(cluster)
    wait_until(lambda: operator.get_status()["healthy"])
    for _ in range(RECORD_COUNT):
        assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    paths = list_audit_files(cluster)
    lines = paths[1].read_text().splitlines()

    machine.set_bad_pages([(paths[1], offset % paths[1].stat().st_size)])
    assert operator.get_json("/v1/audit")["unreachable_nodes"] == []
    wait_until(lambda: paths[1].read_text().count(lines[offset]) == 2)

    wait_until(lambda: operator.get_status()["healthy"])
    for node in (0, 2):
        paths[node].unlink()
    assert len(operator.get_json("/v1/audit")["records"]) == RECORD_COUNT


def test_unreadable_records_without_a_copy_are_reported_and_kept(
        start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=1)
    machine = restart_with_shim(cluster, 0, tmp_path, monkeypatch)
    operator, revealer, _ = connect_to_first_node(cluster)
    for _ in range(RECORD_COUNT):
        assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    [path] = list_audit_files(cluster)
    machine.set_bad_pages([(path, 0)])
    with path.open("a") as file:  # A record of format 1 starts a conversion of the file.
        file.write('{"version":1,"time":"2020-01-01T00:00:00.000000Z","node":0,"sequence":0}\n')

    listing = operator.get_json("/v1/audit")
    assert 1 < len(listing["records"]) < RECORD_COUNT and listing["unreachable_nodes"] == [0]
    machine.set_bad_pages([])
    listing = operator.get_json("/v1/audit")
    assert len(listing["records"]) == RECORD_COUNT + 1 and listing["unreachable_nodes"] == []


def test_drain_waits_for_the_copies_that_a_disk_refused(start_cluster):
    cluster = start_cluster(node_count=4)
    operator, revealer, _ = connect_to_first_node(cluster)
    wait_until(lambda: operator.get_status()["healthy"])
    paths = list_audit_files(cluster)
    paths[3].mkdir()
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    assert operator.request("PUT", "/v1/nodes/0/drain").status == 200

    def is_waiting_only_for_audit_copies():
        status = operator.get_status()
        node = status["nodes"][0]
        assert node["state"] != "drained"
        logs = [status["publisher"], *status["feeds"]]
        return (node["tiles"] == 0 and node["audit_copies_pending"]
                and not any(0 in log.get("replicas", [0]) for log in logs))

    wait_until(is_waiting_only_for_audit_copies)
    paths[3].rmdir()
    wait_until(lambda: operator.get_status()["nodes"][0]["state"] == "drained")
    assert paths[3].read_text() == paths[0].read_text()


def test_plaintext_records_of_an_earlier_release_are_encrypted(start_cluster):
    cluster = start_cluster()
    operator, _, _ = connect_to_first_node(cluster)
    record = {"version": 1, "time": "2020-01-01T00:00:00.000000Z", "node": 0, "sequence": 0,
              "credential": "ana", "operation": "reveal", "pseudonyms": [REAL_ADDRESS]}
    paths = list_audit_files(cluster)
    for node in [1, 2]:
        cluster.kill_node(node)
        paths[node].write_text(json.dumps(record) + "\n")
        cluster.restart_node(node)

    wait_until(lambda: paths[0].exists() and operator.get_status()["healthy"])
    assert connect_as_auditor(operator)[0].get_json("/v1/audit")["records"] == [record]
    assert not any(REAL_ADDRESS in path.read_text() for path in paths)


def test_large_listings_are_complete_and_within_the_memory_limit(start_cluster):
    cluster = start_cluster("--memory-limit", "192MiB", node_count=1)
    operator, revealer, _ = connect_to_first_node(cluster)
    body = json.dumps({"pseudonyms": [f"200.200.{100 + index // 100}.{100 + index % 100}"
                                      for index in range(1000)]})
    for _ in range(600):
        assert revealer.request("POST", "/v1/reveal", body).status == 200
    with ThreadPoolExecutor(8) as pool:
        listings = list(pool.map(lambda _: operator.get_json("/v1/audit", limit=599), range(8)))
    for listing in listings:
        assert [record["sequence"] for record in listing["records"]] == list(range(599, 0, -1))
    assert operator.get_json("/v1/node")["peak_resident_bytes"] <= 192 << 20 or is_sanitizer_build()


def test_seven_nodes_store_three_copies_before_the_answer_if_a_replica_is_dead(start_cluster):
    cluster = start_cluster("--set", "failure_timeout=60s", node_count=7)
    operator, revealer, _ = connect_to_first_node(cluster)
    wait_until(lambda: operator.get_status()["healthy"])
    cluster.kill_node(2)
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200

    assert sum(path.exists() and '"ana"' in path.read_text()
               for path in list_audit_files(cluster)) >= 3

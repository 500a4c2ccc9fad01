"""An audit listing names a node whose disk may have lost a record."""

import json
import shutil
from pathlib import Path

import pytest
from harness.api import Api
from harness.processes import wait_until
from harness.segment_files import invert_byte
from system.recovery.test_backup import read_etcd_value, restore_to_new_cluster, run_backup


@pytest.mark.parametrize("damage", ["old_disk", "corrupt_line", "emptied_file"])
def test_listing_without_a_record_is_not_complete(start_cluster, tmp_path, damage):
    cluster = start_cluster()
    operator = Api([cluster.nodes[1]["http_address"]], cluster.read_token("operator"))
    directory = Path(cluster.nodes[1]["data_directory"])

    def wait_for_repair():
        wait_until(lambda: not any(cluster.directory.glob("node-*/audit.incomplete")))

    wait_for_repair()
    if damage == "old_disk":
        cluster.kill_node(1)
        shutil.copytree(directory, tmp_path / "old-disk")
        cluster.restart_node(1)
    wait_until(lambda: operator.get_status()["healthy"])
    cluster.kill_node(2)
    response = Api([cluster.nodes[1]["http_address"]], cluster.read_token("reveal")).request(
        "POST", "/v1/reveal", json.dumps({"pseudonyms": ["135.242.180.132"]}))
    assert response.status == 200

    cluster.kill_node(0)
    cluster.kill_node(1)
    if damage == "old_disk":
        shutil.rmtree(directory)
        (tmp_path / "old-disk").rename(directory)
    elif damage == "emptied_file":
        (directory / "audit.jsonl").write_text("")
    else:
        invert_byte(directory / "audit.jsonl", 30)
    cluster.restart_node(1)
    cluster.restart_node(2)
    wait_until(lambda: [node["state"] for node in operator.get_status()["nodes"]]
               == ["down", "up", "up"])
    assert operator.get_json("/v1/audit") == {"records": [], "unreachable_nodes": [0, 1]}
    assert operator.request_once("GET", "/v1/backup/audit").status == 503

    cluster.restart_node(0)
    wait_until(lambda: any(path.stat().st_size for path in directory.glob("audit.jsonl")))
    wait_for_repair()
    cluster.kill_node(0)
    listing = operator.get_json("/v1/audit")
    assert len(listing["records"]) == 1 and listing["unreachable_nodes"] == [0]


@pytest.mark.parametrize("damage", ["emptied", "deleted", "cut", "snapshot", "none"])
def test_record_without_any_copy_is_stated(start_cluster, tmp_path, damage):
    cluster = start_cluster(node_count=1)
    operator = Api(cluster.api.addresses, cluster.read_token("operator"))
    revealer = Api(cluster.api.addresses, cluster.read_token("reveal"))
    path = Path(cluster.nodes[0]["data_directory"], "audit.jsonl")
    expected_path = path.with_suffix(".expected")

    def reveal_address():
        body = json.dumps({"pseudonyms": ["135.242.180.132"]})
        assert revealer.request("POST", "/v1/reveal", body).status == 200

    reveal_address()
    snapshot = {file: file.read_bytes() for file in path.parent.glob("audit.[je]*")}
    reveal_address()
    if damage == "snapshot":
        wait_until(lambda: read_etcd_value(cluster, "/trafmat/audit/expected/0").split()
                   == expected_path.read_bytes().split())
    cluster.kill_node(0)
    if damage == "deleted":
        path.unlink()
    elif damage == "snapshot":
        for file, content in snapshot.items():
            file.write_bytes(content)
    elif damage != "none":
        path.write_bytes(snapshot[path] if damage == "cut" else b"")

    expected_nodes = [] if damage == "none" else [0]
    for _ in range(2):  # Neither a new record nor a restart hides the loss.
        cluster.restart_node(0)
        wait_until(lambda: operator.get_status()["healthy"])
        if damage == "snapshot":  # The node reads etcd's keys in the background.
            wait_until(lambda: expected_path.read_bytes() != snapshot[expected_path])
        assert operator.get_json("/v1/audit")["unreachable_nodes"] == expected_nodes
        reveal_address()
        assert operator.get_json("/v1/audit", limit=1)["unreachable_nodes"] == []
        cluster.kill_node(0)
    cluster.restart_node(0)
    run_backup(cluster, tmp_path / "backup")


def test_backup_and_restore_after_the_loss_of_a_record(start_cluster, tmp_path):
    cluster = start_cluster()
    operator = Api(cluster.api.addresses[:2], cluster.read_token("operator"))
    wait_until(lambda: operator.get_status()["healthy"])
    assert Api(cluster.api.addresses, cluster.read_token("reveal")).request(
        "POST", "/v1/reveal", json.dumps({"pseudonyms": ["135.242.180.132"]})).status == 200
    for node in range(3):
        cluster.kill_node(node)
    for node in range(3):
        Path(cluster.nodes[node]["data_directory"], "audit.jsonl").unlink(missing_ok=True)
        cluster.restart_node(node)
    wait_until(lambda: operator.get_status()["healthy"])
    assert len(operator.get_json("/v1/audit")["unreachable_nodes"]) > 1
    wait_until(lambda: not any(cluster.directory.glob("node-*/audit.incomplete")))
    backup = tmp_path / "backup"
    assert "lacks at least 1 audit record" in run_backup(cluster, backup).stderr
    cluster.kill_node(2)
    wait_until(lambda: operator.get_status()["nodes"][2]["state"] == "down")

    run_backup(cluster, backup)

    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        operator = Api(restored.api.addresses, cluster.read_token("operator"))
        wait_until(lambda: operator.get_status()["healthy"])
        assert operator.get_json("/v1/audit") == {"records": [], "unreachable_nodes": [0, 1, 2]}

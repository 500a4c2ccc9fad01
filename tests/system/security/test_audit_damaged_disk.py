"""An audit listing names a node whose disk may have lost a record."""

import json
import shutil
from pathlib import Path

import pytest
from harness.api import Api
from harness.processes import wait_until
from harness.segment_files import invert_byte


@pytest.mark.parametrize("damage", ["old_disk", "corrupt_line"])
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
    else:
        invert_byte(directory / "audit.jsonl", 30)
    cluster.restart_node(1)
    cluster.restart_node(2)
    wait_until(lambda: [node["state"] for node in operator.get_status()["nodes"]]
               == ["down", "up", "up"])
    assert operator.get_json("/v1/audit") == {"records": [], "unreachable_nodes": [0, 1]}

    cluster.restart_node(0)
    wait_for_repair()
    cluster.kill_node(0)
    listing = operator.get_json("/v1/audit")
    assert len(listing["records"]) == 1 and listing["unreachable_nodes"] == [0]

import json
import re
import socket
import tomllib
from pathlib import Path

import pytest
import trafmat
from harness.processes import run_trafmat

CONFIG = """node_id = 0
data_directory = "data"
key_file = "key"
rpc_address = "127.0.0.1:0"
etcd_endpoints = ["127.0.0.1:0"]
"""


@pytest.mark.parametrize("lines, expected_error", [
    ("", '"http_address" is required'),
    ('http_address = "0.0.0.0:0"', "requires TLS"),
    ('http_address = "127.0.0.1:0"\nlisten_host = "0.0.0.0"', "TLS"),
    ("memory_limt = 1", 'unknown configuration key "memory_limt"'),
    ('memory_limit = "plenty"', "memory_limit=plenty"),
    ('http_address = "127.0.0.1:0"\nmemory_limit = "191MiB"', "must be at least 192"),
    ("memory_limit =", "line 6"),
    ("weight = 1\nretention_age = 5", "line 7: retention_age=5 must be a duration"),
    ("retention_age = 0\nretention_size = 1e12", '"http_address" is required'),
])
def test_bad_configuration_names_the_cause(tmp_path, lines, expected_error):
    (tmp_path / "key").write_bytes(bytes(range(32)))
    path = tmp_path / "node.toml"
    path.write_text(CONFIG + lines + "\n", encoding="utf-8-sig", newline="\r\n")
    result = run_trafmat("node", "--config", path, check=False)
    assert result.returncode == 1
    assert expected_error in result.stderr


@pytest.mark.parametrize("text, expected_error", [
    ('{"nodes": [\n{"id": 0,}\n]}', "line 2: "),
    ('{"nodes": [{"id": 0, "http_address": "a:1"}, {"id": 1}]}', "nodes[1] is malformed"),
])
def test_bad_cluster_file_names_the_location(tmp_path, text, expected_error):
    path = tmp_path / "cluster.json"
    path.write_text(text)
    assert expected_error in run_trafmat("status", "--cluster", path, check=False).stderr


def test_directory_in_use_and_wrong_key_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    up = ["up", "--data-dir", cluster.directory, "--base-port", 0]
    assert "already running" in run_trafmat(*up, check=False).stderr
    node = ["node", "--config", cluster.nodes[0]["config_path"]]
    assert "another process" in run_trafmat(*node, check=False).stderr
    assert cluster.cluster_file.exists()

    cluster.kill_node(0)
    (cluster.directory / "key").write_bytes(bytes(32))
    assert "key" in run_trafmat(*node, check=False).stderr
    (cluster.directory / "key").write_bytes(cluster.key)

    cluster.stop()
    (tmp_path / "other-key").write_bytes(bytes(32))
    assert "differs" in run_trafmat(*up, "--key-file", tmp_path / "other-key", check=False).stderr
    cluster.start()


def test_reopening_keeps_the_settings_of_each_node(start_cluster, tmp_path):
    cluster = start_cluster("--memory-limit", "300MiB", node_count=2)
    cluster.stop()
    moved_directory = Path(cluster.nodes[1]["data_directory"]).rename(tmp_path / "moved")
    path = Path(cluster.nodes[1]["config_path"])
    path.write_text(path.read_text().replace("../node-1", str(moved_directory)) + "weight = 50\n")

    cluster.start("--nodes", 3)
    configs = [tomllib.loads(Path(node["config_path"]).read_text()) for node in cluster.nodes]
    assert [config.get("weight") for config in configs] == [None, 50, None]
    assert {config["memory_limit"] for config in configs} == {"300MiB"}
    assert cluster.nodes[1]["data_directory"] == str(moved_directory)
    assert not (cluster.directory / "node-1").exists()


def test_reopening_keeps_comments_and_unchanged_values_verbatim(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.stop()
    path = Path(cluster.nodes[0]["config_path"])
    text = re.sub(r"(etcd_endpoints = ).*", "\\1[\n'zürich:1' ] # Last", path.read_text())
    path.write_text('\ufeffretention_age = "6h"  # Zürich\n# A comment\nrepair_delay="1m"\n' + text)

    cluster.start("--set", "retention_age=2h")
    text = path.read_text()
    assert text.startswith(
        "\ufeffretention_age = '7200s'  # Zürich\n# A comment\nrepair_delay=\"1m\"\n")
    assert re.search(r"\netcd_endpoints = \[ '127.0.0.1:\d+' \] # Last\n", text)


def test_clients_need_only_http_addresses(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    path = tmp_path / "analyst.json"
    path.write_text(json.dumps({"nodes": [{"id": 0, "http_address": cluster.api.addresses[0]}]}),
                    encoding="utf-8-sig")
    run_trafmat("collect", "--cluster", path, "--feed", 0, "--input-format", "hdr", "-",
                input="\0" * 18)
    status = json.loads(run_trafmat("status", "--cluster", path, "--format", "json").stdout)
    assert [feed["seen_packets"] for feed in status["feeds"]] == [2]


def test_clients_send_nothing_unencrypted_off_loopback(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        # Not a loopback address, but Linux connects it to `server`.
        address = f"0.0.0.0:{server.getsockname()[1]}"
        path = tmp_path / "cluster.json"
        path.write_text(json.dumps(
            {"nodes": [{"id": 0, "http_address": address, "rpc_address": address}]}))
        for command in (["anonymize"], ["collect", "--feed", 0, "-"]):
            result = run_trafmat(*command, "--cluster", path, input="198.51.100.1", check=False)
            assert "requires TLS" in result.stderr
        with pytest.raises(ValueError, match="requires https"):
            trafmat.Client([f"http://{address}"])
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()

import shutil

import pytest
import trafmat
from harness.api import Api
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from system.security.test_secure_deployment import Deployment


def get_names(api):
    return [feed.get("name") for feed in api.get_json("/v1/feeds")["feeds"]]


def test_names_are_accepted_and_shown_in_every_interface(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster("--feed-names", "ams,fra,lon-2", node_count=1, feed_count=4)
    monkeypatch.setenv("TRAFMAT_CLUSTER", str(cluster.cluster_file))
    api, headers = cluster.api, make_headers(0, 140_000)
    headers.tofile(tmp_path / "input.hdr")
    run_trafmat("collect", "--feed", "fra", tmp_path / "input.hdr")
    client = trafmat.Client([f"http://{api.addresses[0]}"])
    sender = client.create_sender(feed="ams", first_sequence=0)
    sender.send_headers(make_headers(1, 280_000))
    assert [feed["seen_packets"] for feed in api.get_status()["feeds"]] == [280_000, 140_000, 0, 0]

    for path in ["query?", "drill-down?address=0.0.0.0/1&", "heat-map?", "export?"]:
        by_name, by_id = (api.request("GET", f"/v1/{path}level=17&{selector}") for selector in
                          ["feeds=fra,ams&index=0,1", "feeds=0-1&index=1,0"])
        assert by_name.status == 200 and by_name.body == by_id.body
    expected = api.query(level=17, index=0, feeds="0,1")
    assert client.query_cut(level=17, index=0, feeds=["fra", 0]) == expected
    assert client.get_feed_names() == {0: "ams", 1: "fra", 2: "lon-2"}

    wait_until(lambda: api.request("GET", "/v1/query?level=17&feeds=fra").status == 200)
    for command in (["query"], ["drill-down", "1.2.3.4"], ["windows"]):
        table = run_trafmat(*command, "--level", 17, "--feeds", "fra,lon-2").stdout
        assert "1 (fra)" in table and "2 (lon-2)" in table
    assert "lon-2" in run_trafmat("status").stdout
    assert b'_seen_packets{feed="1",feed_name="fra"} 140000' in api.request("GET", "/metrics").body
    run_trafmat("simulate", "--feeds", "lon-2", "--rate", "10k", "--duration", "1s")
    assert api.get_status()["feeds"][2]["seen_packets"] > 0


def test_rename_changes_no_answer_and_survives_the_loss_of_etcd(start_cluster):
    cluster = start_cluster("--feed-names", "ams,fra")
    cluster.api.send_headers(0, make_headers(0, 140_000))
    expected = cluster.api.request("GET", "/v1/query?level=17&index=0&feeds=ams").body
    run_trafmat("admin", "--cluster", cluster.cluster_file, "name-feed", "ams", "nl")

    def check_nodes():
        for address in cluster.api.addresses:
            assert get_names(Api([address])) == ["nl", "fra"]
            for feed in [0, "ams", "nl"]:
                target = f"/v1/query?level=17&index=0&feeds={feed}"
                assert Api([address]).request("GET", target).body == expected

    check_nodes()
    cluster.stop()
    for path in cluster.directory.glob("etcd-*"):
        shutil.rmtree(path)
    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()
    check_nodes()


def test_bad_names_are_refused(start_cluster):
    api = start_cluster("--feed-names", "ams", node_count=1, feed_count=2).api
    for feed, name, expected_status in [
            (1, "ams", 409), (7, "fra", 404), ("fra", "lon", 400), (1, "", 400), (1, "all", 400),
            (1, "7up", 400), (1, "a,b", 400), (1, "a%3Cb", 400), (1, "a" * 65, 400)]:
        assert api.request("PUT", f"/v1/feeds/{feed}/name?name={name}").status == expected_status
    assert get_names(api) == ["ams", None]
    assert "feeds=fra is" in api.request("GET", "/v1/query?level=17&feeds=0,fra").json["message"]


@pytest.fixture
def named_deployment(tmp_path):
    deployment = Deployment(tmp_path)
    deployment.write_files(1, "--feed-names", "ams,fra")
    deployment.start_etcd(0)
    deployment.start_node(0)
    yield deployment
    deployment.remove()


def test_collector_credential_can_resolve_but_not_change_a_name(named_deployment, tmp_path):
    collector = named_deployment.connect_as("feed-1")
    assert get_names(collector) == ["ams", "fra"]
    assert collector.request("PUT", "/v1/feeds/1/name?name=lon").status == 403
    assert collector.post_batch("ams", 0, make_headers(0, 10)).status == 403
    make_headers(0, 10).tofile(tmp_path / "input.hdr")
    named_deployment.run_as("feed-1", "collect", "--feed", "fra", tmp_path / "input.hdr")
    assert named_deployment.connect_as("ana").get_status()["feeds"][1]["seen_packets"] == 10


def test_names_are_saved_once_the_disk_accepts_them(start_cluster):
    cluster = start_cluster(node_count=1)
    path = cluster.directory / "node-0" / "feed-names.json"
    wait_until(path.exists)
    path.unlink()
    path.mkdir()
    refusal = cluster.api.request_once("PUT", "/v1/feeds/0/name?name=ams")
    assert refusal.status == 503 and "only 0 of 1 nodes have saved it" in refusal.json["message"]
    assert get_names(cluster.api) == ["ams"]
    path.rmdir()
    wait_until(path.exists)
    assert "ams" in path.read_text()
    assert cluster.api.request("PUT", "/v1/feeds/0/name?name=ams").status == 200

"""The credential and feed name tables of each release get voters, and lose nothing."""

import json
import os
import subprocess

import pytest
from compatibility.test_releases import VERSIONS, extract_fixture
from harness.api import Api
from harness.processes import wait_until


def list_etcd_keys(cluster):
    address = json.loads(cluster.cluster_file.read_text())["etcd"][0]["client_address"]
    variables = {"ETCDCTL_ENDPOINTS": f"https://{address}", "ETCDCTL_CACERT": "ca.pem",
                 "ETCDCTL_CERT": "node.pem", "ETCDCTL_KEY": "node-key.pem"}
    return subprocess.run(
        ["etcdctl", "get", "/trafmat/", "--prefix", "--keys-only"], check=True, text=True,
        cwd=cluster.directory / "config", env=os.environ | variables, capture_output=True).stdout


@pytest.mark.parametrize("version", VERSIONS)
def test_tables_get_voters_and_accept_a_revocation(start_cluster, tmp_path, version):
    extract_fixture(version, tmp_path)
    disks = list(tmp_path.glob("cluster/node-*"))
    old_table = json.loads((disks[0] / "credentials.json").read_text())
    cluster = start_cluster(node_count=len(disks), feed_count=2)

    def has_voters(name):
        table = json.loads((disks[0] / name).read_text())
        return table.get("voters", {}).get("sets") == [f"0-{len(disks) - 1}"] and table

    table = wait_until(lambda: has_voters("credentials.json"))
    wait_until(lambda: (disks[0] / "feed-names.json").exists() and has_voters("feed-names.json"))
    assert [entry["token_sha256"] for entry in table["credentials"]] == [
        entry["token_sha256"] for entry in old_table["credentials"]]
    keys = list_etcd_keys(cluster)
    assert "/trafmat/credentials" in keys and "/trafmat/voters/" not in keys

    operator = Api(cluster.api.addresses, cluster.read_token("operator"))
    assert operator.request("DELETE", "/v1/credentials/fixture").status == 200
    for address in cluster.api.addresses:
        revoked = Api([address], cluster.read_token("fixture"))
        assert revoked.request("GET", "/v1/feeds").status == 401

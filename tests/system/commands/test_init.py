"""Repeated runs of `trafmat init`, which start no process."""

import shutil
import tomllib

import pytest
from harness.processes import run_trafmat


@pytest.fixture
def site(tmp_path):
    path = tmp_path / "site"
    run_init(path, "a,b,c", "--base-port", 9000, "--data-dir", "/srv/tm", "--listen-address",
             "127.0.0.1", "--feeds", 2, "--analysts", "ana", "--set", "retention_age=1h")
    return path


def run_init(site, hosts, *options, check=True):
    return run_trafmat("init", "--output-dir", site, "--hosts", hosts, *options, check=check)


def read_config(site, node_id):
    return tomllib.loads((site / f"node-{node_id}" / "node.toml").read_text())


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_added_node_inherits_every_setting(site):
    run_init(site, "a,b,c,d")
    assert read_config(site, 3) == read_config(site, 0) | {
        "node_id": 3, "http_address": "d:9100", "rpc_address": "d:9101",
        "data_directory": "/srv/tm/node-3"}


@pytest.mark.parametrize("hosts, expected_members", [
    ("a,a,b,b,c,d", ["a:7400", "b:7400", "c:7400"]), ("a,a,b", ["a:7400", "a:7402", "b:7400"])])
def test_etcd_members_get_distinct_hosts_if_there_are_three(tmp_path, hosts, expected_members):
    run_init(tmp_path, hosts)
    assert read_config(tmp_path, 0)["etcd_endpoints"] == expected_members


def test_seven_nodes_get_five_etcd_members_with_at_most_two_per_zone(tmp_path):
    run_init(tmp_path, "a,b,c,d,e,f,g", "--zones", "x,x,x,y,y,z,z")
    assert [read_config(tmp_path, node)["zone"] for node in range(7)] == list("xxxyyzz")
    assert read_config(tmp_path, 0)["etcd_endpoints"] == [f"{host}:7400" for host in "adfbe"]


def test_zones_are_set_on_an_existing_deployment_and_required_afterward(site):
    expected = read_config(site, 1) | {"zone": "y"}
    options = ["--zones", "x,y,z", "--base-port", 9000, "--data-dir"]
    assert "do not apply" in run_init(site, "a,b,c", *options, "/other", check=False).stderr
    assert "node-1/node.toml  has zone=y" in run_init(site, "a,b,c", *options, "/srv/tm").stdout
    assert read_config(site, 1) == expected
    assert "--zones is required" in run_init(site, "a,b,c,d", check=False).stderr

    run_init(site, "a,b,c,d", "--zones", "x,y,z,y")

    assert read_config(site, 3)["zone"] == "y"


def test_etcd_member_is_appended(site):
    run_init(site, "a,b,c", "--etcd-hosts", "a,b,c,d")
    assert read_config(site, 2)["etcd_endpoints"] == [f"{host}:9000" for host in "abcd"]
    for member in range(4):
        assert "etcd-2=https://c:9001,etcd-3=https://d:9001'" in (
            site / f"etcd-{member}" / "etcd.env").read_text()


def test_corrected_run_changes_only_the_nodes_added_last(site):
    run_init(site, "a,b,c,d")
    run_init(site, "a,b,c,d,e,f", "--data-dir", "/wrong", "--set", "weight=7")
    run_init(site, "a,b,c,d,e,f", "--data-dir", "/right")
    configs = [read_config(site, node_id) for node_id in (3, 4, 5)]
    assert [(config["data_directory"], config["weight"]) for config in configs] == [
        ("/srv/tm/node-3", 0), ("/right/node-4", 7), ("/right/node-5", 7)]

    assert "delete its directory" in run_init(site, "a,b,c,d,e,g", check=False).stderr
    (site / "node-5").rename(site.parent / "removed")
    run_init(site, "a,b,c,d,e,g")
    assert read_config(site, 5)["http_address"] == "g:9100"


def test_option_that_cannot_take_effect_is_refused_and_changes_nothing(site, tmp_path):
    (tmp_path / "key").write_bytes(bytes(32))
    files = read_files(site)
    for hosts, option, value, expected_error in [
            ("a,b,c,d", "--analysts", "ben", "add-credential"),
            ("a,b,c,d", "--feeds", 3, "add-feed"),
            ("a,b,c,d", "--etcd-hosts", "a,d,e", "move one"),
            ("a,b,c,d", "--etcd-hosts", "a", "move one"),
            ("a,b,c,d", "--etcd-hosts", "a,b,c,d,e", "append one"),
            ("a,b,c,d", "--zones", "x,y,z", "one zone for each"),
            ("a,b,c,d", "--zones", "x,y,z,rack 4", "letters, digits"),
            ("a,b,c,a", "--zones", "x,y,z,y", "host=a cannot be in both"),
            ("a,b,c,d", "--key-file", tmp_path / "key", "cannot change"),
            ("a,b,c,d", "--set", "http_address=d:1", "cannot be set"),
            ("a,b,c", "--base-port", 8000, "already holds")]:
        assert expected_error in run_init(site, hosts, option, value, check=False).stderr
        assert read_files(site) == files


def test_etcd_member_moves_with_unchanged_settings_and_without_a_removed_node(site):
    (site / "node-0").rename(site.parent / "removed")
    move = ["--etcd-hosts", "d,b,c", "--set"]
    assert "only to added" in run_init(site, "a,b,c", *move, "retention_age=2h", check=False).stderr

    run_init(site, "a,b,c", *move, "retention_age=1h")

    assert read_config(site, 1)["etcd_endpoints"] == ["d:9000", "b:9000", "c:9000"]
    assert not (site / "node-0").exists()


def test_node_is_added_after_a_renewal_without_a_removed_node(site):
    shutil.rmtree(site / "node-0")
    run_trafmat("certificates", "renew", "--output-dir", site)

    run_init(site, "a,b,c,d")

    assert read_config(site, 3)["etcd_endpoints"] == read_config(site, 1)["etcd_endpoints"]


def test_failed_first_run_can_be_corrected(tmp_path):
    site = tmp_path / "site"
    assert run_init(site, "a", "--set", "memory_limit=1MiB", check=False).returncode == 1
    run_init(site, "a", "--analysts", "ana")
    assert '"ana"' in (site / "node-0" / "credentials.json").read_text()


def test_run_on_a_backup_of_the_secrets_keeps_the_tokens(site):
    secrets = read_files(site / "tokens") | read_files(site / "authority")
    for path in site.iterdir():
        if path.name not in ("tokens", "authority"):
            shutil.rmtree(path)
    run_init(site, "a,b,c", "--feeds", 2, "--analysts", "ana")
    for path in [*(site / "tokens").iterdir(), site / "authority" / "credentials.json"]:
        assert path.read_bytes() == secrets[path]

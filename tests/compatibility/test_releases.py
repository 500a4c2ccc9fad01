"""Every release's data directory opens whole. Never rewrite a fixture to make this pass."""

import hashlib
import json
import re
import shutil
import tarfile
import tomllib
from datetime import UTC, datetime
from pathlib import Path

import pytest
import yaml
from compatibility.write_fixture import summarize_report
from harness.processes import SOURCE_DIRECTORY, read_version, run_trafmat, wait_until
from harness.reference import make_headers

FIXTURE_DIRECTORY = Path(__file__).parent
VERSIONS = re.findall(r"^## ([\d.]+)", (SOURCE_DIRECTORY / "CHANGELOG.md").read_text(), re.M)
# Those that had cursors instead of an input ledger, and no backups.
LEGACY_VERSIONS = ["0.3.0", "0.2.0", "0.1.0"]


def extract_fixture(version, directory):
    with tarfile.open(FIXTURE_DIRECTORY / f"{version}.tar.xz") as archive:
        archive.extractall(directory)
    run_trafmat("init", "--output-dir", directory / "site", "--hosts", "127.0.0.1", "--feeds", 1)
    for path in directory.glob("site/node-0/*.pem"):
        shutil.copy(path, directory / "cluster" / "config")


def check_stored_answers(cluster, version):
    api = cluster.api
    api.headers = {"Authorization": f"Bearer {cluster.read_token('fixture')}"}
    expected = json.loads((FIXTURE_DIRECTORY / f"{version}.json").read_text())
    for target, fields in expected["answers"].items():
        answer = api.request("GET", target).json
        assert {name: answer.get(name) for name in fields} == fields, target
    for target, digest in expected["sha256"].items():
        assert hashlib.sha256(api.request("GET", target).body).hexdigest() == digest, target
    for target, summary in expected.get("reports", {}).items():
        assert summarize_report(api.request("GET", target).json) == summary, target


@pytest.mark.parametrize("lost_directories", [None, "etcd-*", "node-1"])
@pytest.mark.parametrize("version", VERSIONS)
def test_data_directory_keeps_its_answers_and_continues(
        start_cluster, tmp_path, version, lost_directories):
    extract_fixture(version, tmp_path)
    node_count = len(list(tmp_path.glob("cluster/node-*")))
    for directory in tmp_path.glob(f"cluster/{lost_directories}") if lost_directories else []:
        shutil.rmtree(directory)
    if lost_directories == "etcd-*":
        run_trafmat("recover", "--data-dir", tmp_path / "cluster", "--restore",
                    "--credentials", tmp_path / "cluster/node-0/credentials.json")
    cluster = start_cluster(node_count=node_count, feed_count=2)
    api = cluster.api

    check_stored_answers(cluster, version)

    cursor = "17,0:1"  # As the releases issued it. The next one can name a frontier of theirs.
    for index in (1, 2):
        page = api.get_json("/v1/follow", level=17, feeds=0, limit=1, metrics="none", cursor=cursor)
        assert [answer["windows"][0]["index"] for answer in page["answers"]] == [index]
        cursor = page["cursor"]
        api.query(level=17, at=datetime.now(UTC).isoformat())  # Publishes another frontier.

    api.headers = {}
    batch = (cluster.directory / "first-batch-of-feed-1.hdr").read_bytes()
    outcome = api.request("POST", "/v1/feeds/1/batches?first_sequence=0", batch).json
    assert outcome["duplicate"]
    assert api.post_batch(1, outcome["next_sequence"], make_headers(0, 10)).status == 200
    wait_until(lambda: api.get_status()["healthy"])
    assert [node["corrupt_segments"] for node in api.get_status()["nodes"]] == [0] * node_count


@pytest.mark.parametrize("version", sorted(set(VERSIONS) - set(LEGACY_VERSIONS)))
def test_backup_restores_its_answers(start_cluster, tmp_path, version):
    extract_fixture(version, tmp_path)
    disks = list(tmp_path.glob("cluster/node-*"))
    for directory in [*disks, *tmp_path.glob("cluster/etcd-*")]:
        shutil.rmtree(directory)

    run_trafmat("restore", "--from", tmp_path / "backup", "--data-dir", tmp_path / "cluster",
                "--credentials", tmp_path / "backup" / "credentials.json")

    check_stored_answers(start_cluster(node_count=len(disks), feed_count=2), version)


def test_binary_packages_and_changelog_have_one_version():
    project = tomllib.loads((SOURCE_DIRECTORY / "python" / "pyproject.toml").read_text())["project"]
    api = yaml.safe_load((SOURCE_DIRECTORY / "docs" / "openapi.yaml").read_text())["info"]
    assert {read_version(), project["version"], api["version"]} == {VERSIONS[0]}

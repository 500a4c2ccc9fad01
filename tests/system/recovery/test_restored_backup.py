"""Clients that have seen more than a restored backup has."""

import json
import re
import shutil
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlencode

import pytest
import trafmat
from harness.api import Api
from harness.cluster import Cluster
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from system.recovery.test_forced_takeover import (
    check_cursor_is_rewound, format_current_time, list_followed_indexes, send_windows,
    strip_frontier)
from system.recovery.test_lost_feed import wait_until_healthy
from system.recovery.test_recover import FEED_LOG, delete_etcd, list_segments


def run_admin(cluster, *arguments):
    return run_trafmat("admin", *arguments, "--cluster", cluster.cluster_file, "--token-file",
                       cluster.directory / "tokens" / "operator.token").stdout.strip()


def request_status(cluster, token, target="/v1/status"):
    return Api(cluster.api.addresses, token).request("GET", target).status


def query_current_time(cluster):
    """Returns an at=TIME query and its body."""
    target = f"/v1/query?level=17&at={format_current_time()}"
    response = cluster.api.request("GET", target)
    assert response.status == 200
    return target, response.body


@dataclass
class RestoredCluster:
    """Stopped. The backup has window 0, and lacks window 1 and the revocation."""
    cluster: Cluster
    kept_query: tuple[str, bytes]
    kept_cursor: str
    lost_target: str
    lost_cursor: str
    revoked_token: str
    current_credentials: Path

    def run_recover(self, *options, check=True):
        return run_trafmat("recover", "--data-dir", self.cluster.directory, *options, check=check)


def restore_backup(cluster, tmp_path, copy_function=shutil.copy2):
    token = run_admin(cluster, "add-credential", "ana", "--roles", "analyst")
    kept_cursor = send_windows(cluster, 0, range(1))
    kept_query = query_current_time(cluster)
    cluster.stop()
    directories = [Path(node["data_directory"]) for node in cluster.nodes]
    for directory in directories:
        shutil.copytree(directory, tmp_path / "backup" / directory.name)
    cluster.start()
    lost_cursor = send_windows(cluster, 0, range(1, 2))
    lost_target, _ = query_current_time(cluster)
    assert request_status(cluster, token) == 200
    run_admin(cluster, "remove-credential", "ana")
    delete_etcd(cluster)
    credentials = tmp_path / "credentials.json"
    credentials.write_text(next(
        text for directory in directories
        if '"ana"' not in (text := (directory / "credentials.json").read_text())))
    for directory in directories:
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "backup" / directory.name, directory,
                        copy_function=copy_function)
    return RestoredCluster(
        cluster, kept_query, kept_cursor, lost_target, lost_cursor, token, credentials)


@pytest.mark.parametrize("keeps_credentials", [True, False])
@pytest.mark.parametrize("node_count", [1, 3])
def test_restore_changes_no_time_skips_no_window_and_revives_no_token(
        start_cluster, tmp_path, node_count, keeps_credentials):
    restored = restore_backup(start_cluster(node_count=node_count), tmp_path)
    cluster, token_path = restored.cluster, tmp_path / "new.token"

    restored.run_recover("--restore", *(
        ["--credentials", restored.current_credentials] if keeps_credentials
        else ["--new-operator-token", token_path]))
    cluster.start()
    send_windows(cluster, 1, range(1, 3))

    assert cluster.api.request("GET", restored.lost_target).status == 410
    assert cluster.api.request("GET", restored.kept_query[0]).body == restored.kept_query[1]
    for cursor in (restored.lost_cursor, strip_frontier(restored.lost_cursor)):
        check_cursor_is_rewound(cluster, cursor, [1, 2])
    assert list_followed_indexes(cluster, restored.kept_cursor) == [1, 2]
    assert request_status(cluster, restored.revoked_token) == 401
    assert request_status(cluster, cluster.read_token("operator")) == (
        200 if keeps_credentials else 401)
    if not keeps_credentials:
        assert token_path.stat().st_mode & 0o777 == 0o600
        assert request_status(cluster, token_path.read_text().strip(), "/v1/credentials") == 200


@pytest.mark.parametrize("copy_function", [shutil.copy2, shutil.copy])
def test_recover_refuses_a_backup_without_restore_or_current_credentials(
        start_cluster, tmp_path, copy_function):
    restored = restore_backup(start_cluster(), tmp_path, copy_function)
    cluster = restored.cluster
    configs = [node["config_path"] for node in cluster.nodes]
    inventories = [tmp_path / f"{node}.inventory" for node in (1, 2)]
    for config, inventory in zip(configs[1:], inventories):
        run_trafmat("recover", "--config", config, "--write-inventory", inventory)

    def check_refusal(message, *options):
        result = restored.run_recover(*options, check=False)
        assert result.returncode != 0 and message in result.stderr, result.stderr

    check_refusal("nodes 0, 1, 2 are copies")
    check_refusal("add --restore", "--accept-data-loss")
    assert "nodes 0, 1, 2 are copies" in run_trafmat(
        "recover", "--config", configs[0], "--inventory", *inventories, check=False).stderr
    check_refusal("needs --credentials", "--restore")
    check_refusal("older than the backup", "--restore", "--credentials",
                  cluster.directory / "config" / "credentials.json")
    check_refusal("not a credential table", "--restore", "--credentials", configs[0])
    check_refusal("exists", "--restore", "--new-operator-token",
                  cluster.directory / "tokens" / "operator.token")

    restored.run_recover("--restore", "--credentials", restored.current_credentials)
    cluster.start()
    assert request_status(cluster, restored.revoked_token) == 401


def test_one_copied_disk_needs_no_restore(start_cluster, tmp_path):
    cluster = start_cluster()
    cursor = send_windows(cluster, 0, range(1))
    delete_etcd(cluster)
    directory = Path(cluster.nodes[0]["data_directory"])
    shutil.copytree(directory.rename(tmp_path / "old_disk"), directory)

    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()
    send_windows(cluster, 0, range(1, 2))

    assert list_followed_indexes(cluster, cursor) == [1]


@pytest.mark.parametrize("is_restore", [False, True])
def test_feed_added_after_recoveries_counts_as_lost_only_after_a_restore(start_cluster, is_restore):
    cluster = start_cluster(node_count=1)
    credentials = Path(cluster.nodes[0]["data_directory"], "credentials.json")
    for options in (["--restore", "--credentials", credentials] * is_restore, []):
        delete_etcd(cluster)
        run_trafmat("recover", "--data-dir", cluster.directory, *options)
        cluster.start()

    assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
    cluster.api.send_headers(1, make_headers(0, 2 << 17, invalid_share=0))
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=18&feeds=1").status == 200)

    if is_restore:
        check_cursor_is_rewound(cluster, "17,1:1", [0, 1])
    else:
        assert list_followed_indexes(cluster, "17,1:1") == [1]


def copy_node_directories(cluster, source, destination):
    for node in cluster.nodes:
        name = Path(node["data_directory"]).name
        shutil.rmtree(destination / name, ignore_errors=True)
        shutil.copytree(source / name, destination / name)


def restore_directories(cluster, backup_directory):
    """The credentials have not changed since the backup."""
    delete_etcd(cluster)
    credentials = shutil.copy(cluster.directory / "node-0" / "credentials.json", backup_directory)
    copy_node_directories(cluster, backup_directory, cluster.directory)
    run_trafmat(
        "recover", "--data-dir", cluster.directory, "--restore", "--credentials", credentials)
    cluster.start()


def create_backup(cluster, backup_directory):
    cluster.stop()
    copy_node_directories(cluster, cluster.directory, backup_directory)
    cluster.start()


def test_cursor_between_two_restores_skips_no_window(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    send_windows(cluster, 0, range(1))
    create_backup(cluster, tmp_path / "older")
    send_windows(cluster, 0, range(1, 3))
    create_backup(cluster, tmp_path / "newer")
    restore_directories(cluster, tmp_path / "older")
    cursor = send_windows(cluster, 1, range(1, 3))

    restore_directories(cluster, tmp_path / "newer")
    send_windows(cluster, 0, range(3, 4))

    check_cursor_is_rewound(cluster, cursor, [0, 1, 2, 3])


def test_replacement_cursor_begins_at_the_retention_floor(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    send_windows(cluster, 0, range(1))
    cluster.stop()
    lost_paths = list_segments(cluster.nodes[0], FEED_LOG)
    cluster.start()  # Closes the segments.
    send_windows(cluster, 0, range(1, 3))
    delete_etcd(cluster)
    for path in lost_paths:  # An accepted gap sets a floor, as retention does after 2^27 packets.
        path.unlink(missing_ok=True)
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()
    create_backup(cluster, tmp_path / "backup")
    restore_directories(cluster, tmp_path / "backup")
    cursor = send_windows(cluster, 1, range(3, 4))

    restore_directories(cluster, tmp_path / "backup")
    send_windows(cluster, 2, range(3, 5))

    first_index = cluster.api.get_json("/v1/windows", level=17)["feeds"][0]["index_begin"]
    assert 0 < first_index < 3
    check_cursor_is_rewound(cluster, cursor, list(range(first_index, 5)))


@pytest.mark.parametrize("feed_count", [1, 2])  # Feed 1 is idle.
def test_period_that_a_restore_lost_is_not_answered_as_empty(start_cluster, tmp_path, feed_count):
    cluster = start_cluster(node_count=1, feed_count=feed_count)
    kept_range = {"from": format_current_time()}
    send_windows(cluster, 0, range(1))
    kept_range["to"] = format_current_time()
    send_windows(cluster, 0, range(1, 2))
    kept_answer = cluster.api.query(**kept_range)
    create_backup(cluster, tmp_path / "backup")
    lost_range = {"from": format_current_time()}
    send_windows(cluster, 0, range(2, 3))
    lost_range["to"] = format_current_time()

    restore_directories(cluster, tmp_path / "backup")
    restore_time = format_current_time()
    send_windows(cluster, 1, range(2, 4))

    def count_skipped_cuts():
        history = cluster.api.get_json("/v1/history", step="1h", **lost_range)
        return sum(point["step"]["skipped_peak_cuts"] for point in history["points"])

    for feeds in ("all", "0"):
        target = "/v1/query?" + urlencode(lost_range | {"feeds": feeds})
        assert cluster.api.request("GET", target).status == 410
    assert cluster.api.query(**kept_range) == kept_answer
    assert cluster.api.query(**{"from": restore_time})["valid_packets"] == 2 << 17
    wait_until(count_skipped_cuts)


def test_up_warns_once_of_a_copied_directory(start_cluster, tmp_path):
    cluster = start_cluster()
    cursor = send_windows(cluster, 0, range(1))
    cluster.stop()
    shutil.copytree(cluster.directory.rename(tmp_path / "original"), cluster.directory)

    cluster.start()
    cluster.stop()
    cluster.start()

    assert cluster.directory.with_suffix(".log").read_text().count("is a copy") == 1
    send_windows(cluster, 0, range(1, 2))
    assert list_followed_indexes(cluster, cursor) == [1]


def create_snapshot(cluster, snapshot_directory):
    cluster.stop()
    shutil.copytree(cluster.directory, snapshot_directory)
    cluster.start()


def restore_snapshot(cluster, snapshot_directory):
    """All files, with etcd's, return to earlier contents, so the nodes see only a restart."""
    cluster.stop()
    for path in list(cluster.directory.rglob("*")):
        if path.is_file():
            path.unlink()
    shutil.copytree(snapshot_directory, cluster.directory, dirs_exist_ok=True)
    cluster.start()


@pytest.mark.parametrize("restart_count, expected_indexes", [(0, [1, 2, 3]), (4, [0, 1, 2, 3])])
def test_cursor_between_two_undetected_rollbacks_skips_no_window(
        start_cluster, tmp_path, restart_count, expected_indexes):
    """A cursor names four outages. The first then covers all earlier ones."""
    cluster = start_cluster(node_count=1)
    send_windows(cluster, 0, range(1))
    create_snapshot(cluster, tmp_path / "older")
    send_windows(cluster, 0, range(1, 3))
    create_snapshot(cluster, tmp_path / "newer")
    restore_snapshot(cluster, tmp_path / "older")
    for _ in range(restart_count):
        cluster.api.query(level=17, at=format_current_time())  # Publishes a record.
        cluster.stop()
        cluster.start()
    cursor = send_windows(cluster, 1, range(1, 3))

    restore_snapshot(cluster, tmp_path / "newer")
    send_windows(cluster, 0, range(3, 4))

    check_cursor_is_rewound(cluster, cursor, expected_indexes)


def test_cursor_from_after_an_undetected_rollback_skips_no_window(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    kept_cursor = send_windows(cluster, 0, range(1))
    create_snapshot(cluster, tmp_path / "snapshot")
    cursor = send_windows(cluster, 0, range(1, 2))
    restore_snapshot(cluster, tmp_path / "snapshot")

    check_cursor_is_rewound(cluster, cursor, [])  # It is ahead of the frontier.
    send_windows(cluster, 1, range(1, 3))
    check_cursor_is_rewound(cluster, cursor, [1, 2])
    assert list_followed_indexes(cluster, kept_cursor) == [1, 2]

    cursor_path = tmp_path / "cursor"
    cursor_path.write_text(cursor)
    command = ["follow", "--cluster", cluster.cluster_file, "--level=17", "--count=1"]
    result = run_trafmat(*command, "--cursor-file", cursor_path, check=False)
    assert (result.returncode, result.stdout, cursor_path.read_text()) == (1, "", cursor)
    output = run_trafmat(*command, "--cursor", result.stderr.split("cursor=")[1].strip()).stdout
    assert json.loads(output)["windows"][0]["index"] == 1
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    with pytest.raises(trafmat.ExpiredError):
        next(client.follow_windows(level=17, cursor=cursor))


@pytest.mark.parametrize("is_backup_complete", [False, True])
def test_disk_without_history_that_missed_a_restore_is_refused(
        start_cluster, tmp_path, is_backup_complete):
    """Like a disk of release 0.1.0, each has no membership file."""
    cluster = start_cluster()
    last_disk = Path(cluster.nodes[2]["data_directory"])
    send_windows(cluster, 0, range(1))
    wait_until_healthy(cluster)
    create_backup(cluster, tmp_path / "backup")
    send_windows(cluster, 0, range(1, 2))
    wait_until_healthy(cluster)
    cluster.stop()
    shutil.copytree(last_disk, tmp_path / "later" / last_disk.name)
    for path in [*tmp_path.glob("backup/*/membership*"), *tmp_path.glob("later/*/membership*")]:
        path.unlink()
    if not is_backup_complete:
        shutil.rmtree(tmp_path / "backup" / last_disk.name)
        (tmp_path / "backup" / last_disk.name).mkdir(mode=0o700)
    cluster.start()
    restore_directories(cluster, tmp_path / "backup")
    wait_until_healthy(cluster)

    cluster.kill_node(2)
    shutil.rmtree(last_disk)
    shutil.move(tmp_path / "later" / last_disk.name, last_disk)
    log_path = cluster.directory / "logs" / "node-2.log"
    log_path.write_text("")
    cluster.restart_node(2)

    wait_until(lambda: re.search("joined cluster|erase this node's", log_path.read_text()))
    assert "erase this node's data_directory" in log_path.read_text()
    delete_etcd(cluster)
    result = run_trafmat("recover", "--data-dir", cluster.directory, check=False)
    assert "nodes 2 missed the restore" in result.stderr
    shutil.rmtree(last_disk)
    run_trafmat("recover", "--data-dir", cluster.directory)

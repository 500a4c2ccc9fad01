"""Backups of a running cluster, and their restore."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import threading
from pathlib import Path

import numpy as np
import pytest
from harness.api import Api
from harness.cluster import Cluster
from harness.processes import run_trafmat, wait_until
from harness.reference import check_answer, make_headers
from harness.reports import wait_for_report
from harness.segment_files import FEED_LOG, PUBLISHER_LOG, invert_byte, list_segments
from promises.machine import Machine, build_shim
from system.recovery.test_data_loss import PAGE_SIZE
from system.recovery.test_forced_takeover import format_current_time
from system.recovery.test_recover import delete_etcd
from system.recovery.test_restored_backup import request_status, run_admin
from system.security.test_reveal import REVEAL_BODY

HEADERS = {0: make_headers(0, 6_000_000), 1: make_headers(1, 400_000)}
BATCH_SIZE = 1_000_000  # Five nodes split such a frame.


def run_backup(cluster, directory, *options, check=True):
    return run_trafmat("backup", "--cluster", cluster.cluster_file, "--output-dir", directory,
                       "--token-file", cluster.directory / "tokens" / "operator.token", *options,
                       check=check)


def read_bodies(cluster, targets):
    responses = [cluster.api.request("GET", target) for target in targets]
    assert all(response.status == 200 for response in responses), responses
    return [response.body for response in responses]


def list_record_files(directory):
    return {path: path.stat().st_mtime_ns for path in directory.rglob("*.records")}


def list_followed_windows(api, level, cursor):
    answers = api.get_json("/v1/follow", level=level, cursor=cursor)["answers"]
    return [(answer["windows"][0]["feed"], answer["windows"][0]["index"]) for answer in answers]


def read_etcd_value(cluster, key):
    address = json.loads(cluster.cluster_file.read_text())["etcd"][0]["client_address"]
    return subprocess.run(
        ["etcdctl", f"--endpoints=https://{address}", "--cacert=ca.pem", "--cert=node.pem",
         "--key=node-key.pem", "get", key, "--print-value-only"],
        cwd=cluster.directory / "config", check=True, capture_output=True).stdout


def erase_cluster(cluster):
    delete_etcd(cluster)
    for node in cluster.nodes:
        shutil.rmtree(node["data_directory"])


@contextlib.contextmanager
def restore_to_new_cluster(cluster, source, directory, *options):
    run_trafmat("restore", "--from", source, "--data-dir", directory, "--key-file",
                cluster.directory / "key", *options)
    restored = Cluster(directory)
    restored.start()
    try:
        yield restored
    finally:
        restored.stop()
        restored.check_logs()


def test_restore_gives_the_same_answers_up_to_the_manifest(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5, feed_count=3)
    backup = tmp_path / "backup"
    start_time = format_current_time()
    cluster.api.send_headers(0, HEADERS[0], end=2_000_000, batch_size=BATCH_SIZE)
    run_backup(cluster, backup)
    first_files = list_record_files(backup)
    cluster.api.send_headers(1, HEADERS[1], end=200_000)
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17").status == 200)
    middle_time = format_current_time()
    cluster.api.send_headers(0, HEADERS[0], 2_000_000, 3_000_000, BATCH_SIZE)
    cluster.api.send_headers(1, HEADERS[1], begin=200_000)
    assert any(cluster.directory.glob("node-*/segments/4294967294-*"))
    run_admin(cluster, "add-feed", "7")
    run_admin(cluster, "name-feed", "1", "amsterdam")
    run_admin(cluster, "retire-feed", "1")
    revoked_token = run_admin(cluster, "add-credential", "ana", "--roles", "analyst")
    revealer = Api(cluster.api.addresses, cluster.read_token("reveal"))
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    targets = ["/v1/query?level=21&feeds=0&index=0&metrics=all",
               "/v1/export?level=18&feeds=0,amsterdam&index=0&format=links",
               f"/v1/query?level=17&at={middle_time}",
               f"/v1/query?from={start_time}&to={middle_time}&feeds=0,1"]
    expected_bodies = read_bodies(cluster, targets)

    # The second backup runs during ingest, without one node, and copies only what is new.
    cluster.kill_node(4)
    sender = threading.Thread(target=cluster.api.send_headers, args=(0, HEADERS[0], 3_000_000))
    sender.start()
    run_backup(cluster, backup)
    sender.join()
    assert first_files.items() < list_record_files(backup).items()
    lost_time = format_current_time()
    run_admin(cluster, "remove-credential", "ana")
    run_backup(cluster, tmp_path / "summaries", "--summaries-only")
    credentials = ("--credentials", tmp_path / "summaries" / "credentials.json")

    def check_restored_cluster(restored):
        operator = Api(restored.api.addresses, cluster.read_token("operator"))
        assert read_bodies(restored, targets) == expected_bodies
        assert request_status(restored, revoked_token) == 401
        assert len(operator.get_json("/v1/audit")["records"]) == 1
        assert restored.api.request("GET", f"/v1/query?from={start_time}&to={lost_time}"
                                    ).status == 410
        wait_until(lambda: operator.get_status()["healthy"])
        feeds = {feed["feed"]: feed for feed in operator.get_status()["feeds"]}
        assert list(feeds) == [0, 1, 2, 7] and feeds[1]["retired"]
        restored.api.send_headers(0, HEADERS[0], feeds[0]["next_sequence"])
        check_answer(restored.api.query(level=22, feeds=0, index=0), cluster.key, HEADERS)

    cluster.stop()
    with restore_to_new_cluster(cluster, backup, tmp_path / "small", "--nodes", "0-2",
                                *credentials) as restored:
        check_restored_cluster(restored)

    # On separate machines, each node restores its own share.
    result = run_trafmat("restore", "--from", backup, "--config", cluster.nodes[0]["config_path"],
                         check=False)
    assert result.returncode == 1 and "has data" in result.stderr
    erase_cluster(cluster)
    for node in cluster.nodes:
        run_trafmat("restore", "--from", backup, "--config", node["config_path"])
    result = run_trafmat("recover", "--data-dir", cluster.directory, check=False)
    assert result.returncode == 1 and "--restore" in result.stderr
    run_trafmat("recover", "--data-dir", cluster.directory, "--restore", *credentials)
    cluster.start()
    check_restored_cluster(cluster)

    run_backup(cluster, backup, "--prune")
    assert len(list(backup.glob("manifest-*"))) == 1
    assert first_files.items() < list_record_files(backup).items()
    run_trafmat("restore", "--from", backup, "--verify")


def test_backup_of_summaries_restores_history_without_packets(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    backup = tmp_path / "backup"
    headers = np.tile(HEADERS[1], 46)
    cluster.api.send_headers(0, headers, end=17_500_000)
    # The publisher stores the peaks of an interval seconds after the summaries of its windows.
    end_time = wait_until(lambda: cluster.api.get_status()["feeds"][0].get("last_acknowledged"))
    wait_until(lambda: cluster.api.get_json("/v1/history", level=24, **{"from": "-1m"})
               .get("peaks_to", "") > end_time)
    target = "/v1/query?level=24&index=0"
    expected_bodies = read_bodies(cluster, [target])
    report = wait_for_report(cluster.api, np.sum(headers["status"][:17_500_000] == 0))
    run_backup(cluster, backup, "--summaries-only")
    result = run_backup(cluster, backup, check=False)
    assert result.returncode == 1 and "another directory" in result.stderr
    assert sum(path.stat().st_size for path in backup.glob("logs/0/*")) < 500_000

    erase_cluster(cluster)
    run_trafmat("restore", "--from", backup, "--data-dir", cluster.directory,
                "--new-operator-token", tmp_path / "new.token")
    cluster.start()
    assert request_status(cluster, cluster.read_token("operator")) == 401
    assert read_bodies(cluster, [target]) == expected_bodies
    assert cluster.api.request("GET", "/v1/export?level=20&feeds=0&index=1").status == 410
    restored = cluster.api.get_json("/v1/report", **{"from": report["from"], "to": report["to"]})
    assert all(restored[name] == report[name] for name in ("steps", "top_sources", "peaks"))
    cluster.api.send_headers(0, headers, begin=17_500_000)
    valid_count = np.sum(headers["status"] == 0)
    assert wait_for_report(cluster.api, valid_count)["valid_packets"] == valid_count
    check_answer(cluster.api.query(level=18, feeds=0, index=67), cluster.key, {0: headers})


@pytest.mark.parametrize("packet_count", [300_000, 2**18], ids=["within_window", "at_boundary"])
def test_silent_feed_does_not_block_the_live_view_after_a_restore_of_summaries(
        start_cluster, tmp_path, packet_count):
    cluster = start_cluster(node_count=1, feed_count=2)
    traffic = {feed: make_headers(feed, 900_000, invalid_share=0) for feed in range(2)}
    for feed, headers in traffic.items():
        cluster.api.send_headers(feed, headers, end=packet_count)
    run_backup(cluster, tmp_path / "backup", "--summaries-only")
    cluster.stop()
    with restore_to_new_cluster(cluster, tmp_path / "backup", tmp_path / "restored",
                                "--new-operator-token", tmp_path / "operator.token") as restored:
        api = restored.api
        assert api.request("GET", "/v1/query?level=17").status == 410
        cursor = api.get_json("/v1/follow", level=17)["cursor"]
        api.send_headers(0, traffic[0], begin=packet_count)
        wait_until(lambda: api.request("GET", "/v1/query?level=17&feeds=0").json
                   .get("windows", [{}])[0].get("index") == 5)
        live_time = format_current_time()
        for selector in ({"level": 17}, {"level": 19, "index": "open"}):
            answer = api.query(**selector)
            assert answer["missing_feeds"] == [1]
            check_answer(answer, cluster.key, traffic)
        assert api.request("GET", "/v1/query?level=17&feeds=1").status == 410

        # A new follower begins with the first whole window, and an old one is told of it.
        first_index = -(-packet_count // 2**17)
        expected_windows = [(0, index) for index in range(first_index, 6)]
        assert list_followed_windows(api, 17, cursor) == expected_windows
        for metrics in ("default", "none"):
            response = api.request("GET", f"/v1/follow?level=17&cursor=17,0:1,1:1&{metrics=!s}")
            assert response.status == 410
            cursor = response.json["message"].rpartition("cursor=")[2]
            assert list_followed_windows(api, 17, cursor) == expected_windows

        api.send_headers(1, traffic[1], begin=packet_count)
        wait_until(lambda: api.query(level=17)["missing_feeds"] == [])
        assert api.query(level=17, at=live_time)["missing_feeds"] == [1]


def test_backup_replaces_the_records_of_a_rolled_back_log(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    backup = tmp_path / "backup"
    cluster.api.send_headers(0, HEADERS[0], end=200_000)
    run_backup(cluster, backup)
    [first_manifest] = backup.glob("manifest-*")
    cluster.api.send_headers(0, HEADERS[0], 200_000, 400_000)
    run_backup(cluster, backup)
    credentials = ("--credentials", backup / "credentials.json")
    erase_cluster(cluster)
    run_trafmat("restore", "--from", first_manifest, "--data-dir", cluster.directory, *credentials)
    cluster.start()
    cluster.api.send_headers(0, HEADERS[1], begin=200_000)
    targets = ["/v1/query?level=18&index=0"]
    expected_bodies = read_bodies(cluster, targets)
    run_backup(cluster, backup)
    with restore_to_new_cluster(cluster, backup, tmp_path / "new", *credentials) as restored:
        assert read_bodies(restored, targets) == expected_bodies


def test_restore_selects_the_last_backup_after_a_clock_step(start_cluster, tmp_path, monkeypatch):
    # No data file is on /proc, so the shim changes only the clock.
    machine = Machine(Path("/proc"), tmp_path / "shim", build_shim(tmp_path))
    with monkeypatch.context() as patch:
        for name, value in machine.environment.items():
            patch.setenv(name, str(value))
        cluster = start_cluster(node_count=1)
    backup = tmp_path / "backup"
    cluster.api.send_headers(0, HEADERS[1], end=100_000)
    machine.control.clock_offset_seconds = 86400
    run_backup(cluster, backup)
    machine.control.clock_offset_seconds = 0
    cluster.api.send_headers(0, HEADERS[1], begin=100_000)
    run_backup(cluster, backup)
    # The incremental base is the second manifest.
    files = list_record_files(backup / "logs" / "0")
    run_backup(cluster, backup)
    assert len(files) == 2 and list_record_files(backup / "logs" / "0") == files
    cluster.stop()
    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        wait_until(lambda: restored.api.get_status()["healthy"])
        assert restored.api.get_status()["feeds"][0]["next_sequence"] == len(HEADERS[1])


def test_reports_continue_after_a_restore_whose_clock_precedes_an_earlier_recovery(
        start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=1)
    headers = make_headers(0, 300_000, invalid_share=0)
    cluster.api.send_headers(0, headers, end=100_000)
    delete_etcd(cluster)
    machine = Machine(Path("/proc"), tmp_path / "shim", build_shim(tmp_path))
    machine.control.clock_offset_seconds = 3600
    with monkeypatch.context() as patch:
        for name, value in machine.environment.items():
            patch.setenv(name, str(value))
        run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()
    cluster.api.send_headers(0, headers, 100_000, 200_000)
    wait_for_report(cluster.api, 200_000)
    epoch = wait_until(lambda: cluster.api.get_status()["feeds"][0].get("epoch"))
    run_backup(cluster, tmp_path / "backup")
    cluster.stop()
    with restore_to_new_cluster(cluster, tmp_path / "backup", tmp_path / "restored",
                                "--credentials", tmp_path / "backup/credentials.json") as restored:
        restored.api.send_headers(0, headers, begin=200_000)
        assert wait_until(lambda: restored.api.get_status()["feeds"][0].get("epoch")) > epoch
        assert wait_for_report(restored.api, len(headers))["valid_packets"] == len(headers)


def test_backup_has_all_audit_records_while_one_zone_is_down(start_cluster, tmp_path):
    cluster = start_cluster("--zones", 3, node_count=6)
    cluster.api.send_headers(0, HEADERS[1])
    for address in cluster.api.addresses:
        revealer = Api([address], cluster.read_token("reveal"))
        assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    wait_until(lambda: not any(cluster.directory.glob("node-*/audit.incomplete")))
    operator = Api(cluster.api.addresses[:1], cluster.read_token("operator"))
    expected_records = operator.request("GET", "/v1/backup/audit").body
    assert len(expected_records.splitlines()) >= len(cluster.nodes)
    for node in (2, 5):
        cluster.kill_node(node)
    assert operator.request_once("GET", "/v1/backup/audit").status == 200
    run_backup(cluster, tmp_path / "backup")
    [audit_path] = tmp_path.glob("backup/audit/*.jsonl")
    assert audit_path.read_bytes() == expected_records

    # Nodes of two zones can be the whole write quorum of a record.
    cluster.kill_node(4)
    assert operator.request_once("GET", "/v1/backup/audit").status == 503


def test_backup_refuses_to_omit_an_audit_record_from_before_a_change_of_zones(start_cluster):
    cluster = start_cluster(node_count=7)
    operator = Api(cluster.api.addresses[3:5], cluster.read_token("operator"))
    holders = [0, 1, 2]

    def restart_in_zone(nodes, zone):
        for node in nodes:
            cluster.kill_node(node)
            path = Path(cluster.nodes[node]["config_path"])
            settings = re.sub(r"(?m)^zone = .*\n", "", path.read_text())
            path.write_text(f'zone = "{zone}"\n{settings}')
            cluster.restart_node(node)
            wait_until(lambda: (status := operator.get_status()["nodes"][node])["state"] == "up"
                       and status["zone"] == zone)

    def kill_holders():
        # They must fail together, or the others repair the copies.
        for node in holders:
            os.kill(cluster.restarted_nodes[node].pid, signal.SIGSTOP)
        for node in holders:
            cluster.kill_node(node)

    # With two zones, each node is a failure domain of its own.
    restart_in_zone(holders, "first")
    wait_until(lambda: operator.get_status()["healthy"])
    wait_until(lambda: not any(cluster.directory.glob("node-*/audit.incomplete")))
    revealer = Api(cluster.api.addresses[:1], cluster.read_token("reveal"))
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    expected_records = operator.request("GET", "/v1/backup/audit").body
    kill_holders()
    restart_in_zone([6], "third")

    response = operator.request_once("GET", "/v1/backup/audit")
    assert response.status == 503 or (response.status, response.body) == (200, expected_records)
    assert set(holders) <= set(operator.get_json("/v1/audit")["unreachable_nodes"])

    # Once all nodes have spread their records, the zone can be down.
    for node in holders:
        cluster.restart_node(node)
    wait_until(lambda: read_etcd_value(cluster, "/trafmat/audit/domains_version")
               == read_etcd_value(cluster, "/trafmat/cluster/domains_version"))
    kill_holders()
    assert operator.request("GET", "/v1/backup/audit").body == expected_records


def test_backup_and_verify_name_the_parts_that_the_cluster_has_lost(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    backup = tmp_path / "backup"
    cluster.api.send_headers(0, HEADERS[0], end=BATCH_SIZE, batch_size=BATCH_SIZE)
    cluster.stop()
    for path in cluster.directory.glob("node-*/segments/4294967294-*"):
        path.unlink()
    cluster.start()
    # The second backup copies no record of the feed.
    for result in (run_backup(cluster, backup, check=False),
                   run_backup(cluster, backup, "--prune", check=False),
                   run_trafmat("restore", "--from", backup, "--verify", check=False)):
        assert result.returncode == 1 and "intact" not in result.stdout
        assert f"feed=0 lacks parts of sequences [0, {BATCH_SIZE})" in result.stderr
    assert len(list(backup.glob("manifest-*"))) == 2
    result = run_trafmat("restore", "--from", backup, "--data-dir", tmp_path / "restored",
                         "--key-file", cluster.directory / "key", "--credentials",
                         backup / "credentials.json")
    assert "feed=0 lacks parts" in result.stderr


def write_closed_segments(cluster, headers, window_count):
    """Returns the files of the feed and the publisher for each window of level 17."""
    known_paths = set()
    paths_by_window = []
    for index in range(window_count):
        cluster.api.send_headers(0, headers, index << 17, (index + 1) << 17, batch_size=2**16)
        wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17").json
                   .get("windows", [{}])[0].get("index") == index)
        cluster.stop()
        paths = {path for log in (FEED_LOG, PUBLISHER_LOG)
                 for path in list_segments(cluster.nodes[0], log)}
        paths_by_window.append(sorted(paths - known_paths))
        known_paths = paths
        cluster.start()
        wait_until(lambda: cluster.api.get_status()["healthy"])
    return paths_by_window


@pytest.mark.parametrize(("damage", "lost_index", "kept_indexes"),
                         [("missing", 0, [2]), ("corrupt", 1, [2]), ("missing", 2, [0, 1])])
def test_backup_continues_without_the_records_that_the_cluster_has_lost(
        start_cluster, tmp_path, damage, lost_index, kept_indexes):
    cluster = start_cluster(node_count=1)
    backup = tmp_path / "backup"
    headers = make_headers(0, 3 << 17, invalid_share=0)
    lost_paths = write_closed_segments(cluster, headers, 3)[lost_index]
    cluster.stop()
    for path in lost_paths:
        if damage == "missing":
            path.unlink()
        elif path.stat().st_size > 16 * PAGE_SIZE:
            invert_byte(path, 3 * PAGE_SIZE)
    cluster.start()

    run_backup(cluster, tmp_path / "summaries", "--summaries-only", check=False)
    assert list(tmp_path.glob("summaries/manifest-*"))
    result = run_backup(cluster, backup, check=False)
    assert result.returncode == 1 and "log=0 lacks sequences" in result.stderr, result.stderr
    files = list_record_files(backup / "logs" / "0")
    for result in (run_backup(cluster, backup, "--prune", check=False),
                   run_trafmat("restore", "--from", backup, "--verify", check=False)):
        assert result.returncode == 1 and "log=0 lacks sequences" in result.stderr
    assert list_record_files(backup / "logs" / "0") == files

    cluster.stop()
    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        wait_until(lambda: restored.api.get_status()["healthy"])
        for index in kept_indexes:
            answer = restored.api.query(level=17, index=index, metrics="all")
            check_answer(answer, cluster.key, {0: headers}, all_metrics=True)
        assert restored.api.request("GET", f"/v1/query?level=17&index={lost_index}").status == (
            404 if lost_index == 2 else 410)
        assert restored.api.request("GET", "/v1/query?from=-1h").status == 410


def test_backup_keeps_its_copy_of_records_that_the_cluster_has_lost(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    backup = tmp_path / "backup"
    headers = make_headers(0, 2 << 17, invalid_share=0)
    [paths] = write_closed_segments(cluster, headers, 1)
    run_backup(cluster, backup)
    cluster.stop()
    for path in paths:
        path.unlink()
    cluster.start()
    cluster.api.send_headers(0, headers, begin=1 << 17)
    run_backup(cluster, backup)
    cluster.stop()
    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        check_answer(restored.api.query(level=18, index=0), cluster.key, {0: headers})


@pytest.mark.parametrize("damage", ["missing", "corrupt"])
def test_restore_names_a_damaged_file_and_leaves_no_data(start_cluster, tmp_path, damage):
    cluster = start_cluster(node_count=1)
    backup = tmp_path / "backup"
    cluster.api.send_headers(0, HEADERS[1])
    assert cluster.api.request("GET", "/v1/backup").status == 401
    run_backup(cluster, backup)
    [path] = backup.glob("logs/0/*.records")
    contents = bytearray(path.read_bytes())
    path.unlink()
    if damage == "corrupt":
        contents[len(contents) // 2] ^= 1
        path.write_bytes(contents)
    [manifest] = backup.glob("manifest-*")
    assert json.loads(manifest.read_text())["format_version"] == 2

    erase_cluster(cluster)
    for options in (["--verify"], ["--config", cluster.nodes[0]["config_path"]]):
        result = run_trafmat("restore", "--from", backup, *options, check=False)
        assert result.returncode == 1 and path.name in result.stderr
    assert not any(cluster.directory.glob("node-*/segments"))


def test_backup_has_the_label_table_that_it_names_while_tables_change(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=16)
    operator = Api(cluster.api.addresses, cluster.read_token("operator"))
    is_finished = threading.Event()

    def replace_labels():
        for index in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            operator.request("PUT", "/v1/labels/as", f"0.0.0.0/1,{index}")

    assert operator.request("PUT", "/v1/labels/as", "0.0.0.0/1,first").status == 200
    thread = threading.Thread(target=replace_labels)
    thread.start()
    try:
        manifests = [operator.get_json("/v1/backup") for _ in range(200)]
    finally:
        is_finished.set()
        thread.join()
    for manifest in manifests:
        label_log = next(log for log in manifest["logs"] if log.get("id") == 0xFFFFFFFC)
        version = json.loads(manifest["feed_names"])["label_tables"][0]["version"]
        assert int(version.partition("-")[0]) < int(label_log["sequence_end"])

    cluster.api.send_headers(0, HEADERS[1])
    target = "/v1/query?level=17&index=0&feeds=0&group=as"
    expected = Api(cluster.api.addresses, cluster.read_token("reveal")).request("GET", target)
    run_backup(cluster, tmp_path / "backup")
    cluster.stop()
    with restore_to_new_cluster(cluster, tmp_path / "backup", tmp_path / "restored",
                                "--credentials", tmp_path / "backup/credentials.json") as restored:
        response = Api(restored.api.addresses, cluster.read_token("reveal")).request("GET", target)
    assert (response.status, response.body) == (200, expected.body)

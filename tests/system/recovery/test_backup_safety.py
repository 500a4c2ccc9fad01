"""A backup that exits with 0 restores, and a restored cluster is as safe as the original."""

import contextlib
import http.server
import json
import re
import resource
import shutil
import threading

import pytest
from compatibility.test_releases import check_stored_answers, extract_fixture
from harness.api import Api
from harness.processes import run_trafmat, wait_until
from harness.reference import check_answer, make_headers
from harness.segment_files import FEED_LOG, invert_byte, list_segments
from system.metadata.test_etcd_loss import site  # noqa: F401
from system.recovery.test_backup import (BATCH_SIZE, HEADERS, erase_cluster, list_record_files,
                                         restore_to_new_cluster, run_backup)
from system.recovery.test_recover import delete_etcd
from system.recovery.test_restored_backup import request_status, run_admin
from system.security.test_reveal import REVEAL_BODY

PART_FILES = "node-*/segments/4294967294-*"


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def forget_cluster(cluster):
    """The runbook's "Start again with an empty cluster"."""
    erase_cluster(cluster)
    for path in cluster.directory.glob("config/*.cluster-id"):
        path.unlink()


def restore_in_place(cluster, source, credentials):
    erase_cluster(cluster)
    run_trafmat("restore", "--from", source, "--data-dir", cluster.directory,
                "--credentials", credentials)


@contextlib.contextmanager
def serve_proxy(cluster, on_response):
    """Yields a cluster file for a proxy that calls on_response(target, response) on each one."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            # A client repeats its request if a probe fails while on_response stops the cluster.
            if self.path == "/healthz":
                self.send_response(200)
                self.send_header("Content-Length", 0)
                self.end_headers()
                return
            api = Api(cluster.api.addresses, cluster.read_token("operator"))
            response = api.request("GET", self.path)
            on_response(self.path, response)
            self.send_response(response.status)
            self.send_header("Content-Length", len(response.body))
            self.end_headers()
            self.wfile.write(response.body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        cluster_file = cluster.directory / "proxied.json"
        description = json.loads(cluster.cluster_file.read_text())
        for node in description["nodes"]:
            node["http_address"] = f"127.0.0.1:{server.server_port}"
        cluster_file.write_text(json.dumps(description))
        try:
            yield cluster_file
        finally:
            server.shutdown()


def test_backup_that_spans_a_rollback_has_only_the_new_history(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    credentials = tmp_path / "empty" / "credentials.json"
    run_backup(cluster, tmp_path / "empty")
    cluster.api.send_headers(0, HEADERS[0], batch_size=BATCH_SIZE)
    new_headers = make_headers(2, len(HEADERS[0]))
    targets = []

    def roll_back_once(target, _):
        if target.startswith("/v1/backup/logs/0?"):
            targets.append(target)
            if len(targets) == 1:
                restore_in_place(cluster, tmp_path / "empty", credentials)
                cluster.start()
                cluster.api.send_headers(0, new_headers, batch_size=BATCH_SIZE)

    with serve_proxy(cluster, roll_back_once) as cluster_file:
        run_trafmat("backup", "--cluster", cluster_file, "--output-dir", tmp_path / "backup",
                    "--threads", 1)

    assert "begin=0&" not in targets[1], "one response had the whole log"
    restore_in_place(cluster, tmp_path / "backup", tmp_path / "backup" / "credentials.json")
    cluster.start()
    check_answer(cluster.api.query(level=22, index=0), cluster.key, {0: new_headers})


@pytest.mark.parametrize("rollback", ["later", "at_file_end", "inside_file"])
def test_rollback_drops_a_lost_file_only_if_it_discards_its_records(
        start_cluster, tmp_path, rollback):
    cluster = start_cluster(node_count=1)
    backup, window_size = tmp_path / "backup", 2**17
    headers = make_headers(3, 5 * window_size, invalid_share=0)

    def write_segment(index):
        """Returns the files of the window with `index`. The node is then down."""
        cluster.api.send_headers(0, headers, index * window_size, (index + 1) * window_size,
                                 batch_size=window_size)
        if index == 1 and not backup.exists():
            run_backup(cluster, backup)
        cluster.kill_node(0)
        paths = set(list_segments(cluster.nodes[0], FEED_LOG)) - known_paths
        known_paths.update(paths)
        return paths

    def lose_segments(paths):
        for path in paths:
            path.unlink(missing_ok=True)
        cluster.restart_node(0)
        wait_until(lambda: "--force-takeover 0" in str(cluster.api.get_status()))
        run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                    "--force-takeover", 0, "--accept-data-loss")
        wait_until(lambda: cluster.api.get_status()["healthy"])

    def restart_cluster():
        cluster.stop()
        cluster.start()
        wait_until(lambda: cluster.api.get_status()["healthy"])

    known_paths = set()
    write_segment(0)
    restart_cluster()
    paths = write_segment(1)
    if rollback == "inside_file":  # Other packets replace those of the backup, and are then lost.
        lose_segments(paths)
        next_sequence = cluster.api.get_status()["feeds"][0]["next_sequence"]
        if next_sequence == 2 * window_size:
            pytest.skip("a roll has closed the segment, so the takeover discarded nothing")
        assert next_sequence == window_size
        headers[window_size:]["source"] += 1
        paths = write_segment(1)
    restart_cluster()
    if rollback != "at_file_end":
        write_segment(2)
        restart_cluster()
    lose_segments(paths | write_segment(2 if rollback == "at_file_end" else 3))
    files = list_record_files(backup).keys()
    (feed_file,) = [path for path in files if path.stat().st_size > window_size]

    for _ in range(2):
        result = run_backup(cluster, backup, "--prune")

    # Only a manifest of its own keeps a file that may be of a discarded history.
    *earlier_manifests, _ = manifests = sorted(backup.glob("manifest-*"))
    assert feed_file.exists()
    assert ("--prune kept" in result.stderr) == bool(earlier_manifests)
    for manifest in manifests:
        run_trafmat("restore", "--from", manifest, "--verify")
    for manifest in earlier_manifests:
        manifest.unlink()
    run_backup(cluster, backup, "--prune")
    if rollback != "at_file_end":
        assert feed_file.exists() == (rollback == "later") == (not earlier_manifests)
    run_trafmat("restore", "--from", backup, "--verify")


def test_prune_keeps_the_only_copy_of_a_lost_log_end(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    backup, window_size = tmp_path / "backup", 2**17
    cluster.api.send_headers(0, make_headers(3, window_size, invalid_share=0))
    run_backup(cluster, backup)
    feed_files = list(backup.glob("logs/0/*.records"))
    cluster.kill_node(0)
    for path in list_segments(cluster.nodes[0], FEED_LOG):
        path.unlink()
    cluster.restart_node(0)
    wait_until(lambda: "--force-takeover 0" in str(cluster.api.get_status()))
    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", 0, "--accept-data-loss")
    wait_until(lambda: cluster.api.get_status()["healthy"])

    run_backup(cluster, backup, "--prune")

    assert feed_files and all(path.exists() for path in feed_files)
    run_trafmat("restore", "--from", min(backup.glob("manifest-*")), "--verify")


def test_first_backup_finishes_although_retention_overtakes_each_attempt(start_cluster, tmp_path):
    feed_count = 14
    cluster = start_cluster(node_count=1, feed_count=feed_count)
    for feed in range(feed_count):
        cluster.api.send_headers(feed, HEADERS[1], end=100)
    floor_reads = []

    def expire_all_floors_but_one(target, response):
        if target == "/v1/backup":
            floor_reads.clear()
        elif re.match(r"/v1/backup/logs/\d\d?\?begin=0&", target):
            floor_reads.append(target)
            if len(floor_reads) > 1:
                response.status, response.body = 410, b'{"error": "expired", "message": "floor"}'

    with serve_proxy(cluster, expire_all_floors_but_one) as cluster_file:
        result = run_trafmat("backup", "--cluster", cluster_file, "--output-dir", tmp_path / "b",
                             "--threads", 1)
    assert result.stderr.count("continuing with a later point") == feed_count - 1


def test_backup_copies_the_parts_that_return_and_keeps_those_that_leave(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    backup = tmp_path / "backup"
    cluster.api.send_headers(0, HEADERS[0], end=BATCH_SIZE, batch_size=BATCH_SIZE)
    cluster.stop()
    files = {path: path.read_bytes() for path in sorted(cluster.directory.glob(PART_FILES))}
    # No single disk determines the frame, but all of them together do.
    exit_codes = []
    for node in cluster.nodes:
        for path in cluster.directory.glob(PART_FILES):
            path.unlink()
        for path, contents in files.items():
            if path.is_relative_to(node["data_directory"]):
                path.write_bytes(contents)
        cluster.start()
        exit_codes.append(run_backup(cluster, backup, "--prune", check=False).returncode)
        cluster.stop()
        if exit_codes[-1] == 0:
            break

    assert exit_codes[0] == 1 and exit_codes[-1] == 0
    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--nodes", "0",
                                "--credentials", backup / "credentials.json") as restored:
        check_answer(restored.api.query(level=19, index=0), cluster.key, HEADERS)


def test_backup_copies_each_damaged_file_again_and_no_other(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    backup = tmp_path / "backup"
    revealer = Api(cluster.api.addresses, cluster.read_token("reveal"))
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    for begin in (0, 100_000, 200_000):
        cluster.api.send_headers(0, HEADERS[1], begin, begin + 100_000)
        run_backup(cluster, backup)
    first, middle, last = sorted(backup.glob("logs/0/*.records"))

    for path in (middle, *backup.glob("audit/*.jsonl"), backup / "credentials.json"):
        files = list_record_files(backup)
        invert_byte(path, path.stat().st_size // 2)
        result = run_trafmat("restore", "--from", backup, "--verify", check=False)
        assert result.returncode == 1 and path.name in result.stderr
        run_backup(cluster, backup, "--prune")
        run_trafmat("restore", "--from", backup, "--verify")
        assert all(list_record_files(backup)[other] == files[other] for other in (first, last))


def test_backup_omits_no_audit_record_that_one_node_hides_or_loses(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    backup = tmp_path / "backup"
    revealer = Api(cluster.api.addresses, cluster.read_token("reveal"))
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    run_backup(cluster, backup)
    expected_files = read_files(backup / "audit")
    path = cluster.directory / "node-0" / "audit.jsonl"

    path.unlink()
    path.symlink_to(path)  # Every access fails.
    result = run_backup(cluster, tmp_path / "other", "--timeout", "1s", check=False)
    assert result.returncode == 1 and "audit record" in result.stderr
    path.unlink()
    run_backup(cluster, backup, "--prune")
    assert read_files(backup / "audit") == expected_files


def test_backup_changes_no_file_of_another_program(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS[1])
    for index, name in enumerate(["audit/sshd.jsonl", "logs/0/web.records", "manifest-7.json",
                                  "logs/web/0-1-2-0123456789abcdef.records", "credentials.json",
                                  "partial.json"]):
        path = tmp_path / str(index) / name
        path.parent.mkdir(parents=True)
        path.write_text("foreign")
        result = run_backup(cluster, tmp_path / str(index), "--prune", check=False)
        assert path.read_text() == "foreign"
        assert result.returncode == (name in ("credentials.json", "partial.json")), result.stderr


def test_backup_refuses_the_directory_of_another_cluster_with_the_same_key(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    backup, summaries = tmp_path / "backup", tmp_path / "summaries"
    cluster.api.send_headers(0, HEADERS[1])
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17").status == 200)
    run_backup(cluster, backup)
    run_backup(cluster, summaries, "--summaries-only")
    expected_files = read_files(backup)

    def check_refusal():
        cluster.start()
        cluster.api.send_headers(0, HEADERS[1], cluster.api.get_status()["feeds"][0].get(
            "next_sequence", 0))
        result = run_backup(cluster, backup, "--prune", check=False)
        assert result.returncode == 1 and "another cluster" in result.stderr
        assert read_files(backup) == expected_files

    restore_in_place(cluster, summaries, backup / "credentials.json")
    check_refusal()
    run_backup(cluster, summaries, "--summaries-only", "--prune")
    forget_cluster(cluster)
    check_refusal()


def test_restore_to_fewer_nodes_survives_a_missing_disk_and_splits_the_log(start_cluster, tmp_path):
    cluster = start_cluster(node_count=7)
    backup = tmp_path / "backup"
    cluster.api.send_headers(0, HEADERS[0], batch_size=BATCH_SIZE)
    assert any(cluster.directory.glob(PART_FILES))
    run_backup(cluster, backup)
    cluster.stop()
    directory = tmp_path / "restored"
    credentials = ("--credentials", backup / "credentials.json")
    run_trafmat("restore", "--from", backup, "--data-dir", directory, "--nodes", "0-2",
                "--key-file", cluster.directory / "key", *credentials)
    for node in (0, 1):
        shutil.rmtree(directory / f"node-{node}")
    for path in directory.glob("etcd-*"):
        shutil.rmtree(path)
    run_trafmat("recover", "--data-dir", directory, "--restore", "--accept-data-loss", *credentials)

    cluster.__init__(directory)
    cluster.start()
    check_answer(cluster.api.query(level=22, index=0), cluster.key, HEADERS)
    assert wait_until(lambda: cluster.api.get_status()["feeds"][0].get("segments")) >= 4


def test_second_restore_refuses_the_disks_and_etcd_of_the_first(start_cluster, tmp_path):
    cluster = start_cluster()
    backup = tmp_path / "backup"
    credentials = ("--credentials", tmp_path / "credentials.json")
    cluster.api.send_headers(0, HEADERS[1], end=200_000)
    run_backup(cluster, backup)
    restore_in_place(cluster, backup, backup / "credentials.json")
    cluster.start()
    cluster.api.send_headers(0, HEADERS[1], begin=200_000)
    cluster.stop()
    shutil.copy(cluster.directory / "node-0" / "credentials.json", credentials[1])
    for node in cluster.nodes[1:]:
        shutil.rmtree(node["data_directory"])
        run_trafmat("restore", "--from", backup, "--config", node["config_path"])

    result = run_trafmat("up", "--data-dir", cluster.directory, "--base-port", 0, check=False)
    assert result.returncode == 1 and "restored from a backup" in result.stderr
    delete_etcd(cluster)
    for options in (["--restore", *credentials], []):
        result = run_trafmat("recover", "--data-dir", cluster.directory, *options, check=False)
        assert result.returncode == 1 and "nodes 0 continue the restore" in result.stderr


def test_restore_checks_its_inputs_first_and_keeps_later_revocations(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    backup = tmp_path / "backup"
    cluster.api.send_headers(0, HEADERS[1])
    revoked_token = run_admin(cluster, "add-credential", "ana", "--roles", "analyst")
    run_backup(cluster, backup)
    run_admin(cluster, "remove-credential", "ana")
    cluster.stop()
    current = cluster.directory / "node-0" / "credentials.json"
    shutil.rmtree(current.parent / "segments")

    def check_refusal(expected_message, *options):
        expected_files = read_files(tmp_path)
        result = run_trafmat("restore", "--from", backup, *options, check=False)
        assert result.returncode == 1 and expected_message in result.stderr, result.stderr
        assert read_files(tmp_path) == expected_files

    existing = ("--data-dir", cluster.directory)
    new = ("--data-dir", tmp_path / "new", "--key-file", cluster.directory / "key")
    check_refusal("etcd-0 has data", *existing, "--credentials", current)
    delete_etcd(cluster)
    check_refusal("older than", *existing, "--credentials", backup / "credentials.json")
    check_refusal("--credentials", *new, "--credentials", cluster.directory / "key")
    check_refusal("cannot write", *new, "--new-operator-token", tmp_path / "missing" / "token")
    for path, options in [(current, ("--config", cluster.nodes[0]["config_path"])),
                          (*backup.glob("logs/0/*"), (*new, "--credentials", current))]:
        invert_byte(path, 100)
        check_refusal(path.name, *options)
        invert_byte(path, 100)

    run_trafmat("restore", "--from", backup, "--config", cluster.nodes[0]["config_path"])
    run_trafmat("recover", *existing, "--restore", "--credentials", current)
    cluster.start()
    assert request_status(cluster, revoked_token) == 401


def test_restore_of_many_increments_needs_few_files_and_no_further_step(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=8)
    backup = tmp_path / "backup"
    for index in range(20):
        for feed in range(8):
            cluster.api.send_headers(feed, HEADERS[1], 10 * index, 10 * (index + 1))
        run_backup(cluster, backup)
    erase_cluster(cluster)

    run_trafmat("restore", "--from", backup, "--config", cluster.nodes[0]["config_path"],
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100)))
    run_trafmat("restore", "--from", backup, "--data-dir", tmp_path / "restored", "--key-file",
                cluster.directory / "key", "--new-operator-token", tmp_path / "new.token")

    cluster.__init__(tmp_path / "restored")
    cluster.start()
    assert request_status(cluster, (tmp_path / "new.token").read_text().strip()) == 200
    assert not list(cluster.directory.glob("tokens/*"))
    assert "is a copy" not in (tmp_path / "restored.log").read_text()


def test_drained_nodes_block_no_backup_and_stay_drained(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    backup = tmp_path / "backup"
    cluster.api.send_headers(0, HEADERS[1])
    revealer = Api(cluster.api.addresses[3:4], cluster.read_token("reveal"))
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    for node in (3, 4):
        run_admin(cluster, "drain-node", node)
    for node in (3, 4):
        wait_until(lambda: cluster.api.get_status()["nodes"][node]["state"] == "drained")
        cluster.kill_node(node)

    run_backup(cluster, backup)
    [manifest] = backup.glob("manifest-*")
    assert json.loads(manifest.read_text())["format_version"] == 2
    assert [len(path.read_text().splitlines()) for path in backup.glob("audit/*")] == [1]

    erase_cluster(cluster)
    run_trafmat("restore", "--from", backup, "--config",
                *(node["config_path"] for node in cluster.nodes[:2]))
    run_trafmat("recover", "--data-dir", cluster.directory, "--restore",
                "--credentials", backup / "credentials.json")
    cluster.start()
    wait_until(lambda: [node["state"] for node in cluster.api.get_status()["nodes"]]
               == ["up", "up", "up", "drained", "drained"])
    check_answer(cluster.api.query(level=18, index=0), cluster.key, {0: HEADERS[1]})


def test_drained_nodes_need_not_start_after_a_restore(site, tmp_path):  # noqa: F811
    site.create_cluster(node_count=5)
    backup = tmp_path / "backup"
    client = ["--cluster", site.site / "client" / "cluster.json",
              "--token-file", site.site / "tokens" / "operator.token"]
    for node in (3, 4):
        run_trafmat("admin", *client, "drain-node", node)
    run_trafmat("backup", *client, "--output-dir", backup)
    site.stop_processes(*(f"node-{node}" for node in range(5)))
    site.erase_data(*(f"node-{node}" for node in range(5)))
    site.replace_etcd()
    run_trafmat("restore", "--from", backup, "--config", *map(site.get_config, range(3)))
    run_trafmat("recover", "--config", site.get_config(0), "--restore", "--inventory",
                *site.write_inventories(range(3)), "--credentials", backup / "credentials.json")
    site.start_nodes(range(3))

    run_trafmat("backup", *client, "--output-dir", backup)


def test_restore_of_summaries_prunes_no_packets_at_feature_version_4(start_cluster, tmp_path):
    extract_fixture("0.4.0", tmp_path)
    cluster = start_cluster(node_count=len(list(tmp_path.glob("cluster/node-*"))), feed_count=2)
    backup, summaries = tmp_path / "packets", tmp_path / "summaries"
    client = ["--cluster", cluster.cluster_file,
              "--token-file", cluster.directory / "tokens" / "operator.token"]
    run_trafmat("backup", *client, "--output-dir", backup)
    run_trafmat("backup", *client, "--output-dir", summaries, "--summaries-only")
    expected_files = read_files(backup)
    restore_in_place(cluster, summaries, backup / "credentials.json")
    cluster.start()

    result = run_trafmat("backup", *client, "--output-dir", backup, "--prune", check=False)

    assert result.returncode == 1 and "another cluster" in result.stderr
    assert read_files(backup) == expected_files


def test_backup_of_format_1_is_continued_only_by_its_cluster(start_cluster, tmp_path):
    version = "0.4.0"
    extract_fixture(version, tmp_path)
    backup = tmp_path / "backup"
    files = {path: path.stat().st_mtime_ns for path in backup.glob("logs/0/*.records")}
    cluster = start_cluster(node_count=len(list(tmp_path.glob("cluster/node-*"))), feed_count=2)
    token_file = cluster.directory / "tokens" / "operator.token"
    client = ["--cluster", cluster.cluster_file, "--token-file", token_file]
    command = ["backup", *client, "--output-dir", backup, "--prune"]
    shutil.copytree(backup, tmp_path / "original")

    run_trafmat(*command)
    run_trafmat("admin", *client, "raise-feature-version", 5)
    targets = []
    with serve_proxy(cluster, lambda target, _: targets.append(target)) as cluster_file:
        run_trafmat("backup", "--cluster", cluster_file, *client[2:], "--output-dir", backup,
                    "--prune")

    # Release 0.4.0 may have mixed two histories in a file, so all its records are compared.
    ranges = re.findall(r"/logs/\d+\?begin=(\d+)&end=(\d+)", " ".join(targets))
    assert any(int(end) - int(begin) > 1 for begin, end in ranges), targets
    assert files and files == {path: path.stat().st_mtime_ns for path in files}
    forget_cluster(cluster)
    cluster.start()
    result = run_trafmat("backup", *client, "--output-dir", tmp_path / "original", check=False)
    assert result.returncode == 1 and "another cluster" in result.stderr
    erase_cluster(cluster)
    run_trafmat("restore", "--from", backup, "--data-dir", cluster.directory,
                "--credentials", backup / "credentials.json")
    cluster.start()
    check_stored_answers(cluster, version)

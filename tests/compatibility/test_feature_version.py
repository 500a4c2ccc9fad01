"""Rolling upgrades between releases. trafmat_other_release stands for those without a binary."""

import concurrent.futures
import contextlib
import json
import os
import shutil
import subprocess
import threading
from pathlib import Path

import numpy as np
import pytest
from harness.api import Api
from harness.processes import BINARY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_trafmat, wait_until
from harness.reference import HEADER, check_answer, make_headers
from system.recovery.test_recover import delete_etcd

OTHER_BINARY = Path(BINARY).parent / "tests" / "trafmat_other_release"
# Each release is its range of supported feature versions.
PREVIOUS_RELEASE, THIS_RELEASE, NEXT_RELEASE = (4, 4), (4, 5), (5, 6)
BINARIES = {PREVIOUS_RELEASE: OTHER_BINARY, THIS_RELEASE: BINARY}
NODE_COUNT = 3
BATCH_SIZE = 20_000
MAX_BATCHES_PER_STEP = 8


def start_release(release, *arguments, **options):
    return subprocess.Popen(
        [BINARIES.get(release, OTHER_BINARY), *map(str, arguments)],
        env=os.environ | {"TRAFMAT_TEST_FEATURE_VERSIONS": "{} {}".format(*release)}, **options)


def run_release(release, *arguments):
    """Returns the exit status and standard error."""
    with start_release(release, *arguments, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
                       stderr=subprocess.PIPE, text=True) as process:
        try:
            messages = process.communicate(timeout=TIMEOUT_SECONDS)[1]
        finally:
            process.kill()
    return process.returncode, messages


def get_node_ranges(cluster):
    return [(node.get("min_feature_version"), node.get("max_feature_version"))
            for node in cluster.api.get_status()["nodes"]]


def wait_for_feature_versions(api, expected, earlier=()):
    """Each is (current, maximum). A node whose placement is late may state one of `earlier`."""
    def has_expected_versions():
        status = api.get_status()
        versions = status["feature_version"], status["max_feature_version"]
        assert versions in (expected, *earlier)
        return versions == expected

    wait_until(has_expected_versions)


def start_node(cluster, node_id, release):
    with open(cluster.directory / "logs" / f"node-{node_id}.log", "ab") as log:
        cluster.restarted_nodes[node_id] = start_release(
            release, "node", "--config", cluster.nodes[node_id]["config_path"], stderr=log)
    wait_until(lambda: get_node_ranges(cluster)[node_id] == release
               and cluster.api.get_status()["healthy"])


def restart_node(cluster, node_id, release):
    """Follows "Restart a node" in the runbook."""
    wait_until(lambda: cluster.api.get_status()["nodes"][node_id]["safe_to_stop"])
    cluster.kill_node(node_id)
    start_node(cluster, node_id, release)


def run_refused_node(cluster, node_id, release):
    status, messages = run_release(
        release, "node", "--config", cluster.nodes[node_id]["config_path"])
    assert status == 1, messages
    return messages


def raise_version(cluster, version, check=True):
    return run_trafmat("admin", "raise-feature-version", version,
                       "--cluster", cluster.cluster_file, check=check)


class Load:
    """Sends feed 0 over HTTP, and feeds 1 and 2 through collectors of two releases.

    It checks an answer after each batch. Each step allows a few batches, which bounds the traffic.
    """

    def __init__(self, cluster, stack):
        self.cluster = cluster
        self.api = Api(cluster.api.addresses)
        self.traffic = [np.zeros(0, HEADER)] * 3
        self.collectors = {}
        for feed, release in [(1, PREVIOUS_RELEASE), (2, THIS_RELEASE)]:
            self.collectors[feed] = stack.enter_context(start_release(
                release, "collect", "--cluster", cluster.cluster_file, "--feed", feed,
                "--input-format=hdr", "-", stdin=subprocess.PIPE))
            stack.callback(self.collectors[feed].kill)
        self.executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(1))

    def send_batches(self):
        for feed, sent in enumerate(self.traffic):
            batch = make_headers(len(sent) + feed, BATCH_SIZE)
            self.traffic[feed] = np.concatenate([sent, batch])
            if feed == 0:
                assert self.api.post_batch(0, len(sent), batch).status == 200
            else:
                self.collectors[feed].stdin.write(batch.tobytes())
                self.collectors[feed].stdin.flush()

    def check_open_windows(self):
        answer = self.api.query(level=27, index="open", feeds="0-2")
        check_answer(answer, self.cluster.key, self.traffic)
        return [window["sequence_end"] for window in answer["windows"]]

    def run_until_set(self, is_finished):
        for _ in range(MAX_BATCHES_PER_STEP):
            self.send_batches()
            self.check_open_windows()
            if is_finished.wait(0.2):
                break

    def run_step(self, function, *arguments):
        is_finished = threading.Event()
        result = self.executor.submit(self.run_until_set, is_finished)
        try:
            function(self.cluster, *arguments)
        finally:
            is_finished.set()
        result.result()

    def finish_feeds(self):
        for collector in self.collectors.values():
            collector.stdin.close()
            assert collector.wait(TIMEOUT_SECONDS) == 0
        wait_until(lambda: self.check_open_windows() == list(map(len, self.traffic)))


@pytest.fixture
def cluster(request, start_cluster, monkeypatch):
    """A cluster of the previous release. The parameter is the version of its real binary."""
    assert OTHER_BINARY.exists(), f"build the target {OTHER_BINARY.name}"
    if version := getattr(request, "param", None):
        binary = SOURCE_DIRECTORY / "build" / f"trafmat-{version}"
        if not binary.exists():
            pytest.skip(f"needs {binary}")
        monkeypatch.setitem(BINARIES, PREVIOUS_RELEASE, binary)
    with monkeypatch.context() as patch:
        patch.setattr("harness.processes.BINARY", BINARIES[PREVIOUS_RELEASE])
        patch.setenv("TRAFMAT_TEST_FEATURE_VERSIONS", "{} {}".format(*PREVIOUS_RELEASE))
        return start_cluster(node_count=NODE_COUNT, feed_count=3)


def upgrade_cluster(cluster):
    for node_id in range(NODE_COUNT):
        restart_node(cluster, node_id, THIS_RELEASE)
    raise_version(cluster, 5)


@pytest.mark.parametrize("cluster", [None, "0.4.0"], indirect=True)
def test_rolling_upgrade_downgrade_and_raise_keep_every_packet_and_answer(cluster):
    with contextlib.ExitStack() as stack:
        load = Load(cluster, stack)
        for node_id in range(NODE_COUNT):
            wait_for_feature_versions(cluster.api, (4, 4))
            messages = raise_version(cluster, 5, check=False).stderr
            assert f"{NODE_COUNT - node_id} of 3 nodes: node={node_id} supports [4, 4]" in messages
            load.run_step(restart_node, node_id, THIS_RELEASE)
        wait_for_feature_versions(cluster.api, (4, 5), earlier=[(4, 4)])

        load.run_step(restart_node, 1, PREVIOUS_RELEASE)
        assert cluster.api.request("PUT", "/v1/feature-version/5").status == 409
        load.run_step(restart_node, 1, THIS_RELEASE)
        load.run_step(raise_version, 5)
        for address in cluster.api.addresses:
            wait_for_feature_versions(Api([address]), (5, 5), earlier=[(4, 4), (4, 5)])
        # The collector of this release reconnects to a node at the new version.
        load.run_step(restart_node, cluster.api.get_status()["feeds"][1]["leader"], THIS_RELEASE)
        load.run_step(raise_version, 5)
        load.finish_feeds()

    assert "cannot be lowered" in raise_version(cluster, 4, check=False).stderr
    assert "Feature version 5; " in run_trafmat("status", "--cluster", cluster.cluster_file).stdout
    assert b"\ntrafmat_feature_version 5\n" in cluster.api.request("GET", "/metrics").body


def test_raise_counts_a_node_that_is_down_and_compares_the_etag(cluster):
    for node_id in (0, 1):
        restart_node(cluster, node_id, THIS_RELEASE)
    cluster.kill_node(2)
    wait_until(lambda: cluster.api.get_status()["nodes"][2]["state"] == "down")
    assert "node=2 supports [4, 4]" in raise_version(cluster, 5, check=False).stderr
    assert "feature_version=4, but" in run_refused_node(cluster, 2, NEXT_RELEASE)

    start_node(cluster, 2, THIS_RELEASE)
    cluster.kill_node(2)
    outdated_headers = cluster.api.get_admin_headers()
    raise_version(cluster, 4)
    for headers, expected_status in [(outdated_headers, 412), ({}, 428)]:
        response = cluster.api.request("PUT", "/v1/feature-version/5", headers=headers)
        assert response.status == expected_status
    wait_for_feature_versions(cluster.api, (4, 5), earlier=[(4, 4)])
    raise_version(cluster, 5)

    # Its disk has missed the raise.
    messages = run_refused_node(cluster, 2, PREVIOUS_RELEASE)
    assert "the cluster has feature_version=5" in messages and "supports [4, 4]" in messages
    start_node(cluster, 2, NEXT_RELEASE)
    wait_for_feature_versions(cluster.api, (5, 5), earlier=[(4, 5)])


def test_collector_below_the_range_of_the_nodes_is_refused(cluster, tmp_path):
    upgrade_cluster(cluster)
    for node_id in range(NODE_COUNT):
        restart_node(cluster, node_id, NEXT_RELEASE)
    make_headers(0, 10).tofile(tmp_path / "input.hdr")
    collect = ["collect", "--cluster", cluster.cluster_file, "--feed", 0, tmp_path / "input.hdr"]

    status, messages = run_release(PREVIOUS_RELEASE, *collect)
    assert status == 1 and "max_feature_version=4 is below the server's [5, 6]" in messages
    assert run_release(THIS_RELEASE, *collect)[0] == 0


def test_collector_above_the_feature_version_waits_for_the_raise(cluster, tmp_path):
    for node_id in range(NODE_COUNT):
        restart_node(cluster, node_id, THIS_RELEASE)
    make_headers(0, 10).tofile(tmp_path / "input.hdr")
    log_path = tmp_path / "collector.log"
    with open(log_path, "w") as log, start_release(
            NEXT_RELEASE, "collect", "--cluster", cluster.cluster_file, "--feed", 0,
            tmp_path / "input.hdr", stderr=log) as collector:
        try:
            wait_until(lambda: "its cluster has feature_version=4" in log_path.read_text())
            raise_version(cluster, 5)
            assert collector.wait(TIMEOUT_SECONDS) == 0
        finally:
            collector.kill()
    assert cluster.api.get_status()["feeds"][0]["next_sequence"] == 10


@contextlib.contextmanager
def run_this_release(directory):
    """Yields the API of a stopped cluster, once `trafmat up` has started it."""
    cluster_file = directory / "cluster.json"
    with start_release(THIS_RELEASE, "up", "--data-dir", directory, "--base-port", 0) as supervisor:
        try:
            wait_until(lambda: cluster_file.exists() or supervisor.poll() is not None)
            yield Api([node["http_address"]
                       for node in json.loads(cluster_file.read_text())["nodes"]])
        finally:
            supervisor.terminate()


def test_feature_version_survives_a_rebuild_of_etcd_and_a_restore(cluster, tmp_path):
    headers = make_headers(0, 140_000)
    cluster.api.send_headers(0, headers)
    upgrade_cluster(cluster)
    backup = ["backup", "--cluster", cluster.cluster_file, "--output-dir", tmp_path / "backup",
              "--token-file", cluster.directory / "tokens" / "operator.token"]
    assert "the backup has feature_version=5" in run_release(PREVIOUS_RELEASE, *backup)[1]
    assert run_release(THIS_RELEASE, *backup)[0] == 0
    delete_etcd(cluster)

    recover = ["recover", "--data-dir", cluster.directory]
    expected_message = "the data directory has feature_version=5"
    assert expected_message in run_refused_node(cluster, 0, PREVIOUS_RELEASE)
    assert expected_message in run_release(PREVIOUS_RELEASE, *recover)[1]
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    assert run_release(THIS_RELEASE, *recover)[0] == 0

    restore = ["restore", "--from", tmp_path / "backup", "--data-dir", tmp_path / "restored",
               "--key-file", cluster.directory / "key", "--new-operator-token", tmp_path / "token"]
    assert "the backup has feature_version=5" in run_release(PREVIOUS_RELEASE, *restore)[1]
    assert run_release(THIS_RELEASE, *restore)[0] == 0

    for directory in (cluster.directory, tmp_path / "restored"):
        with run_this_release(directory) as api:
            assert api.get_status()["feature_version"] == 5
            check_answer(api.query(level=17, index=0, feeds=0), cluster.key, [headers])

"""The runbook's upgrades, on a loaded TLS cluster of a release's binary."""

import concurrent.futures
import contextlib
import re
import struct
import subprocess
import threading
import time
from datetime import UTC, datetime

import numpy as np
import pytest
from harness import processes
from harness.processes import BINARY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from harness.reference import HEADER, check_answer, make_headers
from harness.streams import PCAP_HEADER
from system.security.test_secure_deployment import Deployment

NODE_COUNT = 5  # The fewest that store a frame as parts.
HTTP_FEED, HDR_FEED, FOLLOWED_FEED, SPOOLED_FEED, RETIRED_FEED = range(5)
INTERVAL_SECONDS = 5
CAPTURE_PACKET_COUNT = 60_000
CAPTURE_RECORD = np.dtype([
    ("seconds", "<u4"), ("microseconds", "<u4"), ("lengths", "<u4", 2), ("ip_prefix", "S12"),
    ("source", ">u4"), ("destination", ">u4")])


def make_capture_records(headers, seconds):
    records = np.zeros(len(headers), CAPTURE_RECORD)
    records["seconds"], records["microseconds"] = seconds, np.arange(len(headers))
    records["lengths"], records["ip_prefix"] = 20, struct.pack(">BxH", 0x45, 20)
    records["source"], records["destination"] = headers["source"], headers["destination"]
    return records.tobytes()


def make_flat_headers(seed, count):
    headers = np.zeros(count, HEADER)
    headers["source"], headers["destination"] = np.random.default_rng(seed).integers(
        0, 1 << 32, (2, count))
    return headers


def select_fields(value, template):
    """Omits the fields of objects that `template` lacks, at any depth."""
    if isinstance(value, dict) and isinstance(template, dict):
        return {name: select_fields(value[name], template[name])
                for name in template if name in value}
    if isinstance(value, list) and isinstance(template, list) and len(value) == len(template):
        return list(map(select_fields, value, template))
    return value


class LoadedCluster(Deployment):
    def __init__(self, directory):
        super().__init__(directory)
        self.traffic = [np.zeros(0, HEADER)] * 5
        self.capture_directory = directory / "captures"
        self.capture_directory.mkdir()
        self.capture_count = 0
        self.first_second = int(time.time())
        self.follower = self.pipe_collector = None

    def start_cluster(self):
        first_index = len(self.processes)
        for index in range(len(list(self.site.glob("etcd-*")))):
            self.start_etcd(index)
        self.members = self.processes[first_index:]
        for node_id in range(NODE_COUNT):
            self.start_node(node_id)
        self.nodes = self.processes[-NODE_COUNT:]
        self.wait_until_healthy()

    def wait_until_healthy(self):
        wait_until(lambda: self.connect_as("operator").get_status()["healthy"])

    def add_credential(self, name, *options):
        token = self.run_as("operator", "admin", "add-credential", name, *options).stdout
        (self.site / "tokens" / f"{name}.token").write_text(token)
        for address in (api := self.connect_as(name)).addresses[:]:
            api.addresses = [address]
            wait_until(lambda: api.request("GET", "/v1/nodes").status == 200)

    def append_traffic(self, feed, headers):
        self.traffic[feed] = np.concatenate([self.traffic[feed], headers])
        return headers

    def start_collector(self, feed, *arguments):
        with open(self.directory / f"collector-{feed}.log", "ab") as log:
            self.processes.append(subprocess.Popen(
                [processes.BINARY, "collect", "--cluster", self.site / "collector/cluster.json",
                 "--token-file", self.site / "tokens" / f"feed-{feed}.token", "--feed", str(feed),
                 *arguments], stdin=subprocess.PIPE, stdout=log, stderr=log))
        return self.processes[-1]

    def start_live_collectors(self):
        self.follower = self.start_collector(FOLLOWED_FEED, "--follow", self.capture_directory)
        self.pipe_collector = self.start_collector(
            SPOOLED_FEED, "--spool-dir", self.directory / "spool", "--input-format=hdr", "-")

    def write_capture(self):
        """Appends to the newest capture, and begins the next one, as a rotation does."""
        for number in range(max(self.capture_count - 1, 0), self.capture_count + 1):
            path = self.capture_directory / f"{number:03}.pcap"
            seconds = len(self.traffic[FOLLOWED_FEED]) // CAPTURE_PACKET_COUNT
            headers = self.append_traffic(
                FOLLOWED_FEED, make_headers(seconds, CAPTURE_PACKET_COUNT, invalid_share=0))
            with open(path, "ab") as capture:
                capture.write(PCAP_HEADER * (capture.tell() == 0)
                              + make_capture_records(headers, self.first_second + seconds))
        self.capture_count += 1

    def write_pipe(self, count):
        headers = make_headers(len(self.traffic[SPOOLED_FEED]), count)
        self.pipe_collector.stdin.write(self.append_traffic(SPOOLED_FEED, headers).tobytes())
        self.pipe_collector.stdin.flush()

    def send_round(self, seed):
        """Extends each active feed. The files that were collected earlier are given again."""
        self.write_capture()
        if self.follower:
            self.write_pipe(100_000)
        else:
            for path in sorted(self.capture_directory.iterdir()):
                self.run_as(f"feed-{FOLLOWED_FEED}", "collect", "--feed", FOLLOWED_FEED, path)
        begin = len(self.traffic[HTTP_FEED])
        self.append_traffic(HTTP_FEED, np.concatenate(
            [make_flat_headers(seed, 100_000), make_headers(seed, 200_000)]))
        self.connect_as(f"feed-{HTTP_FEED}").send_headers(HTTP_FEED, self.traffic[HTTP_FEED], begin)
        headers = np.concatenate(
            [make_flat_headers(seed + 100, 100_000), np.tile(make_headers(seed, 60_000), 100)])
        with open(self.directory / "input.hdr", "ab") as output:
            self.append_traffic(HDR_FEED, headers).tofile(output)
        self.run_as(f"feed-{HDR_FEED}", "collect", "--feed", HDR_FEED, self.directory / "input.hdr")

    def wait_for_traffic(self):
        api = self.connect_as("ana")
        expected_ends = list(map(len, self.traffic))

        def has_all_packets():
            windows = api.query(level=27, index="open", feeds="0-4")["windows"]
            ends = {window["feed"]: window["sequence_end"] for window in windows}
            assert all(end <= expected_ends[feed] for feed, end in ends.items()), ends
            assert not self.follower or self.follower.poll() is None
            return [ends.get(feed, 0) for feed in range(5)] == expected_ends

        wait_until(has_all_packets)

    def check_query(self, **parameters):
        check_answer(self.connect_as("ana").query(**parameters),
                     (self.site / "authority" / "key").read_bytes(), self.traffic)

    @contextlib.contextmanager
    def run_analyst(self):
        is_stopped = threading.Event()

        def check_queries():
            while not is_stopped.wait(0.1):
                self.check_query(level=17, index="open", feeds="0-2")

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            result = executor.submit(check_queries)
            try:
                yield
            finally:
                is_stopped.set()
            result.result()


def stop_processes(*stopped_processes):
    for process in stopped_processes:
        process.terminate()
    for process in stopped_processes:
        process.wait(TIMEOUT_SECONDS)


def format_time(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def load_release(cluster, version):
    """Returns the targets whose answers are final."""
    # Since 0.3.0, a history omits an interval that began before `from`.
    start_time = format_time(time.time() // INTERVAL_SECONDS * INTERVAL_SECONDS)
    cluster.start_cluster()
    for feed in (FOLLOWED_FEED, SPOOLED_FEED, RETIRED_FEED):
        cluster.run_as("operator", "admin", "add-feed", feed)
        cluster.add_credential(f"feed-{feed}", "--feeds", feed)
    cluster.add_credential("auditor", "--roles", "analyst,operator,reveal")
    cluster.add_credential("revoked", "--roles", "analyst")
    cluster.run_as("operator", "admin", "remove-credential", "revoked")
    cluster.connect_as(f"feed-{RETIRED_FEED}").send_headers(
        RETIRED_FEED, cluster.append_traffic(RETIRED_FEED, make_headers(4, 300_000)))
    cluster.run_as("operator", "admin", "retire-feed", RETIRED_FEED)
    if version != "0.1.0":
        cluster.run_as("operator", "admin", "name-feed", HTTP_FEED, "amsterdam")
        cluster.start_live_collectors()
    with cluster.run_analyst():
        cluster.send_round(0)
        cluster.nodes[1].kill()
        cluster.send_round(1)
        cluster.nodes[1].wait()
        cluster.start_node(1)
        cluster.nodes[1] = cluster.processes[-1]
        cluster.send_round(2)
        cluster.wait_for_traffic()
        end_time = format_time(time.time())
        cluster.send_round(3)  # Later frames seal a time range.
    cluster.wait_for_traffic()
    cluster.wait_until_healthy()
    api = cluster.connect_as("ana")
    wait_until(lambda: version == "0.1.0"
               or (api.get_json("/v1/history").get("peaks_to") or "") > end_time)
    body = '{"pseudonyms": ["1.2.3.4", "5.6.7.8"]}'
    assert cluster.connect_as("auditor").request("POST", "/v1/reveal", body).status == 200
    cluster.check_query(level=24, index=0, feeds=HDR_FEED)
    address = api.query(level=17, index=0, feeds="0-2")["top_sources"][0]["address"]

    cuts = ["level=17&index=1&feeds=0-2,4", "level=19&index=0&feeds=0", "level=24&index=0&feeds=1",
            "level=20&index=5&feeds=1", f"level=17&at={end_time}&feeds=0-2"]
    targets = ["/v1/audit", "/v1/credentials", "/v1/windows?level=17&feeds=4",
               f"/v1/history?level=17&feeds=0-2&from={start_time}&to={end_time}&step=1s"]
    if version != "0.1.0":
        cuts += [f"from={start_time}&to={end_time}&feeds=amsterdam,2,3", "level=17&index=1&feeds=3"]
        targets += ["/v1/feeds", f"/v1/history?from={start_time}&to={end_time}&step=5s"]
    for cut in cuts:
        targets += [f"/v1/query?{cut}&top=100", f"/v1/query?{cut}&group=16&metrics=all",
                    f"/v1/query?{cut}&sources=128.0.0.0/1", f"/v1/heat-map?{cut}",
                    f"/v1/drill-down?{cut}&address={address}", f"/v1/export?{cut}",
                    *(f"/v1/export?{cut}&format={name}" for name in ("links", "mtx", "grb"))]
    return targets


def read_responses(cluster, targets):
    api = cluster.connect_as("auditor")
    responses = {target: api.request("GET", target) for target in targets}
    for target, response in responses.items():
        assert response.status == 200, (target, response.body)
    return responses


def remove_silent_feeds(export):
    """The description of the format `links` has them since 0.2.0, if a feed was idle for 5 s."""
    if not export.startswith(b"TRAFLINK"):
        return export
    end = 24 + int.from_bytes(export[12:16], "little")
    description = re.sub(rb',"silent_feeds":\[[\d,]+\]', b"", export[24:end]).rstrip()
    return export[:12] + export[16:24] + description + export[end:]


def compare_responses(cluster, expected_responses):
    """JSON may gain fields. `silent_feeds` and `peaks_to` describe the present."""
    for target, response in read_responses(cluster, expected_responses).items():
        expected = expected_responses[target]
        if target.startswith("/v1/export"):
            # Too large for pytest's comparison.
            is_equal = remove_silent_feeds(response.body) == remove_silent_feeds(expected.body)
            assert is_equal, f"{target}: {response.body[:2000]} != {expected.body[:2000]}"
        else:
            fields = {name: value for name, value in expected.json.items()
                      if name not in ("silent_feeds", "peaks_to")}
            assert select_fields(response.json, fields) == fields, target


@pytest.fixture
def cluster(tmp_path, monkeypatch, version):
    """The files of a cluster. New processes run the release's binary."""
    release_binary = SOURCE_DIRECTORY / "build" / f"trafmat-{version}"
    if not release_binary.exists():
        pytest.skip(f"needs {release_binary}")
    monkeypatch.setattr("harness.processes.BINARY", str(release_binary))
    cluster = LoadedCluster(tmp_path)
    cluster.etcd_command = ["etcd"] if version in ("0.1.0", "0.2.0") else [release_binary, "etcd"]
    if version == "0.4.0":  # The first release that formats its members.
        monkeypatch.setattr("system.security.test_secure_deployment.BINARY", release_binary)
    cluster.write_files(NODE_COUNT, "--set", "memory_limit=1GiB", "--set", "worker_threads=2")
    yield cluster
    cluster.remove()
    for path in sorted(tmp_path.glob("[cn]*.log")):
        print(f"--- {path.name}\n{path.read_text()[-3000:]}")
    (tmp_path / "input.hdr").unlink(missing_ok=True)


def stop_nodes_and_collectors(cluster):
    """Leaves an undelivered spool and an unread capture."""
    if cluster.follower:
        stop_processes(cluster.follower)
    stop_processes(*cluster.nodes)
    if cluster.pipe_collector:
        spool_directory = cluster.directory / "spool"
        earlier_paths = set(spool_directory.glob("*.group"))
        cluster.write_pipe(100)
        wait_until(lambda: set(spool_directory.glob("*.group")) - earlier_paths)
        stop_processes(cluster.pipe_collector)
    cluster.write_capture()


def check_continued_inputs(cluster, expected_responses):
    cluster.wait_for_traffic()
    for feed in range(5):
        cluster.check_query(level=27, index="open", feeds=feed)
    compare_responses(cluster, expected_responses)
    assert cluster.connect_as("revoked").request("GET", "/v1/feeds").status == 401
    status = cluster.connect_as("ana").get_status()
    assert [feed["lost_packets"] for feed in status["feeds"]] == [0] * 5
    assert [node["corrupt_segments"] for node in status["nodes"]] == [0] * NODE_COUNT


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])
def test_upgrade_keeps_every_answer_and_continues_every_input(cluster, monkeypatch, version):
    expected_responses = read_responses(cluster, load_release(cluster, version))
    for target, response in expected_responses.items():
        if version == "0.1.0" and "group=16" in target:  # Since 0.2.0, they are in CIDR form.
            response.body = re.sub(rb'("address":"[\d.]+)"', rb'\1/16"', response.body)
    stop_nodes_and_collectors(cluster)
    stop_processes(*cluster.members)

    monkeypatch.setattr("harness.processes.BINARY", BINARY)
    cluster.etcd_command = [BINARY, "etcd"]
    cluster.start_cluster()
    compare_responses(cluster, expected_responses)
    assert cluster.connect_as("revoked").request("GET", "/v1/feeds").status == 401
    assert cluster.connect_as("ana").get_status()["feature_version"] == 4

    cluster.start_live_collectors()
    with cluster.run_analyst():
        for seed in (4, 5):
            cluster.send_round(seed)
    check_continued_inputs(cluster, expected_responses)


@pytest.mark.parametrize("version", ["0.4.0"])
def test_rolling_upgrade_keeps_every_answer_and_continues_every_input(
        cluster, monkeypatch, version):
    expected_responses = read_responses(cluster, load_release(cluster, version))
    api = cluster.connect_as("operator")
    with cluster.run_analyst():
        for node_id in range(NODE_COUNT):
            wait_until(lambda: api.get_status()["nodes"][node_id].get("safe_to_stop"))
            stop_processes(cluster.nodes[node_id])
            cluster.write_capture()
            cluster.write_pipe(100_000)
            with monkeypatch.context() as patch:
                patch.setattr("harness.processes.BINARY", BINARY)
                cluster.start_node(node_id)
            cluster.nodes[node_id] = cluster.processes[-1]
            wait_until(lambda: api.get_status()["nodes"][node_id].get("max_feature_version") == 5)
            if node_id == NODE_COUNT // 2:
                cluster.send_round(4)
                compare_responses(cluster, expected_responses)
    cluster.wait_for_traffic()
    stop_nodes_and_collectors(cluster)

    monkeypatch.setattr("harness.processes.BINARY", BINARY)
    for node_id in range(NODE_COUNT):
        cluster.start_node(node_id)
    cluster.start_live_collectors()
    with cluster.run_analyst():
        cluster.run_as("operator", "admin", "raise-feature-version", 5)
        cluster.send_round(5)
    wait_until(lambda: api.get_status()["feature_version"] == 5)
    check_continued_inputs(cluster, expected_responses)

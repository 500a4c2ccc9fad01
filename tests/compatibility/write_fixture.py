"""Writes VERSION.tar.xz, a data directory and a backup, and VERSION.json, their answers.

Run it once per release:
PYTHONPATH=tests:python/src /usr/bin/python3 tests/compatibility/write_fixture.py
"""

import hashlib
import json
import tarfile
import tempfile
from pathlib import Path

import numpy as np
from harness.cluster import Cluster
from harness.processes import read_version, run_trafmat, wait_until
from harness.reference import HEADER, check_answer, make_headers
from harness.reports import check_report, wait_for_report
from harness.volume import (
    check_byte_answer, check_drill_down, convert_to_headers, make_records, send_records)
from system.queries.test_labels import PREFIXES, check_rankings, set_labels, write_labels

FIXTURE_DIRECTORY = Path(__file__).parent
REPEATED_BATCH_SIZE = 100
# The fewest nodes that store a frame as parts, and enough random links for such a frame.
NODE_COUNT = 5
RANDOM_LINK_COUNT = 45_000
VOLUME_FEED = 3
VOLUME_RECORDS = np.tile(make_records(4, 1000), 140)
REPORT_START = "2026-01-01T00:00:00Z"


def make_traffic():
    """Returns each feed's headers.

    Feed 0 seals a level-24 window, whose summary is stored. Feed 1 has whole and split frames.
    Feed 3 has lengths and ports.
    """
    scan, flood, uniform = (
        np.zeros(count, HEADER) for count in (1 << 14, 1 << 14, RANDOM_LINK_COUNT))
    scan["destination"] = flood["source"] = np.arange(1 << 14)
    uniform["source"], uniform["destination"] = np.random.default_rng(0).integers(
        0, 1 << 32, (2, len(uniform)))
    return [np.concatenate([make_headers(0, 140_000), np.tile(make_headers(1, 100), 175_000)]),
            np.concatenate([uniform, scan, flood, np.tile(make_headers(2, 1000), 250)]),
            np.tile(make_headers(3, 100), 1400), convert_to_headers(VOLUME_RECORDS)]


def send_traffic(cluster, traffic, input_path):
    """Leaves closed and open segments of two epochs, parts, and a retired and a named feed."""
    cluster.api.send_headers(1, traffic[1], end=REPEATED_BATCH_SIZE)
    assert cluster.api.request("PUT", "/v1/feeds/2").status == 200
    cluster.api.send_headers(2, traffic[2])
    assert cluster.api.request("DELETE", "/v1/feeds/2").status == 200
    assert cluster.api.request("PUT", "/v1/feeds/0/name?name=amsterdam").status == 200
    assert cluster.api.request("PUT", f"/v1/feeds/{VOLUME_FEED}").status == 200
    send_records(cluster.api, VOLUME_FEED, VOLUME_RECORDS)
    set_labels(cluster, write_labels(input_path.with_name("labels.csv"), PREFIXES))
    collect = ["collect", "--cluster", cluster.cluster_file, "--feed", 0, input_path]
    traffic[0][:3_000_000].tofile(input_path)
    run_trafmat(*collect)
    cluster.stop()
    cluster.start()
    traffic[0].tofile(input_path)
    run_trafmat(*collect)
    cluster.api.send_headers(1, traffic[1], begin=REPEATED_BATCH_SIZE)
    wait_until(lambda: [window["sequence_end"] for window in cluster.api.query(
        level=27, index="open", feeds="0-3")["windows"]] == list(map(len, traffic)))
    wait_until(lambda: cluster.api.get_status()["healthy"])
    assert all(node["parts"] for node in cluster.api.get_status()["nodes"])


def record_audit(cluster):
    """Returns the token of a new credential that has revealed one address."""
    cluster.api.headers = {"Authorization": f"Bearer {cluster.read_token('operator')}"}
    target = "/v1/credentials/fixture?roles=analyst,operator,reveal"
    token = cluster.api.request("POST", target).json["token"]
    cluster.api.headers = {"Authorization": f"Bearer {token}"}
    assert cluster.api.request("POST", "/v1/reveal", '{"pseudonyms": ["1.2.3.4"]}').status == 200
    return token


def read_volume_and_label_answers(cluster, traffic):
    cut = f"level=17&index=0&feeds={VOLUME_FEED}"
    targets = [f"/v1/query?{cut}&weight=bytes&top=3",
               f"/v1/drill-down?{cut}&weight=bytes&top=3&address=0.0.0.0/1",
               "/v1/query?level=27&index=open&feeds=1&group=members", "/v1/labels"]
    answers = [cluster.api.request("GET", target).json for target in targets]
    check_byte_answer(answers[0], cluster.key, {VOLUME_FEED: VOLUME_RECORDS}, top=3)
    check_drill_down(answers[1], cluster.key, {VOLUME_FEED: VOLUME_RECORDS}, top=3)
    check_rankings(answers[2], traffic[1][traffic[1]["status"] == 0], PREFIXES)
    for answer in answers:
        answer.pop("silent_feeds", None)
    return dict(zip(targets, answers))


def summarize_report(report):
    """Omits the bounds, which widen when later rollups sum the stored ones."""
    return {"valid_packets": {str(feed["feed"]): feed["valid_packets"] for feed in report["feeds"]},
            "top_source": report["top_sources"][0]["address"]}


def read_report(cluster, traffic):
    valid_count = sum(np.sum(headers["status"] == 0) for headers in traffic)
    report = wait_for_report(cluster.api, valid_count, **{"from": REPORT_START})
    check_report(report, cluster.key, dict(enumerate(traffic)))
    return {f"/v1/report?from={REPORT_START}": summarize_report(report)}


def read_answers(cluster, traffic):
    cluster.api.query(level=24)
    time = cluster.api.get_json("/v1/history", level=24)["points"][-1]["time"]
    selectors = [f"level=24&at={time}", "level=17&index=0&feeds=0-2", "level=20&index=2&feeds=0",
                 "level=18&index=0&feeds=1",
                 *(f"level=27&index=open&feeds={feed}" for feed in range(3))]
    answers = read_volume_and_label_answers(cluster, traffic)
    for selector in selectors:
        answer = cluster.api.request("GET", f"/v1/query?{selector}&top=3").json
        check_answer(answer, cluster.key, traffic, top=3)
        answer.pop("silent_feeds", None)
        answers[f"/v1/query?{selector}&top=3"] = answer
    for target in ("/v1/windows?level=17&limit=2", "/v1/audit", "/v1/credentials", "/v1/feeds"):
        answers[target] = cluster.api.request("GET", target).json
    target = "/v1/export?level=27&index=open&feeds=0-2"
    export = cluster.api.request("GET", target)
    assert export.status == 200
    return {"answers": answers, "sha256": {target: hashlib.sha256(export.body).hexdigest()},
            "reports": read_report(cluster, traffic)}


def select_member(member):
    """Omits logs, etcd's preallocated file, and certificates, which expire."""
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if member.name.endswith((".log", ".tmp", ".pem")) else member


def write_fixture(directory):
    version = read_version()
    traffic = make_traffic()
    cluster = Cluster(directory / "cluster")
    cluster.start("--nodes", NODE_COUNT, "--feeds", 2, "--memory-limit", "512MiB",
                  "--set", "worker_threads=2", "--set", "io_threads=1")
    try:
        send_traffic(cluster, traffic, directory / "input.hdr")
        (cluster.directory / "tokens" / "fixture.token").write_text(record_audit(cluster))
        expected = read_answers(cluster, traffic)
        run_trafmat("backup", "--cluster", cluster.cluster_file,
                    "--output-dir", directory / "backup",
                    "--token-file", cluster.directory / "tokens" / "operator.token")
    finally:
        cluster.stop()
    traffic[1][:REPEATED_BATCH_SIZE].tofile(cluster.directory / "first-batch-of-feed-1.hdr")
    with tarfile.open(FIXTURE_DIRECTORY / f"{version}.tar.xz", "x:xz") as archive:
        for name in ["cluster", "backup"]:
            archive.add(directory / name, name, filter=select_member)
    (FIXTURE_DIRECTORY / f"{version}.json").write_text(json.dumps(expected, indent=1) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(Path(temporary_directory))

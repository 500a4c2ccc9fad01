"""A log whose disks lack acknowledged records refuses to serve."""

import subprocess
import tomllib
from pathlib import Path

import pytest
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import (FEED_LOG, crash_nodes, invert_byte, list_segments,
                                   read_feed_segments, restart_until_settled)
from system.metadata.test_etcd_loss import site  # noqa: F401

HEADERS = make_headers(0, 2**18, invalid_share=0)
FIRST_COUNT = 2**17
COMMIT_END_FIELD = b"\xb0\x01\x80\x80\x10"  # LogHead.commit_end = 2**18


def read_log_head(cluster):
    path = Path(cluster.nodes[0]["config_path"])
    config = tomllib.loads(path.read_text())
    return subprocess.run(
        ["etcdctl", "--endpoints", "https://" + config["etcd_endpoints"][0],
         "--cacert", config["etcd_ca_file"], "--cert", config["etcd_certificate_file"],
         "--key", config["etcd_private_key_file"], "get", "/trafmat/logs/0/head"],
        cwd=path.parent, capture_output=True).stdout


def force_takeover(cluster):
    """Returns the end of the log afterward."""
    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", 0, "--accept-data-loss")
    return wait_until(lambda: cluster.api.get_status()["feeds"][0].get("next_sequence"))


@pytest.mark.parametrize("node_count", [1, 3])
def test_restored_snapshots_of_running_nodes_are_detected(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    snapshot = read_feed_segments(cluster)
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    wait_until(lambda: COMMIT_END_FIELD in read_log_head(cluster))
    crash_nodes(cluster)
    for path, content in snapshot.items():
        path.write_bytes(content)

    assert "next_sequence" not in restart_until_settled(cluster)
    assert force_takeover(cluster) == FIRST_COUNT
    crash_nodes(cluster)
    assert restart_until_settled(cluster)["next_sequence"] == FIRST_COUNT


def test_snapshots_that_lack_published_frames_are_detected_without_a_commit_end(site):  # noqa: F811
    site.create_cluster()
    snapshot = {path: path.read_bytes() for path in site.data.glob(f"node-*/segments/{FEED_LOG}-*")}
    end = site.get_status()["feeds"][0]["next_sequence"]
    site.stop_processes("etcd-0")
    site.send_headers(begin=end)
    wait_until(lambda: site.connect_as("ana").query(level=17, feeds=0)["windows"][0]["index"] == 1)
    site.stop_processes()
    for path, content in snapshot.items():
        path.write_bytes(content)

    site.start_processes("etcd-0", "node-0", "node-1", "node-2")

    feed = wait_until(lambda: ("next_sequence" in (feed := site.get_status()["feeds"][0])
                               or "committed up to" in str(feed["problem"])) and feed)
    assert "next_sequence" not in feed
    run_trafmat(
        "recover", "--config", site.get_config(0), "--force-takeover", 0, "--accept-data-loss")
    site.check_feed(end)


def test_corrupt_last_write_of_a_single_node_is_detected(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS, batch_size=FIRST_COUNT)
    crash_nodes(cluster)
    path = list_segments(cluster.nodes[0], FEED_LOG)[-1]
    invert_byte(path, len(path.read_bytes().rstrip(b"\0")) - 1000)  # Before the sync marker.

    assert "corrupt copy" in str(restart_until_settled(cluster)["problem"])
    assert force_takeover(cluster) == FIRST_COUNT


def test_corrupt_last_byte_of_a_single_node_loses_nothing(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS)
    crash_nodes(cluster)
    path = list_segments(cluster.nodes[0], FEED_LOG)[-1]
    invert_byte(path, len(path.read_bytes().rstrip(b"\0")) - 1)  # In the sync marker.

    assert restart_until_settled(cluster)["next_sequence"] == len(HEADERS)

"""The loss of a zone, or of any two of seven nodes, loses nothing and needs no operator."""

import json
import os
import shutil
import signal

import numpy
import pytest
from harness.processes import run_trafmat, wait_until
from harness.reference import check_answer, make_headers

LEVEL = 19
WINDOW_SIZE = 2**LEVEL
HEADERS = make_headers(0, 3 * WINDOW_SIZE, invalid_share=0)
HEADERS["source"] = numpy.arange(len(HEADERS))  # A batch of WINDOW_SIZE is stored as parts.
BATCH_SIZES = [WINDOW_SIZE, 2**15, 2**15, 2**15]  # By feed.
OPTIONS = ["--memory-limit", "256MiB", "--set", "segment_size=1MiB"]


def wait_until_healthy(cluster):
    wait_until(lambda: cluster.api.get_status()["healthy"])


def send_window(cluster, index):
    for feed, batch_size in enumerate(BATCH_SIZES):
        cluster.api.send_headers(
            feed, HEADERS, index * WINDOW_SIZE, (index + 1) * WINDOW_SIZE, batch_size)


def check_windows(cluster, window_count):
    for index in range(window_count):
        # No summary has these metrics, so the packets are read.
        answer = cluster.api.query(level=LEVEL, index=index, metrics="all")
        check_answer(answer, cluster.key, dict.fromkeys(range(len(BATCH_SIZES)), HEADERS))


def destroy_machines(cluster, node_ids, member_indexes):
    """Ends these nodes and etcd members at once, and erases the nodes' disks."""
    members = json.loads(cluster.cluster_file.read_text())["etcd"]
    for node_id in node_ids:
        os.kill(cluster.nodes[node_id]["pid"], signal.SIGSTOP)
    for index in member_indexes:
        os.kill(members[index]["pid"], signal.SIGKILL)
    for node_id in node_ids:
        cluster.kill_node(node_id)
        shutil.rmtree(cluster.nodes[node_id]["data_directory"])


def destroy_zone(cluster, zone):
    members = json.loads(cluster.cluster_file.read_text())["etcd"]
    destroy_machines(cluster, [node["id"] for node in cluster.nodes if node["zone"] == zone],
                     [index for index, member in enumerate(members) if member["zone"] == zone])


def test_loss_of_a_zone_loses_no_batch_and_stops_no_feed(start_cluster):
    cluster = start_cluster("--zones", 3, *OPTIONS, node_count=9, feed_count=len(BATCH_SIZES))
    send_window(cluster, 0)
    wait_until_healthy(cluster)
    status = cluster.api.get_status()
    assert [node["zone"] for node in status["nodes"]] == ["zone-0", "zone-1", "zone-2"] * 3
    assert status["fault_tolerance"] == {"nodes": 2, "zones": 1, "limits": []}
    send_window(cluster, 1)

    destroy_zone(cluster, "zone-0")

    send_window(cluster, 2)
    check_windows(cluster, 3)


@pytest.mark.parametrize("log_members", [3, 4, 5])
def test_loss_of_two_members_of_a_log_loses_no_batch_and_stops_no_feed(start_cluster, log_members):
    cluster = start_cluster("--set", f"log_members={log_members}", *OPTIONS, node_count=7,
                            feed_count=len(BATCH_SIZES))
    send_window(cluster, 0)
    wait_until_healthy(cluster)
    publisher = cluster.api.get_status()["publisher"]
    assert len(publisher["replicas"]) == log_members
    send_window(cluster, 1)

    destroy_machines(cluster, publisher["replicas"][:2], [0, 1])

    send_window(cluster, 2)
    check_windows(cluster, 3)


def test_restarted_cluster_of_seven_resumes_without_one_member(start_cluster):
    cluster = start_cluster(*OPTIONS, node_count=7, feed_count=len(BATCH_SIZES))
    send_window(cluster, 0)
    wait_until_healthy(cluster)
    missing_node = cluster.api.get_status()["publisher"]["replicas"][1]
    for node in cluster.nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    for node in cluster.nodes:
        cluster.kill_node(node["id"])

    for node_id in set(range(7)) - {missing_node}:
        cluster.restart_node(node_id)

    send_window(cluster, 1)
    check_windows(cluster, 2)


def test_loss_of_a_write_quorum_needs_a_forced_takeover(start_cluster):
    cluster = start_cluster("--memory-limit", "256MiB", node_count=7)
    cluster.api.send_headers(0, HEADERS, 0, WINDOW_SIZE, 2**15)
    wait_until_healthy(cluster)
    lost_nodes = cluster.api.get_status()["feeds"][0]["replicas"][:3]
    destroy_machines(cluster, lost_nodes, [])
    for node_id in lost_nodes:
        cluster.restart_node(node_id)
    wait_until(lambda: "lost its copy" in (cluster.api.get_status()["feeds"][0]["problem"] or ""))

    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", 0, "publisher", "--accept-data-loss")

    cluster.api.send_headers(0, HEADERS, WINDOW_SIZE, 2 * WINDOW_SIZE, 2**15)
    answer = cluster.api.query(level=LEVEL + 1, index=0, feeds=0)
    check_answer(answer, cluster.key, {0: HEADERS})


def test_etcd_is_rebuilt_without_one_of_seven_disks(start_cluster):
    cluster = start_cluster("--zones", 3, *OPTIONS, node_count=7, feed_count=len(BATCH_SIZES))
    send_window(cluster, 0)
    wait_until_healthy(cluster)
    cluster.stop()
    for directory in [*cluster.directory.glob("etcd-*"), cluster.directory / "node-3"]:
        shutil.rmtree(directory)

    run_trafmat("recover", "--data-dir", cluster.directory)

    cluster.start()
    wait_until_healthy(cluster)
    destroy_zone(cluster, "zone-1")
    send_window(cluster, 1)
    check_windows(cluster, 2)


def test_existing_data_is_spread_once_zones_are_set(start_cluster):
    cluster = start_cluster(*OPTIONS, node_count=9, feed_count=len(BATCH_SIZES))
    send_window(cluster, 0)
    assert "Limit: the loss of zone 127.0.0.1 can stop feeds" in run_trafmat(
        "status", "--cluster", cluster.cluster_file).stdout
    cluster.stop()

    cluster.start("--zones", 3)
    wait_until_healthy(cluster)
    destroy_zone(cluster, "zone-1")

    send_window(cluster, 1)
    check_windows(cluster, 2)


def test_node_is_safe_to_stop_only_once_the_layers_have_settled(start_cluster):
    cluster = start_cluster(*OPTIONS, node_count=5, feed_count=len(BATCH_SIZES))
    for index in range(3):
        send_window(cluster, index)

    def is_safe_to_stop(node_id):
        nodes = cluster.api.get_status()["nodes"]
        if nodes[node_id]["safe_to_stop"]:
            assert all(node["standby_current"] and not node["rebuilding_tiles"]
                       for node in nodes if node["state"] == "up")
        return nodes[node_id]["safe_to_stop"]

    for node_id in range(2):
        wait_until(lambda: is_safe_to_stop(node_id))
        cluster.kill_node(node_id)
        cluster.restart_node(node_id)
        wait_until_healthy(cluster)
    check_windows(cluster, 3)


def test_reopened_cluster_keeps_its_zones_and_its_etcd_members(start_cluster):
    cluster = start_cluster("--zones", 3, *OPTIONS, node_count=5)
    cluster.stop()

    cluster.start("--nodes", 7)

    status = cluster.api.get_status()
    assert [node["zone"] for node in status["nodes"]] == [f"zone-{id % 3}" for id in range(7)]
    assert status["fault_tolerance"] == {"nodes": 1, "zones": 1, "limits": [
        "the loss of 2 of etcd's members stops all failover: member_count=3 is below 5"]}

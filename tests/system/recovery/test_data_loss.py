"""Data without an intact copy gets a final response, until a file is restored."""

import datetime
import json
from concurrent.futures import ThreadPoolExecutor

import numpy
from compatibility.test_releases import extract_fixture
from harness.api import Api
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import FEED_LOG, PUBLISHER_LOG, invert_byte, list_segments
from promises.machine import PART_FILE_PREFIX
from system.metadata.test_etcd_loss import site  # noqa: F401

HEADERS = make_headers(0, 2**18, invalid_share=0)
FIRST_COUNT = 2**17
PAGE_SIZE = 4096
FIRST_WINDOW = "/v1/query?level=17&index=0"


def restart_cluster(cluster):
    cluster.stop()
    cluster.start()


def check_data_loss(api, target, cause):
    def get_final_response():
        response = api.request_once("GET", target)
        return response if response.status not in (429, 503) else None

    response = wait_until(get_final_response)
    assert response.status == 500, response.body
    assert json.loads(response.body)["error"] == "data_loss" and cause in response.body


def test_record_that_is_corrupt_on_all_copies_gets_a_final_response(start_cluster):
    cluster = start_cluster()
    cluster.api.send_headers(0, HEADERS)
    expected = cluster.api.query(level=17, index=0)
    restart_cluster(cluster)  # Closes the segment.
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    paths = [path for node in cluster.nodes for path in list_segments(node, FEED_LOG)
             if path.stat().st_size > 16 * PAGE_SIZE]  # They have a record.
    for path in paths:
        invert_byte(path, 3 * PAGE_SIZE)
    cluster.start()

    check_data_loss(cluster.api, FIRST_WINDOW, b"checksum")
    cluster.kill_node(2)  # Its copy may have been restored.
    assert Api(cluster.api.addresses[:2]).request_once("GET", FIRST_WINDOW).status == 503
    invert_byte(paths[-1], 3 * PAGE_SIZE)
    cluster.restart_node(2)
    assert cluster.api.query(level=17, index=0) == expected
    wait_until(lambda: cluster.api.get_status()["healthy"])


def test_lost_parts_are_final_only_once_every_recovered_node_has_answered(site):  # noqa: F811
    options = ["--etcd-hosts", "127.0.0.1", "--set", "memory_limit=256MiB"]
    site.etcd_option = options[:2]
    site.write_files(6, *options)
    site.start_processes("etcd-0")
    site.start_nodes(range(6))
    site.wait_until_healthy()
    headers = make_headers(0, 2**19, invalid_share=0)
    headers["source"] = numpy.arange(len(headers))  # Six nodes store such a batch as parts.
    site.connect_as("feed-0").send_headers(0, headers, batch_size=len(headers))
    site.write_files(7, *site.etcd_option)
    site.start_nodes([6])
    wait_until(lambda: len((status := site.get_status())["nodes"]) == 7 and status["healthy"])
    site.stop_processes(*(f"node-{node}" for node in range(7)))
    site.replace_etcd()
    site.recover_etcd(site.write_inventories(range(7)))
    for path in site.data.glob(f"node-*/segments/{PART_FILE_PREFIX}*"):
        path.unlink()
    site.start_nodes(range(6))
    api = site.connect_as("operator")
    api.addresses = api.addresses[:6]

    def get_part_failure():
        try:
            response = api.request_once("GET", f"{FIRST_WINDOW}&feeds=0")
        except ConnectionError:  # The node is still starting.
            return None
        return response if b"neither readable nor computable" in response.body else None

    assert wait_until(get_part_failure).status == 503
    site.start_nodes([6])
    check_data_loss(api, f"{FIRST_WINDOW}&feeds=0", b"neither readable nor computable")


def test_copy_on_a_disk_that_missed_a_recovery_is_read_and_repairs_others(site):  # noqa: F811
    site.create_cluster()
    expected = site.connect_as("ana").query(level=17, index=0, feeds=0)
    site.stop_processes("node-0", "node-1", "node-2")
    site.replace_etcd()
    site.recover_etcd(site.write_inventories(range(2)))
    for path in site.data.glob("node-[01]/segments/0000-*.segment"):
        if path.stat().st_size > 16 * PAGE_SIZE:  # It has a record.
            invert_byte(path, 3 * PAGE_SIZE)
    site.start_nodes(range(2))
    api = site.connect_as("ana")
    api.addresses = api.addresses[:2]

    def get_read_failure():
        try:
            response = api.request_once("GET", f"{FIRST_WINDOW}&feeds=0")
        except ConnectionError:  # The node is still starting.
            return None
        return response if b"no copy of segment" in response.body else None

    assert wait_until(get_read_failure).status == 503
    site.start_nodes([2])
    assert api.query(level=17, index=0, feeds=0) == expected
    site.wait_until_healthy()


def test_past_time_of_lost_publisher_records_gets_a_final_response(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17").status == 200)
    past_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    cluster.api.query(level=17, at=past_time)
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    wait_until(lambda: cluster.api.query(level=17)["windows"][0]["index"] == 1)
    lost_paths = list_segments(cluster.nodes[0], PUBLISHER_LOG)
    restart_cluster(cluster)  # Closes the segment.
    cluster.api.query(level=17)
    cluster.stop()
    for path in lost_paths:
        path.unlink()
    cluster.start()
    cluster.api.query(level=17)

    check_data_loss(cluster.api, f"/v1/query?level=17&at={past_time}", b"no copy")


def test_publisher_starts_without_its_last_record_of_release_0_2_0(start_cluster, tmp_path):
    extract_fixture("0.2.0", tmp_path)
    for path in tmp_path.glob(f"cluster/node-*/segments/{PUBLISHER_LOG}-*.segment"):
        path.unlink()
    log_directory = tmp_path / "cluster" / "logs"
    with ThreadPoolExecutor() as executor:
        startup = executor.submit(start_cluster, node_count=5, feed_count=2)
        wait_until(lambda: any("--force-takeover publisher" in path.read_text()
                               for path in log_directory.glob("node-*.log")))
        run_trafmat("recover", "--config", tmp_path / "cluster" / "config" / "node-0.toml",
                    "--force-takeover", "publisher", "--accept-data-loss")
        api = startup.result().api

    windows = api.query(level=17)["windows"]
    assert {window["feed"]: window["index"] + 1 for window in windows} == {
        feed["feed"]: feed["valid_packets"] >> 17 for feed in api.get_status()["feeds"]
        if not feed["retired"]}

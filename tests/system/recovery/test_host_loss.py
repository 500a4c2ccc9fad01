"""Several nodes per host: the loss of one host loses no data and stops no feed."""

import json
import re
import time
from collections import Counter

import numpy
import pytest
from harness.processes import BASE_PORT, run_trafmat, wait_until
from harness.reference import check_answer, make_headers
from system.metadata.test_etcd_loss import Site

LEVEL = 19
WINDOW_SIZE = 2**LEVEL
WINDOW_COUNT = 6
HEADERS = make_headers(0, WINDOW_COUNT * WINDOW_SIZE, invalid_share=0)
HEADERS["source"] = numpy.arange(len(HEADERS))  # A batch of WINDOW_SIZE is stored as parts.
SMALL_BATCH_SIZE = 2**14  # Stored whole.
PART_LOG = 2**32 - 2


class HostSite(Site):
    """Node N runs on the loopback address 127.0.1.hosts[N], and etcd on another one."""

    def write_hosts(self, hosts):
        self.hosts = hosts
        run_trafmat(
            "init", "--output-dir", self.site,
            "--hosts", ",".join(f"127.0.1.{host}" for host in hosts), "--etcd-hosts", "127.0.0.1",
            "--listen-address", "127.0.0.1", "--base-port", BASE_PORT, "--feeds", 2,
            "--analysts", "ana", "--data-dir", self.data,
            *(f"--set={setting}" for setting in [
                "memory_limit=256MiB", "segment_size=1MiB", "repair_delay=2s", "weight=100"]))
        for path in self.site.glob("node-*/node.toml"):  # Each node listens on its own address.
            path.write_text(re.sub(r"listen_host = .*\n", "", path.read_text()))

    def start_cluster(self, hosts):
        self.write_hosts(hosts)
        self.start_processes("etcd-0")
        self.start_nodes(range(len(hosts)))
        self.wait_until_healthy()

    def send_windows(self, begin, end):
        """Feed 0 gets parts, and feed 1 whole frames."""
        for feed, batch_size in enumerate([WINDOW_SIZE, SMALL_BATCH_SIZE]):
            self.connect_as(f"feed-{feed}").send_headers(
                feed, HEADERS, begin * WINDOW_SIZE, end * WINDOW_SIZE, batch_size)

    def list_nodes(self, host):
        return [node for node, node_host in enumerate(self.hosts) if node_host == host]

    def erase_host(self, host):
        names = [f"node-{node}" for node in self.list_nodes(host)]
        self.stop_processes(*names)
        self.erase_data(*names)

    def check_windows(self, window_count):
        api = self.connect_as("ana")
        key = (self.site / "authority" / "key").read_bytes()
        for feed in range(2):
            for index in range(window_count):
                # No summary has these metrics, so the packets are read.
                answer = api.query(level=LEVEL, index=index, feeds=feed, metrics="all")
                check_answer(answer, key, {feed: HEADERS})


@pytest.fixture
def site(tmp_path):
    site = HostSite(tmp_path)
    yield site
    site.remove()


@pytest.mark.parametrize("hosts", [[1, 1, 1, 2, 3], [1, 1, 1, 2, 2, 2, 3, 3, 3]], ids=len)
def test_loss_of_a_host_loses_no_batch_and_stops_no_feed(site, hosts):
    site.start_cluster(hosts)
    site.send_windows(0, 4)
    assert all(node["parts"] for node in site.get_status()["nodes"])

    site.erase_host(1)
    for node in site.list_nodes(2) + site.list_nodes(3):  # Empties the caches and the tiles.
        site.stop_processes(f"node-{node}")
    site.start_nodes(site.list_nodes(1) + site.list_nodes(2) + site.list_nodes(3))

    site.check_windows(4)
    site.wait_until_healthy()
    site.erase_host(1)
    site.send_windows(4, WINDOW_COUNT)
    site.check_windows(WINDOW_COUNT)
    site.start_nodes(site.list_nodes(1))
    site.wait_until_healthy()


def test_data_from_before_the_third_host_is_spread(site):
    site.start_cluster([1, 1, 1, 1, 2, 2])
    site.send_windows(0, 4)

    site.write_hosts([1, 1, 1, 1, 2, 2, 3])
    site.start_nodes([6])
    wait_until(lambda: len((status := site.get_status())["nodes"]) == 7 and status["healthy"]
               and status["nodes"][6]["parts"])
    site.wait_until_healthy()
    site.erase_host(1)
    site.stop_processes("node-4", "node-5", "node-6")
    site.start_nodes(range(7))

    site.check_windows(4)


def test_audit_record_has_one_copy_on_each_host(site):
    site.start_cluster([1, 1, 1, 2, 2, 3])
    token = site.run_as("operator", "admin", "add-credential", "rita", "--roles", "reveal").stdout
    (site.site / "tokens" / "rita.token").write_text(token)
    api = site.connect_as("rita")
    api.addresses = api.addresses[:1]

    response = api.request("POST", "/v1/reveal", json.dumps({"pseudonyms": ["1.2.3.4"]}))

    assert response.status == 200, response.body
    holders = [node for node in range(6) if (site.data / f"node-{node}" / "audit.jsonl").exists()]
    assert Counter(site.hosts[node] for node in holders) == {1: 1, 2: 1, 3: 1}


def test_feed_can_be_added_while_the_host_of_most_nodes_is_down(site):
    site.start_cluster([1, 1, 1, 2, 3])
    site.send_windows(0, 1)
    site.stop_processes("node-0", "node-1", "node-2")
    site.send_windows(1, 2)

    site.run_as("operator", "admin", "add-feed", 2)

    answer = site.connect_as("ana").query(level=LEVEL, index="open")
    assert answer["windows"]
    wait_until(lambda: "next_sequence" in site.get_status()["feeds"][2])


def recover_without_two_hosts(site):
    """Feed 0 keeps its manifests, and too few parts of its first two windows."""
    site.start_cluster([1, 1, 2, 2, 3, 3])
    site.send_windows(0, 2)
    site.wait_until_healthy()
    site.stop_processes(*(f"node-{node}" for node in range(6)))
    site.erase_data("node-2", "node-3", "node-4", "node-5")
    site.replace_etcd()
    run_trafmat("recover", "--config", site.get_config(0), site.get_config(1), "--accept-data-loss")
    site.start_nodes(range(6))


def test_cluster_becomes_healthy_after_an_accepted_loss_of_parts(site):
    recover_without_two_hosts(site)
    site.wait_until_healthy()
    feed = site.get_status()["feeds"][0]
    assert feed["unavailable_segments"] > 0
    response = site.connect_as("ana").request(
        "GET", f"/v1/query?level={LEVEL}&index=0&feeds=0&metrics=all")
    assert (response.status, response.json["error"]) == (410, "expired")
    wait_until(lambda: all(node["safe_to_stop"] and not node.get("disk_repair_pending")
                           for node in site.get_status()["nodes"]))
    wait_until(lambda: not any(node["rebuilding_tiles"] for node in site.get_status()["nodes"]))
    part_count = sum(node["parts"] for node in site.get_status()["nodes"])

    site.run_as("operator", "admin", "drain-node", 0)

    wait_until(lambda: site.get_status()["nodes"][0]["state"] == "drained")
    assert sum(node["parts"] for node in site.get_status()["nodes"][1:]) >= part_count
    site.stop_processes("node-0")
    operator = site.connect_as("operator")
    wait_until(lambda: operator.request("DELETE", "/v1/nodes/0").status == 200)
    site.wait_until_healthy()


def test_live_view_and_followers_continue_after_an_accepted_loss_of_parts(site):
    recover_without_two_hosts(site)
    site.wait_until_healthy()
    api = site.connect_as("ana")
    assert api.request("GET", "/v1/query?level=27&index=open&feeds=0").status == 410
    lost_ranges = site.get_status()["feeds"][0]["lost_ranges"]
    assert lost_ranges == [{"valid_begin": 0, "valid_end": 2 * WINDOW_SIZE}]

    site.connect_as("feed-0").send_headers(0, HEADERS, 2 * WINDOW_SIZE, 3 * WINDOW_SIZE)
    wait_until(lambda: api.request("GET", f"/v1/query?level={LEVEL}&feeds=0").status == 200)
    key = (site.site / "authority" / "key").read_bytes()
    answer = api.query(level=27, index="open")
    assert answer["missing_feeds"] == [0]
    check_answer(answer, key, {1: HEADERS})

    response = api.request("GET", f"/v1/follow?level={LEVEL}&feeds=0&cursor={LEVEL},0:0")
    assert response.status == 410
    cursor = response.json["message"].rpartition("cursor=")[2]
    [answer] = api.get_json("/v1/follow", level=LEVEL, feeds=0, cursor=cursor)["answers"]
    assert answer["windows"][0]["index"] == 2
    check_answer(answer, key, {0: HEADERS})


def test_forced_takeover_accepts_the_loss_of_parts(site):
    site.start_cluster([1, 1, 2, 2, 3, 3])
    site.send_windows(0, 2)
    site.wait_until_healthy()
    site.stop_processes(*(f"node-{node}" for node in range(6)))
    site.erase_data("node-2", "node-3", "node-4", "node-5")
    site.start_nodes(range(6))
    wait_until(lambda: all("lost its copy" in feed.get("problem", "")
                           for feed in site.get_status()["feeds"]))

    run_trafmat("recover", "--config", site.get_config(0), "--force-takeover", 0, 1, "publisher",
                "--accept-data-loss")

    site.wait_until_healthy()
    assert site.get_status()["feeds"][0]["unavailable_segments"] > 0


def test_dead_leader_is_drained_after_an_accepted_loss_of_parts(site):
    recover_without_two_hosts(site)
    site.wait_until_healthy()
    leader = site.get_status()["feeds"][0]["leader"]
    site.stop_processes(f"node-{leader}")

    site.run_as("operator", "admin", "drain-node", leader)

    wait_until(lambda: site.get_status()["nodes"][leader]["state"] == "drained")
    assert site.get_status()["feeds"][0]["unavailable_segments"] > 0


def test_restore_accepts_no_later_loss_of_parts(site):
    names = [f"node-{node}" for node in range(6)]

    def rebuild_etcd(*options):
        site.stop_processes(*names)
        site.replace_etcd()
        run_trafmat("recover", "--config", *map(site.get_config, range(6)), *options)
        site.start_nodes(range(6))
        site.wait_until_healthy()

    site.start_cluster([1, 1, 2, 2, 3, 3])
    site.send_windows(0, 2)
    site.wait_until_healthy()
    rebuild_etcd("--restore", "--credentials", site.data / "node-0" / "credentials.json")

    site.stop_processes(*names)
    for name in names[2:]:
        for path in (site.data / name / "segments").glob(f"{PART_LOG}-*"):
            path.unlink()
    site.start_nodes(range(6))

    def get_settled_status():
        status = site.get_status()
        feed = status["feeds"][0]
        return feed.get("unavailable_segments") and all(
            node["state"] == "up" and not node["rebuilding_tiles"] for node in status["nodes"]
        ) and (status["healthy"] or feed["repair_pending_bytes"]) and status

    deadline = time.monotonic() + 5  # An acceptance would follow the first complete listing.
    while time.monotonic() < deadline:
        assert not wait_until(get_settled_status)["healthy"]
    rebuild_etcd("--accept-data-loss")
    assert site.get_status()["feeds"][0]["unavailable_segments"] > 0

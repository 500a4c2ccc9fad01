import datetime
import os
import shutil
import signal
from pathlib import Path

import pytest
from harness.api import Api
from harness.processes import run_trafmat, suspend_process, wait_until
from harness.reference import check_answer, make_headers
from harness.segment_files import FEED_LOG, list_segments

SENT_COUNT = 700_021
GAP_END = 300_009
# From a MembershipFile: nodes 0 to 3, draining node 3, no pending repair, and the next tag.
REMOVED_MEMBERSHIP = bytes.fromhex("1a0400010203 220103 32")


@pytest.fixture(name="traffic")
def make_traffic():
    return [make_headers(feed, 1_100_000) for feed in range(2)]


@pytest.fixture(name="cluster")
def start_loaded_cluster(start_cluster, traffic):
    cluster = start_cluster("--set", "segment_size=256KiB", feed_count=2)
    for feed, headers in enumerate(traffic):
        cluster.api.send_headers(feed, headers, end=SENT_COUNT)
    return cluster


def delete_etcd(cluster):
    cluster.stop()
    for directory in cluster.directory.glob("etcd-*"):
        shutil.rmtree(directory)


def restart_with_two_erased_disks(cluster):
    for node_id in range(3):
        cluster.kill_node(node_id)
    for node in cluster.nodes[1:]:
        shutil.rmtree(node["data_directory"])
    for node_id in range(3):
        cluster.restart_node(node_id)
    wait_until(lambda: "--force-takeover 0" in str(cluster.api.get_status()["feeds"][0]["problem"]))


def list_node_states(cluster):
    return [node["state"] for node in cluster.api.get_status()["nodes"]]


def check_feeds_resume(cluster, traffic):
    for feed, headers in enumerate(traffic):
        assert cluster.api.post_batch(feed, 0, headers[:100_003]).json["duplicate"]
        cluster.api.send_headers(feed, headers, begin=SENT_COUNT)
    check_answer(cluster.api.query(level=20, index=0), cluster.key, traffic)


def test_etcd_is_rebuilt_although_one_disk_is_lost_too(cluster, traffic):
    answer = cluster.api.query(level=19, index=0)
    delete_etcd(cluster)
    shutil.rmtree(cluster.nodes[1]["data_directory"])

    assert str(SENT_COUNT) in run_trafmat("recover", "--data-dir", cluster.directory).stdout

    cluster.start()
    assert cluster.api.query(level=19, index=0) == answer
    check_feeds_resume(cluster, traffic)
    wait_until(lambda: cluster.api.get_status()["healthy"])


def test_retired_feed_stays_retired(cluster, traffic):
    assert cluster.api.request("DELETE", "/v1/feeds/1").status == 200
    answer = cluster.api.query(level=19, index=0)
    delete_etcd(cluster)

    run_trafmat("recover", "--data-dir", cluster.directory)

    cluster.start()
    assert [feed["retired"] for feed in cluster.api.get_status()["feeds"]] == [False, True]
    assert cluster.api.post_batch(1, SENT_COUNT, traffic[1][:10]).status == 404
    assert cluster.api.query(level=19, index=0) == answer


def test_segment_that_a_takeover_discarded_stays_discarded(cluster, traffic, tmp_path):
    cluster.stop()
    cluster.start()  # The next batch is the first of its segment.
    wait_until(lambda: cluster.api.get_status()["healthy"])
    leader = cluster.nodes[cluster.api.get_status()["feeds"][0]["leader"]]
    for node in cluster.nodes:
        if node is not leader:
            suspend_process(node["pid"])
    response = Api([leader["http_address"]]).request_once(
        "POST", f"/v1/feeds/0/batches?first_sequence={SENT_COUNT}", traffic[1][:10].tobytes())
    assert response.status == 503
    for node in cluster.nodes:
        cluster.kill_node(node["id"])
    cluster.stop()
    shutil.move(leader["data_directory"], tmp_path / "detached_disk")
    cluster.start()
    assert cluster.api.post_batch(0, 0, traffic[0][:100_003]).json["next_sequence"] == SENT_COUNT
    delete_etcd(cluster)
    shutil.rmtree(leader["data_directory"])
    shutil.move(tmp_path / "detached_disk", leader["data_directory"])

    output = run_trafmat("recover", "--data-dir", cluster.directory).stdout

    assert str(SENT_COUNT + 10) not in output
    cluster.start()
    check_feeds_resume(cluster, traffic)


def test_drained_disk_counts_as_present_and_removed_node_stays_removed(start_cluster, traffic):
    cluster = start_cluster(node_count=5, feed_count=2)
    for feed, headers in enumerate(traffic):
        cluster.api.send_headers(feed, headers, end=SENT_COUNT)
    directories = [Path(node["data_directory"]) for node in cluster.nodes]
    for node_id in (3, 4):
        assert cluster.api.request("PUT", f"/v1/nodes/{node_id}/drain").status == 200
    wait_until(lambda: list_node_states(cluster)[3:] == ["drained"] * 2)
    wait_until(lambda: not any(directories[3].rglob("*.segment")))
    cluster.kill_node(4)
    wait_until(lambda: cluster.api.request("DELETE", "/v1/nodes/4").status == 200)
    wait_until(lambda: REMOVED_MEMBERSHIP in (directories[3] / "membership").read_bytes())
    delete_etcd(cluster)
    Path(cluster.nodes[4]["config_path"]).unlink()
    shutil.rmtree(directories[0])

    run_trafmat("recover", "--data-dir", cluster.directory)

    cluster.start()
    check_feeds_resume(cluster, traffic)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    assert list_node_states(cluster) == ["up", "up", "up", "drained"]


def test_removed_node_is_not_started_until_its_data_is_erased(start_cluster, traffic):
    cluster = start_cluster(node_count=4)
    cluster.api.send_headers(0, traffic[0], end=SENT_COUNT)
    removed = cluster.nodes[1]
    assert cluster.api.request("PUT", "/v1/nodes/1/drain").status == 200
    wait_until(lambda: list_node_states(cluster)[1] == "drained")
    cluster.kill_node(1)
    wait_until(lambda: cluster.api.request("DELETE", "/v1/nodes/1").status == 200)
    delete_etcd(cluster)
    paths = sorted(cluster.directory.rglob("*"))
    run_trafmat("recover", "--data-dir", cluster.directory, "--dry-run")
    assert sorted(cluster.directory.rglob("*")) == paths
    run_trafmat("recover", "--data-dir", cluster.directory)

    cluster.start()

    assert [node["id"] for node in cluster.api.get_status()["nodes"]] == [0, 2, 3]
    cluster.stop()
    shutil.rmtree(removed["data_directory"])
    cluster.start("--nodes", 4)
    assert [node["id"] for node in cluster.nodes] == [0, 1, 2, 3]


def test_node_that_was_removed_while_paused_does_not_return(start_cluster):
    cluster = start_cluster(node_count=4)
    assert cluster.api.request("PUT", "/v1/nodes/3/drain").status == 200
    wait_until(lambda: list_node_states(cluster)[3] == "drained")
    removed = cluster.nodes[3]
    membership_path = Path(removed["data_directory"], "membership")
    wait_until(lambda: REMOVED_MEMBERSHIP in membership_path.read_bytes())
    cluster.api = Api([node["http_address"] for node in cluster.nodes[:3]])
    suspend_process(removed["pid"])
    wait_until(lambda: cluster.api.request("DELETE", "/v1/nodes/3").status == 200)

    os.kill(removed["pid"], signal.SIGCONT)

    wait_until(lambda: not Path(f"/proc/{removed['pid']}").exists()
               or REMOVED_MEMBERSHIP not in membership_path.read_bytes())
    assert REMOVED_MEMBERSHIP in membership_path.read_bytes()
    result = run_trafmat("node", "--config", removed["config_path"], check=False)
    assert result.returncode == 1 and "node_id=3 was removed" in result.stderr
    assert len(list_node_states(cluster)) == 3


def test_etcd_is_rebuilt_after_the_removal_of_node_0(start_cluster, traffic):
    cluster = start_cluster(node_count=4)
    cluster.api.send_headers(0, traffic[0], end=SENT_COUNT)
    assert cluster.api.request("PUT", "/v1/nodes/0/drain").status == 200
    wait_until(lambda: list_node_states(cluster)[0] == "drained")
    cluster.kill_node(0)
    wait_until(lambda: cluster.api.request("DELETE", "/v1/nodes/0").status == 200)
    delete_etcd(cluster)
    run_trafmat("recover", "--data-dir", cluster.directory)

    cluster.start()

    assert cluster.api.get_status()["feeds"][0]["next_sequence"] == SENT_COUNT


def test_inventory_of_a_lost_disk_creates_no_directory(cluster, tmp_path):
    cluster.stop()
    node = cluster.nodes[1]
    shutil.rmtree(node["data_directory"])

    run_trafmat("recover", "--config", node["config_path"], "--write-inventory", tmp_path / "file")

    assert not Path(node["data_directory"]).exists()


def test_erased_disk_counts_as_missing_although_its_node_has_restarted(cluster):
    restart_with_two_erased_disks(cluster)
    delete_etcd(cluster)

    result = run_trafmat("recover", "--data-dir", cluster.directory, check=False)

    assert result.returncode != 0 and "nodes 1, 2 are missing or erased" in result.stderr


def test_running_cluster_and_intact_etcd_are_refused(cluster, traffic):
    command = ["recover", "--data-dir", cluster.directory]
    assert "already running" in run_trafmat(*command, check=False).stderr
    cluster.stop()
    assert "already holds a cluster" in run_trafmat(*command, check=False).stderr

    cluster.start()
    check_feeds_resume(cluster, traffic)


def test_inventories_stand_in_for_disks_on_other_machines(cluster, tmp_path):
    delete_etcd(cluster)
    first, second = (["recover", "--config", node["config_path"]] for node in cluster.nodes[:2])
    assert "only 1 of 3 nodes" in run_trafmat(*first, check=False).stderr

    run_trafmat(*second, "--write-inventory", tmp_path / "inventory")
    result = run_trafmat(*first, "--inventory", tmp_path / "inventory", "--dry-run")

    assert str(SENT_COUNT) in result.stdout
    assert result.stderr == ""


def test_two_lost_disks_need_a_forced_takeover(cluster, traffic):
    cluster.stop()
    cluster.start()  # Closes the open segments, so "healthy" implies three complete copies.
    wait_until(lambda: cluster.api.get_status()["healthy"])
    restart_with_two_erased_disks(cluster)

    command = ["recover", "--config", cluster.nodes[0]["config_path"],
               "--force-takeover", 0, 1, "publisher"]
    assert "add --accept-data-loss" in run_trafmat(*command, check=False).stderr
    run_trafmat(*command, "--accept-data-loss")

    check_feeds_resume(cluster, traffic)


def test_refused_recovery_does_not_interrupt_the_bootstrap_of_etcd(cluster):
    delete_etcd(cluster)
    for node in cluster.nodes[1:]:
        shutil.rmtree(node["data_directory"])

    result = run_trafmat("recover", "--data-dir", cluster.directory, check=False)

    assert "add --accept-data-loss" in result.stderr
    # A member publishes its client URLs at the end of its bootstrap.
    assert any(b"clientURLs" in path.read_bytes()
               for path in cluster.directory.glob("etcd-*/member/wal/*.wal"))
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")


def test_up_reports_a_pending_forced_takeover(cluster, traffic):
    cluster.stop()
    cluster.start()  # Closes the open segments, so "healthy" implies three complete copies.
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    for node in cluster.nodes[1:]:
        shutil.rmtree(node["data_directory"])
    options = ["--force-takeover", 0, 1, "publisher", "--accept-data-loss"]
    config_path = cluster.nodes[0]["config_path"]

    result = run_trafmat("recover", "--data-dir", cluster.directory, *options, check=False)
    assert result.returncode != 0 and f"--config {config_path}" in result.stderr
    cluster.start()

    assert "--force-takeover" in cluster.directory.with_suffix(".log").read_text()
    wait_until(lambda: "--force-takeover" in run_trafmat(
        "status", "--cluster", cluster.cluster_file, check=False).stdout)
    run_trafmat("recover", "--config", config_path, *options)
    check_feeds_resume(cluster, traffic)


def test_up_with_an_added_feed_reports_a_pending_forced_takeover(cluster):
    cluster.stop()
    cluster.start("--feeds", 3)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    for node in cluster.nodes[1:]:
        shutil.rmtree(node["data_directory"])

    cluster.start("--feeds", 3)

    assert "--force-takeover" in cluster.directory.with_suffix(".log").read_text()


# Five nodes split their frames into parts.
@pytest.mark.parametrize("node_count, recovery_count", [(3, 2), (5, 1)])
def test_windows_after_an_accepted_gap_are_answered(start_cluster, node_count, recovery_count):
    cluster = start_cluster(node_count=node_count)
    headers = make_headers(0, 3 * 2**20, invalid_share=0)
    cluster.api.send_headers(0, headers, end=GAP_END)
    cluster.stop()
    lost_paths = [path for node in cluster.nodes for path in list_segments(node, FEED_LOG)]
    cluster.start()  # Closes the segments.
    cluster.api.send_headers(0, headers, begin=GAP_END, end=SENT_COUNT)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    delete_etcd(cluster)
    for path in lost_paths:
        path.unlink(missing_ok=True)
    result = run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    assert "separated by a gap" in result.stderr
    cluster.start()
    cluster.api.send_headers(0, headers, begin=SENT_COUNT, end=2**20)
    if recovery_count == 2:
        wait_until(lambda: cluster.api.get_status()["healthy"])
        delete_etcd(cluster)
        run_trafmat("recover", "--data-dir", cluster.directory)
        cluster.start()
    start_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")

    cluster.api.send_headers(0, headers, begin=2**20)

    for level in (17, 20):
        (listing,) = cluster.api.get_json("/v1/windows", level=level, limit=100)["feeds"]
        first_index = listing["index_begin"]
        assert first_index == GAP_END // 2**level + 1
        assert len(listing["windows"]) == len(headers) // 2**level - first_index
        for index in (first_index, "latest"):
            check_answer(cluster.api.query(level=level, index=index), cluster.key, [headers])
        target = f"/v1/query?level={level}&index={first_index - 1}"
        assert cluster.api.request("GET", target).status == 410
    for target in ["query?level=21", "query?level=27&index=open", "export?level=27&index=open"]:
        assert cluster.api.request_once("GET", f"/v1/{target}").status == 410
    check_answer(cluster.api.query(level=21, index="open"), cluster.key, [headers])
    check_answer(cluster.api.query(**{"from": start_time}), cluster.key, [headers])
    response = cluster.api.request("GET", "/v1/query?from=-1h")
    assert response.status == 410 and "from must be after" in response.json["message"]
    (listing,) = cluster.api.get_json("/v1/windows", level=27)["feeds"]
    assert listing["index_begin"] == listing["index_end"] == 0
    wait_until(lambda: (status := cluster.api.get_status())["healthy"]
               and not any(node["rebuilding_tiles"] for node in status["nodes"]))


def test_cluster_is_reopened_on_full_disks(cluster, traffic):
    cluster.stop()

    cluster.start("--set", "disk_quota=1KiB")

    check_answer(cluster.api.query(level=19, index=0), cluster.key, traffic)
    response = cluster.api.request_once("GET", "/v1/ready")
    assert (response.status, response.json["error"]) == (503, "disk_full")


def test_readiness_error_is_disk_full_while_a_batch_waits_for_space(cluster, traffic):
    cluster.stop()
    cluster.start("--set", "disk_quota=1KiB")
    sequence = wait_until(lambda: cluster.api.get_status()["feeds"][0].get("next_sequence"))
    target = f"/v1/feeds/0/batches?first_sequence={sequence}"

    wait_until(lambda: cluster.api.request_once(
        "POST", target, traffic[0][:2**17].tobytes()).json["error"] == "disk_full")

    wait_until(lambda: (body := cluster.api.request_once("GET", "/v1/ready").json)["error"]
               == "disk_full" and body["message"].startswith("log=0"))


def test_directory_without_a_cluster_is_refused_and_unchanged(tmp_path):
    assert "no cluster" in run_trafmat("recover", "--data-dir", tmp_path, check=False).stderr
    assert not any(tmp_path.iterdir())


def test_dry_run_deletes_no_file(cluster):
    cluster.stop()
    directory = list_segments(cluster.nodes[0], FEED_LOG)[0].parent
    for name in ["99999999.spare", "segment.replacement"]:
        (directory / name).write_bytes(bytes(4096))
    paths = set(cluster.directory.rglob("*"))

    run_trafmat("recover", "--data-dir", cluster.directory, "--dry-run")

    assert set(cluster.directory.rglob("*")) == paths


@pytest.mark.parametrize("is_disk_erased", [False, True])
def test_record_on_one_disk_is_committed_only_once_it_is_copied(start_cluster, traffic,
                                                                is_disk_erased):
    cluster = start_cluster(feed_count=1)
    headers = traffic[0]
    cluster.api.send_headers(0, headers, end=SENT_COUNT)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    leader = cluster.nodes[cluster.api.get_status()["feeds"][0]["leader"]]
    (segment,) = list_segments(leader, FEED_LOG)
    earlier_content = segment.read_bytes().rstrip(b"\0")
    for node in cluster.nodes:
        if node is not leader:
            suspend_process(node["pid"])
    connection = Api([leader["http_address"]]).open_connection()
    tail = headers[SENT_COUNT:][:10_000]
    connection.request("POST", f"/v1/feeds/0/batches?first_sequence={SENT_COUNT}", tail.tobytes())
    wait_until(lambda: len(segment.read_bytes().rstrip(b"\0")) > len(earlier_content) + 4096)
    for node in sorted(cluster.nodes, key=lambda node: node is leader):
        cluster.kill_node(node["id"])
    connection.close()
    delete_etcd(cluster)

    assert str(SENT_COUNT + len(tail)) in run_trafmat(
        "recover", "--data-dir", cluster.directory).stdout
    if is_disk_erased:
        shutil.rmtree(leader["data_directory"])
    cluster.start()

    assert cluster.api.post_batch(0, SENT_COUNT, tail).json["duplicate"] != is_disk_erased
    cluster.api.send_headers(0, headers, begin=SENT_COUNT + len(tail))
    check_answer(cluster.api.query(level=20, index=0), cluster.key, {0: headers})
    wait_until(lambda: cluster.api.get_status()["healthy"])


def test_disk_that_a_rebuild_lacked_supplies_the_end_of_a_feed(start_cluster, traffic, tmp_path):
    cluster = start_cluster(feed_count=1)
    headers = traffic[0]
    cluster.api.send_headers(0, headers, end=GAP_END)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    leader = cluster.nodes[cluster.api.get_status()["feeds"][0]["leader"]]
    early_node, late_node = (node for node in cluster.nodes if node is not leader)
    cluster.kill_node(early_node["id"])
    cluster.api.send_headers(0, headers, begin=GAP_END, end=SENT_COUNT)
    for node in (leader, late_node):  # A takeover would close the open segment.
        suspend_process(node["pid"])
    for node in (leader, late_node):
        cluster.kill_node(node["id"])
    delete_etcd(cluster)
    os.rename(late_node["data_directory"], tmp_path / "absent")
    run_trafmat("recover", "--data-dir", cluster.directory)
    os.rename(tmp_path / "absent", late_node["data_directory"])
    shutil.rmtree(leader["data_directory"])

    cluster.start()
    feed = wait_until(lambda: [
        feed for feed in cluster.api.get_status()["feeds"]
        if "next_sequence" in feed or "force-takeover" in str(feed["problem"])])[0]
    assert feed.get("next_sequence") == SENT_COUNT, feed
    wait_until(lambda: cluster.api.get_status()["healthy"])  # The publisher's log resumes too.


def test_log_that_waits_for_its_takeover_counts_as_degraded(cluster):
    restart_with_two_erased_disks(cluster)
    status = cluster.api.get_status()
    assert status["degraded_segments"] >= status["unreported_logs"] > 0


def test_lost_label_log_needs_an_acceptance(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    (path := tmp_path / "labels.csv").write_text("10.0.0.0/8,internal\n")
    run_trafmat("admin", "--cluster", cluster.cluster_file, "set-labels", "members", path)
    delete_etcd(cluster)
    assert "label table" not in run_trafmat(
        "recover", "--data-dir", cluster.directory, "--dry-run").stderr
    for segment in cluster.directory.glob(f"node-0/segments/{2**32 - 4}-*"):
        segment.unlink()

    result = run_trafmat("recover", "--data-dir", cluster.directory, check=False)

    assert result.returncode == 1 and "the label table members is missing" in result.stderr

    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()
    wait_until(lambda: cluster.api.get_status()["healthy"])
    names_path = cluster.directory / "node-0" / "feed-names.json"
    wait_until(lambda: "members" not in names_path.read_text())
    delete_etcd(cluster)
    run_trafmat("recover", "--data-dir", cluster.directory)

import shutil
from concurrent.futures import ThreadPoolExecutor

from harness.processes import run_trafmat, wait_until
from harness.reference import check_answer, make_headers


def check_all_levels(cluster, traffic):
    for level in range(17, 22):
        for index in (0, (1 << (21 - level)) - 1):
            check_answer(cluster.api.query(level=level, index=index), cluster.key, traffic)


def test_leader_killed_under_load_loses_and_repeats_nothing(start_cluster):
    cluster = start_cluster(feed_count=3)
    traffic = [make_headers(feed, 2_300_000) for feed in range(3)]
    leader = cluster.api.get_status()["feeds"][0]["leader"]
    with ThreadPoolExecutor() as executor:
        senders = [executor.submit(cluster.api.send_headers, feed, headers, batch_size=4001)
                   for feed, headers in enumerate(traffic)]
        wait_until(lambda: cluster.api.get_status()["feeds"][0].get("seen_packets", 0) > 1_100_000)
        cluster.kill_node(leader)
        for sender in senders:
            sender.result()
    check_all_levels(cluster, traffic)


def test_disks_replaced_one_at_a_time_keep_all_data(start_cluster):
    cluster = start_cluster("--set", "repair_delay=1s")
    traffic = [make_headers(0, 2_300_000)]
    cluster.api.send_headers(0, traffic[0])
    for node in cluster.nodes:
        cluster.kill_node(node["id"])
        shutil.rmtree(node["data_directory"])
        wait_until(lambda: not cluster.api.get_status()["healthy"])
        cluster.restart_node(node["id"])
        wait_until(lambda: cluster.api.get_status()["healthy"])
    check_all_levels(cluster, traffic)


def test_drained_node_can_be_removed(start_cluster):
    cluster = start_cluster(node_count=4, feed_count=2)
    traffic = [make_headers(feed, 2_300_000) for feed in range(2)]
    for feed, headers in enumerate(traffic):
        cluster.api.send_headers(feed, headers)
    node_id = cluster.api.get_status()["feeds"][0]["leader"]
    admin = ["admin", "--cluster", cluster.cluster_file]
    assert "drain it first" in run_trafmat(*admin, "remove-node", node_id, check=False).stderr

    run_trafmat(*admin, "drain-node", node_id)
    wait_until(lambda: cluster.api.get_status()["nodes"][node_id]["state"] == "drained")
    cluster.kill_node(node_id)
    wait_until(lambda: run_trafmat(*admin, "remove-node", node_id, check=False).returncode == 0)
    wait_until(lambda: len(cluster.api.get_status()["nodes"]) == 3)
    check_all_levels(cluster, traffic)

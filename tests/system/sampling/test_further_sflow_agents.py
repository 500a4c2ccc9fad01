"""A further sFlow agent is an unknown loss, and changes nothing else for a socket's samples."""

from harness.collection import open_collector
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.reference import make_headers
from harness.sflow import SAMPLES_PER_DATAGRAM, SflowAgent, find_free_udp_port
from harness.streams import deliver_spool, wait_for_spool_files

RATE = 16384


def make_agents():
    return [SflowAgent(RATE, 0xC0000201 + index) for index in range(2)]


def make_distinct_headers(begin, count):
    headers = make_headers(0, count, invalid_share=0)
    headers["source"] = range(0x0A000000 + begin, 0x0A000000 + begin + count)
    return headers


def get_valid_count(cluster):
    return cluster.api.get_status()["feeds"][0].get("valid_packets", 0)


def test_spooled_samples_survive_a_crash_after_the_outage(start_cluster, tmp_path):
    cluster, port, spool = start_cluster(node_count=1), find_free_udp_port(), tmp_path / "spool"
    cluster.kill_node(0)
    with open_collector(cluster, "--spool-dir", spool, f"udp://:{port}", first_message=b"retrying"):
        for index, agent in enumerate(2 * make_agents()):
            agent.send_headers(port, make_distinct_headers(10 * index, 10))
            paths = wait_for_spool_files(spool, "*.records", index + 1)
        cluster.restart_node(0)
        wait_until(lambda: not any(path.exists() for path in paths[:-1]))  # The last is open.
    deliver_spool(cluster, spool)

    wait_until(lambda: get_valid_count(cluster) == 40)


def test_loss_is_in_the_window_of_the_next_sample(start_cluster):
    cluster, port, agents = start_cluster(node_count=1), find_free_udp_port(), make_agents()
    with open_collector(cluster, f"udp://:{port}") as collector:
        for index in range(540):
            headers = make_distinct_headers(index * SAMPLES_PER_DATAGRAM, SAMPLES_PER_DATAGRAM)
            if index == 300:
                agents[0].make_datagram(headers)  # It is not sent.
            else:
                agents[index % 2].send_headers(port, headers)
            if index == 304:
                wait_until(lambda: cluster.api.get_status()["feeds"][0].get("lost_packets"))
        collector.terminate()
        collector.wait(TIMEOUT_SECONDS)

    wait_until(lambda: get_valid_count(cluster) == 539 * SAMPLES_PER_DATAGRAM)
    assert [cluster.api.query(level=17, index=index, feeds=0)["lost_packets"]
            for index in (0, 1)] == [0, SAMPLES_PER_DATAGRAM]

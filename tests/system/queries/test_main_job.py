import csv
import json

import pytest
from harness.api import Api
from harness.processes import run_trafmat, wait_until
from harness.reference import check_answer, make_headers


def load_feeds(cluster, header_counts):
    traffic = [make_headers(feed, count) for feed, count in enumerate(header_counts)]
    for feed, headers in enumerate(traffic):
        cluster.api.send_headers(feed, headers)
    wait_until(lambda: header_counts == [
        window["sequence_end"] for window in cluster.api.query(level=27, index="open")["windows"]])
    return traffic


def get_indices(answer):
    return [window["index"] for window in answer["windows"]]


@pytest.mark.parametrize("node_count", [1, 2, 4])
def test_every_selector_gives_exact_answers(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count, feed_count=3)
    traffic = load_feeds(cluster, [2_300_000, 1_200_000, 2_200_000])
    for parameters, expected_indices in [
        ({"level": 17, "index": 3}, [3, 3, 3]),
        ({"level": 19, "index": "3,0,2"}, [3, 0, 2]),
        ({"level": 18, "index": "latest"}, [3, 3, 3]),
        ({"level": 20, "at": "now"}, [1, 0, 1]),
        ({"level": 21}, [0, 0]),
        ({"level": 21, "index": 0, "feeds": "0,2"}, [0, 0]),
        ({"level": 20, "index": "open", "feeds": 1}, [1]),
        ({"level": 27, "index": "open"}, [0, 0, 0]),
    ]:
        answer = cluster.api.query(**parameters)
        assert get_indices(answer) == expected_indices
        check_answer(answer, cluster.key, traffic)
    answer = cluster.api.query(level=20, index=0, top=10_000, metrics="all")
    check_answer(answer, cluster.key, traffic, top=10_000, all_metrics=True)

    refusal = cluster.api.request("GET", "/v1/query?level=21&index=0")
    assert (refusal.status, refusal.json["error"]) == (404, "not_sealed")


def test_cluster_with_cells_is_exact_before_and_after_its_publisher_fails(start_cluster):
    cluster = start_cluster("--memory-limit", "192MiB", node_count=49, feed_count=9)
    traffic = load_feeds(cluster, [1_200_000] * 5 + [140_000] * 4)

    def check_answers(index):
        for parameters in ({"level": 17, "index": 0}, {"level": 20, "feeds": f"0-{4 + index}"},
                           {"level": 27, "index": "open", "feeds": f"0-{7 + index}"}):
            check_answer(cluster.api.query(**parameters), cluster.key, traffic)
        refusal = cluster.api.request("GET", "/v1/query?level=18&index=0")
        assert refusal.status == 404 and "feeds=5,6,7,8" in refusal.json["message"]
        assert len(cluster.api.get_status()["nodes"]) == 49

    check_answers(0)
    cluster.kill_node(48)
    check_answers(1)
    check_answer(cluster.api.query(level=20, metrics="all"), cluster.key, traffic, all_metrics=True)


def test_sealed_answer_has_the_same_bytes_on_every_node_and_after_reopening(start_cluster):
    cluster = start_cluster(feed_count=2)
    load_feeds(cluster, [1_100_000, 1_100_000])

    def get_bodies():
        return {Api([address]).request("GET", "/v1/query?level=20&index=0").body
                for address in cluster.api.addresses}

    bodies = get_bodies()
    assert [json.loads(body)["valid_packets"] for body in bodies] == [2 << 20]
    assert cluster.stop() == 0
    cluster.start("--nodes", 4, "--feeds", 3)
    assert get_bodies() == bodies
    assert len(cluster.api.get_status()["feeds"]) == 3


def test_command_line_shows_answers_and_status_in_every_format(start_cluster):
    cluster = start_cluster(node_count=1)
    headers = load_feeds(cluster, [140_000])[0]
    expected = cluster.api.query(level=17, index=0)

    def get_output(*arguments):
        return run_trafmat(*arguments, "--cluster", cluster.cluster_file).stdout

    query = ["query", "--level", 17, "--index", 0]
    assert json.loads(get_output(*query, "--format", "json")) == expected
    rows = list(csv.reader(get_output(*query, "--format", "csv").splitlines()))
    first = expected["top_fan_in"][0]
    assert ["top_fan_in", "1", first["address"], str(first["value"])] in rows
    assert first["address"] in get_output(*query)

    feed = json.loads(get_output("status", "--format", "json"))["feeds"][0]
    assert feed["valid_packets"] == (headers["status"] == 0).sum()
    assert feed["seen_packets"] == feed["valid_packets"] + sum(feed["skipped_by_reason"].values())
    assert "/feeds/0/seen_packets,140000" in get_output("status", "--format", "csv")
    assert "140000" in get_output("status")

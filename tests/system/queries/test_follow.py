import itertools
import json
from concurrent.futures import ThreadPoolExecutor

import trafmat
from harness.processes import run_trafmat
from harness.reference import check_answer, make_headers

WINDOW_SIZE = 1 << 17
HEADERS = {feed: make_headers(feed, count * WINDOW_SIZE, invalid_share=0)
           for feed, count in enumerate([6, 2])}
EXPECTED_WINDOWS = [(0, 0), (0, 1), (0, 2), (0, 3), (0, 4), (0, 5), (1, 0), (1, 1)]


def list_windows(answers):
    """Sorts by feed only, so that the order within a feed is checked."""
    windows = [answer["windows"][0] for answer in answers]
    return sorted(((window["feed"], window["index"]) for window in windows),
                  key=lambda window: window[0])


def test_follower_continues_through_a_failure_and_resumes_from_its_cursor(start_cluster):
    cluster = start_cluster(feed_count=2)
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    follower = client.follow_windows(level=17)
    with ThreadPoolExecutor() as executor:
        first_answers = executor.submit(list, itertools.islice(follower, 3))
        cluster.api.send_headers(0, HEADERS[0], end=2 * WINDOW_SIZE)
        cluster.kill_node(cluster.api.get_status()["publisher"]["leader"])
        cluster.api.send_headers(0, HEADERS[0], 2 * WINDOW_SIZE)
        answers = first_answers.result()
    cluster.api.send_headers(1, HEADERS[1])
    answers += itertools.islice(client.follow_windows(level=17, cursor=follower.cursor), 5)
    assert list_windows(answers) == EXPECTED_WINDOWS
    for answer in answers:
        check_answer(answer, cluster.key, HEADERS)
    assert cluster.api.get_json(
        "/v1/follow", level=17, cursor=answers[-1]["cursor"], wait="10ms")["answers"] == []


def test_command_resumes_from_its_cursor_file(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=2)
    for feed, headers in HEADERS.items():
        cluster.api.send_headers(feed, headers)
    answers = []
    for count in (3, 1, 4):
        output = run_trafmat(
            "follow", "--cluster", cluster.cluster_file, "--level", 17, "--from=-1h", "--metrics",
            "none", "--cursor-file", tmp_path / "cursor", "--count", count).stdout
        answers += map(json.loads, output.splitlines())
    assert list_windows(answers) == EXPECTED_WINDOWS
    assert "unique_links" not in answers[0]

import itertools
import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import trafmat
from harness.processes import BINARY, STRACE_COMMAND, run_trafmat, wait_until
from harness.reference import check_answer, make_headers
from harness.volume import make_records, post_records
from system.recovery.test_lost_segments import accept_loss, list_written_segments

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


def test_window_without_lengths_has_a_cursor_that_continues(start_cluster):
    api = start_cluster(node_count=1).api
    records = make_records(0, WINDOW_SIZE, invalid_share=0)
    assert post_records(api, 0, 0, records).status == 200
    api.send_headers(0, HEADERS[0], begin=WINDOW_SIZE, end=2 * WINDOW_SIZE)
    assert post_records(api, 0, 2 * WINDOW_SIZE, records).status == 200
    wait_until(lambda: len(api.get_json("/v1/follow", level=17, cursor="17,0:0")["answers"]) == 3)

    first = api.get_json("/v1/follow", level=17, weight="bytes", cursor="17,0:0")
    refusal = api.request("GET", f"/v1/follow?level=17&weight=bytes&cursor={first['cursor']}")
    assert refusal.status == 400
    cursor = re.search(r"follow cursor=(\S+)", refusal.json["message"])[1]
    last = api.get_json("/v1/follow", level=17, weight="bytes", cursor=cursor)
    assert list_windows(first["answers"] + last["answers"]) == [(0, 0), (0, 2)]


def test_command_synchronizes_its_output_before_its_cursor(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS[0], end=WINDOW_SIZE)
    with (tmp_path / "answers").open("w") as output:
        subprocess.run(
            [*STRACE_COMMAND, "-o", tmp_path / "trace", "-e", "trace=write,fdatasync,/rename",
             BINARY, "follow", "--cluster", cluster.cluster_file, "--level", "17", "--from=-1h",
             "--count", "1", "--cursor-file", tmp_path / "cursor"], stdout=output, check=True)
    trace = (tmp_path / "trace").read_text()
    calls = re.findall(r"write\(1,|fdatasync\(1\b|rename(?=\w*\()", trace)
    assert calls[-3:] == ["write(1,", "fdatasync(1", "rename"]


def test_cursor_of_each_refusal_continues_after_an_accepted_loss(start_cluster):
    cluster = start_cluster(node_count=1)
    for index in range(3):  # Each restart closes a segment of two windows.
        begin = 2 * index * WINDOW_SIZE
        cluster.api.send_headers(0, HEADERS[0], begin, begin + 2 * WINDOW_SIZE)
        cluster.stop()
        if index == 2:
            list_written_segments(cluster)[1].unlink()
        cluster.start()
        if index == 2:
            accept_loss(cluster)
        wait_until(lambda: cluster.api.get_status()["healthy"])

    for metrics in ("default", "none"):
        cursor, indexes = "17,0:0", []
        while 5 not in indexes:
            response = cluster.api.request(
                "GET", f"/v1/follow?level=17&metrics={metrics}&cursor={cursor}")
            if response.status == 410:
                next_cursor = re.search(r"follow cursor=(\S+)", response.json["message"])[1]
                assert next_cursor.partition(",")[2] != cursor.partition(",")[2]
                cursor = next_cursor
            else:
                indexes += [index for _, index in list_windows(response.json["answers"])]
                cursor = response.json["cursor"]
        assert {0, 5} <= set(indexes) <= {0, 1, 4, 5}

"""The accepted loss of a closed segment costs only that segment's packets."""

from harness.processes import run_trafmat, wait_until
from harness.reference import check_answer, make_headers
from harness.segment_files import FEED_LOG, invert_byte, list_segments
from system.recovery.test_recover import delete_etcd

WINDOW_SIZE = 2**17
SEGMENT_SIZE = 3 * WINDOW_SIZE
HEADERS = make_headers(0, 4 * SEGMENT_SIZE, invalid_share=0)


def list_written_segments(cluster):
    return [path for path in list_segments(cluster.nodes[0], FEED_LOG)
            if path.stat().st_size > 2**16]


def write_three_segments(cluster):
    for index in range(3):
        cluster.api.send_headers(0, HEADERS, index * SEGMENT_SIZE, (index + 1) * SEGMENT_SIZE)
        cluster.stop()
        cluster.start()  # Closes the segment.
        wait_until(lambda: cluster.api.get_status()["healthy"])


def accept_loss(cluster):
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("unavailable_segments"))
    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", 0, "--accept-data-loss")
    wait_until(lambda: cluster.api.get_status()["healthy"])


def list_indexes(api, **parameters):
    [listing] = api.get_json("/v1/windows", level=17, **parameters)["feeds"]
    return [window["index"] for window in listing["windows"]]


def test_reports_continue_after_a_lost_first_segment(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS, end=SEGMENT_SIZE)
    cluster.kill_node(0)
    cluster.restart_node(0)  # Closes the segment, normally before a rollup has it.
    cluster.api.send_headers(0, HEADERS, SEGMENT_SIZE, 2 * SEGMENT_SIZE)
    cluster.kill_node(0)
    list_written_segments(cluster)[0].unlink()
    cluster.restart_node(0)
    accept_loss(cluster)
    cluster.api.send_headers(0, HEADERS, begin=2 * SEGMENT_SIZE)

    def has_later_packets():
        report = cluster.api.get_json("/v1/report", **{"from": "-1h"})
        is_stated = report["lost_periods"] or report["valid_packets"] == len(HEADERS)
        return (report["valid_packets"] >= 3 * SEGMENT_SIZE and is_stated
                and not report["pending_feeds"])

    wait_until(has_later_packets)


def test_listing_and_rebuild_keep_the_windows_before_a_lost_segment(start_cluster):
    cluster = start_cluster(node_count=1)
    write_three_segments(cluster)
    cluster.stop()
    _, lost_path, _ = list_written_segments(cluster)
    lost_path.unlink()
    cluster.start()
    accept_loss(cluster)
    cluster.api.send_headers(0, HEADERS, begin=3 * SEGMENT_SIZE)

    def check_windows():
        assert list_indexes(cluster.api, limit=20) == [0, 1, 7, 8, 9, 10, 11]
        assert list_indexes(cluster.api, limit=2, before=8) == [1, 7]
        for index in (0, 1, 7, 11):
            check_answer(cluster.api.query(level=17, index=index), cluster.key, [HEADERS])
        assert cluster.api.request("GET", "/v1/query?level=17&index=4").status == 410

    check_windows()
    delete_etcd(cluster)
    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()
    wait_until(lambda: cluster.api.get_status()["healthy"])
    check_windows()


def test_rebuild_names_the_exact_range_of_an_unaccepted_loss(start_cluster):
    cluster = start_cluster(node_count=1)
    write_three_segments(cluster)
    delete_etcd(cluster)
    list_written_segments(cluster)[1].unlink()

    refusal = run_trafmat("recover", "--data-dir", cluster.directory, check=False)
    result = run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")

    expected = f"[{SEGMENT_SIZE}, {2 * SEGMENT_SIZE}) of log 0 are missing"
    assert refusal.returncode == 1 and expected in refusal.stderr
    assert expected in result.stderr


def test_rebuild_uses_a_disk_whose_file_headers_are_all_corrupt(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.api.send_headers(0, HEADERS)
    delete_etcd(cluster)
    for path in cluster.directory.glob("node-0/segments/*"):
        if path.is_file() and path.stat().st_size > 20:
            invert_byte(path, 20)

    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()

    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("next_sequence") == len(HEADERS))
    for index in (0, 11):
        check_answer(cluster.api.query(level=17, index=index), cluster.key, [HEADERS])


def test_rebuild_keeps_the_open_segment_after_a_lost_one(start_cluster):
    cluster = start_cluster("--set", "segment_size=1MiB", node_count=1)
    headers = make_headers(0, 12 * WINDOW_SIZE + 90_000, invalid_share=0)
    cluster.api.send_headers(0, headers, batch_size=2000)
    cluster.kill_node(0)
    delete_etcd(cluster)
    paths = sorted(list_segments(cluster.nodes[0], FEED_LOG))
    [path for path in paths if len(path.read_bytes().rstrip(b"\0")) > 2**14][-2].unlink()

    result = run_trafmat("recover", "--data-dir", cluster.directory, check=False)
    assert result.returncode == 1 and "of log 0 are missing" in result.stderr
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()

    wait_until(lambda: cluster.api.get_status()["healthy"])
    assert cluster.api.get_status()["feeds"][0]["next_sequence"] == len(headers)
    check_answer(cluster.api.query(level=17, index=0), cluster.key, [headers])


def test_stopped_drained_node_does_not_block_reads_of_a_lost_segment(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.api.send_headers(0, HEADERS, end=SEGMENT_SIZE)
    cluster.stop()
    paths = {node["id"]: [path for path in list_segments(node, FEED_LOG)
                          if path.stat().st_size > 2**16] for node in cluster.nodes}
    cluster.start()  # Closes the segment.
    cluster.api.send_headers(0, HEADERS, SEGMENT_SIZE, 2 * SEGMENT_SIZE)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    node = max(node for node in paths if paths[node])
    for path in cluster.directory.glob(f"node-*/segments/{paths[node][0].name}"):
        path.unlink()
    cluster.start()
    accept_loss(cluster)
    assert cluster.api.request("PUT", f"/v1/nodes/{node}/drain").status == 200
    wait_until(lambda: cluster.api.get_status()["nodes"][node]["state"] == "drained")

    cluster.kill_node(node)

    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17&index=1").status == 410)
    assert list_indexes(cluster.api, limit=20) == [4, 5]

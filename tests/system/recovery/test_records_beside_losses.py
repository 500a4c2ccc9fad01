"""An accepted loss costs no intact record, part or copy, and ends if its records return."""

import os
import shutil
from urllib.parse import urlencode

import numpy
import pytest
from harness.processes import run_trafmat, wait_until
from harness.reference import check_answer, make_headers
from harness.segment_files import FEED_LOG, invert_byte, list_segments
from system.recovery.test_backup import restore_to_new_cluster, run_backup
from system.recovery.test_forced_takeover import format_current_time
from system.recovery.test_loss_records import accept_loss, rebuild_etcd
from system.recovery.test_recover import delete_etcd

WINDOW_SIZE = 2**17
HEADERS = make_headers(0, 12 * WINDOW_SIZE, invalid_share=0)
HEADERS["source"] = numpy.arange(len(HEADERS))  # Large batches are then stored as parts.


def count_data_bytes(path):
    return len(path.read_bytes().rstrip(b"\0"))


def write_segments(cluster, batch_size):
    """Closes three segments of four windows, and returns the name of the second one."""
    for begin in range(0, len(HEADERS), 4 * WINDOW_SIZE):
        cluster.api.send_headers(0, HEADERS, begin, begin + 4 * WINDOW_SIZE, batch_size)
        cluster.stop()  # A running node deletes its empty segments.
        names = {path.name for node in cluster.nodes for path in list_segments(node, FEED_LOG)
                 if count_data_bytes(path) > 4200}
        cluster.start()
        wait_until(lambda: cluster.api.get_status()["healthy"])
    return sorted(names)[1]


def list_copies(cluster, name):
    return sorted(cluster.directory.glob(f"node-*/segments/{name}"))


def get_node(path):
    return int(path.parts[-3].removeprefix("node-"))


def check_windows(cluster, indexes):
    for index in indexes:
        check_answer(cluster.api.query(level=17, index=index, metrics="all"), cluster.key,
                     {0: HEADERS}, all_metrics=True)


def wait_until_loss_ends(cluster):
    wait_until(lambda: (status := cluster.api.get_status())["healthy"]
               and not status["feeds"][0].get("lost_ranges"))


def test_parts_of_a_lost_segment_outlast_the_acceptance(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    name = write_segments(cluster, 2 * WINDOW_SIZE)
    backup = tmp_path / "backup"
    run_backup(cluster, backup)
    cluster.stop()
    contents = {path: path.read_bytes() for path in list_copies(cluster, name)}
    for path in contents:
        path.unlink()
    cluster.start()
    accept_loss(cluster, 0)

    cluster.kill_node(4)  # The backup needs no confirmation of an accepted loss.
    run_backup(cluster, backup, "--prune")

    cluster.stop()
    for path, content in contents.items():
        path.write_bytes(content)
    cluster.start()
    wait_until_loss_ends(cluster)
    check_windows(cluster, range(4, 8))
    cluster.stop()
    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        wait_until_loss_ends(restored)
        check_windows(restored, range(4, 8))


def accept_loss_of_segment_end(cluster):
    """Returns the paths of its copies, and their former content."""
    name = write_segments(cluster, 2**13)
    cluster.stop()
    paths = list_copies(cluster, name)
    content = paths[0].read_bytes()
    for path in paths:
        os.truncate(path, count_data_bytes(path) // 2)
    cluster.start()
    accept_loss(cluster, 0)
    return paths, content


def test_rebuild_keeps_the_records_before_an_accepted_loss(start_cluster):
    cluster = start_cluster(node_count=1)
    accept_loss_of_segment_end(cluster)

    rebuild_etcd(cluster)

    check_windows(cluster, [3, 4, 9])


def test_rebuild_keeps_the_records_between_two_accepted_losses(start_cluster):
    cluster = start_cluster(node_count=1)
    write_segments(cluster, 2**16)
    cluster.stop()
    paths = [path for path in list_segments(cluster.nodes[0], FEED_LOG)
             if count_data_bytes(path) > 4200]
    for path in paths[:2]:
        os.truncate(path, count_data_bytes(path) * 4 // 5)
    cluster.start()
    accept_loss(cluster, 0)

    rebuild_etcd(cluster)

    check_windows(cluster, [1, 5, 9])


def test_loss_that_a_rebuild_has_accepted_needs_no_second_acceptance(start_cluster):
    cluster = start_cluster(node_count=1)
    [path] = list_copies(cluster, write_segments(cluster, 2**16))
    delete_etcd(cluster)
    content = path.read_bytes()
    os.truncate(path, count_data_bytes(path) // 2)
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()
    wait_for_lost_ranges(cluster.api, [(4 * WINDOW_SIZE, 8 * WINDOW_SIZE)])

    rebuild_etcd(cluster)

    wait_for_lost_ranges(cluster.api, [(4 * WINDOW_SIZE, 8 * WINDOW_SIZE)])
    cluster.stop()
    path.write_bytes(content)
    rebuild_etcd(cluster)
    wait_until_loss_ends(cluster)
    check_windows(cluster, range(3, 9))


def test_unlisted_copy_ends_a_loss(start_cluster):
    cluster = start_cluster(node_count=4)
    paths, content = accept_loss_of_segment_end(cluster)
    cluster.stop()
    [unlisted_node] = set(range(4)) - set(map(get_node, paths))
    (cluster.directory / f"node-{unlisted_node}/segments/{paths[0].name}").write_bytes(content)

    cluster.start()

    wait_until_loss_ends(cluster)
    check_windows(cluster, range(4, 8))


def wait_for_lost_ranges(api, expected):
    wait_until(lambda: (status := api.get_status())["healthy"] and expected == [
        (lost["valid_begin"], lost["valid_end"])
        for lost in status["feeds"][0].get("lost_ranges", [])])


@pytest.mark.parametrize("is_listed", [True, False])
def test_returned_copy_with_a_corrupt_record_ends_the_loss_of_the_others(start_cluster, is_listed):
    cluster = start_cluster(node_count=4)
    paths, content = accept_loss_of_segment_end(cluster)
    cluster.stop()
    [unlisted_node] = set(range(4)) - set(map(get_node, paths))
    node = get_node(paths[0]) if is_listed else unlisted_node
    path = cluster.directory / f"node-{node}/segments/{paths[0].name}"
    path.write_bytes(content)
    invert_byte(path, count_data_bytes(path) * 9 // 10)  # In window 7.

    cluster.start()

    wait_until(lambda: (status := cluster.api.get_status())["healthy"] and [
        lost["valid_end"] - lost["valid_begin"]
        for lost in status["feeds"][0].get("lost_ranges", [])] == [2**13])
    check_windows(cluster, range(4, 7))
    assert cluster.api.request("GET", "/v1/export?level=17&index=7").status == 410


def accept_corrupt_record(cluster, corrupt_share):
    """Returns the paths of the copies of a segment with eight records, one of which is lost."""
    name = write_segments(cluster, 2**16)
    cluster.stop()
    for path in list_copies(cluster, name):
        invert_byte(path, int(count_data_bytes(path) * corrupt_share))
    cluster.start()
    accept_loss(cluster, 0)
    return list_copies(cluster, name)


@pytest.mark.parametrize(("corrupt_share", "lost_record"), [(0.05, 0), (0.45, 3)])
def test_records_after_a_loss_outlast_the_replacement_of_every_disk(
        start_cluster, corrupt_share, lost_record):
    cluster = start_cluster("--set", "scrub_interval=1s", node_count=3)
    paths = accept_corrupt_record(cluster, corrupt_share)
    lost_begin = 4 * WINDOW_SIZE + lost_record * 2**16

    for node in cluster.nodes:
        cluster.kill_node(node["id"])
        shutil.rmtree(node["data_directory"])
        cluster.restart_node(node["id"])
        wait_until(paths[node["id"]].exists)
        wait_for_lost_ranges(cluster.api, [(lost_begin, lost_begin + 2**16)])

    # The last lost packet of record 3 defines a boundary, which the record's header still has.
    check_windows(cluster, set(range(4, 8)) - {4 + lost_record // 2})


def test_restore_keeps_the_window_after_a_corrupt_payload(start_cluster, tmp_path):
    cluster = start_cluster("--set", "scrub_interval=1s", node_count=1)
    accept_corrupt_record(cluster, 0.45)
    backup = tmp_path / "backup"
    run_backup(cluster, backup)
    cluster.stop()

    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        wait_for_lost_ranges(restored.api, [(6 * WINDOW_SIZE - 2**16, 6 * WINDOW_SIZE)])
        check_windows(restored, [4, 6])


def test_time_of_a_single_lost_frame_gets_410_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    times = []
    for sequence in range(3):
        cluster.api.send_headers(0, HEADERS, sequence, sequence + 1)
        times.append(format_current_time())
        cluster.stop()
        if sequence == 1:
            lost_path = max(path for path in list_segments(cluster.nodes[0], FEED_LOG)
                            if count_data_bytes(path) > 4096)
        cluster.start()
        wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    lost_path.unlink()
    cluster.start()
    accept_loss(cluster, 0)
    backup = tmp_path / "backup"
    run_backup(cluster, backup)
    cluster.stop()

    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        wait_for_lost_ranges(restored.api, [(1, 2)])
        time_range = {"from": times[0], "to": times[1]}
        assert restored.api.request("GET", "/v1/query?" + urlencode(time_range)).status == 410


def test_corruption_beside_an_accepted_record_is_repaired(start_cluster):
    cluster = start_cluster("--set", "scrub_interval=1s", node_count=3)
    path = accept_corrupt_record(cluster, 0.3)[0]
    offset = count_data_bytes(path) * 8 // 10
    intact_byte = path.read_bytes()[offset]

    invert_byte(path, offset)

    wait_until(lambda: path.read_bytes()[offset] == intact_byte)


def test_drain_copies_the_records_after_an_accepted_corrupt_one(start_cluster):
    cluster = start_cluster("--set", "scrub_interval=1s", node_count=4)
    paths = accept_corrupt_record(cluster, 0.05)
    node = get_node(paths[0])

    assert cluster.api.request("PUT", f"/v1/nodes/{node}/drain").status == 200

    wait_until(lambda: cluster.api.get_status()["nodes"][node]["state"] == "drained")
    assert set(map(get_node, list_copies(cluster, paths[0].name))) >= set(range(4)) - {node}


def accept_loss_of_last_segment(cluster):
    """Returns a time range that has all lost packets, the second half of HEADERS."""
    cluster.api.send_headers(0, HEADERS, end=len(HEADERS) // 2)
    cluster.stop()
    kept_paths = list_segments(cluster.nodes[0], FEED_LOG)
    cluster.start()  # Closes the segment.
    time_range = {"from": format_current_time()}
    cluster.api.send_headers(0, HEADERS, begin=len(HEADERS) // 2)
    time_range["to"] = format_current_time()
    cluster.stop()
    lost_paths = set(list_segments(cluster.nodes[0], FEED_LOG)) - set(kept_paths)
    cluster.start()
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    for path in lost_paths:
        path.unlink(missing_ok=True)
    cluster.start()
    accept_loss(cluster, 0)
    return time_range


def test_window_before_a_lost_segment_is_answered(start_cluster):
    cluster = start_cluster(node_count=1)

    accept_loss_of_last_segment(cluster)

    index = len(HEADERS) // 2 // WINDOW_SIZE
    check_windows(cluster, [index - 1])
    assert cluster.api.request("GET", f"/v1/query?level=17&index={index}").status == 410


def test_time_ranges_at_the_start_of_an_accepted_loss(start_cluster):
    cluster = start_cluster(node_count=1)
    begin_time = format_current_time()

    lost_range = accept_loss_of_last_segment(cluster)

    answer = cluster.api.query(**{"from": begin_time, "to": lost_range["from"]})
    assert answer["valid_packets"] == len(HEADERS) // 2
    for time_range in (lost_range, {**lost_range, "from": begin_time}):
        response = cluster.api.request("GET", "/v1/query?" + urlencode(time_range))
        assert response.status == 410 and b"accepted the loss" in response.body, response.body


def test_rebuild_and_restore_keep_the_accepted_loss_of_a_last_segment(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    accept_loss_of_last_segment(cluster)
    backup = tmp_path / "backup"
    run_backup(cluster, backup)
    run_backup(cluster, backup, "--prune")

    def check_feed(api):
        wait_for_lost_ranges(api, [(len(HEADERS) // 2, len(HEADERS))])
        feed = api.get_status()["feeds"][0]
        assert feed["next_sequence"] == feed["valid_packets"] == len(HEADERS)
        headers = numpy.concatenate([HEADERS, HEADERS[:2 * WINDOW_SIZE]])
        api.send_headers(0, headers, begin=len(HEADERS))
        for index in (len(HEADERS) // WINDOW_SIZE, len(HEADERS) // WINDOW_SIZE + 1):
            check_answer(api.query(level=17, index=index, metrics="all"), cluster.key,
                         {0: headers}, all_metrics=True)

    rebuild_etcd(cluster)
    check_feed(cluster.api)
    cluster.stop()
    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        check_feed(restored.api)

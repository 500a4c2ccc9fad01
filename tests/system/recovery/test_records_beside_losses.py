"""An accepted loss costs no intact record, part or copy, and ends if its records return."""

import os
import shutil
import signal
import time

import numpy
import pytest
from harness.processes import suspend_process, wait_until
from harness.reference import check_answer, make_headers
from harness.segment_files import FEED_LOG, invert_byte, list_segments
from system.recovery.test_backup import restore_to_new_cluster, run_backup
from system.recovery.test_loss_records import accept_loss, rebuild_etcd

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


def test_unlisted_copy_ends_a_loss(start_cluster):
    cluster = start_cluster(node_count=4)
    paths, content = accept_loss_of_segment_end(cluster)
    cluster.stop()
    [unlisted_node] = set(range(4)) - set(map(get_node, paths))
    (cluster.directory / f"node-{unlisted_node}/segments/{paths[0].name}").write_bytes(content)

    cluster.start()

    wait_until_loss_ends(cluster)
    check_windows(cluster, range(4, 8))


def test_returned_copy_that_fails_its_verification_is_kept(start_cluster):
    cluster = start_cluster("--set", "scrub_rate=1KiB", node_count=4)
    paths, content = accept_loss_of_segment_end(cluster)
    [unlisted_node] = set(range(4)) - set(map(get_node, paths))
    path = cluster.directory / f"node-{unlisted_node}/segments/{paths[0].name}"
    pids = [cluster.nodes[get_node(listed)]["pid"] for listed in paths]
    cluster.kill_node(unlisted_node)
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("lost_ranges"))
    path.write_bytes(content)
    try:
        for pid in pids:
            suspend_process(pid)
        cluster.restart_node(unlisted_node)
        time.sleep(2)  # The node has loaded the intact file, and no leader has read it.
        invert_byte(path, count_data_bytes(path) * 9 // 10)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    wait_until(lambda: cluster.api.get_status()["healthy"])
    time.sleep(3)  # Repair has listed, read and unlisted the copy.
    assert path.exists() and count_data_bytes(path) == len(content.rstrip(b"\0"))


@pytest.mark.parametrize(("corrupt_share", "first_intact_window"), [(0.05, 5), (0.3, 6)])
def test_missing_copy_of_the_records_after_a_loss_is_reported(
        start_cluster, corrupt_share, first_intact_window):
    cluster = start_cluster("--set", "scrub_interval=1s", node_count=3)
    name = write_segments(cluster, 2**16)
    cluster.stop()
    for path in list_copies(cluster, name):
        invert_byte(path, int(count_data_bytes(path) * corrupt_share))  # Record 0 or 2 of 8.
    cluster.start()
    accept_loss(cluster, 0)

    cluster.kill_node(0)
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    cluster.restart_node(0)

    wait_until(lambda: len(list_segments(cluster.nodes[0], FEED_LOG)) >= 3)
    time.sleep(3)  # Repair has copied the other segments.
    assert cluster.api.get_status()["feeds"][0]["degraded_segments"] == 1
    check_windows(cluster, range(first_intact_window, 8))

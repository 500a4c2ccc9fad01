"""Rebuilds, backups, restores and drains keep exactly the losses that an operator has accepted."""

import os
import time
from urllib.parse import urlencode

import pytest
from harness.processes import run_trafmat, wait_until
from harness.reference import check_answer, make_headers
from harness.reports import wait_for_report
from harness.segment_files import FEED_LOG, PUBLISHER_LOG, invert_byte, list_segments
from promises.machine import PART_FILE_PREFIX
from system.recovery.test_accepted_losses import FIRST_COUNT, HEADERS, check_first_window_is_lost
from system.recovery.test_backup import (erase_cluster, restore_to_new_cluster, run_backup,
                                         write_closed_segments)
from system.recovery.test_forced_takeover import format_current_time
from system.recovery.test_recover import delete_etcd

ROLLUP_LOG = "4294967293"


def delete_parts(cluster):
    paths = list(cluster.directory.glob(f"node-*/segments/{PART_FILE_PREFIX}*"))
    assert paths
    for path in paths:
        path.unlink()


def accept_loss(cluster, log):
    wait_until(lambda: "have data without" in str(cluster.api.get_status()["warnings"]))
    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", log, "--accept-data-loss")
    wait_until(lambda: cluster.api.get_status()["healthy"])


def delete_segments(cluster, log, write_later_records):
    """Deletes the current segments of the only node's `log`, once it has later ones."""
    cluster.stop()
    paths = list_segments(cluster.nodes[0], log)
    assert paths
    cluster.start()
    write_later_records()
    cluster.stop()
    for path in paths:
        path.unlink(missing_ok=True)
    cluster.start()


def rebuild_etcd(cluster):
    delete_etcd(cluster)
    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()


def test_accepted_loss_of_parts_survives_a_rebuild_and_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT, batch_size=FIRST_COUNT)
    cluster.stop()
    delete_parts(cluster)
    cluster.start()
    backup = tmp_path / "backup"
    assert run_backup(cluster, backup, check=False).returncode == 1
    accept_loss(cluster, 0)

    rebuild_etcd(cluster)

    check_first_window_is_lost(cluster.api)
    run_backup(cluster, backup, "--prune")
    cluster.stop()
    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        check_first_window_is_lost(restored.api)


def wait_for_complete_audit(cluster):
    """Returns once the leader has audited all frames of feed 0 with the listings of all nodes.

    After the restart of a holder, it audits all frames before it repairs the parts of any.
    """
    wait_until(lambda: all(node["state"] == "up" for node in cluster.api.get_status()["nodes"]))
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT, batch_size=FIRST_COUNT)

    def list_part_files(node):
        return list(cluster.directory.glob(f"node-{node}/segments/{PART_FILE_PREFIX}*"))

    leader = cluster.api.get_status()["feeds"][0]["leader"]
    node = next(node["id"] for node in cluster.nodes
                if node["id"] != leader and list_part_files(node["id"]))
    cluster.kill_node(node)
    for path in list_part_files(node):
        path.unlink()
    cluster.restart_node(node)
    wait_until(lambda: list_part_files(node)
               and cluster.api.get_status()["feeds"][0].get("repaired_bytes"))


def test_restore_accepts_no_loss_without_an_operator(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT, batch_size=FIRST_COUNT)
    backup = tmp_path / "backup"
    run_backup(cluster, backup)

    def restore_without_parts(*options):
        erase_cluster(cluster)
        run_trafmat("restore", "--from", backup, "--data-dir", cluster.directory,
                    "--credentials", backup / "credentials.json", *options)
        delete_parts(cluster)
        cluster.start()

    restore_without_parts()
    wait_until(lambda: "have data without" in str(cluster.api.get_status()["warnings"]))
    wait_for_complete_audit(cluster)
    deadline = time.monotonic() + 3  # The leader stores an acceptance 100 ms after the audit.
    while time.monotonic() < deadline:
        status = cluster.api.get_status()
        assert not status["healthy"] and not status["feeds"][0].get("lost_ranges")
        assert status["feeds"][0]["unavailable_segments"]
        time.sleep(0.1)
    restore_without_parts("--accept-data-loss")
    check_first_window_is_lost(cluster.api)


@pytest.mark.parametrize("log", ["publisher", "rollups"])
def test_accepted_loss_of_history_gets_410(start_cluster, log):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=19").status == 200)
    target = "/v1/query?" + urlencode({"level": 19, "at": format_current_time()})
    if log == "rollups":
        # A longer period could be answered by the rollup of its minute, which is stored later.
        steps = wait_for_report(cluster.api, FIRST_COUNT, step="5s")["steps"]
        step = next(step for step in steps if step["valid_packets"])
        target = "/v1/report?" + urlencode({name: step[name] for name in ("from", "to")})

    def write_later_records():
        cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
        wait_until(lambda: cluster.api.query(level=19)["windows"][0]["index"] == 1)
        if log == "rollups":
            wait_for_report(cluster.api, len(HEADERS), **{"from": "-1h"})

    delete_segments(cluster, PUBLISHER_LOG if log == "publisher" else ROLLUP_LOG,
                    write_later_records)
    assert cluster.api.request("GET", target).status == 500

    accept_loss(cluster, log)

    response = cluster.api.request("GET", target)
    assert response.status == 410, response.body


def test_accepted_loss_of_records_costs_no_others(start_cluster, tmp_path):
    cluster = start_cluster("--set", "scrub_interval=1s", node_count=1)
    headers = make_headers(0, 9 << 17, invalid_share=0)
    paths = [max(paths, key=lambda path: path.stat().st_size if path.exists() else 0)
             for paths in write_closed_segments(cluster, headers, 9)]
    cluster.stop()
    paths[0].unlink()
    paths[4].unlink()
    invert_byte(paths[7], 3 * 4096)  # The first of its two records.
    cluster.start()
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("unavailable_segments") == 3)
    accept_loss(cluster, 0)

    def check_windows(api):
        wait_until(lambda: api.get_status()["healthy"])
        assert api.get_status()["feeds"][0]["lost_ranges"][-2:] == [
            {"valid_begin": 4 << 17, "valid_end": 5 << 17},
            {"valid_begin": 7 << 17, "valid_end": (7 << 17) + 2**16}]
        for index in (0, 4, 7):
            assert api.request("GET", f"/v1/export?level=17&index={index}").status == 410
        for index in (2, 8):
            answer = api.query(level=17, index=index, metrics="all")
            check_answer(answer, cluster.key, {0: headers}, all_metrics=True)

    check_windows(cluster.api)
    backup = tmp_path / "backup"
    run_backup(cluster, backup)
    run_backup(cluster, backup, "--prune")
    run_trafmat("restore", "--from", backup, "--verify")
    rebuild_etcd(cluster)  # After the restart, the corrupt file seems whole.
    check_windows(cluster.api)
    cluster.stop()
    with restore_to_new_cluster(cluster, backup, tmp_path / "restored", "--credentials",
                                backup / "credentials.json") as restored:
        check_windows(restored.api)


def test_drain_copies_the_remaining_records_of_an_accepted_loss(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT, batch_size=2**16)
    cluster.stop()
    paths = {node["id"]: list_segments(node, FEED_LOG) for node in cluster.nodes}
    cluster.start()  # Closes the segment.
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    first_name = min(path.name for node_paths in paths.values() for path in node_paths)
    *other_paths, kept_path = sorted(cluster.directory.glob(f"node-*/segments/{first_name}"))
    contents = kept_path.read_bytes()
    os.truncate(kept_path, len(contents) // 2)
    for path in other_paths:
        path.unlink()
    cluster.start()
    accept_loss(cluster, 0)
    node = int(kept_path.parent.parent.name.removeprefix("node-"))

    assert cluster.api.request("PUT", f"/v1/nodes/{node}/drain").status == 200

    wait_until(lambda: cluster.api.get_status()["nodes"][node]["state"] == "drained")
    cluster.kill_node(node)
    check_answer(cluster.api.query(level=17, index=0, metrics="all"), cluster.key, {0: HEADERS},
                 all_metrics=True)
    assert cluster.api.request("GET", "/v1/export?level=17&index=3").status == 410

    # The loss ends if the whole file returns.
    cluster.stop()
    other_paths[0].write_bytes(contents)
    cluster.start()
    wait_until(lambda: (status := cluster.api.get_status())["healthy"]
               and not status["feeds"][0].get("lost_ranges"))
    check_answer(cluster.api.query(level=17, index=3, metrics="all"), cluster.key, {0: HEADERS},
                 all_metrics=True)

"""Inputs whose packets a feed already has."""

import json
import os
import struct
import subprocess
import time

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets
from harness.processes import BINARY, TIMEOUT_SECONDS, wait_until
from system.test_rotated_files import FILE_HEADER, make_record


def make_hdr_records(begin, end):
    return b"".join(struct.pack("<IIB", index, 1, 0) for index in range(begin, end))


def collect_file(cluster, path, content, check=True):
    path.write_bytes(content)
    return run_collect(cluster, path, check=check)


def collect_pipe(cluster, producer_command, *options):
    with subprocess.Popen(producer_command, stdout=subprocess.PIPE) as producer:
        run_collect(cluster, *options, "-", stdin=producer.stdout)


def expire_first_window(cluster):
    """Packets of one link fill the window fast, and varied ones fill the log's segments."""
    varied_command = [BINARY, "generate", "--profile=scan", f"--packets={1 << 23}"]
    for command in (varied_command, ["head", f"--bytes={9 << 28}", "/dev/zero"], varied_command):
        collect_pipe(cluster, command, "--input-format=hdr")
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("retention_floor", 0) >= 2**27)


def count_sent_packets(cluster, *arguments):
    return json.loads(run_collect(cluster, *arguments).stdout)["valid_packets"]


def make_recent_records(count):
    now = int(time.time() * 10**6) - 1_700_000_000 * 10**6
    return [make_record(now + index, index) for index in range(count)]


@pytest.mark.parametrize("has_spool, has_outage", [(True, False), (True, True), (False, True)])
def test_saved_copy_of_a_buffered_pipe_counts_once(start_cluster, tmp_path, has_spool, has_outage):
    cluster = start_cluster(node_count=1)
    if has_outage:
        cluster.kill_node(0)
    options = ["--spool-dir", tmp_path / "spool"] if has_spool else []
    with open_collector(cluster, *options, "-",
                        first_message=b"retrying" if has_outage else b"collecting") as collector:
        records = make_recent_records(150)
        collector.stdin.write(FILE_HEADER + b"".join(records[:100]))
        collector.stdin.close()
        if has_outage:
            cluster.restart_node(0)
        assert collector.wait(TIMEOUT_SECONDS) == 0

    (tmp_path / "saved.pcap").write_bytes(FILE_HEADER + b"".join(records))

    assert count_sent_packets(cluster, tmp_path / "saved.pcap") == 50
    wait_for_seen_packets(cluster, 150)


def test_hdr_file_counts_once_after_retention(start_cluster, tmp_path):
    cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    paths = [tmp_path / f"{number}.hdr" for number in range(21)]
    for number, path in enumerate(paths):  # Every checkpoint has the cursors of up to 16 files.
        path.write_bytes(make_hdr_records(100 * number, 100 * number + 100))
        os.utime(path, (1 + number, 1 + number))
    run_collect(cluster, *paths[:20])
    expire_first_window(cluster)

    def get_refusal():
        """The file is recognized until its segment is deleted."""
        result = run_collect(cluster, paths[0], check=False)
        assert result.returncode != 0 or json.loads(result.stdout)["valid_packets"] == 0
        return result.stderr if result.returncode != 0 else None

    assert "because of retention" in wait_until(get_refusal)
    assert count_sent_packets(cluster, paths[19], paths[20]) == 100
    assert count_sent_packets(cluster, "--replay", paths[0]) == 100
    assert count_sent_packets(cluster, paths[0]) == 0

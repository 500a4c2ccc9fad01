"""Files that change after `collect` has read them: evicted .hdr files, and in-place uploads."""

import json
import struct
import time

from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS
from system.collector_files.test_rotated_files import (  # noqa: F401
    EVICTING_FILE_COUNT, FILE_HEADER, HORIZON_MESSAGE, cluster, directory, make_records,
    wait_for_counts)


def make_header(source):
    return struct.pack("<IIB", source, 1, 0)


def collect_evicting_hdr_files(cluster, directory):  # noqa: F811
    for number in range(EVICTING_FILE_COUNT):
        (directory / f"{number}.hdr").write_bytes(make_header(number + 1))
    assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == (
        EVICTING_FILE_COUNT)


def test_evicted_hdr_file_that_has_grown_is_refused(cluster, directory, tmp_path):  # noqa: F811
    ring_path = tmp_path / "ring.hdr"
    ring_path.write_bytes(make_header(10_000))
    collect_evicting_hdr_files(cluster, directory)
    with open(directory / "0.hdr", "ab") as file:
        file.write(make_header(20_000))

    result = run_collect(cluster, directory / "0.hdr", check=False)
    assert result.returncode == 1 and HORIZON_MESSAGE in result.stderr

    # An old inode that the ledger has can be reused, and a new file is no evicted one.
    run_collect(cluster, "--overlap", "append", ring_path)
    for source, path in enumerate([ring_path, directory / "new.hdr"], 30_000):
        path.write_bytes(make_header(source))
        summary = json.loads(run_collect(cluster, path).stdout)
        assert summary["valid_packets"] == 1
    assert summary["next_sequence"] == EVICTING_FILE_COUNT + 3


def test_command_waits_for_a_file_that_is_overwritten_in_place(cluster, directory):  # noqa: F811
    path = directory / "ring0"
    path.write_bytes(FILE_HEADER + make_records(0, 300))
    run_collect(cluster, directory)

    with open(path, "r+b", buffering=0) as file:
        file.write(FILE_HEADER + make_records(300, 510))
        with open_collector(cluster, directory, first_message=None) as collector:
            for index in range(510, 600):
                file.write(make_records(index, index + 1))
                time.sleep(0.02)
            _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    assert collector.returncode == 0, messages
    wait_for_counts(cluster, 600, 0)
    assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == 0

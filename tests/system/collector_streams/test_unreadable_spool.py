"""A spool on a disk with a bad sector, or on one that has become read-only."""

import os
import subprocess

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import BINARY, TIMEOUT_SECONDS
from harness.reference import make_headers
from harness.segment_files import invert_byte
from harness.streams import (
    HDR_PIPE, crash_before_session, crash_during_session, list_spool_files, wait_for_totals)
from promises.machine import PAGE_SIZE, Machine, build_shim
from system.storage.test_corruption_on_full_disks import UNSHARE_COMMAND

PART_HEADER_COUNT = 6000


@pytest.fixture(params=["*.records", "*.group"])
def spooled_file(request, start_cluster, tmp_path):
    """Returns a cluster, and the second of a spool's files. The others have three parts."""
    cluster = start_cluster(node_count=1)
    spool = tmp_path / "spool"
    parts = [make_headers(seed, PART_HEADER_COUNT, invalid_share=0).tobytes() for seed in range(4)]
    if request.param == "*.group":
        crash_during_session(cluster, spool, parts[0], parts[1:], HDR_PIPE[0])
    else:
        crash_before_session(cluster, spool, parts, HDR_PIPE[0])
    path = sorted(spool.glob(request.param))[1]
    assert path.stat().st_size > 2 * PAGE_SIZE
    return cluster, path


def check_other_parts_are_delivered(cluster):
    # The crash is the second loss.
    assert wait_for_totals(cluster, 3 * PART_HEADER_COUNT) == [3 * PART_HEADER_COUNT, 0, 2]


def test_file_with_a_bad_sector_is_a_loss(spooled_file, tmp_path):
    cluster, path = spooled_file
    machine = Machine(path.parent, tmp_path / "shim", build_shim(tmp_path))
    machine.set_bad_pages([(path, PAGE_SIZE)])

    # The first run ends at the error, which might pass.
    for is_last_run in (False, True):
        run_collect(cluster, "--spool-dir", path.parent, *HDR_PIPE, input="", check=is_last_run,
                    env=os.environ | machine.environment)

    assert machine.control.failed_read_count > 0
    check_other_parts_are_delivered(cluster)
    assert list_spool_files(path.parent) == []


def test_file_is_delivered_once_its_read_error_has_passed(spooled_file, tmp_path):
    cluster, path = spooled_file
    machine = Machine(path.parent, tmp_path / "shim", build_shim(tmp_path))
    machine.set_bad_pages([(path, PAGE_SIZE)])
    run_collect(cluster, "--spool-dir", path.parent, *HDR_PIPE, input="", check=False,
                env=os.environ | machine.environment)

    run_collect(cluster, "--spool-dir", path.parent, *HDR_PIPE, input="")

    assert machine.control.failed_read_count > 0
    assert wait_for_totals(cluster, 3 * PART_HEADER_COUNT) == [4 * PART_HEADER_COUNT, 0, 1]


def test_successful_read_clears_an_earlier_read_error(spooled_file, tmp_path):
    cluster, path = spooled_file
    machine = Machine(path.parent, tmp_path / "shim", build_shim(tmp_path))
    machine.set_bad_pages([(path, PAGE_SIZE)])
    options = ["--spool-dir", path.parent, *HDR_PIPE]
    run_collect(cluster, *options, input="", check=False, env=os.environ | machine.environment)
    cluster.kill_node(0)
    with open_collector(cluster, *options, first_message=b"retrying"):
        pass  # It has read the whole file.
    cluster.restart_node(0)
    run_collect(cluster, *options, input="", check=False, env=os.environ | machine.environment)

    run_collect(cluster, *options, input="")

    assert wait_for_totals(cluster, 3 * PART_HEADER_COUNT)[0] == 4 * PART_HEADER_COUNT


def test_read_error_on_a_read_only_disk_discards_nothing(spooled_file, tmp_path):
    if subprocess.run([*UNSHARE_COMMAND, "true"]).returncode != 0:
        pytest.skip("needs user and mount namespaces")
    cluster, path = spooled_file
    machine = Machine(path.parent, tmp_path / "shim", build_shim(tmp_path))
    machine.set_bad_pages([(path, PAGE_SIZE)])
    result = subprocess.run(
        [*UNSHARE_COMMAND, "sh", "-ec", 'mount --bind -o ro "$0" "$0"; exec env "$@"', path.parent,
         *(f"{name}={value}" for name, value in machine.environment.items()), BINARY, "collect",
         "--cluster", cluster.cluster_file, "--feed=0", "--spool-dir", path.parent, *HDR_PIPE],
        input="", capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    run_collect(cluster, "--spool-dir", path.parent, *HDR_PIPE, input="")

    assert wait_for_totals(cluster, 3 * PART_HEADER_COUNT) == [4 * PART_HEADER_COUNT, 0, 1]
    assert "make the spool writable" in result.stderr


def test_corrupt_file_on_a_read_only_disk_is_a_loss(spooled_file):
    if subprocess.run([*UNSHARE_COMMAND, "true"]).returncode != 0:
        pytest.skip("needs user and mount namespaces")
    cluster, path = spooled_file
    invert_byte(path, PAGE_SIZE)
    script = 'mount --bind -o ro "$0" "$0"; exec "$@"'

    for _ in range(2):
        result = subprocess.run(
            [*UNSHARE_COMMAND, "sh", "-ec", script, path.parent, BINARY, "collect", "--cluster",
             cluster.cluster_file, "--feed=0", "--spool-dir", path.parent, *HDR_PIPE],
            input="", capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

        assert result.returncode == 0, result.stderr
        check_other_parts_are_delivered(cluster)

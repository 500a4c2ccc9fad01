"""A spool file on ext4 whose inode fails its checksum during one start."""

import os
import re
import subprocess

import pytest
from harness.collection import run_collect
from harness.reference import make_headers
from harness.streams import HDR_PIPE, crash_during_session, wait_for_totals
from known_issues.expected_failures import RUNS_SLOW_TESTS

BLOCK_SIZE = 4096
INODE_CHECKSUM_OFFSET = 0x7C


def run_command(*arguments):
    return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout


@pytest.mark.skipif(not RUNS_SLOW_TESTS or os.geteuid() != 0,
                    reason="needs TRAFMAT_SLOW_TESTS=1, root and a loop device")
def test_file_survives_one_read_error_of_its_inode(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    image, mount_point = tmp_path / "spool.img", tmp_path / "disk"
    spool = mount_point / "spool"
    mount_point.mkdir()
    run_command("mkfs.ext4", "-q", "-b", str(BLOCK_SIZE), image, "8192")
    run_command("mount", "-o", "loop", image, mount_point)
    try:
        parts = [make_headers(seed, 6000, invalid_share=0).tobytes() for seed in range(4)]
        crash_during_session(cluster, spool, parts[0], parts[1:], HDR_PIPE[0])
        inode = sorted(spool.glob("*.group"))[1].stat().st_ino

        for is_readable in (False, True):
            run_command("umount", mount_point)
            block, offset = re.search(r"block (\d+), offset (\w+)", run_command(
                "debugfs", "-R", f"imap <{inode}>", image)).groups()
            content = bytearray(image.read_bytes())
            content[int(block) * BLOCK_SIZE + int(offset, 16) + INODE_CHECKSUM_OFFSET] ^= 1
            image.write_bytes(content)
            run_command("mount", "-o", "loop", image, mount_point)
            run_collect(cluster, "--spool-dir", spool, *HDR_PIPE, input="", check=is_readable)

        assert wait_for_totals(cluster, 18_000)[0] == 24_000
    finally:
        subprocess.run(["umount", "--lazy", mount_point])

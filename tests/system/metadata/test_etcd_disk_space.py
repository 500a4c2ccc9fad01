"""A full node leaves an etcd member on its file system the space for a defragmentation."""

import base64
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy
import pytest
from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from harness.reference import make_headers
from system.storage.test_corruption_on_full_disks import UNSHARE_COMMAND
from system.metadata.test_etcd_loss import FIRST_COUNT, Site

# etcd's write-ahead log takes 128 MB or 192 MB of it.
DISK_SIZE = "384m"
VALUE_COUNT = 32
VALUE_BYTES = 1_000_000


def grow_database(site):
    """The database becomes larger than disk_reserve."""
    for index in range(VALUE_COUNT):
        value = base64.b64encode(os.urandom(VALUE_BYTES))[:VALUE_BYTES].decode()
        result = site.run_etcdctl("put", f"/other/{index}", input=value)
        assert result.returncode == 0, result.stderr


def fill_disk(site):
    headers = make_headers(0, 2**20, invalid_share=0)
    api = site.connect_as("feed-0")
    sequence = FIRST_COUNT
    while True:
        headers["source"] = numpy.random.default_rng(sequence).integers(2**32, size=len(headers))
        response = api.request_once(
            "POST", f"/v1/feeds/0/batches?first_sequence={sequence}", headers.tobytes())
        if response.status == 200:
            sequence += len(headers)
        elif site.get_status()["nodes"][0]["disk_full"]:
            return


def defragment_on_a_full_disk(directory):
    site = Site(directory)
    site.data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", site.data],
                   check=True)
    try:
        site.write_files(1, "--set", "memory_limit=512MiB", "--set", "disk_reserve=8MiB")
        site.start_processes("etcd-0", "node-0")
        site.send_headers(end=FIRST_COUNT)
        grow_database(site)
        fill_disk(site)

        site.stop_processes("etcd-0")
        result = site.run_etcdctl("defrag", "--data-dir", site.data / "etcd-0")
        assert result.returncode == 0, result.stderr
        database_bytes = (site.data / "etcd-0/member/snap/db").stat().st_size
        assert shutil.disk_usage(site.data).free > database_bytes > VALUE_COUNT * VALUE_BYTES
        site.start_processes("etcd-0")
        wait_until(lambda: site.run_etcdctl("put", "/other/last", "1").returncode == 0)
    finally:
        site.stop_processes()


def test_etcd_can_be_defragmented_once_its_node_is_full(tmp_path):
    if subprocess.run([*UNSHARE_COMMAND, "mount", "-t", "tmpfs", "tmpfs", "/tmp"]).returncode != 0:
        pytest.skip("needs user and mount namespaces")
    subprocess.run([*UNSHARE_COMMAND, sys.executable, __file__, tmp_path], check=True,
                   env=os.environ | {"PYTHONPATH": str(SOURCE_DIRECTORY / "tests")},
                   timeout=2 * TIMEOUT_SECONDS)


if __name__ == "__main__":
    defragment_on_a_full_disk(Path(sys.argv[1]))

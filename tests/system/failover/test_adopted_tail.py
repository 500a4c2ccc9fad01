"""A batch that is first acknowledged after a takeover has a full write quorum of copies."""

import subprocess
import sys

import pytest
from harness.processes import SOURCE_DIRECTORY

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc",
           "--kill-child"]


def test_adopted_tail_of_seven_nodes_survives_two_empty_disks(tmp_path):
    if subprocess.run([*UNSHARE, "true"], check=False).returncode != 0:
        pytest.skip("needs user namespaces")
    subprocess.run(["env", f"PYTHONPATH={SOURCE_DIRECTORY / 'tests'}", *UNSHARE, sys.executable,
                    "-m", "system.failover.adopted_tail", tmp_path], check=True, timeout=300)

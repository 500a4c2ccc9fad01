"""Runs a scenario on a LocalCluster, in private network, mount and PID namespaces."""

import importlib
import json
import subprocess
import sys
from pathlib import Path

import pytest
from harness.api import Api
from harness.processes import SOURCE_DIRECTORY, wait_until
from promises.connection import Site
from promises.history import HistoryWriter
from promises.local_cluster import LocalCluster
from system.failover.test_adopted_tail import UNSHARE


def run_scenario(function, directory):
    """Returns function(directory), which must be convertible to JSON."""
    if subprocess.run([*UNSHARE, "true"], check=False).returncode != 0:
        pytest.skip("needs user namespaces")
    module = Path(function.__code__.co_filename).stem
    subprocess.run(["env", f"PYTHONPATH={SOURCE_DIRECTORY / 'tests'}", *UNSHARE, sys.executable,
                    "-m", __name__, f"known_issues.{module}", function.__name__, directory],
                   check=True, timeout=1200)
    return json.loads((directory / "result.json").read_text())


def start_local_cluster(directory, node_count, settings):
    """Returns the healthy cluster, and a function that returns the Api of a credential and node."""
    cluster = LocalCluster(directory, HistoryWriter(directory / "history.jsonl"), node_count,
                           settings)
    cluster.start_servers()
    site = Site(directory / "site")

    def connect_as(credential, node):
        return Api([site.addresses[node]], site.read_token(credential), site.tls_context)

    wait_until(lambda: connect_as("operator", 0).get_status()["healthy"])
    return cluster, connect_as


if __name__ == "__main__":
    module_name, function_name, output_directory = sys.argv[1:]
    result = getattr(importlib.import_module(module_name), function_name)(Path(output_directory))
    Path(output_directory, "result.json").write_text(json.dumps(result))

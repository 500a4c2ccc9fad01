"""Runs the scripts for several machines on one, with TLS."""

import os
import shutil
import subprocess
import sys

from harness.processes import BASE_PORT, BINARY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_trafmat


def run_script(name, *arguments):
    environment = os.environ | {"PATH": f"{os.path.dirname(BINARY)}:{os.environ['PATH']}"}
    return subprocess.run(
        [sys.executable, SOURCE_DIRECTORY / "bench" / name, *arguments], env=environment,
        check=True, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_SECONDS).stdout


def test_records_of_a_host_give_exact_answers_and_a_diagnosis(tmp_path):
    site, results, host = tmp_path / "site", tmp_path / "results", "127.0.0.1"
    run_trafmat("init", "--output-dir", site, "--hosts", ",".join([host] * 3), "--etcd-hosts", host,
                "--listen-address", host, "--base-port", BASE_PORT, "--feeds", 3,
                "--analysts", "analyst1,analyst2", "--data-dir", tmp_path / "data",
                "--set", "memory_limit=1GiB", "--set", "preallocated_memory=64MiB")
    run_script("multi_host.py", "--host", host, "--analyst-host", host, "--site", site,
               "--output-dir", results, "--", "--rate", "300k", "--duration", "2s")
    run_trafmat("bench-report", "--key-file", site / "collector/key", "--correctness-only",
                "--json", results / "report.json", *results.glob("*.record"))

    diagnosis = run_script("diagnose_run.py", results / "report.json", *results.glob("host-*.json"))
    assert diagnosis.splitlines()[1].split()[:3] == [host, "4096", "3"]
    shutil.rmtree(tmp_path)

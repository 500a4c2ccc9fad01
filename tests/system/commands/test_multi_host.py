"""Runs the scripts for several machines on one, with TLS."""

import json
import os
import shutil
import subprocess
import sys

from harness.processes import BASE_PORT, BINARY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_trafmat


def start_script(name, *arguments):
    environment = os.environ | {"PATH": f"{os.path.dirname(BINARY)}:{os.environ['PATH']}"}
    return subprocess.Popen([sys.executable, SOURCE_DIRECTORY / "bench" / name, *arguments],
                            env=environment, stdout=subprocess.PIPE, text=True)


def read_output(process):
    return process.communicate(timeout=TIMEOUT_SECONDS)[0]


def test_records_of_several_hosts_give_exact_answers_and_a_diagnosis(tmp_path):
    site, results, host = tmp_path / "site", tmp_path / "analysts", "127.0.0.1"
    run_trafmat("init", "--output-dir", site, "--hosts", ",".join([host] * 3), "--etcd-hosts", host,
                "--listen-address", host, "--base-port", BASE_PORT, "--feeds", 3,
                "--analysts", "analyst1,analyst2", "--data-dir", tmp_path / "data",
                "--set", "memory_limit=1GiB", "--set", "preallocated_memory=64MiB")
    processes = [
        start_script("multi_host.py", "--host", name, "--site", site, "--analyst-host", "analysts",
                     "--collector-hosts", "collector,analysts", "--output-dir", tmp_path / name,
                     "--fault", "0.5:kill:1,1:start", "--", "--rate", "300k", "--duration", "2s")
        for name in [host, "collector", "analysts"]]
    *_, summary = map(read_output, processes)

    assert [process.returncode for process in processes[:2]] == [0, 0]
    report = json.loads((results / "report.json").read_text())
    assert report["oracle"]["checked_answers"] == 5
    assert not [row for row in report["violations"] if row["kind"] == "correctness"]
    assert [row["fault"] for row in report["faults"]] == ["none", "kill 1", "start 1"]
    assert "not completed" not in summary
    assert (results / f"checks-{host}.record").exists()
    assert [host, "4096", "3"] in [line.split()[:3] for line in summary.splitlines()]
    series = read_output(start_script("diagnose_run.py", results, "--series", "^node_tiles$"))
    assert series.split()[:3] == ["node_tiles", "sum:", "4096"]
    shutil.rmtree(tmp_path)

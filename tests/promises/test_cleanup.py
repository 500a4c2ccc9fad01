"""A run that ends with a timeout leaves no collector that writes to a temporary directory."""

import tempfile
from argparse import Namespace
from pathlib import Path

import pytest
from harness.processes import BASE_PORT, run_trafmat, wait_until
from promises.__main__ import record_existing_cluster
from promises.workload import RecoveryTimeout, Workload


def test_timeout_stops_collectors_and_deletes_their_spools(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    site, temporary_directory = tmp_path / "site", tmp_path / "temporary"
    run_trafmat("init", "--output-dir", site, "--hosts=127.0.0.1", "--feeds=4",
                "--base-port", BASE_PORT)
    temporary_directory.mkdir()

    def spool_until_timeout(workload: Workload) -> None:
        for collector in workload.collectors:
            collector.start_collectors()
        wait_until(lambda: any(temporary_directory.glob("*/*.records")))
        raise RecoveryTimeout("no node runs")

    monkeypatch.setattr(tempfile, "tempdir", str(temporary_directory))
    monkeypatch.setattr(Workload, "start_clients", spool_until_timeout)

    record_existing_cluster(Namespace(
        output_directory=tmp_path, site=site, seed=1, rate=100_000, stdin_rate=None, scans=False,
        port_attacks=False, stdin_format="hdr", clock_error=1, recovery_timeout=1,
        has_retention=False))

    assert list(temporary_directory.iterdir()) == []

"""The status and the traffic gauges after a step of the wall clock."""

import re
from pathlib import Path

import pytest
from harness.api import Api
from harness.processes import wait_until
from harness.reference import make_headers
from promises.machine import Machine, build_shim


@pytest.fixture
def machine(tmp_path, monkeypatch):
    # No data file is on /proc, so the shim changes only the clock.
    machine = Machine(Path("/proc"), tmp_path / "shim", build_shim(tmp_path))
    for name, value in machine.environment.items():
        monkeypatch.setenv(name, str(value))
    return machine


def test_feed_becomes_silent_after_a_clock_correction(machine, start_cluster):
    api = start_cluster(node_count=1).api
    machine.control.clock_offset_seconds = 3600
    api.send_headers(0, make_headers(0, 10))
    machine.control.clock_offset_seconds = 0

    def is_silent():
        feed = api.get_status()["feeds"][0]
        return feed["state"] == "silent" and 5 < feed["idle_seconds"] < 3600

    wait_until(is_silent)


def read_packet_gauge(node):
    text = Api([node["http_address"]]).request("GET", "/metrics").body.decode()
    return re.findall(r"^trafmat_traffic_valid_packets (.*)", text, re.MULTILINE)


@pytest.mark.parametrize("step_seconds", [90, -90])
def test_gauges_keep_a_peak_after_a_clock_step(machine, start_cluster, step_seconds):
    cluster = start_cluster()
    cluster.api.send_headers(0, make_headers(0, 1000, invalid_share=0))
    wait_until(lambda: read_packet_gauge(cluster.nodes[0]) == ["1000"])

    machine.control.clock_offset_seconds = step_seconds

    for node in cluster.nodes:  # Only the first was scraped before the step.
        assert wait_until(lambda: read_packet_gauge(node)) == ["1000"]
    publisher = cluster.api.get_status()["publisher"]["leader"]
    cluster.kill_node(publisher)
    assert wait_until(lambda: read_packet_gauge(cluster.nodes[publisher - 1])) == ["1000"]

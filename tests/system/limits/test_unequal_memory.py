"""A node of the smallest memory_limit stays within it beside a node with far more memory."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness.api import Api
from harness.collection import open_collector
from harness.processes import is_sanitizer_build, wait_until
from harness.volume import make_records
from known_issues.expected_failures import RUNS_SLOW_TESTS

SMALL_LIMIT_MIB = 192


@pytest.fixture
def cluster(start_cluster):
    """Node 0 is the small one."""
    cluster = start_cluster("--memory-limit", "8GiB", node_count=2, feed_count=2)
    cluster.kill_node(0)
    config_path = Path(cluster.nodes[0]["config_path"])
    config = config_path.read_text()
    config_path.write_text(
        re.sub(r"memory_limit = .*", f'memory_limit = "{SMALL_LIMIT_MIB}MiB"', config))
    cluster.restart_node(0)
    wait_until(lambda: (status := cluster.api.get_status())["healthy"]
               and status["nodes"][0].get("tiles", 0) > 0)
    return cluster


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
def test_ingest_of_flows_with_random_ports_fits_the_small_node(cluster):
    def collect_flows(feed):
        generator = np.random.default_rng(feed)
        records = make_records(0, 2**22, invalid_share=0)
        with open_collector(cluster, "--replay", "--input-format", "hdrx", "-", feed=str(feed),
                            first_message=None) as collector:
            for _ in range(9):
                records["source"], records["destination"] = generator.integers(
                    0, 2**32, (2, len(records)))
                records["source_port"], records["destination_port"] = generator.integers(
                    0, 2**15, (2, len(records)))
                collector.stdin.write(records.tobytes())
            collector.stdin.close()
            assert collector.wait() == 0

    with ThreadPoolExecutor() as executor:
        list(executor.map(collect_flows, range(2)))
    assert cluster.api.query(level=25, index=0)["valid_packets"] == 2**26

    peak_bytes = cluster.api.get_status()["nodes"][0]["peak_resident_bytes"]
    assert peak_bytes <= SMALL_LIMIT_MIB << 20 or is_sanitizer_build()


def test_large_node_refuses_a_label_table_that_a_small_node_cannot_load(cluster):
    rows = "".join(f"{index >> 16}.{index >> 8 & 255}.{index & 255}.0/24,a\n"
                   for index in range(1 << 16, 3_000_000))

    response = Api([cluster.nodes[1]["http_address"]]).request("PUT", "/v1/labels/networks", rows)

    assert response.status == 413
    assert "smallest node" in response.json["message"]

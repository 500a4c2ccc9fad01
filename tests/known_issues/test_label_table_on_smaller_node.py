"""A label table that was set before the cluster had a small node."""

import re
from pathlib import Path

import pytest
from harness.api import Api
from harness.processes import wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_slow_failure

SMALL_LIMIT_MIB = 192
ROW_COUNT = 3_800_000
LONG_LABEL_COUNT = 250_000
QUERY_TARGET = "/v1/query?level=22&index=0&group=networks"


@pytest.fixture
def endpoints(start_cluster):
    """Returns the addresses of the small and the large node, and a token for label queries."""
    cluster = start_cluster("--memory-limit", "2GiB", node_count=2, feed_count=1)
    rows = "".join(f"{1 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24,"
                   f"{f'{index:0200}' if index < LONG_LABEL_COUNT else index % 1000}\n"
                   for index in range(ROW_COUNT))
    assert cluster.api.request("PUT", "/v1/labels/networks", rows).status == 200
    cluster.api.send_headers(0, make_headers(0, 1 << 22, invalid_share=0))
    cluster.kill_node(0)
    config_path = Path(cluster.nodes[0]["config_path"])
    config_path.write_text(re.sub(r"memory_limit = .*", f'memory_limit = "{SMALL_LIMIT_MIB}MiB"',
                                  config_path.read_text()))
    cluster.restart_node(0)
    wait_until(lambda: (status := cluster.api.get_status())["healthy"]
               and status["nodes"][0].get("tiles", 0) > 0)
    return *(node["http_address"] for node in cluster.nodes), cluster.read_token("reveal")


@expect_slow_failure("only an upload compares a table with the lowest budget")
def test_earlier_label_table_stays_within_the_limit_of_a_smaller_node(endpoints):
    small_address, large_address, token = endpoints

    statuses = [Api([address], token).request_once("GET", QUERY_TARGET).status
                for address in (large_address, small_address)]

    peak_mib = Api([small_address]).get_json("/v1/node")["peak_resident_bytes"] >> 20
    check_promise(peak_mib <= SMALL_LIMIT_MIB, f"statuses={statuses} peak_mib={peak_mib}")


@expect_slow_failure("the table and the query's reservation never fit the budget together")
def test_smaller_node_answers_or_refuses_an_earlier_label_table_permanently(endpoints):
    small_address, _, token = endpoints

    statuses = [Api([small_address], token).request_once("GET", QUERY_TARGET).status
                for _ in range(3)]

    check_promise(statuses[-1] in (200, 413), f"statuses={statuses} on an idle cluster")

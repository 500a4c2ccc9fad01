"""Label tables near or far above the budget of a smaller node."""

import pytest
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.limits.test_label_table_on_smaller_node import (
    QUERY_TARGET, SMALL_LIMIT_MIB, set_table_and_shrink_node)


@expect_slow_failure("the table and the query's reservation never fit the budget together")
def test_smaller_node_answers_or_refuses_an_earlier_label_table_permanently(start_cluster):
    small_node, _ = set_table_and_shrink_node(start_cluster, 260_000)

    statuses = [small_node.request_once("GET", QUERY_TARGET).status for _ in range(3)]

    check_promise(statuses[-1] in (200, 413), f"statuses={statuses} on an idle cluster")


@expect_slow_failure("the record is read without a reservation, before its size is known")
@pytest.mark.parametrize("shape", [(3_800_000, 1, 200), (3_400_000, 2, 255)])
def test_refusal_of_the_largest_table_stays_within_the_limit(start_cluster, shape):
    small_node, _ = set_table_and_shrink_node(start_cluster, *shape)

    for _ in range(10):
        assert small_node.request("GET", QUERY_TARGET).status == 413

    peak_mib = small_node.get_json("/v1/node")["peak_resident_bytes"] >> 20
    check_promise(peak_mib <= SMALL_LIMIT_MIB, f"{peak_mib=}")

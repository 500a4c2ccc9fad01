"""A label table that a smaller node can load, but that leaves no memory for a query."""

from known_issues.expected_failures import check_promise, expect_slow_failure
from system.limits.test_label_table_on_smaller_node import QUERY_TARGET, set_table_and_shrink_node


@expect_slow_failure("the table and the query's reservation never fit the budget together")
def test_smaller_node_answers_or_refuses_an_earlier_label_table_permanently(start_cluster):
    small_node, _ = set_table_and_shrink_node(start_cluster, 260_000)

    statuses = [small_node.request_once("GET", QUERY_TARGET).status for _ in range(3)]

    check_promise(statuses[-1] in (200, 413), f"statuses={statuses} on an idle cluster")

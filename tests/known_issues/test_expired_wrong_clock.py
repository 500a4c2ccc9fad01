"""Retention deletes the frames of a clock that was ahead for a long time."""

from known_issues.expected_failures import check_promise, expect_failure
from system.queries.test_clock_corrections import expire_batches_of_a_wrong_clock, request_range
from system.queries.test_clock_steps import machine  # noqa: F401


@expect_failure("only the time of the last frame before the step outlasts retention")
def test_range_of_a_clock_that_was_ahead_for_hours_expires(machine, start_cluster):  # noqa: F811
    api, time_ranges = expire_batches_of_a_wrong_clock(machine, start_cluster, 7200)

    response = request_range(api, time_ranges[0])

    check_promise(response.status == 410, response.body)

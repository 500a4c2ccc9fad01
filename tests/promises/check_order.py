"""Checks which cut each selector resolved to, given what had happened before the request."""

import math

from promises.model import RunningMaximum, Violation
from promises.traffic import FEED_COUNT

MAX_LAG_SECONDS = {"now": 5, "latest": 5, "open": 10}


def find_regressions(intervals):
    """Yields (query, valid_ends) for each (begin, end, query) that is behind an earlier one."""
    maxima = [
        RunningMaximum((end, query.get_valid_end(feed)) for _, end, query in intervals)
        for feed in range(FEED_COUNT)]
    for begin, _, query in intervals:
        valid_ends = [maximum.get_before(begin) for maximum in maxima]
        if query.is_behind(valid_ends):
            yield query, valid_ends


def select_intervals(queries, *selectors):
    return [(query.begin, query.end, query) for query in queries if query.selector in selectors]


def check_monotonicity(queries):
    for selectors in [("now", "latest"), ("open",)]:
        for query, valid_ends in find_regressions(select_intervals(queries, *selectors)):
            yield Violation("monotonic_prefixes", f"answers had reached {valid_ends}", query.event)


def check_past_times(queries, clock_error):
    """at=T must be ordered by T, and like an at=now request that ran during T +- clock_error."""
    timed = [query for query in queries if query.selector == "time"]
    live = select_intervals(queries, "now", "latest")
    reported = {query for query, _ in find_regressions(live)}
    for intervals in [
        [(math.nextafter(query.time, math.inf), query.time, query) for query in timed],
        [(query.time - clock_error, query.time + clock_error, query) for query in timed] + live,
    ]:
        for query, valid_ends in find_regressions(intervals):
            if query not in reported:
                reported.add(query)
                yield Violation("past_times", f"an earlier time had {valid_ends}", query.event)


def check_freshness(queries, model):
    for query in queries:
        if query.selector == "time":
            continue
        lag = MAX_LAG_SECONDS.get(query.selector, 0)
        valid_counts = [
            model.count_committed_valid(feed, query.begin - lag) for feed in range(FEED_COUNT)]
        if query.is_behind(valid_counts):
            yield Violation(
                "freshness" if lag else "durability",
                f"{valid_counts} valid packets were committed {lag} s earlier", query.event)


def check_order(queries, model, clock_error):
    resolved = [query for query in queries if query.status in (200, 404)]
    yield from check_monotonicity(resolved)
    yield from check_past_times(resolved, clock_error)
    yield from check_freshness(resolved, model)

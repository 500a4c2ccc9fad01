"""Checks which cut each selector resolved to, given what had happened before the request."""

import json
import math

from promises.history import select_events
from promises.model import RunningMaximum, Violation
from promises.query import MAX_LAG_SECONDS


def find_regressions(intervals, feeds):
    """Yields (query, valid_ends) for each (begin, end, query) that is behind an earlier one."""
    maxima = [
        RunningMaximum((end, query.get_valid_end(feed)) for _, end, query in intervals)
        for feed in feeds]
    for begin, _, query in intervals:
        valid_ends = [maximum.get_before(begin) for maximum in maxima]
        if query.is_behind(valid_ends):
            yield query, valid_ends


def select_intervals(queries, *selectors):
    return [(query.begin, query.end, query) for query in queries if query.selector in selectors]


def check_monotonicity(queries, model):
    """Each selector applies to prefixes that include all earlier answers to both of them.

    index=latest takes the slowest feed's index, so it may precede an earlier at=now.
    """
    intervals = select_intervals(queries, "now", "latest")
    for query, valid_ends in find_regressions(intervals, model.feeds):
        yield Violation("monotonic_prefixes", f"answers had reached {valid_ends}", query.event)


def list_answered_prefixes(events, queries):
    """Yields (arrival time, feed, valid_end) for the cuts, time ranges and window listings."""
    for event in [query.event for query in queries] + select_events(events, "range"):
        if event["status"] == 200:
            for window in json.loads(event["body"]).get("windows", []):
                yield event["end"], window["feed"], window["valid_end"]
    for event in select_events(events, "query", endpoint="windows", status=200):
        for entry in json.loads(event["body"])["feeds"]:
            yield event["end"], entry["feed"], entry["index_end"] << event["parameters"]["level"]


def check_open_prefixes(events, queries, model):
    """index=open must include every earlier answer, whatever its selector."""
    prefixes = list(list_answered_prefixes(events, queries))
    maxima = [
        RunningMaximum((time, end) for time, prefix_feed, end in prefixes if prefix_feed == feed)
        for feed in model.feeds]
    for begin, _, query in select_intervals(queries, "open"):
        valid_ends = [maximum.get_before(begin) for maximum in maxima]
        if query.is_behind(valid_ends):
            yield Violation("monotonic_prefixes", f"answers had reached {valid_ends}", query.event)


def check_latest_of_all_feeds(queries):
    """An added feed may stop index=latest, but must not move it back to that feed's position."""
    latest = [
        query for query in queries
        if query.selector == "latest" and "feeds" not in query.parameters]
    maximum = RunningMaximum((query.end, query.get_valid_end(0)) for query in latest)
    for query in latest:
        valid_end = maximum.get_before(query.begin)
        if query.get_valid_end(0) >> query.level < valid_end >> query.level:
            yield Violation("monotonic_prefixes", f"answers had reached {valid_end}", query.event)


def check_past_times(queries, model):
    """at=T must be ordered by T, and like an at=now request that ran during T +- clock_error."""
    timed = [query for query in queries if query.selector == "time"]
    live = select_intervals(queries, "now", "latest")
    reported = {query for query, _ in find_regressions(live, model.feeds)}
    for intervals in [
        [(math.nextafter(query.time, math.inf), query.time, query) for query in timed],
        [(query.time - query.clock_error, query.time + query.clock_error, query)
         for query in timed] + live,
    ]:
        for query, valid_ends in find_regressions(intervals, model.feeds):
            if query not in reported:
                reported.add(query)
                yield Violation("past_times", f"an earlier time had {valid_ends}", query.event)


def check_freshness(queries, model):
    for query in queries:
        if query.selector == "time":
            continue
        lag = MAX_LAG_SECONDS.get(query.selector, 0)
        valid_counts = [
            model.count_committed_valid(feed, query.begin - lag) for feed in model.feeds]
        if query.is_behind(valid_counts):
            yield Violation(
                "freshness" if lag else "durability",
                f"{valid_counts} valid packets were committed {lag} s earlier", query.event)


def check_order(events, queries, model):
    resolved = [query for query in queries if query.status in (200, 404)]
    yield from check_monotonicity(resolved, model)
    yield from check_open_prefixes(events, resolved, model)
    yield from check_latest_of_all_feeds(resolved)
    yield from check_past_times(resolved, model)
    yield from check_freshness(resolved, model)

"""Checks each answer with status 200 against the oracle and against earlier answers."""

import json

from promises.model import Violation


def check_selection(query):
    """The cut must have the selected feeds and windows."""
    listed = [window["feed"] for window in query.answer["windows"]]
    if query.selector in ("now", "time"):
        listed += query.answer["missing_feeds"]
    if sorted(listed) != query.feeds:
        yield Violation("complete_answers", f"feeds={listed}, expected {query.feeds}", query.event)
    indexes = {feed: window["index"] for feed, window in query.windows.items()}
    if (query.answer["state"] != ("open" if query.selector == "open" else "sealed")
            or query.answer["level"] != query.level
            or (query.selector == "index" and not indexes.items() <= query.indexes.items())
            or (query.selector == "latest" and len(set(indexes.values())) != 1)):
        yield Violation("window_bounds", "the cut does not match the selector", query.event)


def has_correct_bounds(query, window, content):
    size = 1 << query.level
    begin, end = window["valid_begin"], window["valid_end"]
    if (begin != window["index"] * size or not begin <= end <= begin + size
            or content.count_valid_before(window["sequence_end"]) != end
            or window["sequence_begin"] != content.find_sequence_end(begin)):
        return False
    if query.selector == "open":
        return end < begin + size
    return end == begin + size and window["sequence_end"] == content.find_sequence_end(end)


def check_content(query, oracle):
    for feed, window in query.windows.items():
        if window["sequence_end"] > oracle.contents[feed].length:
            return  # Reported by check_final_positions, or the run is incomplete.
        if not has_correct_bounds(query, window, oracle.contents[feed]):
            yield Violation("window_bounds", f"wrong ranges in {window}", query.event)
            return
    cut = tuple(
        (feed, window["sequence_begin"], window["sequence_end"])
        for feed, window in query.windows.items())
    for name, expected in oracle.compute_metrics(cut, query.top).items():
        is_required = query.has_all_metrics or name not in ("unique_sources", "unique_destinations")
        if (is_required or name in query.answer) and query.answer.get(name) != expected:
            yield Violation(
                "exact_answers", f"{name}={query.answer.get(name)}, expected {expected}",
                query.event)
            return


def list_immutable_values(query):
    """Yields (key, value) pairs. All answers must agree on the value of a key."""
    parameters = json.dumps(query.event["parameters"], sort_keys=True)
    if query.selector == "index" and query.status == 200:
        yield parameters, query.event["body"]
    if query.selector == "time" and query.status in (200, 404):
        yield parameters, query.windows
    if query.selector != "open":
        for feed, window in query.windows.items():
            yield f"feed={feed} level={query.level} index={window['index']}", window


def check_answers(queries, oracle):
    first_values = {}
    for query in queries:
        if query.status == 200:
            yield from check_selection(query)
            yield from check_content(query, oracle)
        for key, value in list_immutable_values(query):
            first_value, line = first_values.setdefault(key, (value, query.event["line"]))
            if value != first_value:
                yield Violation("immutable_answers", f"{key} differs from line {line}", query.event)

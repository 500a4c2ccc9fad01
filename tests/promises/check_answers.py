"""Checks each answer with status 200 against the oracle and against earlier answers."""

import json

from promises.history import select_events
from promises.model import Violation
from promises.oracle import sort_label_pairs


def check_selection(query):
    """The cut must have the selected feeds and windows."""
    listed = [window["feed"] for window in query.answer["windows"]]
    if query.selector in ("now", "time"):
        listed += query.answer.get("missing_feeds", [])
    expected = [feed for feed in query.possible_feeds if feed in query.feeds or feed in listed]
    if sorted(listed) != expected:
        yield Violation("complete_answers", f"feeds={listed}, expected {expected}", query.event)
    indexes = {feed: window["index"] for feed, window in query.windows.items()}
    if (query.answer["state"] != ("open" if query.selector == "open" else "sealed")
            or query.answer["level"] != query.level
            or (query.selector == "index" and not indexes.items() <= query.indexes.items())
            or (query.selector == "latest" and len(set(indexes.values())) != 1)):
        yield Violation("window_bounds", "the cut does not match the selector", query.event)


def has_correct_bounds(window, level, is_sealed, content):
    size = 1 << level
    begin, end = window["valid_begin"], window["valid_end"]
    if (begin != window["index"] * size or not begin <= end <= begin + size
            or content.count_valid_before(window["sequence_end"]) != end
            or window["sequence_begin"] != content.find_sequence_end(begin)):
        return False
    if not is_sealed:
        return end < begin + size
    return end == begin + size and window["sequence_end"] == content.find_sequence_end(end)


def has_possible_end_time(window, model):
    """The leader accepted the last packet after it was sent and before it was acknowledged."""
    time = model.clock.parse_time(window["time_end"])
    error = model.clock.get_error(time)
    return (model.count_committed_valid(window["feed"], time - error) < window["valid_end"]
            <= model.count_sent_valid(window["feed"], time + error))


def is_content_known(window, model):
    """Otherwise check_final_positions reports the window, or the run is incomplete."""
    return window["sequence_end"] <= model.contents[window["feed"]].length


def list_windows(events, queries):
    """Yields (event, window, is_sealed) for each window that any response states."""
    for query in queries:
        for window in query.windows.values():
            yield query.event, window, query.selector != "open"
    for event in select_events(events, "query", endpoint="windows", status=200):
        for entry in json.loads(event["body"])["feeds"]:
            for window in entry["windows"]:
                yield event, window, True
    for event in select_events(events, "follow", status=200):
        for answer in json.loads(event["body"])["answers"]:
            yield event, answer["windows"][0], True


def check_windows(windows, model):
    for event, window, is_sealed in windows:
        if not is_content_known(window, model):
            continue
        level, content = event["parameters"]["level"], model.contents[window["feed"]]
        if not has_correct_bounds(window, level, is_sealed, content):
            yield Violation("window_bounds", f"wrong ranges in {window}", event)
        elif is_sealed and not has_possible_end_time(window, model):
            yield Violation("past_times", f"wrong time_end in {window}", event)


def check_content(query, model, oracle):
    if not all(is_content_known(window, model) for window in query.windows.values()):
        return
    cut = tuple(
        (feed, window["sequence_begin"], window["sequence_end"])
        for feed, window in query.windows.items())
    options = tuple(
        item for item in query.parameters.items() if item[0] not in ("at", "index", "feeds"))
    if "pairs" in query.answer:
        query.answer["pairs"] = sort_label_pairs(query.answer["pairs"])
    is_default = query.parameters.get("metrics") != "all"
    for name, expected in oracle.compute_answer(query.endpoint, cut, options).items():
        is_optional = is_default and name in ("unique_sources", "unique_destinations")
        if query.answer.get(name, expected if is_optional else None) != expected:
            yield Violation(
                "exact_answers", f"{name}={query.answer.get(name)}, expected {expected}",
                query.event)
            return


def list_immutable_values(queries, windows):
    """Yields (event, key, value). All events must agree on the value of a key."""
    for query in queries:
        parameters = query.parameters
        if query.selector == "index" and query.status == 200:
            yield query.event, f"{query.endpoint} {sorted(parameters.items())}", query.event["body"]
        if query.selector == "time" and query.status in (200, 404):
            key = f"level={query.level} feeds={parameters.get('feeds')} at={parameters['at']}"
            yield query.event, key, query.windows
    for event, window, is_sealed in windows:
        if is_sealed:
            level = event["parameters"]["level"]
            yield event, f"feed={window['feed']} level={level} index={window['index']}", window


def check_answers(events, queries, model, oracle):
    for query in queries:
        if query.status == 200:
            yield from check_selection(query)
            yield from check_content(query, model, oracle)
    windows = list(list_windows(events, queries))
    yield from check_windows(windows, model)
    first_values = {}
    for event, key, value in list_immutable_values(queries, windows):
        first_value, line = first_values.setdefault(key, (value, event["line"]))
        if value != first_value:
            yield Violation("immutable_answers", f"{key} differs from line {line}", event)

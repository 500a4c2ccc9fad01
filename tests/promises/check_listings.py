"""Checks the responses of /v1/windows and /v1/history as lists."""

import itertools
import json
import math

from promises.history import select_events
from promises.model import FLOOR_LEVEL, Violation
from promises.query import MAX_LAG_SECONDS, parse_feeds


def is_feed_entry_correct(entry, event, model):
    feed, parameters = entry["feed"], event["parameters"]
    level = parameters["level"]
    floor = entry["index_begin"] << level
    committed = model.count_committed_valid(feed, event["begin"] - MAX_LAG_SECONDS["now"])
    end = min(entry["index_end"], parameters.get("before", math.inf))
    expected_indexes = list(range(entry["index_begin"], end)[-parameters["limit"]:])
    return (floor % (1 << FLOOR_LEVEL) == 0 and floor <= model.get_max_floor(feed, event["end"])
            and committed >> level <= entry["index_end"]
            and entry["index_end"] << level <= model.count_sent_valid(feed, event["end"])
            and [window["index"] for window in entry["windows"]] == expected_indexes)


def check_window_list(event, model):
    entries = json.loads(event["body"])["feeds"]
    listed = [entry["feed"] for entry in entries]
    expected = parse_feeds(event["parameters"]) or [*model.permanent_feeds, *(
        feed for feed, added in model.added_feeds.items()
        if added.addition.end < event["begin"] or feed in listed)]
    if listed != expected:
        yield Violation("listings", f"feeds={listed}, expected {expected}", event)
    for entry in entries:
        if not is_feed_entry_correct(entry, event, model):
            yield Violation("listings", f"wrong indexes for feed={entry['feed']}", event)


def check_history_points(event):
    for earlier, later in itertools.pairwise(json.loads(event["body"])["points"]):
        is_repeated = "windows" in earlier and earlier["windows"] == later.get("windows")
        if earlier["time"] >= later["time"] or is_repeated:
            yield Violation("listings", f"time={later['time']} is unordered or repeated", event)


def check_listings(events, model):
    for event in select_events(events, "query", endpoint="windows", status=200):
        yield from check_window_list(event, model)
    for event in select_events(events, "query", endpoint="history", status=200):
        yield from check_history_points(event)

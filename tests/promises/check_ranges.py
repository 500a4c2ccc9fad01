"""Checks the answers for time ranges."""

import itertools
import json
import math

from promises.check_answers import check_content, is_content_known
from promises.check_refusals import check_refusal
from promises.history import select_events
from promises.model import Violation
from promises.query import parse_feeds

SIDE_BY_TIME = {"from": "begin", "to": "end"}


class RangeQuery:
    def __init__(self, event):
        self.event = event
        self.endpoint = event["endpoint"]
        self.parameters = {
            name: value for name, value in event["parameters"].items() if name not in SIDE_BY_TIME}
        self.answer = json.loads(event["body"])
        self.windows = {window["feed"]: window for window in self.answer["windows"]}


def is_possible_boundary(feed, sequence, time, event, model):
    """Frames acknowledged before `time` and the request precede it, and unsent ones do not."""
    error = model.clock.get_error(time)
    valid_offset = model.contents[feed].count_valid_before(sequence)
    return (model.committed[feed].get_before(min(time - error, event["begin"])) <= sequence
            and valid_offset <= model.count_sent_valid(feed, time + error))


def has_packets_in_range(feed, times, event, model):
    begin, end = times["from"], times["to"]
    sent_count = model.count_sent_valid(feed, begin + model.clock.get_error(begin))
    return sent_count < model.count_committed_valid(
        feed, min(end - model.clock.get_error(end), event["begin"]))


def check_bounds(query, model):
    event, requested = query.event, query.event["parameters"]
    times = {name: model.clock.parse_time(query.answer[name]) for name in SIDE_BY_TIME}
    if any(model.clock.parse_time(requested[name]) != times[name]
           for name in times.keys() & requested):
        yield Violation("time_ranges", "the answer states another range", event)
    required = parse_feeds(requested) or [
        feed for feed in model.feeds if has_packets_in_range(feed, times, event, model)]
    if not set(required) <= set(query.windows) <= set(parse_feeds(requested) or model.feeds):
        yield Violation("time_ranges", f"the cut must have feeds={required}", event)
    for feed, window in query.windows.items():
        for name, side in SIDE_BY_TIME.items() if is_content_known(window, model) else []:
            sequence = window[f"sequence_{side}"]
            time = times[name] if name in requested else math.inf
            if (model.contents[feed].count_valid_before(sequence) != window[f"valid_{side}"]
                    or not is_possible_boundary(feed, sequence, time, event, model)):
                yield Violation("time_ranges", f"wrong {side} in {window}", event)


def check_sealed_boundaries(queries, model):
    """A time has one boundary per feed, so adjacent ranges neither share nor omit a packet."""
    boundaries = sorted((
        (feed, model.clock.parse_time(query.answer[name]), window[f"sequence_{side}"], query.event)
        for query in queries if query.answer["state"] == "sealed"
        for feed, window in query.windows.items() for name, side in SIDE_BY_TIME.items()
    ), key=lambda boundary: boundary[:3])
    for feed, group in itertools.groupby(boundaries, lambda boundary: boundary[0]):
        for (_, time, sequence, event), later in itertools.pairwise(group):
            _, later_time, later_sequence, later_event = later
            if later_sequence < sequence or later_time == time and later_sequence != sequence:
                yield Violation(
                    "time_ranges", f"{feed=} contradicts line {event['line']}", later_event)


def list_lost_periods(events, model):
    """Returns (fault, feed, earliest begin) for each forced takeover of a feed.

    The period begins at the feed's last frame, and the fault keeps every frame that was answered.
    """
    def find_last_frame_time(feed, time):
        return max((model.clock.parse_time(window["time_end"])
                    for event in select_events(events, "query", status=200) if event["end"] < time
                    for window in json.loads(event["body"]).get("windows", [])
                    if window["feed"] == feed and window.get("time_end")), default=-math.inf)

    return [(fault, feed, find_last_frame_time(feed, fault["begin"]))
            for fault in select_events(events, "fault", name="forced_takeover")
            for feed in set(fault.get("forced_feeds", []))]


def may_overlap_lost_period(event, lost_periods, model):
    parameters = event["parameters"]
    feeds = parse_feeds(parameters) or model.feeds
    begin = model.clock.parse_time(parameters["from"])
    end = model.clock.parse_time(parameters["to"]) if "to" in parameters else math.inf
    return any(feed in feeds and event["end"] > fault["begin"] and end >= earliest_begin
               and begin - model.clock.get_error(begin) <= fault["end"]
               for fault, feed, earliest_begin in lost_periods)


def list_allowed_statuses(event, lost_periods, model):
    """`from` is in the future for a node whose clock is behind."""
    time = model.clock.parse_time(event["parameters"]["from"])
    may_be_future = "to" not in event["parameters"] and time + max(
        map(model.clock.get_error, (event["begin"], event["end"]))) > event["begin"]
    may_be_expired = model.has_retention or may_overlap_lost_period(event, lost_periods, model)
    return [410] * may_be_expired + [400] * may_be_future


def check_ranges(events, model, oracle):
    lost_periods = list_lost_periods(events, model)
    for event in select_events(events, "range"):
        yield from check_refusal(event, list_allowed_statuses(event, lost_periods, model))
    queries = list(map(RangeQuery, select_events(events, "range", status=200)))
    for query in queries:
        yield from check_bounds(query, model)
        yield from check_content(query, model, oracle)
    yield from check_sealed_boundaries(queries, model)

"""Checks that a feed's name selects the feed to which it was last given."""

import json

from promises.check_access import get_restart_time, may_be_stale
from promises.history import select_events
from promises.model import Violation


def list_possible_values(use, assignments, field):
    """An assignment without a definite response can take effect until a later one is confirmed."""
    confirmed = sorted((event for event in assignments
                        if event["status"] == 200 and event["end"] < use["begin"]),
                       key=lambda event: event["end"])[-1:]
    return {event[field] for event in confirmed + [
        event for event in assignments if event["begin"] < use["end"] and (
            event["status"] in (0, 429, 503) or event["end"] >= use["begin"])
        and all(event["end"] > last["begin"] for last in confirmed)]}


def check_names(events):
    faults, restart_time = select_events(events, "fault"), get_restart_time(events)
    all_assignments = select_events(events, "name_feed")
    for use in select_events(events, "use_name"):
        if use["status"] not in (200, 400):
            continue
        expected = list_possible_values(
            use, select_events(all_assignments, "name_feed", name=use["name"]), "feed")
        feed = json.loads(use["body"])["feeds"][0]["feed"] if use["status"] == 200 else None
        if feed not in expected and (use["begin"] > restart_time or not may_be_stale(use, faults)):
            yield Violation("feed_names", f"the name selects {feed=}, {expected=}", use)

"""Checks the retention floors, and that only cuts below them are refused as expired.

So are the times between the last publication before a `trafmat recover` and the restart.
"""

import json
import math

from promises.history import select_events
from promises.model import FLOOR_LEVEL, Violation
from promises.query import MAX_LAG_SECONDS

RECOVER_FAULTS = ["etcd_data_loss", "etcd_emptied", "etcd_restored"]


def check_floors(statuses, model):
    for status in statuses:
        for feed in status["feeds"]:
            floor = feed.get("retention_floor")
            if floor and not (model.has_retention and floor % (1 << FLOOR_LEVEL) == 0
                              and floor + (1 << FLOOR_LEVEL) <= feed["valid_packets"]):
                yield Violation("retention", f"feed={feed['feed']} has the floor {floor}", status)


def may_be_expired(query, model):
    """The newest and the open windows never expire, but index=latest follows the slowest feed."""
    return query.selector not in ("now", "open") and any(
        (query.indexes[feed] << query.level if query.selector == "index" else 0)
        < model.get_max_floor(feed, query.end) for feed in query.possible_feeds)


def list_recovery_gaps(events, queries):
    """Returns (fault begin, first time, last time). No time that was answered is in a gap."""
    gaps = []
    for fault in select_events(events, "fault"):
        if fault["name"] in RECOVER_FAULTS:
            answered_times = [query.time for query in queries if query.selector == "time"
                              and query.status in (200, 404) and query.end < fault["begin"]]
            end = min((recovery["end"] for recovery in select_events(events, "recovery")
                       if recovery["end"] > fault["end"]), default=math.inf)
            first = max([fault["begin"] - MAX_LAG_SECONDS["now"], *answered_times])
            gaps.append((fault["begin"], first, end))
    return gaps


def is_in_recovery_gap(query, gaps, model):
    """A point of a history expires if any time of its step does."""
    if query.selector != "time":
        return False
    step = json.loads(query.event["body"]).get("step")
    step_end = model.clock.parse_time(step["to"]) if step else query.time
    return any(query.end > begin and first < step_end and query.time - query.clock_error <= last
               for begin, first, last in gaps)


def check_retention(events, queries, model):
    yield from check_floors(select_events(events, "status"), model)
    gaps = list_recovery_gaps(events, queries)
    for query in queries:
        if query.status == 410 and not (
                may_be_expired(query, model) or is_in_recovery_gap(query, gaps, model)):
            yield Violation("retention", "the cut is not below a retention floor", query.event)

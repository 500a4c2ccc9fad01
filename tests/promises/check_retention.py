"""Checks the retention floors, and that only cuts below them are refused as expired."""

from promises.history import select_events
from promises.model import FLOOR_LEVEL, Violation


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


def check_retention(events, queries, model):
    yield from check_floors(select_events(events, "status"), model)
    for query in queries:
        if query.status == 410 and not may_be_expired(query, model):
            yield Violation("retention", "the cut is not below a retention floor", query.event)

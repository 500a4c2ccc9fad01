"""Which feeds `feeds=all` must and may select, given when feeds were added and retired."""

import json
import math
from dataclasses import dataclass

from promises.history import select_events


@dataclass(frozen=True)
class Change:
    """An operator's request. It took effect in [begin, end]; either can be infinite."""

    begin: float
    end: float


def find_change(attempts, success_statuses=(200,)):
    return Change(
        min((event["begin"] for event in attempts), default=math.inf),
        min((event["end"] for event in attempts if event["status"] in success_statuses),
            default=math.inf))


def find_max_merged_end(feed, events):
    """Returns the feed's largest valid_end in an answer whose feeds the server selected."""
    return max((
        window["valid_end"] for query in select_events(events, "query", status=200)
        if "feeds" not in query["parameters"] and "," not in query["parameters"].get("index", "")
        for window in json.loads(query["body"]).get("windows", []) if window["feed"] == feed
    ), default=0)


class AddedFeed:
    """Each get_membership method returns (is_required, is_allowed)."""

    def __init__(self, feed, events):
        self.feed = feed
        self.addition = find_change(select_events(events, "add_feed", feed=feed))
        self.retirement = find_change(select_events(events, "retire_feed", feed=feed))
        self.max_merged_end = find_max_merged_end(feed, events)

    def get_membership_by_time(self, begin, end):
        """The cut has the feeds that were active at some time in [begin, end]."""
        return (self.addition.end < begin and end < self.retirement.begin,
                self.addition.begin < end and begin < self.retirement.end)

    def get_membership_by_offset(self, valid_end, request, model):
        """The cut has the window that ends at valid_end in every feed."""
        other_feeds = model.permanent_feeds
        was_sealed = valid_end <= min(
            model.count_committed_valid(feed, self.addition.begin) for feed in other_feeds)
        was_unsealed = valid_end > min(
            model.count_sent_valid(feed, self.addition.end) for feed in other_feeds)
        is_active, may_be_active = self.get_membership_by_time(request["begin"], request["end"])
        # A batch accepted before the retirement may commit after it. A window was sealed before
        # the retirement if it was committed by retirement.begin, or if `all` ever included it.
        is_sealed = valid_end <= max(
            model.count_committed_valid(self.feed, self.retirement.begin), self.max_merged_end)
        may_be_sealed = valid_end <= model.count_sent_valid(self.feed, self.retirement.end)
        return (was_unsealed and (is_sealed or is_active),
                not was_sealed and (may_be_sealed or may_be_active))

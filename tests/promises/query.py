"""A recorded request for one cut, parsed."""

import json

FILTERS = ["sources", "destinations", "exclude_sources", "exclude_destinations"]
MAX_LAG_SECONDS = {"now": 5, "latest": 5, "open": 10}


def parse_feeds(parameters):
    """Returns an empty list for all feeds."""
    return [int(feed) for feed in parameters.get("feeds", "").split(",") if feed]


class Query:
    """The cut must have `feeds`, and may have `possible_feeds`, which includes them."""

    def __init__(self, event, model):
        self.event = event
        self.endpoint, self.parameters = event["endpoint"], event["parameters"]
        self.begin, self.end, self.status = event["begin"], event["end"], event["status"]
        self.level = self.parameters["level"]
        self.answer = json.loads(event["body"]) if self.status == 200 else {}
        self.windows = {window["feed"]: window for window in self.answer.get("windows", [])}
        value = self.parameters.get("at") or self.parameters["index"]
        if value in MAX_LAG_SECONDS:
            self.selector = value
        elif "at" in self.parameters:
            self.selector = "time"
            self.time = model.clock.parse_time(value)
            self.clock_error = model.clock.get_error(self.time)
        else:
            self.selector = "index"
        self.feeds = parse_feeds(self.parameters) or list(model.permanent_feeds)
        self.possible_feeds = list(self.feeds)
        if "feeds" not in self.parameters and "," not in value:
            for added in model.added_feeds.values():
                is_required, is_allowed = self.get_membership(added, model)
                self.feeds += [added.feed] * is_required
                self.possible_feeds += [added.feed] * is_allowed
        if self.selector == "index":
            indexes = [int(index) for index in value.split(",")]
            self.indexes = dict(zip(self.possible_feeds, indexes * len(self.possible_feeds)))

    def get_membership(self, added, model):
        if self.selector == "index":
            valid_end = int(self.parameters["index"]) + 1 << self.level
            return added.get_membership_by_offset(valid_end, self.event, model)
        if self.selector == "latest":
            # A feed of the next window may have delayed the selector until its retirement.
            valid_end = self.get_valid_end(0)
            lagging = self.event | {"begin": self.begin - MAX_LAG_SECONDS["latest"]}
            is_required, is_allowed = added.get_membership_by_offset(valid_end, self.event, model)
            return is_required, is_allowed or added.get_membership_by_offset(
                valid_end + (1 << self.level), lagging, model)[1]
        if self.selector == "time":
            return added.get_membership_by_time(
                self.time - self.clock_error, self.time + self.clock_error)
        return added.get_membership_by_time(self.begin, self.end)

    def get_valid_end(self, feed):
        return self.windows[feed]["valid_end"] if feed in self.windows else 0

    def is_behind(self, valid_counts):
        """Tells whether a 200 or 404 fails to reflect valid_counts[feed] packets of each feed."""
        if self.selector == "open":
            return any(self.get_valid_end(feed) < valid_counts[feed] for feed in self.feeds)
        if self.selector == "index":
            return self.status == 404 and all(
                index < valid_counts[feed] >> self.level for feed, index in self.indexes.items())

        def has_newer_window(feed):
            return self.get_valid_end(feed) >> self.level < valid_counts[feed] >> self.level

        if self.selector == "latest":
            return self.get_valid_end(self.feeds[0]) >> self.level < min(
                valid_counts[feed] for feed in self.possible_feeds) >> self.level
        return any(map(has_newer_window, self.feeds))


def parse_queries(events, model):
    """Yields the requests for a cut. Each point of a history counts as an at=TIME query."""
    for event in events:
        if event["endpoint"] not in ("history", "windows"):
            yield Query(event, model)
        elif event["endpoint"] == "history" and event["status"] == 200:
            for point in json.loads(event["body"])["points"]:
                yield Query(event | {
                    "endpoint": "query", "parameters": event["parameters"] | {"at": point["time"]},
                    "status": {None: 200, "not_sealed": 404}.get(point.get("error"), 410),
                    "body": json.dumps(point)}, model)

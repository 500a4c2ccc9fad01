"""A recorded query, parsed."""

import json
from datetime import datetime

from promises.traffic import FEED_COUNT


class Query:
    def __init__(self, event, unix_origin):
        parameters = event["parameters"]
        self.event = event
        self.begin, self.end, self.status = event["begin"], event["end"], event["status"]
        self.level = parameters["level"]
        self.top = parameters.get("top", 10)
        self.has_all_metrics = parameters.get("metrics") == "all"
        self.feeds = list(range(FEED_COUNT))
        if "feeds" in parameters:
            self.feeds = [int(feed) for feed in parameters["feeds"].split(",")]
        self.answer = json.loads(event["body"]) if self.status == 200 else {}
        self.windows = {window["feed"]: window for window in self.answer.get("windows", [])}
        value = parameters.get("at") or parameters["index"]
        if value in ("now", "latest", "open"):
            self.selector = value
        elif "at" in parameters:
            self.selector = "time"
            self.time = datetime.fromisoformat(value).timestamp() - unix_origin
        else:
            self.selector = "index"
            indexes = [int(index) for index in value.split(",")]
            self.indexes = dict(zip(self.feeds, indexes * len(self.feeds)))

    def get_valid_end(self, feed):
        return self.windows[feed]["valid_end"] if feed in self.windows else 0

    def is_behind(self, valid_counts):
        """Tells whether a 200 or 404 fails to reflect valid_counts[feed] packets of each feed."""
        if self.selector == "open":
            return any(self.get_valid_end(feed) < valid_counts[feed] for feed in self.feeds)
        if self.selector == "index":
            return self.status == 404 and all(
                self.indexes[feed] < valid_counts[feed] >> self.level for feed in self.feeds)
        has_newer_window = [
            self.get_valid_end(feed) >> self.level < valid_counts[feed] >> self.level
            for feed in self.feeds]
        return all(has_newer_window) if self.selector == "latest" else any(has_newer_window)

"""Checks that each response of /v1/follow continues its cursor without a gap."""

import json
import re

from promises.check_refusals import check_refusal
from promises.history import select_events
from promises.model import Violation
from promises.query import Query

FRACTION = re.compile(r'(?<="unobserved_seconds":)[^,}]+')


def parse_cursor(text):
    """Returns the feeds whose next index is not 0."""
    pairs = (map(int, item.split(":")) for item in text.split(",")[1:])
    return {feed: index for feed, index in pairs if index}


def parse_followed_queries(events, model):
    """Yields each followed answer that has metrics as a query for its window."""
    for event in select_events(events, "follow", status=200):
        # The body must keep the server's notation of fractions.
        fractions = {repr(float(text)): text for text in FRACTION.findall(event["body"])}
        for answer in json.loads(event["body"])["answers"]:
            [window] = answer["windows"]
            del answer["cursor"]
            if event["parameters"]["metrics"] != "none":
                body = FRACTION.sub(lambda match: fractions.get(match[0], match[0]),
                                    json.dumps(answer, separators=(",", ":")))
                yield Query(event | {
                    "endpoint": "query", "body": body,
                    "parameters": {"level": event["parameters"]["level"],
                                   "feeds": str(window["feed"]), "index": str(window["index"])}
                }, model)


def check_continuity(event):
    response, cursor = json.loads(event["body"]), parse_cursor(event["parameters"]["cursor"])
    for answer in response["answers"]:
        [window] = answer["windows"]
        expected_index = cursor.get(window["feed"], 0)
        cursor[window["feed"]] = expected_index + 1
        if window["index"] != expected_index or parse_cursor(answer["cursor"]) != cursor:
            yield Violation("following", f"{window} does not have index={expected_index}", event)
    if parse_cursor(response["cursor"]) != cursor:
        yield Violation("following", f"cursor={response['cursor']}, expected {cursor}", event)


def check_following(events, model):
    for event in select_events(events, "follow"):
        yield from check_refusal(event, [410] * model.has_retention)
        if event["status"] == 200 and "cursor" in event["parameters"]:
            yield from check_continuity(event)

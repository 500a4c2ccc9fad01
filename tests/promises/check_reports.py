"""Checks the totals, bounds and stability of reports."""

import json

from promises.check_refusals import check_refusal
from promises.history import select_events
from promises.model import Violation
from promises.query import parse_feeds

RANKINGS = ["top_sources", "top_destinations"]
UNLIMITED_TOP = 1 << 32


def get_feed_counts(report):
    return {entry["feed"]: entry["valid_packets"] for entry in report["feeds"]}


def check_totals(event, report, model):
    counts = get_feed_counts(report)
    if not report["valid_packets"] == sum(counts.values()) == sum(
            step["valid_packets"] for step in report["steps"]):
        yield Violation("reports", "the totals of the feeds or steps differ from the sum", event)
    for feed, count in counts.items():
        if count > (model.count_sent_valid(feed, event["end"]) if feed in model.feeds else 0):
            yield Violation("reports", f"feed={feed} has {count=}, more than was sent", event)


def check_rankings(event, report, cut, oracle):
    """`cut` has the packets that the report counts."""
    top, group = event["parameters"].get("top", 10), event["parameters"].get("group", 32)
    metrics = oracle.compute_answer("query", cut, (("group", group), ("top", UNLIMITED_TOP)))
    for name in RANKINGS:
        totals = {entry["address"]: entry["value"] for entry in metrics[name]}
        for entry in report[name]:
            if not 0 <= totals.get(entry["address"], 0) - entry["value"] <= entry["max_error"]:
                yield Violation("reports", f"{name} has {entry}, which is no bound", event)
        if report["is_exact"][name] and report[name] != [
                entry | {"max_error": 0} for entry in metrics[name][:top]]:
            yield Violation("reports", f"{name} is stated to be exact, but is not", event)


def check_whole_report(event, report, model, oracle):
    """The report began before the run, so it has a prefix of each feed."""
    counts = get_feed_counts(report)
    if report["lost_periods"] or not all(
            feed in model.feeds
            and count <= model.contents[feed].count_valid_before(model.contents[feed].length)
            for feed, count in counts.items()):
        return
    cut = tuple((feed, 0, model.contents[feed].find_sequence_end(count))
                for feed, count in counts.items() if count)
    yield from check_rankings(event, report, cut, oracle)


def check_final_report(event, report, model):
    if report["lost_periods"] and model.has_retention:
        return
    counts = get_feed_counts(report)
    for feed in parse_feeds(event["parameters"]) or model.feeds:
        expected = model.contents[feed].count_valid_before(model.contents[feed].length)
        if counts.get(feed, 0) != expected:
            yield Violation("reports", f"feed={feed} must have {expected} packets", event)
    if report["unranked_packets"] and not model.has_retention:
        yield Violation("reports", "packets stay unranked without retention", event)


def check_reports(events, model, oracle):
    earlier = []  # The end of each request for a whole report, and its counts.
    for event in select_events(events, "report") + select_events(events, "final_report"):
        yield from check_refusal(event, [])
        if event["status"] != 200:
            continue
        report = json.loads(event["body"])
        yield from check_totals(event, report, model)
        if event["type"] == "final_report":
            yield from check_final_report(event, report, model)
        if "to" in event["parameters"]:
            continue
        yield from check_whole_report(event, report, model, oracle)
        counts, feeds = get_feed_counts(report), parse_feeds(event["parameters"]) or model.feeds
        if any(end < event["begin"] and counts.get(feed, 0) < other.get(feed, 0)
               for end, other in earlier for feed in feeds):
            yield Violation("reports", "a feed has fewer packets than in an earlier report", event)
        earlier.append((event["end"], counts))

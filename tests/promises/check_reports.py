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


def compute_totals(event, counts, model, oracle):
    """Returns the metrics of the first counts[feed] valid packets of each feed."""
    cut = tuple((feed, 0, model.contents[feed].find_sequence_end(count))
                for feed, count in counts.items() if count)
    return oracle.compute_answer("query", cut, (
        ("group", event["parameters"].get("group", 32)), ("top", UNLIMITED_TOP),
        ("weight", event["parameters"].get("weight", "packets"))))


def check_rankings(event, report, metrics, is_prefix):
    """`metrics` are of the packets that the report counts, or else of those and others."""
    top = event["parameters"].get("top", 10)
    for name in RANKINGS:
        totals = {entry["address"]: entry["value"] for entry in metrics[name]}
        for entry in report[name]:
            error = totals.get(entry["address"], 0) - entry["value"]
            if error < 0 or is_prefix and error > entry["max_error"]:
                yield Violation("reports", f"{name} has {entry}, which is no bound", event)
        if report["is_exact"][name] and is_prefix and report[name] != [
                entry | {"max_error": 0} for entry in metrics[name][:top]]:
            yield Violation("reports", f"{name} is stated to be exact, but is not", event)
    if is_prefix and not report["unranked_packets"] and (
            report.get("valid_bytes") != metrics.get("valid_bytes")):
        yield Violation("reports", f"valid_bytes must be {metrics.get('valid_bytes')}", event)


def count_all_packets(feed, model):
    return model.contents[feed].count_valid_before(model.contents[feed].length)


def may_omit_packets(feed, event, report, model):
    """No fault loses a packet, so only those that expired before they were counted are missing."""
    return bool(report["lost_periods"]) and model.get_max_floor(feed, event["end"]) > 0


def check_early_report(event, report, model, oracle):
    """The report began before the run, so it has a prefix of each feed that omits no packet."""
    counts = get_feed_counts(report)
    if not all(feed in model.feeds and count <= count_all_packets(feed, model)
               for feed, count in counts.items()):
        return
    partial_feeds = [feed for feed in counts if may_omit_packets(feed, event, report, model)]
    counts |= {feed: count_all_packets(feed, model) for feed in partial_feeds}
    yield from check_rankings(
        event, report, compute_totals(event, counts, model, oracle), not partial_feeds)


def check_lost_periods(event, report, faults, model):
    may_be_lost = any(model.get_max_floor(feed, event["end"]) > 0 for feed in model.feeds) or any(
        fault.get("forced_feeds") and fault["begin"] < event["end"] for fault in faults)
    if report["lost_periods"] and not may_be_lost:
        yield Violation("reports", "lost_periods has no expiry or forced takeover", event)
    if report["lost_periods"] and any(report["is_exact"].values()):
        yield Violation("reports", "a ranking is stated to be exact despite lost_periods", event)


def check_final_report(event, report, model):
    counts = get_feed_counts(report)
    feeds = parse_feeds(event["parameters"]) or model.feeds
    for feed in feeds:
        expected = count_all_packets(feed, model)
        if counts.get(feed, 0) > expected or counts.get(feed, 0) < expected and not (
                may_omit_packets(feed, event, report, model)):
            yield Violation("reports", f"feed={feed} must have {expected} packets", event)
    if report["unranked_packets"] and not model.has_retention:
        yield Violation("reports", "packets stay unranked without retention", event)


def check_reports(events, model, oracle):
    earlier = []  # The end of each request for a whole report, and its counts.
    faults = select_events(events, "fault")
    for event in select_events(events, "report") + select_events(events, "final_report"):
        yield from check_refusal(event, [])
        if event["status"] != 200:
            continue
        report = json.loads(event["body"])
        yield from check_totals(event, report, model)
        yield from check_lost_periods(event, report, faults, model)
        if event["type"] == "final_report":
            yield from check_final_report(event, report, model)
        if "step" in event["parameters"]:  # Only these begin during the run.
            continue
        yield from check_early_report(event, report, model, oracle)
        if "to" in event["parameters"]:
            continue
        counts, feeds = get_feed_counts(report), parse_feeds(event["parameters"]) or model.feeds
        if any(end < event["begin"] and counts.get(feed, 0) < other.get(feed, 0)
               for end, other in earlier for feed in feeds):
            yield Violation("reports", "a feed has fewer packets than in an earlier report", event)
        earlier.append((event["end"], counts))

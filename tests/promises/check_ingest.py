"""Checks the responses to batches, the collectors' exits and the feeds' counters."""

import collections
import json

from promises.history import select_events
from promises.model import MAX_UNREAD_COUNT, Violation, list_committed_positions


def check_appends(batches, model):
    appended = set()
    for batch in batches:
        if batch["status"] != 200:
            continue
        body = json.loads(batch["body"])
        end = batch["first"] + batch["count"]
        if body["next_sequence"] < end or (body["next_sequence"] > end and not body["duplicate"]):
            yield Violation("batch_rules", f"next_sequence contradicts the end {end}", batch)
        if batch["voided"]:
            yield Violation("batch_rules", "an earlier batch of the pipeline was refused", batch)
        if body["duplicate"]:
            continue
        added = model.added_feeds.get(batch["feed"])
        if added and added.retirement.end < batch["begin"]:
            yield Violation("batch_rules", "a retired feed accepted a batch", batch)
        key = (batch["feed"], batch["first"])
        committed = model.committed[batch["feed"]].get_before(batch["begin"])
        if key in appended or committed > batch["first"]:
            yield Violation("exactly_once", "a committed range was appended again", batch)
        appended.add(key)


def check_duplicate_flags(batches):
    """A duplicate needs another request for its range that was sent before its response."""
    requests = collections.defaultdict(list)
    for batch in batches:
        requests[batch["feed"], batch["first"], batch["count"]].append(batch)
    for equal_batches in requests.values():
        for batch in equal_batches:
            if batch["status"] == 200 and json.loads(batch["body"])["duplicate"] and not any(
                    other is not batch and other["begin"] < batch["end"]
                    for other in equal_batches):
                yield Violation("batch_rules", "a first-time batch is a duplicate", batch)


def is_refusal_correct(batch, body, model):
    stream = model.batch_streams.get((batch["feed"], batch["first"], batch["count"]))
    if body["error"] == "gap":
        return batch["first"] > body["next_sequence"]
    if batch["first"] >= body["next_sequence"]:
        return False
    if body["error"] == "conflict":
        return stream != batch["stream"]
    if batch["status"] == 410:
        return body["error"] == "expired" and model.has_retention
    return body["error"] == "overlap" and stream is None


def check_duplicates_and_refusals(batches, model):
    for batch in batches:
        if batch["status"] not in ([200] if batch["voided"] else [200, 409, 410]):
            continue
        body = json.loads(batch["body"])
        committed = model.committed[batch["feed"]].get_before(batch["begin"])
        if body["next_sequence"] < committed:
            yield Violation("durability", f"the log had reached {committed}", batch)
        if batch["status"] != 200 and not is_refusal_correct(batch, body, model):
            yield Violation("batch_rules", f"{body['error']} does not apply", batch)


def check_collectors(runs):
    for run in runs:
        allowed_codes = [0] + [-9] * run["killed"] + [1] * run["contested"]
        if run.get("terminated"):
            # A process reads nothing before it handles the signal.
            is_starting = not run.get("handles_sigterm") and run["count"] <= MAX_UNREAD_COUNT
            allowed_codes += [1] + [-15] * is_starting
        if run["exit_code"] not in allowed_codes:
            yield Violation("collector_retries", f"exit_code={run['exit_code']}", run)


def check_counters(statuses, model):
    for status in statuses:
        for feed in status["feeds"]:
            content = model.contents[feed["feed"]]
            seen = feed.get("next_sequence")
            if seen is None or seen > content.length:
                continue
            valid = content.count_valid_before(seen)
            expected = {
                "seen_packets": seen, "valid_packets": valid, "skipped_packets": seen - valid}
            if not expected.items() <= feed.items():
                yield Violation("exactly_once", f"feed={feed['feed']} must have {expected}", status)


def check_final_positions(events, model):
    """Without a final event, batches may be in flight, and the end of each log is unknown."""
    for final in select_events(events, "final"):
        for feed, content in enumerate(model.contents):
            actual = final["next_sequences"][feed]
            if actual != content.length:
                promise = "durability" if actual < content.length else "exactly_once"
                yield Violation(promise, f"feed={feed} must end at {content.length}", final)
        for event in events:
            for feed, sequence in list_committed_positions(event):
                if sequence > model.contents[feed].length:
                    yield Violation("exactly_once", f"feed={feed} never reached {sequence}", event)


def check_ingest(events, model):
    batches = select_events(events, "batch")
    yield from model.violations
    yield from check_appends(batches, model)
    yield from check_duplicates_and_refusals(batches, model)
    yield from check_duplicate_flags(batches)
    yield from check_collectors(select_events(events, "collector"))
    yield from check_counters(select_events(events, "status"), model)
    yield from check_final_positions(events, model)

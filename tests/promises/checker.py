"""Checks a history against every promise of docs/guarantees.md."""

import json

from promises.check_answers import check_answers
from promises.check_ingest import check_ingest
from promises.check_order import check_order
from promises.history import select_events
from promises.model import Model, Violation
from promises.oracle import Oracle
from promises.query import Query

PROMISES = [
    "durability", "exactly_once", "batch_rules", "collector_retries", "window_bounds",
    "exact_answers", "complete_answers", "immutable_answers", "monotonic_prefixes", "past_times",
    "freshness", "explicit_refusals", "no_crashes", "recovery"]
RETENTION_LEVEL = 27


def may_be_expired(query, model):
    """Retention never passes the start of a feed's newest sealed level-27 window."""
    if not model.has_retention or query.selector in ("now", "open"):
        return False
    for feed in query.feeds:
        content = model.contents[feed]
        newest_index = (content.count_valid_before(content.length) >> RETENTION_LEVEL) - 1
        begin = query.indexes[feed] << query.level if query.selector == "index" else 0
        if begin < newest_index << RETENTION_LEVEL:
            return True
    return False


def check_refusal(event, allowed_statuses):
    status = event["status"]
    if status in (0, 200):
        return
    if status not in [429, 503, *allowed_statuses] or "error" not in json.loads(event["body"]):
        yield Violation("explicit_refusals", f"unexpected response with status={status}", event)
    elif status in (429, 503) and not event["retry_after"]:
        yield Violation("explicit_refusals", f"status={status} lacks Retry-After", event)


def check_refusals(events, queries, model, clock_error):
    for batch in select_events(events, "batch"):
        yield from check_refusal(batch, [409])
    for query in queries:
        may_be_future = query.selector == "time" and query.time + clock_error > query.begin + 2
        yield from check_refusal(
            query.event,
            [404] * (query.selector != "open") + [400] * may_be_future
            + [410] * may_be_expired(query, model))


def is_refusal_to_start(crash, events):
    """A node that is started while its fsync calls fail may exit with that error."""
    return crash["exit_code"] == 1 and crash["log"].endswith("Input/output error\n") and any(
        crash["host"] == f"node-{fault['node']}" and fault["begin"] < crash["begin"] < fault["end"]
        for fault in select_events(events, "fault", name="failed_fsync", transient=False))


def check_liveness(events):
    for event in select_events(events, "crash"):
        if not is_refusal_to_start(event, events):
            yield Violation("no_crashes", f"{event['host']} exited by itself", event)
    for event in select_events(events, "client_error"):
        yield Violation("no_crashes", "a recorded client raised an exception", event)
    timeouts = select_events(events, "timeout")
    for event in timeouts:
        yield Violation("recovery", f"timeout while waiting for {event['expected']}", event)
    if not timeouts and not select_events(events, "final"):
        yield Violation("recovery", "the history ends before the final state is read", events[-1])


def check_history(events, traffic, key):
    """Returns the violations in history order."""
    run = events[0]
    clock_error = run["clock_error"] + max(
        abs(event.get("clock_offset_seconds", 0)) for event in events)
    model = Model(events, traffic)
    queries = [Query(event, run["unix_origin"]) for event in select_events(events, "query")]
    violations = [
        *check_ingest(events, model),
        *check_answers(queries, Oracle(traffic, key, model.contents)),
        *check_order(queries, model, clock_error),
        *check_refusals(events, queries, model, clock_error),
        *check_liveness(events)]
    return sorted(violations, key=lambda violation: violation.event["line"])

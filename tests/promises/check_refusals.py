"""Checks that each status other than 200 is one that the request may get."""

import json

from promises.check_retention import RECOVER_FAULTS
from promises.history import select_events
from promises.model import Violation

# Statuses besides 429 and 503. The operators run concurrently, so each change can get 412. A retry
# does not get the token of an addition whose response was lost.
OPERATOR_STATUSES = {
    "add_feed": [412], "retire_feed": [412], "add_credential": [409, 412],
    "name_feed": [409, 412], "admin_etag": [], "audit": [],
    "use_name": [400], "set_labels": [412], "restored_audit": []}


def check_refusal(event, allowed_statuses):
    status = event["status"]
    if status in (0, 200):
        return
    if status not in [429, 503, *allowed_statuses] or "error" not in json.loads(event["body"]):
        yield Violation("explicit_refusals", f"unexpected response with status={status}", event)
    elif status in (429, 503) and not event["retry_after"]:
        yield Violation("explicit_refusals", f"status={status} lacks Retry-After", event)


def list_batch_statuses(batch, model):
    """A node that is cut off may not know the credential of an added feed yet."""
    added = model.added_feeds.get(batch["feed"])
    statuses = [409] + [410] * model.has_retention
    return statuses + ([401] + [404] * (added.retirement.begin < batch["end"]) if added else [])


def may_repeat_forgotten_removal(removal, events):
    """An attempt without a definite response may have applied, and `recover` forgets its id."""
    return any(
        attempt["status"] in (0, 503) and attempt["begin"] < min(removal["begin"], fault["end"])
        for fault in select_events(events, "fault")
        if fault["name"] in RECOVER_FAULTS and fault["begin"] < removal["end"]
        for attempt in select_events(events, "remove_credential", credential=removal["credential"]))


def check_refusals(events, queries, model):
    for event in events:
        if event["type"] == "batch":
            yield from check_refusal(event, list_batch_statuses(event, model))
        elif event["type"] == "use_credential":
            yield from check_refusal(event, [401] + [403] * (event["operation"] == "forbidden"))
        elif event["type"] == "remove_credential":
            is_repeat = event["status"] == 404 and may_repeat_forgotten_removal(event, events)
            yield from check_refusal(event, [412] + [404] * is_repeat)
        elif event["type"] in OPERATOR_STATUSES:
            yield from check_refusal(event, OPERATOR_STATUSES[event["type"]])
        elif event.get("endpoint") in ("history", "windows"):
            yield from check_refusal(event, [])
    for query in queries:
        may_be_future = query.selector == "time" and (
            query.time + model.clock.get_error(query.begin) > query.begin + 2
            or query.time + model.clock.get_error(query.end) > query.begin + 2)
        # check_retention verifies each 410.
        yield from check_refusal(
            query.event, [410] + [404] * (query.selector != "open") + [400] * may_be_future)

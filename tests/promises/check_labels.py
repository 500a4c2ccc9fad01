"""Checks which table each answer by label uses. The other checks treat it as any query."""

import json

from promises.check_access import get_restart_time, may_be_stale
from promises.check_names import list_possible_values
from promises.check_refusals import check_refusal
from promises.history import select_events
from promises.model import Violation
from promises.query import Query


def map_versions(events):
    """Maps each version to the index of its table. A refused attempt can have set a version."""
    indexes = {}
    for event in select_events(events, "label_query", status=200):
        answer = json.loads(event["body"])
        labels = answer.get("sources", []) + [
            entry["label"] for entry in answer.get("top_sources", [])]
        for label in set(labels) - {"unmatched"}:
            indexes.setdefault(answer["label_version"], int(label.split()[1]))
    return indexes | {json.loads(event["body"])["label_version"]: event["table_index"]
                      for event in select_events(events, "set_labels", status=200)}


def parse_label_queries(events, model):
    """Yields each answer as a query with the parameter `table_index` in place of its version."""
    indexes = map_versions(events)
    for event in select_events(events, "label_query"):
        if event["status"] == 200:
            version = json.loads(event["body"])["label_version"]
            if version in indexes:
                yield Query(event | {"parameters": event["parameters"] | {
                    "label_version": version, "table_index": indexes[version]}}, model)
        elif event["status"] in (404, 410) or event["status"] == 400 and (
                "is no label table" not in event["body"]):
            yield Query(event, model)


def check_credential_is_kept(events):
    """Without a fault, a node that has accepted the analyst's credential never refuses it."""
    faults, acceptances = select_events(events, "fault"), {}
    for event in select_events(events, "label_query"):
        if event["status"] in (200, 400, 404, 410):
            acceptances[event["node"]] = event
        elif event["status"] == 401 and (accepted := acceptances.get(event["node"])):
            if accepted["end"] < event["begin"] and not any(
                    fault["begin"] < event["end"] and accepted["begin"] < fault["end"]
                    for fault in faults):
                yield Violation("credentials", f"line {accepted['line']} was accepted", event)


def check_labels(events):
    yield from check_credential_is_kept(events)
    indexes, changes = map_versions(events), select_events(events, "set_labels")
    faults, restart_time = select_events(events, "fault"), get_restart_time(events)
    for event in select_events(events, "label_query"):
        must_be_current = event["begin"] > restart_time or not may_be_stale(event, faults)
        yield from check_refusal(event, [400, 404, 410] + [401] * (event["begin"] < restart_time))
        if event["status"] == 401 and must_be_current:
            yield Violation("freshness", "the analyst's credential is not applied", event)
        answer = json.loads(event["body"]) if event["status"] else {}
        requested = event["parameters"].get("label_version")
        if "is no label table" in answer.get("message", "") and must_be_current:
            yield Violation("labels", "the table is unknown", event)
        if event["status"] != 200:
            continue
        if requested and requested != answer["label_version"]:
            yield Violation("labels", f"the answer is not for label_version={requested}", event)
        expected = list_possible_values(event, changes, "table_index")
        table_index = indexes.get(answer["label_version"])
        if not requested and must_be_current and table_index not in expected:
            yield Violation("labels", f"the answer has {table_index=}, {expected=}", event)

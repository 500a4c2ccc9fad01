"""Checks credentials, the mapping of addresses, its audit log, and the search for leaks."""

import ipaddress
import json
import math

import numpy as np
from harness.reference import anonymize_addresses
from promises.feed_set import find_change
from promises.history import select_events
from promises.model import Violation

MAX_CREDENTIAL_LAG_SECONDS = 3


def may_be_stale(use, events):
    """A fault can cut a node off from its peers and etcd. It reads the change shortly afterward."""
    return any(
        fault["begin"] < use["end"] and use["begin"] < fault["end"] + MAX_CREDENTIAL_LAG_SECONDS
        for fault in select_events(events, "fault"))


def get_restart_time(events):
    """Returns when all nodes lost power before the final state was read."""
    return min((event["end"] for event in select_events(events, "restart")), default=math.inf)


def check_credential(name, events):
    addition = find_change(select_events(events, "add_credential", credential=name))
    removal = find_change(select_events(events, "remove_credential", credential=name), (200, 404))
    restart_time = get_restart_time(events)
    revoking_nodes = set()
    for use in select_events(events, "use_credential", credential=name):
        if use["operation"] == "forbidden" and use["status"] not in (0, 401, 403, 429, 503):
            yield Violation("credentials", "the credential lacks the role for this request", use)
        if use["status"] == 401 and use["end"] > removal.begin:
            revoking_nodes.add(use["node"])
        is_stale = (use["status"] == 401 and addition.end < use["end"] < removal.begin
                    or use["status"] in (200, 403) and use["begin"] > removal.end)
        if not is_stale:
            continue
        if use["node"] in revoking_nodes or use["begin"] > restart_time:
            yield Violation("credentials", f"a change of credential={name} was lost", use)
        # Only an addition may be late on a node that a fault cuts off.
        elif use["status"] != 401 or not may_be_stale(use, events):
            yield Violation("freshness", f"a change of credential={name} is not applied", use)


def list_mappings(events):
    """Returns each answered request to reveal or anonymize, with its mapping."""
    return [(use, *json.loads(use["body"])["mappings"])
            for use in select_events(events, "use_credential", status=200)
            if use["operation"] != "forbidden"]


def list_unaudited_uses(events, page_type):
    pages = select_events(events, page_type, status=200)
    audited = {
        (record["credential"], record["operation"], record["node"], *record["pseudonyms"])
        for page in pages for record in json.loads(page["body"])["records"]}
    return [use for use, mapping in list_mappings(events) if pages and (
        use["credential"], use["operation"], use["node"], mapping["pseudonym"]) not in audited]


def check_mappings(events, key):
    for use, mapping in list_mappings(events):
        address = np.array([int(ipaddress.IPv4Address(mapping["address"]))], np.uint32)
        pseudonym = str(ipaddress.IPv4Address(int(anonymize_addresses(key, address)[0])))
        requested = mapping["pseudonym" if use["operation"] == "reveal" else "address"]
        if mapping["pseudonym"] != pseudonym or requested != use["address"]:
            yield Violation("exact_answers", f"{mapping} is not the requested mapping", use)
    for use in list_unaudited_uses(events, "audit"):
        yield Violation("audit", "the audit log lacks this request", use)


def check_access(events, key):
    relevant = [event for event in events
                if "credential" in event or event["type"] in ("restart", "fault")]
    for addition in select_events(events, "add_credential", status=200):
        yield from check_credential(addition["credential"], relevant)
    yield from check_mappings(events, key)
    for search in select_events(events, "leak_search"):
        for leak in search["leaks"]:
            yield Violation("no_leaks", leak, search)

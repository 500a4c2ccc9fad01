"""Prints what a history covers and the result for each promise."""

import itertools
import json
from collections import Counter

from promises.checker import PROMISES
from promises.history import select_events

EXAMPLES_PER_PROMISE = 3


def format_counts(values):
    return ", ".join(f"{value}: {count}" for value, count in sorted(Counter(values).items()))


def list_acknowledgement_gaps(events):
    """Returns (duration, begin, feed) between first acknowledgements of consecutive batches."""
    times = {}
    for batch in select_events(events, "batch", status=200):
        times.setdefault(batch["feed"], {}).setdefault(batch["first"], batch["end"])
    return [
        (end - begin, begin, feed)
        for feed in times for begin, end in itertools.pairwise(sorted(times[feed].values()))]


def print_coverage(events):
    faults = [fault for fault in select_events(events, "fault") if not fault.get("skipped")]
    successes = [event for event in events if event.get("status") == 200]
    for title, selected, field in [
            ("Faults", faults, "name"),
            ("Batches by status", select_events(events, "batch"), "status"),
            ("Queries by status", select_events(events, "query"), "status"),
            ("Answers by endpoint", select_events(successes, "query"), "endpoint"),
            ("Collectors by exit code", select_events(events, "collector"), "exit_code"),
            ("Backups by exit code", select_events(events, "backup"), "exit_code"),
            ("Credential uses by status", select_events(events, "use_credential"), "status"),
            ("Successful requests", successes, "type")]:
        print(f"{title} ({len(selected)}): {format_counts(event[field] for event in selected)}")
    for field in ["unsynced_operations", "failed_syncs", "flipped_bits", "searched_bytes"]:
        print(f"{field}: {sum(event.get(field, 0) for event in events)}")
    part_counts = [status.get("parts", 0) for status in select_events(events, "status")]
    summaries = [run["summary"] for run in select_events(events, "collector", exit_code=0)]
    print("Headers from spools:", sum(summary.get("recovered_packets", 0) for summary in summaries))
    print(f"Most parts stored: {max(part_counts, default=0)}")
    for final in select_events(events, "final"):
        print(f"Headers by feed: {final['next_sequences']}")
    gaps = sorted(list_acknowledgement_gaps(events), reverse=True)[:3]
    print("Longest acknowledgement gaps:", ", ".join(
        f"{duration:.1f} s (feed {feed} at {begin:.0f} s)" for duration, begin, feed in gaps))
    for event_type in ["failover", "recovery", "seal_probe"]:
        durations = sorted(
            (event["end"] - event["begin"], "+".join(event["names"]))
            for event in select_events(events, event_type))
        print(f"Slowest {event_type}:", ", ".join(
            f"{duration:.1f} s ({names})" for duration, names in durations[:-4:-1]))


def print_report(events, violations):
    print_coverage(events)
    for promise in PROMISES:
        selected = [violation for violation in violations if violation.promise == promise]
        print(f"{promise:20}{f'VIOLATED {len(selected)} times' if selected else 'ok'}")
        for violation in selected[:EXAMPLES_PER_PROMISE]:
            print(f"  line {violation.event['line']}: {violation.message[:600]}")
            print(f"    {json.dumps(violation.event)[:900]}")

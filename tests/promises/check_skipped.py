"""Checks the skipped packets that windows, cuts, feeds and the final report state by reason."""

import collections
import json

from promises.check_answers import is_content_known
from promises.check_backups import make_restored_model
from promises.check_loss import find_cuts
from promises.history import select_events
from promises.model import Violation
from promises.traffic import FILE_FEED, SKIP_REASONS


def check_counts(stated, feed, begin, end, event, model):
    """The captures of FILE_FEED make every invalid header IPv6, so only its sum is checked."""
    content = model.contents[feed]
    counts = content.count_skipped_before(end) - content.count_skipped_before(begin)
    expected = {reason: int(count) for reason, count in zip(SKIP_REASONS, counts) if count}
    stated = {reason: count for reason, count in stated.items() if count}
    if sum(stated.values()) != counts.sum() or feed != FILE_FEED and stated != expected:
        yield Violation(
            "skipped_packets", f"{feed=} has {stated} in [{begin}, {end}), {expected=}", event)


def check_cut(cut, event, model):
    total = collections.Counter()
    for window in cut["windows"]:
        stated = window.get("skipped_by_reason", {})
        total.update(stated)
        if is_content_known(window, model):
            yield from check_counts(stated, window["feed"], window["sequence_begin"],
                                    window["sequence_end"], event, model)
    if "state" in cut and cut.get("skipped_by_reason", {}) != total:
        yield Violation("skipped_packets", f"the cut must have its windows' sum {total}", event)


def check_skipped_packets(events, model):
    for event_type in ["query", "range", "follow", "label_query", "restored_query"]:
        cut_model = make_restored_model(events, model) if event_type == "restored_query" else model
        for event in select_events(events, event_type, status=200):
            for cut in find_cuts(json.loads(event["body"])):
                yield from check_cut(cut, event, cut_model)
    for event in model.statuses:
        for entry in event["feeds"]:
            feed, sequence = entry["feed"], entry.get("next_sequence")
            if sequence is not None and sequence <= model.contents[feed].length:
                yield from check_counts(
                    entry.get("skipped_by_reason", {}), feed, 0, sequence, event, model)
    for event in select_events(events, "final_report", status=200):
        report = json.loads(event["body"])
        for entry in [] if report["lost_periods"] else report["feeds"]:
            yield from check_report_entry(entry, event, model)


def check_report_entry(entry, event, model):
    """Headers after the last valid packet count only with the next one, or with its frame."""
    content = model.contents[entry["feed"]]
    valid_count = content.count_valid_before(content.length)
    stated = entry.get("skipped_by_reason", {})
    end = valid_count + sum(stated.values())
    if content.find_sequence_end(valid_count) <= end <= content.length:
        yield from check_counts(stated, entry["feed"], 0, end, event, model)
    else:
        yield Violation("skipped_packets", f"the report has {entry}", event)

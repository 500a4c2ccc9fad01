"""Checks that a restored cluster has everything that was confirmed before its backup began."""

import copy

from promises.check_access import list_unaudited_uses
from promises.check_answers import check_content, check_selection, has_correct_bounds
from promises.history import select_events
from promises.model import Violation
from promises.query import Query


def check_restored_feeds(status, backup, model):
    entries = {entry["feed"]: entry for entry in status["feeds"]}
    for feed in model.feeds:
        content, entry = model.contents[feed], entries.get(feed, {})
        sequence, committed = entry.get("next_sequence", 0), model.committed[feed].get_before(
            backup["begin"])
        if not (committed <= sequence <= content.length
                and entry.get("valid_packets", 0) == content.count_valid_before(sequence)):
            yield Violation("backups", f"{feed=} had reached {committed}, and has {entry}", status)


def check_restored_query(event, model, oracle):
    if event["status"] == 200:
        query = Query(event, model)
        for violation in [*check_selection(query), *check_content(query, model, oracle)]:
            yield Violation("backups", violation.message, event)
        for feed, window in query.windows.items():
            if not has_correct_bounds(window, query.level, True, model.contents[feed]):
                yield Violation("backups", f"wrong ranges in {window}", event)
    elif event["status"] not in [0, 429, 503] + [410] * model.has_retention:
        yield Violation("backups", f"a restored window has status={event['status']}", event)


def make_restored_model(events, model):
    """Returns `model` with the feeds that the restore kept, and the batches that followed it."""
    restored = copy.copy(model)
    restored.contents = list(model.contents)
    for batch in select_events(events, "restored_batch", status=200):
        feed = batch["feed"]
        content = restored.contents[feed] = model.contents[feed].copy_prefix(batch["first"])
        content.append_headers(model.streams[batch["stream"]], batch["first"], batch["count"])
    return restored


def check_backups(events, model, create_oracle):
    for backup in select_events(events, "backup"):
        if backup["exit_code"] not in (0, 1):
            yield Violation("no_crashes", f"backup has exit_code={backup['exit_code']}", backup)
    for restore in select_events(events, "restore"):
        [backup] = select_events(events, "backup", manifest=restore["manifest"])
        for status in select_events(events, "restored_status"):
            yield from check_restored_feeds(status, backup, model)
        for batch in select_events(events, "restored_batch"):
            if batch["status"] not in (0, 200, 429, 503):
                yield Violation("backups", "the restored feed does not continue", batch)
        restored_model = make_restored_model(events, model)
        oracle = create_oracle(restored_model.contents)
        for event in select_events(events, "restored_query"):
            yield from check_restored_query(event, restored_model, oracle)
        for use in list_unaudited_uses(events, "restored_audit"):
            if use["end"] < backup["begin"]:
                yield Violation("backups", "the restored audit log lacks this request", use)

"""Checks a history against every promise of docs/reference/guarantees.md."""

from promises.check_access import check_access
from promises.check_answers import check_answers
from promises.check_backups import check_backups
from promises.check_following import check_following, parse_followed_queries
from promises.check_ingest import check_ingest
from promises.check_labels import check_labels, parse_label_queries
from promises.check_listings import check_listings
from promises.check_loss import check_loss
from promises.check_names import check_names
from promises.check_order import check_order
from promises.check_peaks import check_peaks
from promises.check_ranges import check_ranges
from promises.check_refusals import check_refusals
from promises.check_reports import check_reports
from promises.check_retention import check_retention
from promises.check_skipped import check_skipped_packets
from promises.history import select_events
from promises.model import Model, Violation
from promises.oracle import Oracle
from promises.query import parse_queries

PROMISES = [
    "durability", "exactly_once", "batch_rules", "collector_retries", "window_bounds",
    "exact_answers", "complete_answers", "stated_loss", "skipped_packets", "immutable_answers",
    "monotonic_prefixes", "past_times", "freshness", "seal_latency", "listings", "time_ranges",
    "peaks", "reports", "following", "retention", "feed_names", "labels", "backups", "credentials",
    "audit", "no_leaks", "explicit_refusals", "bounded_memory", "no_crashes", "recovery"]
MAX_SEAL_LATENCY_SECONDS = 5


def is_exit_after_failed_fsync(crash, events):
    """A node may exit with that error, if it ran while its fsync calls failed."""
    return crash["exit_code"] == 1 and "Input/output error\n" in crash["log"] and any(
        crash["host"] == f"node-{fault['node']}" and fault.get("failed_syncs", 1) > 0
        and fault["begin"] < crash["end"] <= fault["end"]
        and crash["begin"] < fault.get("failure_end", fault["end"])
        for fault in select_events(events, "fault", name="failed_fsync"))


def check_liveness(events):
    for event in select_events(events, "crash"):
        if not is_exit_after_failed_fsync(event, events):
            yield Violation("no_crashes", f"{event['host']} exited by itself", event)
    for event in select_events(events, "client_error"):
        yield Violation("no_crashes", "a recorded client raised an exception", event)
    timeouts = select_events(events, "timeout")
    for event in timeouts:
        yield Violation("recovery", f"timeout while waiting for {event['expected']}", event)
    if not timeouts and not select_events(events, "final"):
        yield Violation("recovery", "the history ends before the final state is read", events[-1])


def check_seal_latency(events):
    for probe in select_events(events, "seal_probe"):
        if (seconds := probe["end"] - probe["begin"]) > MAX_SEAL_LATENCY_SECONDS:
            yield Violation("seal_latency", f"a window was answered after {seconds=:.1f}", probe)


def check_memory(events):
    """Reports only the first excess, because a peak stays in every later status."""
    for event in select_events(events, "status"):
        for peak_bytes, limit_bytes in event.get("memory", []):
            if peak_bytes > limit_bytes:
                return [Violation("bounded_memory", f"{peak_bytes=} exceeds {limit_bytes=}", event)]
    return []


def check_history(events, traffic, key):
    """Returns the violations in history order."""
    model = Model(events, traffic)
    queries = [*parse_queries(select_events(events, "query"), model),
               *parse_followed_queries(events, model), *parse_label_queries(events, model)]
    oracle = Oracle(traffic, key, model.contents)
    violations = [
        *check_ingest(events, model),
        *check_answers(events, queries, model, oracle),
        *check_loss(events, model),
        *check_skipped_packets(events, model),
        *check_order(events, queries, model),
        *check_listings(events, model),
        *check_ranges(events, model, oracle),
        *check_peaks(events, model, oracle),
        *check_reports(events, model, oracle),
        *check_following(events, model),
        *check_retention(events, queries, model),
        *check_names(events),
        *check_labels(events),
        *check_backups(events, model, lambda contents: Oracle(traffic, key, contents)),
        *check_access(events, key),
        *check_refusals(events, queries, model),
        *check_seal_latency(events),
        *check_memory(events),
        *check_liveness(events)]
    return sorted(violations, key=lambda violation: violation.event["line"])

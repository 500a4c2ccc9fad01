"""Checks the loss that windows and status reports state against recorded drops and failed pipes."""

import json
import math
from dataclasses import dataclass

from promises.captures import list_drops
from promises.check_answers import is_content_known
from promises.history import select_events
from promises.model import Violation


@dataclass(frozen=True)
class Loss:
    packet_count: int
    valid_offset: int
    # It commits with the header before this sequence number.
    sequence_end: int


def list_losses(events, model):
    """Returns the losses of each feed. In a feed of files, a stream offset is a sequence number."""
    losses = [[] for _ in model.feeds]
    files = {(run["feed"], run["offset"], run["count"])
             for run in select_events(events, "collector", has_drops=True, exit_code=0)}
    for feed, offset, count in files:
        for sequence, packet_count in list_drops(offset, count):
            losses[feed].append(Loss(
                packet_count, model.contents[feed].count_valid_before(sequence),
                min(sequence + 1, offset + count)))
    return losses


def is_in_window(loss, window, is_sealed):
    is_committed = loss.sequence_end <= window["sequence_end"]
    if "index" not in window:  # A time range consists of whole frames.
        return is_committed and loss.sequence_end > window["sequence_begin"]
    return window["valid_begin"] <= loss.valid_offset and (
        loss.valid_offset < window["valid_end"] if is_sealed else is_committed)


def find_cuts(value):
    """Yields every object within a JSON value that has a list of windows."""
    if isinstance(value, dict):
        if "windows" in value:
            yield value
        for name in ["points", "feeds", "answers"]:
            for element in value.get(name, []):
                yield from find_cuts(element)


def bound_unknown_losses(streams, sequence_begin, sequence_end):
    """Returns the possible counts of unknown losses before the headers of that range."""
    return range(
        sum(stream.is_certain and sequence_begin <= stream.min_sequence
            and stream.max_sequence < sequence_end for stream in streams),
        sum(sequence_begin <= stream.max_sequence and stream.min_sequence < sequence_end
            for stream in streams) + 1)


def check_stated_loss(values, packet_count, unknown_counts, event):
    expected = {"lost_packets": packet_count, "sampling_rate": 1}
    if not expected.items() <= values.items() or values["unknown_losses"] not in unknown_counts:
        stated = {name: values.get(name) for name in ["feed", "index", "unknown_losses", *expected]}
        yield Violation("stated_loss", f"{stated}, expected {expected} and {unknown_counts}", event)


def check_gaps(values, sequence_begin, sequence_end, event, model):
    """The headers of that range must state each gap before one of them once, and no other."""
    gaps = model.gaps[values["feed"]]
    min_seconds = sum(gap.min_seconds for gap in gaps
                      if sequence_begin <= gap.min_sequence and gap.max_sequence < sequence_end)
    max_seconds = sum(gap.max_seconds for gap in gaps
                      if sequence_begin <= gap.max_sequence and gap.min_sequence < sequence_end)
    if gaps and not min_seconds <= values.get("unobserved_seconds", 0) <= max_seconds:
        stated = {name: values.get(name) for name in ["feed", "index", "unobserved_seconds"]}
        yield Violation(
            "stated_loss", f"{stated}, expected [{min_seconds}, {max_seconds}] seconds", event)


def check_cut(cut, event, losses, model):
    windows = cut["windows"]
    if not all(is_content_known(window, model) for window in windows):
        return
    for window in windows:
        packet_count = sum(loss.packet_count for loss in losses[window["feed"]]
                           if is_in_window(loss, window, cut.get("state") != "open"))
        unknown_counts = bound_unknown_losses(model.unclosed_streams[window["feed"]],
                                              window["sequence_begin"], window["sequence_end"])
        yield from check_stated_loss(window, packet_count, unknown_counts, event)
        yield from check_gaps(
            window, window["sequence_begin"], window["sequence_end"], event, model)
    total, unknown_total = (sum(window.get(name, 0) for window in windows)
                            for name in ["lost_packets", "unknown_losses"])
    if "state" in cut and (total or unknown_total or "lost_packets" in cut):
        yield from check_stated_loss(cut, total, [unknown_total], event)


def bound_unobserved_seconds(pipe_runs: list[dict], feed: int, time: float) -> float:
    """Returns the most that the gaps after the feed's failed pipes can amount to at `time`.

    A gap begins with the last committed header of such a pipe, which an outage can hold back until
    its start. A later pipe states it, at the latest before the first one succeeds. The spans of
    consecutive failed pipes overlap, and their common time counts once.
    """
    runs = sorted((run for run in pipe_runs if run["feed"] == feed and run["begin"] < time),
                  key=lambda run: run["begin"])
    seconds = 0.0
    counted_until = -math.inf
    for failed in (run for run in runs if not run["summary"]):
        if successors := [run for run in runs if run["begin"] > failed["begin"]]:
            end = min([time, *(run["end"] for run in successors if run["summary"])])
            seconds += end - max(failed["begin"], counted_until)
            counted_until = end
    return seconds


def check_unobserved_time(feed_values, capture_feeds, pipe_runs, event):
    """HTTP batches, .hdr files that a command names, and complete pipes add no unobserved time."""
    for values in feed_values:
        if values["feed"] not in capture_feeds and values.get("unobserved_seconds"):
            limit = bound_unobserved_seconds(pipe_runs, values["feed"], event["end"])
            if values["unobserved_seconds"] > limit:
                stated = {
                    name: values.get(name) for name in ["feed", "index", "unobserved_seconds"]}
                yield Violation(
                    "stated_loss", f"{stated}, expected unobserved_seconds<={limit}", event)


def check_loss(events, model):
    losses = list_losses(events, model)
    capture_feeds = {run["feed"] for run in select_events(events, "collector", has_drops=True)}
    pipe_runs = select_events(events, "collector", input="stdin")
    for event_type in ["query", "range", "follow", "label_query", "restored_query"]:
        for event in select_events(events, event_type, status=200):
            for cut in find_cuts(json.loads(event["body"])):
                yield from check_cut(cut, event, losses, model)
                yield from check_unobserved_time(cut["windows"], capture_feeds, pipe_runs, event)
    for event in model.statuses:
        yield from check_unobserved_time(event["feeds"], capture_feeds, pipe_runs, event)
        for feed in event["feeds"]:
            sequence = feed.get("next_sequence")
            if sequence is not None and sequence <= model.contents[feed["feed"]].length:
                packet_count = sum(loss.packet_count for loss in losses[feed["feed"]]
                                   if loss.sequence_end <= sequence)
                unknown_counts = bound_unknown_losses(
                    model.unclosed_streams[feed["feed"]], 0, sequence)
                yield from check_stated_loss(feed, packet_count, unknown_counts, event)
                yield from check_gaps(feed, 0, sequence, event, model)

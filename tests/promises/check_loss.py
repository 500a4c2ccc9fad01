"""Checks the loss that windows and status reports state against the drops in the captures."""

import json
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


def check_stated_loss(values, packet_count, event):
    expected = {"lost_packets": packet_count, "unknown_losses": 0, "sampling_rate": 1}
    if not expected.items() <= values.items():
        stated = {name: values.get(name) for name in ["feed", "index", *expected]}
        yield Violation("stated_loss", f"{stated}, expected {expected}", event)


def check_cut(cut, event, losses, model):
    windows = cut["windows"]
    if not all(is_content_known(window, model) for window in windows):
        return
    for window in windows:
        yield from check_stated_loss(window, sum(
            loss.packet_count for loss in losses[window["feed"]]
            if is_in_window(loss, window, cut.get("state") != "open")), event)
    total = sum(window.get("lost_packets", 0) for window in windows)
    if "state" in cut and (total or "lost_packets" in cut):
        yield from check_stated_loss(cut, total, event)


def check_loss(events, model):
    losses = list_losses(events, model)
    for event_type in ["query", "range", "follow"]:
        for event in select_events(events, event_type, status=200):
            for cut in find_cuts(json.loads(event["body"])):
                yield from check_cut(cut, event, losses, model)
    for event in model.statuses:
        for feed in event["feeds"]:
            sequence = feed.get("next_sequence")
            if sequence is not None and sequence <= model.contents[feed["feed"]].length:
                yield from check_stated_loss(feed, sum(
                    loss.packet_count for loss in losses[feed["feed"]]
                    if loss.sequence_end <= sequence), event)

"""Checks the peaks and the coverage that the steps of a history state."""

import itertools
import json

from promises.check_refusals import check_refusal
from promises.history import select_events
from promises.model import Violation

RANKING_BY_PEAK = {
    "max_source_packets": "top_sources", "max_destination_packets": "top_destinations",
    "max_fan_out": "top_fan_out", "max_fan_in": "top_fan_in"}


def get_maximum(metrics, name):
    """Returns the `value`, and the `address` of a ranking."""
    ranking = RANKING_BY_PEAK.get(name)
    return metrics[ranking][0] if ranking else {"value": metrics[name]}


def list_new_windows(earlier, later):
    """Returns the (feed, index) pairs that were published between two points."""
    counts = {window["feed"]: window["index"] + 1 for window in earlier["windows"]}
    return [(window["feed"], index) for window in later["windows"]
            for index in range(counts.get(window["feed"], 0), window["index"] + 1)]


def check_window_step(event, windows, step, model, oracle):
    level = event["parameters"]["level"]
    skipped_count = len(windows) - len({feed for feed, _ in windows})
    if (step["skipped_windows"], step["peak_cuts"] + step["skipped_peak_cuts"]) != (
            skipped_count, len(windows)):
        yield Violation("peaks", f"a step has {windows=}, but states {step}", event)
    if step["skipped_peak_cuts"]:
        if not model.has_retention:
            yield Violation("peaks", "a window was skipped without retention", event)
        return
    metrics = {
        (feed, index): oracle.compute_answer("query", ((feed, *(
            model.contents[feed].find_sequence_end(offset << level)
            for offset in (index, index + 1))),), ())
        for feed, index in windows}
    for name, peak in step["peaks"].items():
        maxima = {window: get_maximum(values, name) for window, values in metrics.items()}
        stated = maxima.get((peak["feed"], peak["index"])) if peak else None
        if not (stated and stated.items() <= peak.items()
                and all(maximum["value"] <= peak["value"] for maximum in maxima.values())):
            yield Violation("peaks", f"{name}={peak} is not the peak of {windows}", event)


def check_window_peaks(events, model, oracle):
    for event in select_events(events, "window_peaks", status=200):
        for earlier, later in itertools.pairwise(json.loads(event["body"])["points"]):
            if earlier["step"]["to"] != later["step"]["from"]:
                yield Violation("peaks", "the steps are not contiguous", event)
            if "windows" in earlier and "windows" in later and all(
                    window["sequence_end"] <= model.contents[window["feed"]].length
                    for window in later["windows"]):
                yield from check_window_step(
                    event, list_new_windows(earlier, later), later["step"], model, oracle)


def check_interval_coverage(steps, last_event, model):
    """Every valid packet is in one interval, once real time has reached all time stamps."""
    covered_count = sum(
        step["peaks"]["valid_packets"]["value"] for step in steps if step["peak_cuts"])
    valid_count = sum(content.count_valid_before(content.length) for content in model.contents)
    may_skip = model.has_retention and any(step["skipped_peak_cuts"] for step in steps)
    is_complete = not may_skip and all(
        end + offset < last_event["end"] for _, end, offset in model.clock.skews)
    if covered_count > valid_count or is_complete and covered_count < valid_count:
        yield Violation("peaks", f"intervals have {covered_count=} of {valid_count=}", last_event)


def is_evaluated_late(earlier, later):
    """Tells whether the steps differ by skipped intervals that were evaluated between them."""
    late_count = later["peak_cuts"] - earlier["peak_cuts"]
    return 0 < late_count == earlier["skipped_peak_cuts"] - later["skipped_peak_cuts"]


def check_interval_peaks(events, model):
    """An evaluated interval never changes, and equals the range of its times and packet count."""
    ranges = {
        (answer["from"], answer["to"], answer["valid_packets"]): answer
        for event in select_events(events, "range", endpoint="query", status=200)
        if event["parameters"].keys() == {"from", "to"} for answer in [json.loads(event["body"])]}
    steps = {}
    responses = select_events(events, "interval_peaks", status=200)
    for event in responses:
        for step in (point["step"] for point in json.loads(event["body"])["points"]):
            if not step["peak_cuts"] + step["skipped_peak_cuts"]:
                continue
            if step["peak_cuts"] > 1:
                yield Violation("peaks", f"from={step['from']} has several intervals", event)
            earlier, first_end = steps.setdefault(step["from"], (step, event["end"]))
            if is_evaluated_late(earlier, step):
                steps[step["from"]] = step, event["end"]
            elif earlier != step and not (
                    event["begin"] < first_end and is_evaluated_late(step, earlier)):
                yield Violation("peaks", f"the interval from={step['from']} has changed", event)
            total = step["peaks"]["valid_packets"]
            answer = total and ranges.get((total["from"], total["to"], total["value"]))
            if answer and not all(get_maximum(answer, name).items() <= peak.items()
                                  for name, peak in step["peaks"].items()):
                yield Violation("peaks", f"{step} differs from its time range", event)
    if responses and select_events(events, "final"):
        yield from check_interval_coverage(
            [step for step, _ in steps.values()], responses[-1], model)


def check_peaks(events, model, oracle):
    for event in select_events(events, "window_peaks") + select_events(events, "interval_peaks"):
        yield from check_refusal(event, [])
    yield from check_window_peaks(events, model, oracle)
    yield from check_interval_peaks(events, model)

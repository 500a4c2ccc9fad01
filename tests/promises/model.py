"""What a history proves about each feed: its content, and when each prefix was committed."""

import bisect
import itertools
import json
import math
from dataclasses import dataclass

from promises.clock import Clock
from promises.feed_content import FeedContent
from promises.feed_set import AddedFeed
from promises.history import select_events
from promises.traffic import FEED_COUNT, GAP_SEQUENCE

# Retention floors are multiples of 2^FLOOR_LEVEL valid packets.
FLOOR_LEVEL = 27
# Headers that a collector has not read: those of one write, and those in a pipe of 1 MiB.
MAX_UNREAD_COUNT = 150_000


@dataclass
class Violation:
    promise: str
    message: str
    event: dict


class RunningMaximum:
    """The largest value that was observed before a given time."""

    def __init__(self, observations):
        ordered = sorted(observations)
        self.times = [time for time, _ in ordered]
        self.maxima = list(itertools.accumulate((value for _, value in ordered), max, initial=0))

    def get_before(self, time):
        return self.maxima[bisect.bisect_left(self.times, time)]


def list_committed_positions(event):
    """Returns the (feed, next_sequence) pairs that the event reports as committed."""
    if event["type"] == "batch" and event["status"] in (200, 409, 410):
        return [(event["feed"], json.loads(event["body"]).get("next_sequence", 0))]
    if event["type"] == "collector" and event["summary"]:
        return [(event["feed"], event["summary"]["next_sequence"])]
    if event["type"] == "status":
        return [(feed["feed"], feed.get("next_sequence", 0)) for feed in event["feeds"]]
    if event["type"] == "query" and event["status"] == 200:
        windows = json.loads(event["body"]).get("windows", [])
        return [(window["feed"], window["sequence_end"]) for window in windows]
    return []


def list_sent_positions(batch):
    is_gap = batch["first"] == GAP_SEQUENCE
    return [] if is_gap else [(batch["feed"], batch["first"] + batch["count"])]


def is_spooled_at_exit(run):
    """SIGTERM closes the stream, and everything that was read is acknowledged or in the spool."""
    return run.get("terminated") and run["has_key"]


@dataclass(frozen=True)
class UnclosedStream:
    """A failed pipe. Its unknown loss precedes one header between the two sequence numbers."""

    min_sequence: int
    max_sequence: int
    # Otherwise its collector may have failed before it opened the stream.
    is_certain: bool


@dataclass(frozen=True)
class Gap:
    """The unobserved time after failed pipes. It precedes one header between the two numbers."""

    min_sequence: int
    max_sequence: int
    min_seconds: float
    max_seconds: float


class Model:
    """`violations` lists acknowledgements that contradict each other."""

    def __init__(self, events, traffic):
        self.streams = traffic.streams
        self.has_retention = events[0]["has_retention"]
        self.clock = Clock(events)
        self.permanent_feeds = range(FEED_COUNT)
        self.added_feeds = {
            feed: AddedFeed(feed, events)
            for feed in sorted({event["feed"] for event in select_events(events, "add_feed")})}
        self.feeds = [*self.permanent_feeds, *self.added_feeds]
        self.contents = [FeedContent() for _ in self.feeds]
        # Maps (feed, first, count) of each acknowledged HTTP batch to its stream.
        self.batch_streams = {}
        self.unclosed_streams = [[] for _ in self.feeds]
        self.gaps = [[] for _ in self.feeds]
        self.violations = [
            *self.add_batches(select_events(events, "batch", status=200)),
            *self.add_files(select_events(events, "collector", input="file", exit_code=0)),
            *self.add_stdin_runs(select_events(events, "collector", input="stdin"))]
        self.committed = self.find_maxima(events, "end", list_committed_positions)
        self.sent = self.find_maxima(
            select_events(events, "batch"), "begin", list_sent_positions)
        self.statuses = select_events(events, "status")

    def find_maxima(self, events, time_field, list_positions):
        """Returns a RunningMaximum for each feed."""
        observations = [[] for _ in self.feeds]
        for event in events:
            for feed, sequence in list_positions(event):
                observations[feed].append((event[time_field], sequence))
        return [RunningMaximum(pairs) for pairs in observations]

    def count_committed_valid(self, feed, time):
        """Returns a lower bound of the feed's committed valid packets at that time."""
        return self.contents[feed].count_valid_before(self.committed[feed].get_before(time))

    def count_sent_valid(self, feed, time):
        """Returns an upper bound of the same. The history does not tell when `collect` sent."""
        if feed in self.permanent_feeds and not self.sent[feed].times:
            return math.inf
        content, sequence = self.contents[feed], self.sent[feed].get_before(time)
        return content.count_valid_before(sequence) + max(0, sequence - content.length)

    def get_max_floor(self, feed, time):
        """Returns an upper bound of the feed's retention floor at that time."""
        if not self.has_retention:
            return 0
        return next((
            entry["retention_floor"] for status in self.statuses if status["begin"] > time
            for entry in status["feeds"] if entry["feed"] == feed and "retention_floor" in entry
        ), math.inf)

    def add_batches(self, batches):
        for batch in sorted(batches, key=lambda batch: (batch["first"], batch["end"])):
            content = self.contents[batch["feed"]]
            key = (batch["feed"], batch["first"], batch["count"])
            if batch["first"] == content.length:
                self.batch_streams[key] = batch["stream"]
                content.append_headers(self.streams[batch["stream"]], *key[1:])
            elif self.batch_streams.get(key) != batch["stream"]:
                yield Violation("batch_rules", "a gap, overlap or conflict got status 200", batch)

    def add_files(self, runs):
        for run in sorted(runs, key=lambda run: run["offset"]):
            content, summary = self.contents[run["feed"]], run["summary"]
            if run["offset"] == content.length:
                content.append_headers(self.streams[run["feed"]], run["offset"], run["count"])
                if run["has_drops"]:
                    content.capture_ranges.append((run["offset"], content.length))
            if (summary["next_sequence"] != content.length
                    or summary["resumed_packets"] + summary["total_packets"] != run["count"]):
                yield Violation("exactly_once", f"the file must end at {content.length}", run)

    def add_stdin_runs(self, runs):
        """A failed run owns the headers that precede the next successful run's own input."""
        succeeded = [run for run in runs if run["summary"]]
        failed = sorted((run for run in runs if not run["summary"]), key=lambda run: run["begin"])
        for run in sorted(succeeded, key=lambda run: run["summary"]["first_sequence"]):
            content, stream = self.contents[run["feed"]], self.streams[run["feed"]]
            predecessors = [other for other in failed if other["begin"] < run["end"]]
            failed = failed[len(predecessors):]
            missing_count = run["summary"]["first_sequence"] - content.length
            if missing_count < 0:
                yield Violation("durability", f"the log had reached {content.length}", run)
                return
            has_committed_headers = missing_count > 0
            missing_count += run["summary"].get("recovered_packets", 0)
            if missing_count > (predecessors[0]["count"] if predecessors else 0):
                yield Violation("exactly_once", f"no client sent {missing_count} headers", run)
                return
            if missing_count:
                content.append_headers(stream, predecessors[0]["offset"], missing_count)
            for index, other in enumerate(predecessors):
                if is_spooled_at_exit(other) and other["count"] - MAX_UNREAD_COUNT > (
                        missing_count if index == 0 else 0):
                    yield Violation("stated_loss", f"only {missing_count} headers arrived", other)
            self.unclosed_streams[run["feed"]] += [
                UnclosedStream(run["summary"]["first_sequence"], content.length,
                               is_certain=index == 0 and missing_count > 0
                               and not other.get("terminated"))
                for index, other in enumerate(predecessors) if not is_spooled_at_exit(other)]
            if predecessors:
                # The feed cannot know of a pipe that has committed nothing.
                exit_time = predecessors[0].get("exit_time", math.inf)
                is_known = has_committed_headers and len(predecessors) == 1
                self.gaps[run["feed"]].append(Gap(
                    run["summary"]["first_sequence"], content.length,
                    min_seconds=max(0, run["begin"] - exit_time) if is_known else 0,
                    max_seconds=run["end"] - predecessors[0]["begin"]))
            content.append_headers(stream, run["offset"], run["count"])
            if run["summary"]["next_sequence"] != content.length:
                yield Violation("exactly_once", f"the input must end at {content.length}", run)

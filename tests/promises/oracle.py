"""Expected answers, computed from what the clients sent."""

import bisect
import functools
import ipaddress
from dataclasses import dataclass

import numpy as np
from harness.reference import anonymize_addresses
from promises.traffic import LINK_COUNT, Stream


@dataclass(frozen=True)
class Extent:
    """Part of a feed in which sequence number S holds header S + shift of the stream."""

    stream: Stream
    shift: int
    # A prefix total of the feed is the stream's prefix total plus these.
    valid_base: int
    link_base: np.ndarray


class FeedContent:
    """The headers that a feed must contain."""

    def __init__(self):
        self.extents = []
        self.sequence_begins = []
        self.valid_begins = []
        self.length = 0

    def append_headers(self, stream, offset, count):
        shift = offset - self.length
        if not self.extents or (self.extents[-1].stream, self.extents[-1].shift) != (stream, shift):
            valid_count = self.count_valid_before(self.length)
            self.extents.append(Extent(
                stream, shift, valid_count - stream.count_valid_before(offset),
                self.count_links_before(self.length) - stream.count_links_before(offset)))
            self.sequence_begins.append(self.length)
            self.valid_begins.append(valid_count)
        self.length += count

    def find_extent(self, sequence_end):
        return self.extents[bisect.bisect_left(self.sequence_begins, sequence_end) - 1]

    def count_valid_before(self, sequence):
        sequence = min(sequence, self.length)
        if sequence == 0:
            return 0
        extent = self.find_extent(sequence)
        return extent.valid_base + extent.stream.count_valid_before(sequence + extent.shift)

    def count_links_before(self, sequence):
        if sequence == 0:
            return np.zeros(LINK_COUNT, np.int32)
        extent = self.find_extent(sequence)
        return extent.link_base + extent.stream.count_links_before(sequence + extent.shift)

    def find_sequence_end(self, valid_count):
        """Returns the sequence number that follows the first valid_count valid headers."""
        if valid_count == 0:
            return 0
        extent = self.extents[bisect.bisect_left(self.valid_begins, valid_count) - 1]
        return extent.stream.find_end(valid_count - extent.valid_base) - extent.shift


class Axis:
    """The rows or the columns of the matrix, in anonymized address order."""

    def __init__(self, key, addresses):
        self.addresses, self.index_of_link = np.unique(
            anonymize_addresses(key, addresses), return_inverse=True)
        self.format_address = functools.cache(
            lambda index: str(ipaddress.IPv4Address(int(self.addresses[index]))))

    def sum_links(self, links, weights=None):
        return np.bincount(self.index_of_link[links], weights, len(self.addresses))

    def rank_totals(self, totals, top):
        threshold = max(1, np.partition(totals, -top)[-top])
        candidates = np.flatnonzero(totals >= threshold)
        order = candidates[np.argsort(-totals[candidates], kind="stable")[:top]]
        return [
            {"address": self.format_address(index), "value": int(totals[index])} for index in order]


class Oracle:
    def __init__(self, traffic, key, contents):
        self.contents = contents
        self.rows = Axis(key, traffic.sources)
        self.columns = Axis(key, traffic.destinations)
        self.compute_metrics = functools.lru_cache(4096)(self.compute_metrics)

    def compute_metrics(self, cut, top):
        """cut is a tuple of (feed, sequence_begin, sequence_end)."""
        counts = np.zeros(LINK_COUNT, np.int64)
        for feed, begin, end in cut:
            content = self.contents[feed]
            counts += content.count_links_before(end) - content.count_links_before(begin)
        links = np.flatnonzero(counts > 0)
        metrics = {
            "valid_packets": int(counts.sum()),
            "unique_links": len(links),
            "max_link_packets": int(counts.max()),
        }
        for axis, name, degree_name in [
                (self.rows, "sources", "fan_out"), (self.columns, "destinations", "fan_in")]:
            degrees = axis.sum_links(links)
            metrics[f"unique_{name}"] = np.count_nonzero(degrees)
            metrics[f"top_{name}"] = axis.rank_totals(axis.sum_links(links, counts[links]), top)
            metrics[f"top_{degree_name}"] = axis.rank_totals(degrees, top)
        return metrics

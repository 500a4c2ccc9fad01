"""The headers that a feed must contain, as ranges of the traffic's streams."""

import bisect
from dataclasses import dataclass

import numpy as np
from promises.traffic import SKIP_REASONS, Stream


@dataclass(frozen=True)
class Extent:
    """Part of a feed in which sequence number S holds header S + shift of the stream."""

    stream: Stream
    shift: int
    # A prefix total of the feed is the stream's prefix total plus these.
    valid_base: int
    link_base: np.ndarray
    skipped_base: np.ndarray


class FeedContent:
    def __init__(self):
        self.extents = []
        self.sequence_begins = []
        self.valid_begins = []
        self.length = 0
        # The (sequence_begin, sequence_end) of each input that is a capture.
        self.capture_ranges = []

    def append_headers(self, stream, offset, count):
        shift = offset - self.length
        if not self.extents or (self.extents[-1].stream, self.extents[-1].shift) != (stream, shift):
            valid_count = self.count_valid_before(self.length)
            self.extents.append(Extent(
                stream, shift, valid_count - stream.count_valid_before(offset),
                self.count_links_before(self.length) - stream.count_links_before(offset),
                self.count_skipped_before(self.length) - stream.count_skipped_before(offset)))
            self.sequence_begins.append(self.length)
            self.valid_begins.append(valid_count)
        self.length += count

    def copy_prefix(self, length):
        prefix, count = FeedContent(), bisect.bisect_left(self.sequence_begins, length)
        prefix.extents, prefix.sequence_begins, prefix.valid_begins = (
            values[:count] for values in (self.extents, self.sequence_begins, self.valid_begins))
        prefix.length = min(length, self.length)
        return prefix

    def find_extent(self, sequence_end):
        return self.extents[bisect.bisect_left(self.sequence_begins, sequence_end) - 1]

    def count_valid_before(self, sequence):
        sequence = min(sequence, self.length)
        if sequence == 0:
            return 0
        extent = self.find_extent(sequence)
        return extent.valid_base + extent.stream.count_valid_before(sequence + extent.shift)

    def count_captured_packets(self, begin, end):
        """Returns the valid packets of captures among the headers [begin, end)."""
        return sum(
            self.count_valid_before(min(end, last)) - self.count_valid_before(max(begin, first))
            for first, last in self.capture_ranges if first < end and begin < last)

    def count_links_before(self, sequence):
        """Returns the valid packets of each link, or the scalar 0 for an empty prefix."""
        if sequence == 0:
            return 0
        extent = self.find_extent(sequence)
        return extent.link_base + extent.stream.count_links_before(sequence + extent.shift)

    def count_skipped_before(self, sequence):
        if sequence == 0:
            return np.zeros(len(SKIP_REASONS), np.int64)
        extent = self.find_extent(sequence)
        return extent.skipped_base + extent.stream.count_skipped_before(sequence + extent.shift)

    def find_sequence_end(self, valid_count):
        """Returns the sequence number that follows the first valid_count valid headers."""
        if valid_count == 0:
            return 0
        extent = self.extents[bisect.bisect_left(self.valid_begins, valid_count) - 1]
        return extent.stream.find_end(valid_count - extent.valid_base) - extent.shift

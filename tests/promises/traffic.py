"""Endless seeded header streams whose link counts over any range take constant time to compute."""

import numpy as np
from harness.reference import HEADER

LINK_COUNT = 1 << 17
# A prime, so that no two windows of a stream have the same content.
PERIOD = 1_000_003
CHECKPOINT_INTERVAL = 1 << 16
INVALID_SHARE = 0.01
# The permanent feeds. Feeds that are added and retired during a run have higher numbers.
FEED_COUNT = 4
# Feed N sends stream N % FEED_COUNT. Retries with other content send this one.
CONFLICT_STREAM = FEED_COUNT
# No feed reaches this sequence number.
GAP_SEQUENCE = 1 << 40


def draw_heavy_tailed(generator, limit, count):
    return np.exp(generator.random(count) * np.log(limit + 1)).astype(np.uint64) - np.uint64(1)


def make_links(generator):
    """Returns the source and destination arrays of LINK_COUNT distinct links."""
    mask = np.uint64(0xFFFFFFFF)
    sources = draw_heavy_tailed(generator, 1 << 15, 2 * LINK_COUNT) * np.uint64(2654435761)
    destinations = ~(draw_heavy_tailed(generator, 1 << 15, 2 * LINK_COUNT) * np.uint64(2246822519))
    keys = np.unique(sources << np.uint64(32) | destinations & mask)
    keys = generator.choice(keys, LINK_COUNT, replace=False)
    return (keys >> np.uint64(32)).astype(np.uint32), (keys & mask).astype(np.uint32)


class Stream:
    """PERIOD random headers, repeated. An offset counts valid and invalid headers."""

    def __init__(self, generator, sources, destinations):
        links = draw_heavy_tailed(generator, LINK_COUNT, PERIOD).astype(np.int64)
        invalid = generator.random(PERIOD) < INVALID_SHARE
        headers = np.zeros(PERIOD, HEADER)
        headers["source"], headers["destination"] = sources[links], destinations[links]
        headers["status"] = invalid * generator.integers(1, 9, PERIOD)
        self.encoded = memoryview(headers.tobytes())
        self.valid_prefix = np.concatenate([[0], np.cumsum(~invalid)])
        self.period_valid_count = int(self.valid_prefix[-1])
        self.links = np.where(invalid, LINK_COUNT, links)
        self.period_counts = self.count_links_in_period(0, PERIOD)
        self.checkpoints = [
            self.count_links_in_period(0, end) for end in range(0, PERIOD, CHECKPOINT_INTERVAL)]

    def read_bytes(self, offset, count):
        parts = []
        while count:
            begin = offset % PERIOD
            length = min(count, PERIOD - begin)
            parts.append(self.encoded[begin * HEADER.itemsize:(begin + length) * HEADER.itemsize])
            offset, count = offset + length, count - length
        return b"".join(parts)

    def count_valid_before(self, offset):
        periods, remainder = divmod(offset, PERIOD)
        return periods * self.period_valid_count + int(self.valid_prefix[remainder])

    def find_end(self, valid_count):
        """Returns the smallest offset that valid_count valid headers precede."""
        if valid_count == 0:
            return 0
        periods, remainder = divmod(valid_count - 1, self.period_valid_count)
        return periods * PERIOD + int(np.searchsorted(self.valid_prefix, remainder + 1))

    def count_links_in_period(self, begin, end):
        counts = np.bincount(self.links[begin:end], minlength=LINK_COUNT)
        return counts[:LINK_COUNT].astype(np.int32)

    def count_links_before(self, offset):
        """Returns the valid packets of each link before offset."""
        periods, remainder = divmod(offset, PERIOD)
        index = remainder // CHECKPOINT_INTERVAL
        return (periods * self.period_counts + self.checkpoints[index]
                + self.count_links_in_period(index * CHECKPOINT_INTERVAL, remainder))


class Traffic:
    """Streams over one set of links, so that feeds share links."""

    def __init__(self, seed):
        generator = np.random.default_rng(seed)
        self.sources, self.destinations = make_links(generator)
        self.streams = [
            Stream(generator, self.sources, self.destinations) for _ in range(FEED_COUNT + 1)]

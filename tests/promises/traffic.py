"""Endless seeded header streams whose link counts over any range take constant time to compute.

Each entry of the table of links has one length and one UDP service, so that its packet count
determines its volume. Only the port attacks repeat a link in that table.
"""

import numpy as np
from harness.reference import HEADER
from harness.volume import HDRX

BACKBONE_LINK_COUNT = 1 << 17
# More than PERIOD, so that no link of a scan repeats within a period.
SCAN_LINK_COUNT = 1 << 20
# With scans, one stream of HTTP batches and one of `collect` carry them.
SCAN_STREAMS = (0, 3)
# A prime, so that no two windows of a stream have the same content.
PERIOD = 1_000_003
CHECKPOINT_INTERVAL = 1 << 16
INVALID_SHARE = 0.01
# Of the statuses from 1. All higher ones have the last reason.
SKIP_REASONS = ["not_ip", "ipv6", "truncated", "malformed", "unsupported_encapsulation", "other"]
# The permanent feeds. Feeds that are added and retired during a run have higher numbers.
FEED_COUNT = 4
# This one sends .hdrx records by HTTP.
HDRX_HTTP_FEED = 1
# This one is files of several formats.
FILE_FEED = 2
# This one is a pipe to `collect` with a spool.
STDIN_FEED = 3
# Feed N sends stream N % FEED_COUNT. Retries with other content send this one.
CONFLICT_STREAM = FEED_COUNT
# No feed reaches this sequence number.
GAP_SEQUENCE = 1 << 40


def draw_heavy_tailed(generator, limit, count):
    return np.exp(generator.random(count) * np.log(limit + 1)).astype(np.uint64) - np.uint64(1)


def make_backbone_links(generator):
    """Returns BACKBONE_LINK_COUNT distinct link keys."""
    count = 2 * BACKBONE_LINK_COUNT
    sources = draw_heavy_tailed(generator, 1 << 15, count) * np.uint64(2654435761)
    destinations = ~(draw_heavy_tailed(generator, 1 << 15, count) * np.uint64(2246822519))
    keys = np.unique(sources << np.uint64(32) | destinations & np.uint64(0xFFFFFFFF))
    return generator.choice(keys, BACKBONE_LINK_COUNT, replace=False)


def add_scan_links(generator, keys):
    """Appends a hot row, a hot column and random pairs, up to SCAN_LINK_COUNT distinct keys."""
    sources, destinations = generator.integers(0, 1 << 32, (2, SCAN_LINK_COUNT), np.uint64)
    sources[0::3], destinations[1::3] = sources[0], destinations[1]
    new_keys = np.setdiff1d(sources << np.uint64(32) | destinations, keys)
    return np.concatenate(
        [keys, generator.choice(new_keys, SCAN_LINK_COUNT - len(keys), replace=False)])


def make_port_attacks(generator):
    """Returns SCAN_LINK_COUNT link keys and port pairs: a port scan, a flood of one link with
    random ports, and a flood from random sources."""
    sources, destinations = generator.integers(0, 1 << 32, (2, SCAN_LINK_COUNT), np.uint64)
    ports = generator.integers(0, 1 << 15, (2, SCAN_LINK_COUNT))
    probes = np.arange(len(sources[0::3]))
    sources[0::3], destinations[0::3] = sources[0], destinations[0] ^ probes.astype(np.uint64) >> 15
    ports[0, 0::3], ports[1, 0::3] = 1, probes % (1 << 15)
    sources[1::3], destinations[1::3] = sources[1], destinations[1]
    destinations[2::3], ports[:, 2::3] = destinations[1], 53
    return sources << np.uint64(32) | destinations, ports


class Stream:
    """PERIOD random headers, repeated. An offset counts valid and invalid headers."""

    def __init__(self, generator, traffic, first_scan_link=None):
        """A scan has no repeated entry among SCAN_LINK_COUNT from first_scan_link."""
        self.traffic = traffic
        sources, destinations = traffic.sources, traffic.destinations
        self.link_count = len(sources)
        links = (first_scan_link + generator.permutation(SCAN_LINK_COUNT)[:PERIOD]
                 if first_scan_link is not None
                 else draw_heavy_tailed(generator, BACKBONE_LINK_COUNT, PERIOD).astype(np.int64))
        invalid = generator.random(PERIOD) < INVALID_SHARE
        headers = np.zeros(PERIOD, HEADER)
        headers["source"], headers["destination"] = sources[links], destinations[links]
        headers["status"] = invalid * generator.integers(1, 9, PERIOD)
        self.encoded = memoryview(headers.tobytes())
        self.skipped_offsets = [
            np.flatnonzero(np.minimum(headers["status"], len(SKIP_REASONS)) == index + 1)
            for index in range(len(SKIP_REASONS))]
        self.valid_prefix = np.concatenate([[0], np.cumsum(~invalid)])
        self.period_valid_count = int(self.valid_prefix[-1])
        self.header_links = links
        self.links = np.where(invalid, self.link_count, links)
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

    def read_input(self, input_format, offset, count):
        encoded = self.read_bytes(offset, count)
        if input_format != "hdrx":
            return encoded
        headers = np.frombuffer(encoded, HEADER)
        links = self.header_links[np.arange(offset, offset + count) % PERIOD]
        records = np.zeros(count, HDRX)
        for name in HEADER.names:
            records[name] = headers[name]
        records["version"], records["protocol"] = 1, 17
        records["source_port"], records["destination_port"] = self.traffic.ports[:, links]
        records["length"] = self.traffic.lengths[links]
        return records.tobytes()

    def count_valid_before(self, offset):
        periods, remainder = divmod(offset, PERIOD)
        return periods * self.period_valid_count + int(self.valid_prefix[remainder])

    def count_skipped_before(self, offset):
        """Returns one count for each of SKIP_REASONS."""
        periods, remainder = divmod(offset, PERIOD)
        return np.array([periods * len(offsets) + offsets.searchsorted(remainder)
                         for offsets in self.skipped_offsets])

    def find_end(self, valid_count):
        """Returns the smallest offset that valid_count valid headers precede."""
        if valid_count == 0:
            return 0
        periods, remainder = divmod(valid_count - 1, self.period_valid_count)
        return periods * PERIOD + int(np.searchsorted(self.valid_prefix, remainder + 1))

    def count_links_in_period(self, begin, end):
        counts = np.bincount(self.links[begin:end], minlength=self.link_count)
        return counts[:self.link_count].astype(np.int32)

    def count_links_before(self, offset):
        """Returns the valid packets of each link before offset."""
        periods, remainder = divmod(offset, PERIOD)
        index = remainder // CHECKPOINT_INTERVAL
        return (periods * self.period_counts + self.checkpoints[index]
                + self.count_links_in_period(index * CHECKPOINT_INTERVAL, remainder))


class Traffic:
    """Streams over one set of links, so that feeds share links."""

    def __init__(self, seed, has_scans=False, stdin_format="hdrx", has_port_attacks=False):
        self.hdrx_feeds = [HDRX_HTTP_FEED] + [STDIN_FEED] * (stdin_format == "hdrx")
        generator = np.random.default_rng(seed)
        self.has_scans = has_scans or has_port_attacks
        keys = make_backbone_links(generator)
        if has_scans:
            keys = add_scan_links(generator, keys)
        first_scan_links = dict.fromkeys(SCAN_STREAMS if has_scans else [], 0)
        self.ports = np.array([keys.astype(np.uint32) % 13, np.zeros(len(keys), np.int64)])
        if has_port_attacks:
            first_scan_links[HDRX_HTTP_FEED] = len(keys)
            attack_keys, attack_ports = make_port_attacks(generator)
            keys, self.ports = np.append(keys, attack_keys), np.hstack([self.ports, attack_ports])
        _, first_indexes, inverse = np.unique(keys, return_index=True, return_inverse=True)
        self.first_entry_of_link = first_indexes[inverse]
        self.sources = (keys >> np.uint64(32)).astype(np.uint32)
        self.destinations = keys.astype(np.uint32)
        self.lengths = 20 + (self.sources ^ self.destinations >> 3) % 1481
        self.streams = [
            Stream(generator, self, first_scan_links.get(index)) for index in range(FEED_COUNT + 1)]

    def get_input_format(self, feed):
        return "hdrx" if feed in self.hdrx_feeds else "hdr"

"""HTTP batch senders."""

import bisect
import contextlib
import itertools
import queue
import time
from dataclasses import asdict, dataclass, replace

from promises.client import RateLimiter
from promises.connection import Connection
from promises.traffic import CONFLICT_STREAM, FEED_COUNT, GAP_SEQUENCE

# Shorter batches of two streams could be equal by chance.
MIN_CONFLICT_COUNT = 64
# The short timeouts make retries overlap attempts that are still in flight.
TIMEOUTS_SECONDS = [0.3, 1, 3, 10]
BURST_BATCH_COUNT = 16
BURST_BATCH_SIZE = 1 << 20


@dataclass(frozen=True)
class Batch:
    """Headers [first, first + count) of a stream, sent with first_sequence=first."""

    first: int
    count: int
    stream: int


class BatchSender:
    """Pipelines batches to random nodes and retries until each range is acknowledged.

    With probability conflict_share, a retry competes with its earlier attempts by sending other
    content. The sender also repeats old batches and sends batches that must be refused.
    """

    def __init__(self, context, feed, token, rate, max_batch_size, conflict_share):
        self.context = context
        self.feed = feed
        self.stream = feed % FEED_COUNT
        self.token = token
        self.is_retired = False
        # Holds one threading.Event per requested burst, which is set when that burst starts.
        self.burst_requests = queue.Queue()
        self.max_batch_size = max_batch_size
        self.conflict_share = conflict_share
        self.random = context.make_random(f"sender {feed}")
        self.rate_limiter = RateLimiter(context, rate)
        self.acknowledged = []
        self.acknowledgement_times = []
        self.next_sequence = 0
        self.connection = self.make_connection()

    def make_connection(self):
        site = self.context.site
        return Connection(site, self.random.choice(site.nodes), self.token,
                          self.random.choice(TIMEOUTS_SECONDS))

    def send_batches(self, connection, batches):
        """Makes one attempt. Returns the status of each batch."""
        input_format = self.context.traffic.get_input_format(self.feed)
        target = f"/v1/feeds/{self.feed}/batches?format={input_format}"
        streams = self.context.traffic.streams
        requests = [
            ("POST", f"{target}&first_sequence={batch.first}",
             streams[batch.stream].read_input(input_format, batch.first, batch.count))
            for batch in batches]
        begin = self.context.history.get_time()
        statuses = []
        for response in connection.exchange_requests(requests):
            self.context.history.record_event(
                "batch", begin=begin, feed=self.feed, node=connection.node,
                voided=any(status != 200 for status in statuses), **asdict(batches[len(statuses)]),
                **response.get_event_fields())
            statuses.append(response.status)
        return statuses

    def change_content(self, batch):
        if batch.count < MIN_CONFLICT_COUNT:
            return batch
        stream = CONFLICT_STREAM if batch.stream == self.stream else self.stream
        return replace(batch, stream=stream)

    def commit_batches(self, batches):
        """Returns False if the feed was retired before it committed all of them."""
        while batches:
            was_retired = self.is_retired
            statuses = self.send_batches(self.connection, batches)
            count = len(list(itertools.takewhile(lambda status: status == 200, statuses)))
            self.acknowledgement_times += [self.context.history.get_time()] * count
            self.acknowledged += batches[:count]
            batches = batches[count:]
            if batches or self.random.random() < 0.05:
                self.connection.close()
                self.connection = self.make_connection()
            if batches and was_retired and statuses[count] == 404:
                return False
            if batches:
                if self.random.random() < self.conflict_share:
                    batches[0] = self.change_content(batches[0])
                time.sleep(0.05)
        return True

    def find_acknowledgement_time(self, sequence_end):
        """Returns when the headers before sequence_end were acknowledged, or None."""
        count = len(self.acknowledged)
        index = bisect.bisect_left(
            self.acknowledged, sequence_end, hi=count, key=lambda batch: batch.first + batch.count)
        return self.acknowledgement_times[index] if index < count else None

    def draw_batch_size(self):
        return self.random.randint(1, self.max_batch_size) if self.random.random() < 0.8 else 1

    def make_batch(self, count):
        self.next_sequence += count
        return Batch(self.next_sequence - count, count, self.stream)

    def send_once(self, connection, *batches):
        with contextlib.closing(connection):
            self.send_batches(connection, batches)

    def send_burst(self):
        """Sends each batch on its own connection, so that TCP cannot slow the sender down."""
        batches = [self.make_batch(BURST_BATCH_SIZE) for _ in range(BURST_BATCH_COUNT)]
        for batch in batches:
            connection = Connection(self.context.site, self.connection.node, self.token)
            self.context.start_client(self.send_once, connection, batch).join(0.2)
        for batch in batches:
            self.commit_batches([batch])

    def run_appends(self):
        stream = self.context.traffic.streams[self.stream]
        while not self.context.stopping.is_set():
            if not self.burst_requests.empty():
                self.burst_requests.get().set()
                self.send_burst()
            depth = self.random.randint(1, int(4 * self.context.load_factor))
            batches = [self.make_batch(self.draw_batch_size()) for _ in range(depth)]
            self.rate_limiter.acquire_headers(sum(batch.count for batch in batches))
            if not self.commit_batches(batches):
                return
            self.context.valid_counts[self.feed] = stream.count_valid_before(self.next_sequence)

    def run_repeats(self):
        """Sends duplicates, conflicts, overlaps and gaps concurrently with run_appends."""
        while not self.context.stopping.wait(0.25):
            if not self.acknowledged:
                continue
            batch = self.random.choice(self.acknowledged[-self.random.choice([1, 20, 10**9]):])
            gap = Batch(GAP_SEQUENCE, 1, self.stream)
            batches = self.random.choice([
                [batch], [batch], [self.change_content(batch)],
                [replace(batch, count=batch.count + 1)], [gap, batch],
                [self.change_content(batch), batch]])
            self.send_once(self.make_connection(), *batches)

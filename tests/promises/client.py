"""State and pacing that all recorded clients share."""

import random
import threading
import time
import traceback
from dataclasses import dataclass, field

from promises.connection import Site
from promises.history import HistoryWriter
from promises.traffic import FEED_COUNT, Traffic

# Also has the role `analyst`.
OPERATOR_CREDENTIAL = "operator"


@dataclass
class ClientContext:
    site: Site
    history: HistoryWriter
    traffic: Traffic
    seed: int
    load_factor: float = 1
    stopping: threading.Event = field(default_factory=threading.Event)
    # Estimates that guide the selection of queries. The checker does not use them.
    valid_counts: list = field(default_factory=lambda: [0] * FEED_COUNT)
    rankings: dict = field(default_factory=dict)
    # The (endpoint, parameters) of queries whose answers must not change.
    repeatable_queries: list = field(default_factory=list)
    threads: list = field(default_factory=list)

    def run_client(self, function, *arguments):
        try:
            function(*arguments)
        except Exception:
            self.history.record_event("client_error", message=traceback.format_exc())

    def start_client(self, function, *arguments):
        thread = threading.Thread(target=self.run_client, args=[function, *arguments], daemon=True)
        self.threads.append(thread)
        thread.start()
        return thread

    def make_random(self, name):
        return random.Random(f"{self.seed} {name}")


class RateLimiter:
    """Limits headers per second. After a stall it allows a burst of one second's headers."""

    def __init__(self, context, rate):
        self.context = context
        self.rate = rate
        self.next_time = time.monotonic()

    def acquire_headers(self, count):
        now = time.monotonic()
        self.next_time = max(self.next_time, now - 1)
        time.sleep(max(0, self.next_time - now))
        self.next_time += count / (self.rate * self.context.load_factor)

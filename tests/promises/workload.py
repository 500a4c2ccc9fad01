"""Runs all clients against a site, and observes the cluster only as a client can."""

import contextlib
import json
import threading
import time
import traceback

from promises.analysts import Analyst, send_query
from promises.client import ANALYST_CREDENTIAL
from promises.collectors import FileCollectorDriver, StdinCollectorDriver
from promises.connection import Connection
from promises.senders import BatchSender
from promises.traffic import FEED_COUNT

# The slow analyst's connection is usually idle when a fault starts, so its next query reaches a
# node whose state is already stale.
ANALYST_INTERVALS_SECONDS = [0.25, 2]
READ_BACK_LEVEL = 23


class RecoveryTimeout(Exception):
    """The cluster did not reach an expected state. The history has the details."""


class Workload:
    def __init__(self, context, rate, recovery_timeout):
        self.context = context
        self.history = context.history
        self.recovery_timeout = recovery_timeout
        self.random = context.make_random("workload")
        self.senders = [
            BatchSender(context, 0, rate, max_batch_size=rate // 4, conflict_share=0),
            BatchSender(context, 1, rate // 2, max_batch_size=rate // 25, conflict_share=0.5)]
        self.collectors = [
            FileCollectorDriver(context, 2, rate), StdinCollectorDriver(context, 3, rate)]
        self.threads = []
        self.status = None

    def run_client(self, function):
        try:
            function()
        except Exception:
            self.history.record_event("client_error", message=traceback.format_exc())

    def start_clients(self):
        self.wait_until("a healthy cluster", self.is_healthy)
        if any(self.wait_until("the feeds' positions", self.get_positions)):
            raise ValueError("the cluster already has packets; the check needs empty feeds")
        if len(self.status["feeds"]) != FEED_COUNT:
            raise ValueError(f"the cluster must have {FEED_COUNT} feeds")
        functions = [collector.run_collectors for collector in self.collectors]
        for sender in self.senders:
            functions += [sender.run_appends, sender.run_repeats]
        functions += [
            Analyst(self.context, node, interval).run_queries
            for node in self.context.site.nodes for interval in ANALYST_INTERVALS_SECONDS]
        for function in functions:
            self.threads.append(
                threading.Thread(target=self.run_client, args=[function], daemon=True))
            self.threads[-1].start()

    def wait_until(self, description, condition):
        """Returns the first true result of condition(), or records a timeout and raises."""
        begin = self.history.get_time()
        while not (result := condition()):
            if self.history.get_time() - begin > self.recovery_timeout:
                self.history.record_event(
                    "timeout", begin=begin, expected=description, status=self.status)
                raise RecoveryTimeout(description)
            time.sleep(0.2)
        return result

    def connect_to(self, nodes=None):
        node = self.random.choice(nodes or self.context.site.nodes)
        return contextlib.closing(Connection(self.context.site, node, ANALYST_CREDENTIAL))

    def fetch_status(self, nodes=None):
        begin = self.history.get_time()
        with self.connect_to(nodes) as connection:
            response = connection.get_response("/v1/status")
        if response.status != 200:
            return None
        self.status = json.loads(response.body)
        self.history.record_event(
            "status", begin=begin, node=connection.node, healthy=self.status["healthy"],
            feeds=self.status["feeds"], publisher=self.status["publisher"])
        return self.status

    def is_healthy(self):
        status = self.fetch_status()
        return status and status["healthy"]

    def get_positions(self, nodes=None):
        """Returns next_sequence of every feed, or None if one is unknown."""
        status = self.fetch_status(nodes)
        if status and all("next_sequence" in feed for feed in status["feeds"]):
            return [feed["next_sequence"] for feed in status["feeds"]]

    def query_until_answered(self, parameters, nodes=None, accept=lambda answer: True):
        def is_answered():
            with self.connect_to(nodes) as connection:
                response = send_query(self.history, connection, parameters)
            return response.status not in (0, 429, 503) and accept(json.loads(response.body))

        self.wait_until(f"an answer to {parameters} from nodes={nodes}", is_answered)

    def wait_for_ingest(self, nodes):
        """Waits until every feed advances, according to the status of nodes."""
        batch_counts = [len(sender.acknowledged) for sender in self.senders]
        initial = self.wait_until("the feeds' positions", lambda: self.get_positions(nodes))
        self.wait_until("progress of every feed", lambda: all(
            new > old for new, old in zip(self.get_positions(nodes) or initial, initial)))
        self.wait_until("acknowledgements over HTTP", lambda: all(
            len(sender.acknowledged) > count for sender, count in zip(self.senders, batch_counts)))

    def wait_for_answers(self, nodes):
        """Waits until any of nodes answers a small and a large query."""
        self.query_until_answered({"level": 17, "at": "now"}, nodes)
        self.query_until_answered({"level": 27, "index": "open"}, nodes)

    def wait_for_recovery(self):
        self.wait_for_ingest(self.context.site.nodes)
        for node in self.context.site.nodes:
            self.wait_for_answers([node])
        self.wait_until("a healthy cluster", self.is_healthy)

    def stop_clients(self):
        """Returns once every header that was sent to a running client is acknowledged."""
        self.context.stopping.set()
        self.wait_until(
            "the end of all clients", lambda: not any(thread.is_alive() for thread in self.threads))

    def read_feed(self, feed, valid_count):
        offset = 0
        for level in range(READ_BACK_LEVEL, 16, -1):
            while offset + (1 << level) <= valid_count:
                self.query_until_answered(
                    {"level": level, "feeds": str(feed), "index": str(offset >> level)})
                offset += 1 << level
        self.query_until_answered(
            {"level": 17, "feeds": str(feed), "index": "open"},
            accept=lambda answer: answer.get("valid_packets") == valid_count - offset)

    def read_final_state(self):
        """Queries every packet of every feed and repeats earlier queries, after stop_clients."""
        self.wait_until("a healthy cluster", self.is_healthy)
        positions = self.wait_until("the feeds' positions", self.get_positions)
        for feed in self.status["feeds"]:
            self.read_feed(feed["feed"], feed["valid_packets"])
        repeatable = self.context.repeatable_queries
        for parameters in self.random.sample(repeatable, min(100, len(repeatable))):
            self.query_until_answered(parameters)
        self.history.record_event("final", next_sequences=positions)

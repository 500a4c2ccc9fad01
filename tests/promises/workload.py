"""Runs all clients against a site, and observes the cluster only as a client can."""

import contextlib
import json
import math
import time
from concurrent.futures import ThreadPoolExecutor

from promises.analysts import Analyst, send_queries
from promises.client import OPERATOR_CREDENTIAL
from promises.collectors import FileCollectorDriver, StdinCollectorDriver
from promises.connection import Connection
from promises.labels import LabelOperator
from promises.operators import CredentialOperator, FeedOperator, NameOperator
from promises.senders import BatchSender
from promises.time_analysts import Follower, RangeAnalyst
from promises.traffic import FEED_COUNT, FILE_FEED, STDIN_FEED

# The slow analyst's connection is usually idle when a fault starts, so its next query reaches a
# node whose state is already stale.
ANALYST_INTERVALS_SECONDS = [0.25, 2]
# Larger clusters get the total query rate of this many nodes.
FULL_RATE_NODE_COUNT = 8
# The oracle needs several times as long for each answer of scan traffic.
SCAN_INTERVAL_FACTOR = 4
RANGE_INTERVAL_SECONDS = 0.5
PROBE_LEVEL = 17
READ_BACK_LEVEL = 23


class RecoveryTimeout(Exception):
    """The cluster did not reach an expected state. The history has the details."""


def list_covering_windows(valid_count):
    """Yields the (level, index) of few sealed windows that cover all sealed packets."""
    offset = 0
    for level in range(READ_BACK_LEVEL, 16, -1):
        while offset + (1 << level) <= valid_count:
            yield level, offset >> level
            offset += 1 << level


class Workload:
    def __init__(self, context, rate, stdin_rate, recovery_timeout):
        self.context = context
        self.history = context.history
        self.recovery_timeout = recovery_timeout
        self.random = context.make_random("workload")
        self.senders = [
            BatchSender(context, 0, context.site.read_token("feed-0"), rate,
                        max_batch_size=rate // 4, conflict_share=0),
            BatchSender(context, 1, context.site.read_token("feed-1"), rate // 2,
                        max_batch_size=rate // 25, conflict_share=0.5)]
        self.stdin_collector = StdinCollectorDriver(context, STDIN_FEED, stdin_rate)
        self.collectors = [FileCollectorDriver(context, FILE_FEED, rate), self.stdin_collector]
        self.feed_operator = FeedOperator(context, rate)
        self.credential_operator = CredentialOperator(context)
        self.name_operator = NameOperator(context)
        self.label_operator = LabelOperator(context)
        self.range_analyst = RangeAnalyst(context, "range analyst")
        self.followers = [Follower(context, 17, "none"), Follower(context, 20, "default")]
        self.status = None

    def start_clients(self):
        self.wait_until("a healthy cluster", self.is_healthy)
        if any(self.wait_until("the feeds' positions", self.get_positions)):
            raise ValueError("the cluster already has packets; the check needs empty feeds")
        if len(self.status["feeds"]) != FEED_COUNT:
            raise ValueError(f"the cluster must have {FEED_COUNT} feeds")
        start_client = self.context.start_client
        for collector in self.collectors:
            collector.start_collectors()
        for sender in self.senders:
            start_client(sender.run_appends)
            start_client(sender.run_repeats)
        scale = max(1, len(self.context.site.nodes) / FULL_RATE_NODE_COUNT)
        scale *= SCAN_INTERVAL_FACTOR if self.context.traffic.has_scans else 1
        for node in self.context.site.nodes:
            for interval in ANALYST_INTERVALS_SECONDS:
                start_client(Analyst(self.context, node, interval).run_queries, interval * scale)
        start_client(self.range_analyst.run_queries, RANGE_INTERVAL_SECONDS)
        for follower in self.followers:
            start_client(follower.run_requests)
        start_client(self.feed_operator.run_feeds)
        start_client(self.credential_operator.run_credentials)
        start_client(self.name_operator.run_renames)
        start_client(self.label_operator.run_replacements)

    def wait_until(self, description, condition):
        """Returns the first true result of condition(), or records a timeout and raises."""
        begin = self.history.get_time()
        while not (result := condition()):
            if self.history.get_time() - begin > self.recovery_timeout:
                self.history.record_event(
                    "timeout", begin=begin, end=self.history.get_time(), expected=description,
                    status=self.fetch_status())
                raise RecoveryTimeout(description)
            time.sleep(0.2)
        return result

    def connect_to(self, nodes=None):
        site = self.context.site
        node = self.random.choice(nodes or site.nodes)
        return contextlib.closing(Connection(site, node, site.read_token(OPERATOR_CREDENTIAL)))

    def fetch_status(self, nodes=None):
        begin = self.history.get_time()
        with self.connect_to(nodes) as connection:
            response = connection.get_response("/v1/status")
        if response.status != 200:
            return None
        self.status = json.loads(response.body)
        self.history.record_event(
            "status", begin=begin, node=connection.node, healthy=self.status["healthy"],
            parts=sum(node.get("parts", 0) for node in self.status["nodes"]),
            feeds=self.status["feeds"], publisher=self.status["publisher"],
            memory=[[node["peak_resident_bytes"], node["memory_limit_bytes"]]
                    for node in self.status["nodes"] if "peak_resident_bytes" in node])
        for collector in self.collectors:
            if valid_count := self.status["feeds"][collector.feed].get("valid_packets"):
                self.context.valid_counts[collector.feed] = valid_count
        return self.status

    def list_nodes(self, **fields):
        """Returns the nodes that have these fields in a new status."""
        status = self.fetch_status() or {"nodes": []}
        return [node["id"] for node in status["nodes"] if fields.items() <= node.items()]

    def is_healthy(self):
        status = self.fetch_status()
        return status and status["healthy"]

    def get_positions(self, nodes=None):
        """Returns next_sequence of every feed, or None if one is unknown."""
        status = self.fetch_status(nodes)
        if status and all("next_sequence" in feed for feed in status["feeds"]):
            return [feed["next_sequence"] for feed in status["feeds"]]

    def query_until_answered(self, parameters, nodes=None, accept=None, endpoint="query"):
        def is_answered():
            with self.connect_to(nodes) as connection:
                [response] = send_queries(self.history, connection, [(endpoint, parameters)])
            return not response.is_retryable() and (not accept or accept(json.loads(response.body)))

        self.wait_until(f"an answer to {endpoint} {parameters} from nodes={nodes}", is_answered)

    def wait_for_ingest(self, nodes):
        """Waits until every permanent feed advances, according to the status of nodes."""
        batch_counts = [len(sender.acknowledged) for sender in self.senders]
        initial = self.wait_until("the feeds' positions", lambda: self.get_positions(nodes))
        self.wait_until("progress of every feed", lambda: all(
            new > old
            for new, old in zip(self.get_positions(nodes) or initial, initial[:FEED_COUNT])))
        self.wait_until("acknowledgements over HTTP", lambda: all(
            len(sender.acknowledged) > count for sender, count in zip(self.senders, batch_counts)))

    def wait_for_answers(self, nodes):
        """Waits until any of nodes answers a small and a large query."""
        endpoint, options = self.random.choice([
            ("query", {}), ("query", {}), ("drill-down", {"address": "0.0.0.0/1"}),
            ("export", {"format": "links"})])
        self.query_until_answered({"level": 17, "at": "now"} | options, nodes, endpoint=endpoint)
        self.query_until_answered({"level": 27, "index": "open"}, nodes)

    def wait_for_each_node(self, nodes):
        """Asks one node at a time, or several in a large cluster."""
        with ThreadPoolExecutor(math.ceil(len(nodes) / FULL_RATE_NODE_COUNT)) as executor:
            list(executor.map(lambda node: self.wait_for_answers([node]), nodes))

    def wait_for_recovery(self):
        self.wait_for_ingest(self.context.site.nodes)
        self.wait_for_each_node(self.context.site.nodes)
        self.wait_until("a healthy cluster", self.is_healthy)

    def probe_seal_latency(self, fault_names):
        """Records how long the next window of feed 0 takes to be answered, singly and merged."""
        sender, stream = self.senders[0], self.context.traffic.streams[0]
        index = stream.count_valid_before(sender.next_sequence) >> PROBE_LEVEL
        begin = self.wait_until("a new window of feed 0", lambda: sender.find_acknowledgement_time(
            stream.find_end(index + 1 << PROBE_LEVEL)))
        self.query_until_answered({"level": PROBE_LEVEL, "feeds": "0", "index": str(index)})
        self.query_until_answered(
            {"level": PROBE_LEVEL, "at": "now"}, accept=lambda answer: any(
                window["feed"] == 0 and window["index"] >= index
                for window in answer.get("windows", [])))
        self.history.record_event("seal_probe", begin=begin, names=fault_names)

    def stop_clients(self):
        """Returns once every header that was sent to a running client is acknowledged."""
        self.context.stopping.set()
        self.wait_until("the end of all clients", lambda: not any(
            thread.is_alive() for thread in self.context.threads))

    def close(self) -> None:
        """Closes the history, and kills the collectors that still spool after a timeout."""
        self.history.close()
        self.context.stopping.set()
        for collector in self.collectors:
            collector.abort_collectors()

    def read_feed(self, feed, valid_count):
        for level, index in list_covering_windows(valid_count):
            self.query_until_answered({"level": level, "feeds": str(feed), "index": str(index)})
        self.query_until_answered(
            {"level": 17, "feeds": str(feed), "index": "open"},
            accept=lambda answer: answer.get("valid_packets") == valid_count % (1 << 17))

    def read_final_state(self):
        """Queries every packet of every feed and repeats earlier queries, after stop_clients."""
        self.wait_until("a healthy cluster", self.is_healthy)
        positions = self.wait_until("the feeds' positions", self.get_positions)
        for feed in self.status["feeds"]:
            self.read_feed(feed["feed"], feed["valid_packets"])
        feeds = self.status["feeds"]
        for follower in self.followers:
            self.wait_until("every window at a follower", lambda: follower.has_every_window(feeds))
        self.wait_until(
            "every packet in an interval", lambda: self.range_analyst.has_every_interval(feeds))
        self.wait_until(
            "every packet in a report", lambda: self.range_analyst.has_whole_report(feeds))
        repeatable = self.context.repeatable_queries
        for endpoint, parameters in self.random.sample(repeatable, min(100, len(repeatable))):
            self.query_until_answered(parameters, endpoint=endpoint)
        analyst = self.label_operator.analyst
        for parameters in [{}, *({"label_version": version} for version in analyst.versions)]:
            self.wait_until("an answer by label", lambda: analyst.query_first_window(**parameters))
        for operator in [self.credential_operator, self.name_operator]:
            self.context.start_client(operator.read_final_state)
        self.stop_clients()
        self.history.record_event("final", next_sequences=positions)

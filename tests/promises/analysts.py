"""Clients that query the cluster."""

import contextlib
import ipaddress
import json
from datetime import datetime, timezone
from urllib.parse import urlencode

from promises.client import OPERATOR_CREDENTIAL
from promises.connection import Connection
from promises.query import FILTERS
from promises.traffic import FEED_COUNT

SELECTORS = ["now", "latest", "open", "index", "indexes", "time"]
ENDPOINT_WEIGHTS = {
    "query": 26, "drill-down": 2, "export": 2, "heat-map": 1, "history": 1, "windows": 1}


def send_queries(history, connection, queries):
    """Pipelines (endpoint, parameters) pairs. Returns their responses."""
    begin = history.get_time()
    responses = []
    for response in connection.exchange_requests([
            ("GET", f"/v1/{endpoint}?{urlencode(parameters)}", b"")
            for endpoint, parameters in queries]):
        endpoint, parameters = queries[len(responses)]
        history.record_event("query", begin=begin, node=connection.node, endpoint=endpoint,
                             parameters=parameters, **response.get_event_fields())
        responses.append(response)
    return responses


class QueryGenerator:
    def __init__(self, context, random):
        self.context = context
        self.random = random

    def select_index(self, level, feeds):
        """Prefers the newest sealed window and the one that is about to seal."""
        sealed_count = min(self.context.valid_counts[feed] for feed in feeds) >> level
        newest = max(0, sealed_count - 1)
        return self.random.choice([newest, newest, sealed_count, self.random.randint(0, newest)])

    def select_level(self):
        if self.random.random() < 0.15:
            return self.random.randint(23, 27)
        max_level = min(27, max(18, max(self.context.valid_counts).bit_length()))
        return self.random.choice([17, self.random.randint(17, max_level)])

    def select_prefix(self, ranking, lengths=(1, 3, 8, 16, 32, 32)):
        """Returns a prefix of an address that an earlier answer had in that ranking."""
        entries = self.context.rankings.get(ranking) or [{"address": "0.0.0.0"}]
        return str(ipaddress.IPv4Network(
            (self.random.choice(entries)["address"], self.random.choice(lengths)), strict=False))

    def make_selector(self, level, feeds):
        selector = self.random.choice(SELECTORS)
        if selector == "now":
            return {"at": "now"}
        if selector == "time":
            history = self.context.history
            age = self.random.random() * self.random.choice([0, 3, history.get_time()])
            unix_time = history.unix_origin + history.get_time() - age
            return {"at": datetime.fromtimestamp(unix_time, timezone.utc).isoformat()}
        if selector == "index":
            return {"index": str(self.select_index(level, feeds))}
        if selector == "indexes":
            return {"index": ",".join(str(self.select_index(level, [feed])) for feed in feeds)}
        return {"index": selector}

    def make_filters(self):
        return {
            name: ",".join(self.select_prefix(f"top_{name.removeprefix('exclude_')}")
                           for _ in range(self.random.randint(1, 3)))
            for name in self.random.sample(FILTERS, self.random.randint(1, 2))}

    def make_options(self, endpoint, level, feeds):
        random = self.random
        if endpoint == "history":
            step = random.choice([1, 1, 5, 60])
            return {"from": f"-{4 * step}s", "step": f"{step}s", "top": 10}
        if endpoint == "windows":
            return {"limit": 3} | random.choice([{}, {"before": self.select_index(level, feeds)}])
        return self.make_selector(level, feeds) | self.make_cut_options(endpoint)

    def make_cut_options(self, endpoint):
        random = self.random
        if endpoint == "drill-down":
            address = self.select_prefix(random.choice(["top_sources", "top_destinations"]))
            options = [{"address": address}, {"address": address, "top": 150}]
        elif endpoint == "heat-map":
            options = [{name: self.select_prefix(f"top_{name}s", [0, 0, 4, 28])
                        for name in ["source", "destination"]}]
        elif endpoint == "export":
            options = [{"format": "links"}, {"format": "links"} | self.make_filters()]
        else:
            options = [{}] * 10 + [{"top": 100}, {"top": 150}, {"metrics": "all"},
                                   {"group": random.randint(1, 31)}, self.make_filters()]
        return random.choice(options)

    def select_hdrx_feeds(self):
        feeds = self.context.traffic.hdrx_feeds
        return sorted(self.random.sample(feeds, self.random.randint(1, len(feeds))))

    def make_query(self):
        """Returns (endpoint, parameters)."""
        feeds = list(range(FEED_COUNT))
        parameters = {"level": self.select_level()}
        if self.random.random() < 0.15:
            feeds = self.select_hdrx_feeds()
            endpoint = self.random.choice(["query", "query", "drill-down"])
            parameters |= {"feeds": ",".join(map(str, feeds)), "weight": "bytes"}
            return endpoint, parameters | self.make_options(endpoint, parameters["level"], feeds)
        if self.random.random() < 0.5:
            added_feeds = range(FEED_COUNT, len(self.context.valid_counts))
            if added_feeds and self.random.random() < 0.2:
                feeds.append(self.random.choice([added_feeds[-1], self.random.choice(added_feeds)]))
            feeds = sorted(self.random.sample(feeds, self.random.randint(1, FEED_COUNT)))
            parameters["feeds"] = ",".join(map(str, feeds))
        [endpoint] = self.random.choices(list(ENDPOINT_WEIGHTS), ENDPOINT_WEIGHTS.values())
        return endpoint, parameters | self.make_options(endpoint, parameters["level"], feeds)


class Analyst:
    """Sends random queries to one node."""

    def __init__(self, context, node, name):
        self.context = context
        self.random = context.make_random(f"analyst {node} {name}")
        self.generator = QueryGenerator(context, self.random)
        self.connection = Connection(
            context.site, node, context.site.read_token(OPERATOR_CREDENTIAL))

    def send_new_query(self):
        endpoint, parameters = query = self.generator.make_query()
        [response] = send_queries(self.context.history, self.connection, [query])
        if response.status != 200 or endpoint == "windows":
            return
        if endpoint == "history":
            cut = {name: parameters[name] for name in parameters if name not in ("from", "step")}
            self.context.repeatable_queries.extend(
                ("query", cut | {"at": point["time"]})
                for point in json.loads(response.body)["points"])
        elif not {"now", "latest", "open"} & set(parameters.values()):
            self.context.repeatable_queries.append(query)
        if endpoint == "query" and parameters.keys().isdisjoint(["group", *FILTERS]):
            self.context.rankings = json.loads(response.body)

    def run_queries(self, mean_interval):
        """The intervals are exponentially distributed."""
        repeatable = self.context.repeatable_queries
        while not self.context.stopping.wait(
                self.random.expovariate(self.context.load_factor / mean_interval)):
            if repeatable and self.random.random() < 0.2:
                send_queries(self.context.history, self.connection,
                             [self.random.choice(repeatable[-self.random.choice([50, 10**9]):])])
            else:
                self.send_new_query()

    def send_burst(self, query_count):
        """Pipelines queries that each need their own evaluation."""
        with contextlib.closing(self.connection):
            send_queries(self.context.history, self.connection, [
                ("query", {
                    "level": 17, "index": "0", "metrics": "all", "top": 1,
                    "exclude_sources": str(ipaddress.IPv4Address(self.random.getrandbits(32)))})
                for _ in range(query_count)])

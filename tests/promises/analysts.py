"""Clients that query the cluster."""

from dataclasses import asdict
from datetime import datetime, timezone
from urllib.parse import urlencode

from promises.client import ANALYST_CREDENTIAL
from promises.connection import Connection
from promises.traffic import FEED_COUNT

SELECTORS = ["now", "latest", "open", "index", "indexes", "time"]


def send_query(history, connection, parameters):
    begin = history.get_time()
    response = connection.get_response(f"/v1/query?{urlencode(parameters)}")
    history.record_event(
        "query", begin=begin, node=connection.node, parameters=parameters, **asdict(response))
    return response


class Analyst:
    """Sends random queries to one node, at exponentially distributed intervals."""

    def __init__(self, context, node, mean_interval):
        self.context = context
        self.mean_interval = mean_interval
        self.random = context.make_random(f"analyst {node} {mean_interval}")
        self.connection = Connection(context.site, node, ANALYST_CREDENTIAL)

    def select_index(self, level, feeds):
        """Prefers the newest sealed window and the one that is about to seal."""
        sealed_count = min(self.context.valid_counts[feed] for feed in feeds) >> level
        newest = max(0, sealed_count - 1)
        return self.random.choice([newest, newest, sealed_count, self.random.randint(0, newest)])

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

    def make_query(self):
        feeds = list(range(FEED_COUNT))
        parameters = {}
        if self.random.random() < 0.5:
            feeds = sorted(self.random.sample(feeds, self.random.randint(1, FEED_COUNT)))
            parameters["feeds"] = ",".join(map(str, feeds))
        max_level = min(27, max(18, max(self.context.valid_counts).bit_length()))
        level = self.random.choice([17, self.random.randint(17, max_level)])
        if self.random.random() < 0.15:
            level = self.random.randint(23, 27)
        options = self.random.choice([{}] * 9 + [{"top": 100}, {"top": 150}, {"metrics": "all"}])
        return parameters | {"level": level} | self.make_selector(level, feeds) | options

    def run_queries(self):
        repeatable = self.context.repeatable_queries
        while not self.context.stopping.wait(
                self.random.expovariate(self.context.load_factor / self.mean_interval)):
            if repeatable and self.random.random() < 0.2:
                send_query(self.context.history, self.connection,
                           self.random.choice(repeatable[-self.random.choice([50, 10**9]):]))
                continue
            query = self.make_query()
            response = send_query(self.context.history, self.connection, query)
            if response.status == 200 and not {"now", "latest", "open"} & set(query.values()):
                repeatable.append(query)

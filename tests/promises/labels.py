"""Label tables, and the clients that replace one and query by it."""

import functools
import ipaddress
import itertools
import json
from random import Random

import numpy as np
from promises.analysts import QueryGenerator
from promises.operators import Operator
from promises.time_analysts import TimeClient
from promises.traffic import FEED_COUNT

TABLE_NAME = "members"
LABEL_COUNT = 40
PREFIX_COUNT = 200
QUERY_INTERVAL_SECONDS = 2


@functools.cache
def make_label_table(traffic, table_index):
    """Maps nested prefixes of the heaviest links to labels that differ in each table."""
    random = Random(table_index)
    addresses = [*traffic.sources[:PREFIX_COUNT].tolist(),
                 *traffic.destinations[:PREFIX_COUNT].tolist()]
    return {
        ipaddress.IPv4Network((address, random.choice([3, 6, 8, 12, 24, 32])), strict=False):
        f"table {table_index} member {random.randrange(LABEL_COUNT)}"
        for address in random.sample(addresses, PREFIX_COUNT)}


def find_labels(addresses, table):
    """Returns the labels in byte order, and the index of each address's label."""
    labels = sorted({*table.values(), "unmatched"})
    indexes = np.full(len(addresses), labels.index("unmatched"), np.uint8)
    for prefix in sorted(table, key=lambda prefix: prefix.prefixlen):
        indexes[addresses & np.uint32(int(prefix.netmask)) == int(prefix[0])] = labels.index(
            table[prefix])
    return labels, indexes


class LabelAnalyst(TimeClient):
    """Queries the current table and earlier versions."""

    def __init__(self, context):
        super().__init__(context, "label analyst")
        self.generator = QueryGenerator(context, self.random)
        self.versions = []

    def make_query(self):
        random, generator = self.random, self.generator
        has_bytes = random.random() < 0.3
        endpoint = random.choice(["query", "query", "matrix"])
        feeds = generator.select_hdrx_feeds() if has_bytes else sorted(
            random.sample(range(FEED_COUNT), random.randint(1, FEED_COUNT)))
        level = generator.select_level()
        return endpoint, {
            "group": TABLE_NAME, "level": level, "feeds": ",".join(map(str, feeds)),
            "top": random.choice([3, 100]), "weight": "bytes" if has_bytes else "packets",
            **generator.make_selector(level, feeds),
            **random.choice([{}, {"label_version": random.choice(self.versions)}])}

    def run_queries(self):
        while not self.context.stopping.wait(self.random.expovariate(1 / QUERY_INTERVAL_SECONDS)):
            self.send_request("label_query", *self.make_query())

    def query_first_window(self, **parameters):
        """Returns whether the query got a definite response."""
        status, _ = self.send_request("label_query", "query", {
            "group": TABLE_NAME, "level": 17, "feeds": "0", "index": "0", **parameters})
        return status not in (0, 429, 503)


class LabelOperator(Operator):
    def __init__(self, context):
        super().__init__(context, "labeler")
        self.analyst = LabelAnalyst(context)

    def set_table(self, table_index):
        table = make_label_table(self.context.traffic, table_index)
        response = self.retry_request(
            "set_labels", "PUT", f"/v1/labels/{TABLE_NAME}", table_index=table_index,
            body="".join(f"{prefix},{label}\n" for prefix, label in table.items()).encode())
        if response.status == 200:
            self.analyst.versions.append(json.loads(response.body)["label_version"])

    def run_replacements(self):
        _, self.analyst.token = self.add_credential("roles=analyst,labels")
        for table_index in itertools.count():
            self.set_table(table_index)
            if table_index == 0:
                self.context.start_client(self.analyst.run_queries)
            self.analyst.query_first_window()
            if self.context.stopping.wait(self.random.uniform(5, 30)):
                return

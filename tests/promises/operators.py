"""Clients that add, retire and name feeds, and create, use and revoke credentials."""

import contextlib
import ipaddress
import itertools
import json
import time

from harness.api import is_admin_change, make_admin_headers
from promises.client import OPERATOR_CREDENTIAL
from promises.connection import Connection
from promises.senders import BatchSender
from promises.traffic import FEED_COUNT, GAP_SEQUENCE

# The real addresses that are sent for anonymization belong to this many of the heaviest links.
MAPPED_LINK_COUNT = 8
NAME_COUNT = 3 * FEED_COUNT
TIMEOUT_SECONDS = 5
# A revocation waits for the lease of a silent node. Only the longer timeout sees its response.
REVOCATION_TIMEOUTS_SECONDS = [TIMEOUT_SECONDS, 20]


class Operator:
    def __init__(self, context, name):
        self.context = context
        self.random = context.make_random(name)
        self.credential_names = (f"{name}-{index}" for index in itertools.count())
        self.token = context.site.read_token(OPERATOR_CREDENTIAL)

    def connect_to(self, node, token, timeout=TIMEOUT_SECONDS):
        return contextlib.closing(Connection(self.context.site, node, token, timeout))

    def send_request(self, connection, event_type, method, target, body=b"", headers=None,
                     **fields):
        begin = self.context.history.get_time()
        response = connection.get_response(target, method, body, headers)
        recorded = response.get_event_fields()
        if event_type == "add_credential" and response.status == 200:
            recorded["body"] = "{}"  # Omits the token.
        self.context.history.record_event(
            event_type, begin=begin, node=connection.node, **fields, **recorded)
        return response

    def retry_request(self, event_type, method, target, **fields):
        """Tries random nodes until the outcome is known."""
        headers = None
        timeouts = itertools.cycle(
            REVOCATION_TIMEOUTS_SECONDS if event_type == "remove_credential" else [TIMEOUT_SECONDS])
        while True:
            with self.connect_to(self.random.choice(self.context.site.nodes), self.token,
                                 next(timeouts)) as node:
                if headers is None and is_admin_change(method, target):
                    state = self.send_request(node, "admin_etag", "GET", "/v1/admin")
                    if state.is_retryable():
                        time.sleep(0.2)
                        continue
                    headers = make_admin_headers(json.loads(state.body)["etag"])
                response = self.send_request(
                    node, event_type, method, target, headers=headers, **fields)
            if response.status == 412:  # Another operator came first.
                headers = None
            elif response.is_retryable():
                time.sleep(0.2)
            else:
                return response

    def add_credential(self, rights):
        """Returns (name, token). The token is lost if an attempt without a response succeeded."""
        for name in self.credential_names:
            response = self.retry_request(
                "add_credential", "POST", f"/v1/credentials/{name}?{rights}", credential=name)
            if response.status != 409:
                return name, json.loads(response.body)["token"]


class FeedOperator(Operator):
    """Adds one feed after another, and retires each while it receives batches."""

    def __init__(self, context, rate):
        super().__init__(context, "sender")
        self.rate = rate

    def run_feeds(self):
        stopping = self.context.stopping
        for feed in itertools.count(FEED_COUNT):
            # The first feed starts early enough to reach the slowest permanent feed.
            if stopping.wait(2 if feed == FEED_COUNT else self.random.uniform(10, 30)):
                return
            self.retry_request("add_feed", "PUT", f"/v1/feeds/{feed}", feed=feed)
            self.context.valid_counts.append(0)
            _, token = self.add_credential(f"feeds={feed}")
            sender = BatchSender(self.context, feed, token, self.rate, self.rate // 10, 0)
            thread = self.context.start_client(sender.run_appends)
            stopping.wait(self.random.uniform(3, 10))
            self.retry_request("retire_feed", "DELETE", f"/v1/feeds/{feed}", feed=feed)
            sender.is_retired = True
            thread.join()


class NameOperator(Operator):
    """Renames the permanent feeds, gives their former names to others, and selects them by name."""

    def __init__(self, context):
        super().__init__(context, "name operator")
        self.names = []

    def use_name(self, name):
        with self.connect_to(self.random.choice(self.context.site.nodes), self.token) as connection:
            self.send_request(connection, "use_name", "GET",
                              f"/v1/windows?level=17&limit=1&feeds={name}", name=name)

    def run_renames(self):
        while not self.context.stopping.wait(self.random.uniform(0, 4)):
            name = f"link-{self.random.randrange(NAME_COUNT)}"
            feed = self.random.randrange(FEED_COUNT)
            response = self.retry_request(
                "name_feed", "PUT", f"/v1/feeds/{feed}/name?name={name}", feed=feed, name=name)
            if response.status == 200 and name not in self.names:
                self.names.append(name)
            if self.names:
                self.use_name(name if name in self.names else self.names[-1])
                self.use_name(self.random.choice(self.names))

    def read_final_state(self):
        for name in self.names:
            self.use_name(name)


class CredentialOperator(Operator):
    """Creates credentials with the role `reveal`, and uses them before and after revocation."""

    def __init__(self, context, name="investigator"):
        super().__init__(context, name)
        self.tokens = {}

    def use_credential(self, connection, name):
        link = self.random.randrange(MAPPED_LINK_COUNT)
        address = str(ipaddress.IPv4Address(int(self.context.traffic.sources[link])))
        for operation, field in [("anonymize", "addresses"), ("reveal", "pseudonyms")]:
            response = self.send_request(
                connection, "use_credential", "POST", f"/v1/{operation}",
                json.dumps({field: [address]}).encode(), credential=name, operation=operation,
                address=address)
            if response.status != 200:
                break
            address = json.loads(response.body)["mappings"][0]["pseudonym"]

    def exceed_role(self, connection, name):
        request = self.random.choice([
            ("GET", "/v1/query?level=17"), ("GET", "/v1/export?level=17"), ("GET", "/v1/audit"),
            ("GET", "/v1/backup"), ("GET", "/v1/matrix?level=17&group=members"),
            ("POST", f"/v1/feeds/0/batches?first_sequence={GAP_SEQUENCE}", bytes(9))])
        self.send_request(
            connection, "use_credential", *request, credential=name, operation="forbidden")

    def run_credentials(self):
        nodes = self.context.site.nodes
        while not self.context.stopping.wait(self.random.uniform(0, 3)):
            name, token = self.add_credential("roles=reveal")
            self.tokens[name] = token
            with self.connect_to(self.random.choice(nodes), token) as connection:
                self.use_credential(connection, name)
                self.exceed_role(connection, name)
                if self.random.random() < 0.8:
                    self.retry_request(
                        "remove_credential", "DELETE", f"/v1/credentials/{name}", credential=name)
                    self.use_credential(connection, name)
            for name in self.random.choices(list(self.tokens)[-self.random.choice([3, 999]):], k=2):
                with self.connect_to(self.random.choice(nodes), self.tokens[name]) as connection:
                    self.exceed_role(connection, name)

    def read_final_state(self):
        """Tries every token, and reads the whole audit log."""
        for name, token in self.tokens.items():
            with self.connect_to(self.random.choice(self.context.site.nodes), token) as connection:
                self.exceed_role(connection, name)
        self.read_audit_log("audit")

    def read_audit_log(self, event_type):
        _, self.token = self.add_credential("roles=operator,reveal")
        target = "/v1/audit?limit=1000"
        while records := json.loads(
                self.retry_request(event_type, "GET", target).body)["records"]:
            target = f"/v1/audit?limit=1000&before={min(record['time'] for record in records)}"

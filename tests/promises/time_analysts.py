"""Clients that ask for time ranges, peaks and reports, and that follow windows as they seal."""

import contextlib
import json
import math
from datetime import datetime, timezone
from urllib.parse import urlencode

from promises.analysts import QueryGenerator
from promises.client import OPERATOR_CREDENTIAL
from promises.connection import Connection
from promises.traffic import FEED_COUNT

INTERVAL_SECONDS = 5
MAX_STEP_COUNT = 500
MAX_WAIT_SECONDS = 30


def format_time(unix_time):
    return datetime.fromtimestamp(unix_time, timezone.utc).isoformat()


class TimeClient:
    """Sends each request to a random node, and records it as an event of `event_type`."""

    def __init__(self, context, name):
        self.context = context
        self.random = context.make_random(name)
        self.token = context.site.read_token(OPERATOR_CREDENTIAL)

    def send_request(self, event_type, endpoint, parameters):
        """Returns the status, and the parsed body of a 200 that is JSON."""
        site, history = self.context.site, self.context.history
        begin, node = history.get_time(), self.random.choice(site.nodes)
        with contextlib.closing(Connection(site, node, self.token)) as connection:
            response = connection.get_response(f"/v1/{endpoint}?{urlencode(parameters)}")
        fields = response.get_event_fields()
        history.record_event(
            event_type, begin=begin, node=node, endpoint=endpoint, parameters=parameters, **fields)
        return response.status, json.loads(fields["body"]) if response.status == 200 else None


class RangeAnalyst(TimeClient):
    def select_time(self):
        """Returns a whole second, so that different ranges share their ends."""
        history = self.context.history
        age = self.random.random() * self.random.choice([3, 20, history.get_time()])
        return math.floor(history.unix_origin + history.get_time() - age)

    def select_feeds(self):
        feeds = self.random.sample(range(FEED_COUNT), self.random.randint(1, FEED_COUNT))
        return {"feeds": ",".join(map(str, sorted(feeds)))}

    def query_range(self):
        random, begin = self.random, self.select_time()
        parameters = {"from": format_time(begin)} | random.choice([{}, self.select_feeds()])
        if self.context.history.unix_origin + self.context.history.get_time() - begin > 3:
            parameters["to"] = format_time(begin + random.choice([1, 1, 2, 2, 10, 10, 300]))
        endpoint = random.choice(["query"] * 5 + ["drill-down", "heat-map", "export"])
        options = QueryGenerator(self.context, random).make_cut_options(endpoint)
        self.send_request("range", endpoint, parameters | options)

    def query_window_peaks(self):
        begin = self.select_time() - 4
        self.send_request("window_peaks", "history", self.select_feeds() | {
            "level": self.random.choice([17, 18]), "from": format_time(begin),
            "to": format_time(begin + 4), "step": "2s", "peaks": "windows"})

    def query_intervals(self, begin, step_count):
        """Returns a history in which each step is one interval, or None."""
        begin -= begin % INTERVAL_SECONDS
        return self.send_request("interval_peaks", "history", {
            "from": format_time(begin), "to": format_time(begin + step_count * INTERVAL_SECONDS),
            "step": f"{INTERVAL_SECONDS}s"})[1]

    def query_interval_and_its_range(self):
        history = self.query_intervals(self.select_time() - 2 * INTERVAL_SECONDS, 1)
        if peak := history and history["points"][0]["step"]["peaks"]["valid_packets"]:
            self.send_request("range", "query", {"from": peak["from"], "to": peak["to"]})

    def query_whole_report(self, event_type="report", **parameters):
        """Returns the report of everything since before the run, whatever a clock was, or None."""
        return self.send_request(event_type, "report", {"from": format_time(0)} | parameters)[1]

    def select_report_options(self):
        hdrx_feeds = QueryGenerator(self.context, self.random).select_hdrx_feeds()
        return self.random.choice([
            {}, self.select_feeds(), {"feeds": ",".join(map(str, hdrx_feeds)), "weight": "bytes"}
        ]) | {
            "group": self.random.choice([16, 20, 24, 32]), "top": self.random.choice([1, 10, 100])}

    def query_report(self):
        options, begin = self.select_report_options(), self.select_time()
        if self.random.random() < 0.3:
            options |= {"from": format_time(begin - 20), "to": format_time(begin), "step": "10s"}
        elif self.random.random() < 0.3:
            options["to"] = format_time(begin)
        self.query_whole_report(**options)

    def has_whole_report(self, feed_statuses):
        """Tells whether the rollups have every packet, or retention may have deleted the others."""
        report = self.query_whole_report()
        has_expired = any(feed.get("retention_floor") for feed in feed_statuses)
        if not report or report["unranked_packets"] and not has_expired:
            return False
        counts = {entry["feed"]: entry["valid_packets"] for entry in report["feeds"]}
        is_whole = all(counts.get(feed["feed"], 0) >= feed["valid_packets"]
                       or report["lost_periods"] and feed.get("retention_floor")
                       for feed in feed_statuses)
        return is_whole and all(self.query_whole_report("final_report", **options)
                                for options in [{}, self.select_report_options()])

    def run_queries(self, mean_interval):
        while not self.context.stopping.wait(
                self.random.expovariate(self.context.load_factor / mean_interval)):
            self.random.choice([
                self.query_range, self.query_range, self.query_range, self.query_window_peaks,
                self.query_interval_and_its_range, self.query_report])()

    def has_every_interval(self, feed_statuses):
        """Tells whether the intervals have every packet, or state that they omit expired ones.

        After a clock was far ahead, the remaining intervals are too distant to wait for.
        """
        history, steps = self.context.history, []
        times = [feed.get("last_acknowledged", "") for feed in feed_statuses]
        page_seconds = MAX_STEP_COUNT * INTERVAL_SECONDS
        # A node's clock can have been wrong in either direction.
        for begin in range(-page_seconds, int(history.get_time()) + page_seconds, page_seconds):
            page = self.query_intervals(int(history.unix_origin) + begin, MAX_STEP_COUNT)
            if page is None:
                return False
            steps += [point["step"] for point in page["points"]]
            times.append(page.get("peaks_to", ""))
        if max(times) > format_time(history.unix_origin + history.get_time() + MAX_WAIT_SECONDS):
            return True
        valid_count = sum(feed["valid_packets"] for feed in feed_statuses)
        if any(step["skipped_peak_cuts"] for step in steps):
            return any(feed.get("retention_floor") for feed in feed_statuses)
        return valid_count <= sum(
            step["peaks"]["valid_packets"]["value"] for step in steps if step["peak_cuts"])


class Follower(TimeClient):
    def __init__(self, context, level, metrics):
        super().__init__(context, f"follower {level}")
        self.parameters = {"level": level, "metrics": metrics, "wait": "1s", "cursor": str(level)}

    def request_windows(self):
        """Returns the number of windows, or None. After retention overtakes it, it starts anew."""
        status, response = self.send_request("follow", "follow", dict(self.parameters))
        if status == 410:
            del self.parameters["cursor"]
        if response:
            self.parameters["cursor"] = response["cursor"]
            return len(response["answers"])

    def run_requests(self):
        while not self.context.stopping.wait(0.3 / self.context.load_factor):
            self.request_windows()

    def has_every_window(self, feed_statuses):
        level = self.parameters["level"]
        expected = [f"{feed['feed']}:{feed['valid_packets'] >> level}" for feed in feed_statuses]
        self.request_windows()
        return self.parameters.get("cursor", "").split(",")[1:] == expected

"""Checks reports against the packets that were sent."""

import ipaddress
import re
from collections import Counter

import numpy as np
from harness.processes import wait_until
from harness.reference import anonymize_addresses

RANKED_FIELDS = {"sources": "source", "destinations": "destination"}


def wait_for_report(api, packet_count, **parameters):
    """Returns the first report with at least `packet_count` packets, all of them ranked."""
    def get_report():
        report = api.get_json("/v1/report", **parameters)
        is_complete = report["valid_packets"] >= packet_count and not report["unranked_packets"]
        return is_complete and report

    return wait_until(get_report)


def find_traffic_end(report):
    """Returns the end of the last step that has packets."""
    return [step["to"] for step in report["steps"] if step["valid_packets"]][-1]


def wait_for_gauge(api, name):
    """Returns the first value of a traffic gauge. A scrape omits it if its leader answers late."""
    pattern = re.compile(rf"^trafmat_traffic_{re.escape(name)} (.*)", re.MULTILINE)
    return float(wait_until(
        lambda: pattern.search(api.request("GET", "/metrics").body.decode()))[1])


def count_prefixes(key, headers, field, length=32):
    """Returns the valid packets by the first pseudonym of each prefix."""
    pseudonyms = anonymize_addresses(key, headers[field][headers["status"] == 0])
    shift = np.uint64(32 - length)
    prefixes, counts = np.unique(pseudonyms >> shift << shift, return_counts=True)
    return Counter(dict(zip(prefixes.tolist(), counts.tolist())))


def parse_prefix(text):
    return int(ipaddress.IPv4Network(text).network_address)


def check_ranking(entries, is_exact, totals, top=10):
    ranked = [(parse_prefix(entry["address"]), entry["value"]) for entry in entries]
    assert ranked == sorted(ranked, key=lambda entry: (-entry[1], entry[0]))
    for (address, value), entry in zip(ranked, entries):
        assert 0 < value <= totals[address] <= value + entry["max_error"], entry
    if is_exact:
        assert ranked == sorted(totals.items(), key=lambda entry: (-entry[1], entry[0]))[:top]
        assert not any(entry["max_error"] for entry in entries)


def check_report(report, key, headers_by_feed, length=32, top=10):
    counts = {feed: np.sum(headers["status"] == 0) for feed, headers in headers_by_feed.items()}
    assert {entry["feed"]: entry["valid_packets"] for entry in report["feeds"]} == counts
    steps = report["steps"]
    assert report["valid_packets"] == sum(counts.values()) == sum(
        step["valid_packets"] for step in steps)
    assert [report["from"], *(step["to"] for step in steps)] == [
        *(step["from"] for step in steps), report["to"]]
    headers = np.concatenate(list(headers_by_feed.values()))
    for name, field in RANKED_FIELDS.items():
        check_ranking(report[f"top_{name}"], report["is_exact"][f"top_{name}"],
                      count_prefixes(key, headers, field, length), top)

"""The attack of docs/analysts/bytes-and-ports.md, from the alert's gauge to the filter rule."""

import ipaddress
import re

import numpy as np
from console.test_console import wait_for_statistic
from harness.processes import wait_until
from harness.reference import anonymize_addresses, make_headers
from harness.volume import HDRX, send_records

VICTIM_NETWORK = int(ipaddress.ip_address("203.0.113.0"))
GAUGE = r'^trafmat_traffic_max_destination_prefix_bytes\{.*prefix_length="24".*\} (\S+)$'


def make_attack():
    """A game server gets most packets, and reflectors send a /24 most bytes."""
    generator = np.random.default_rng(0)
    records = np.zeros(2**17, HDRX)
    records[["version", "protocol", "destination_port", "length"]] = (1, 17, 27015, 60)
    records["source"] = 0x0A000000 + generator.integers(0, 50, len(records))
    records["destination"] = 0xC6336401
    attack, clients = records[:20_000], records[20_000:50_000]
    attack["source"] = generator.integers(0, 2**32, len(attack))
    attack["destination"] = VICTIM_NETWORK + generator.integers(0, 256, len(attack))
    attack["destination_port"] = generator.integers(32768, 65536, len(attack))
    attack[:12_000][["source_port", "length"]] = (53, 1400)
    attack[12_000:][["source_port", "length"]] = (123, 468)
    clients[["destination", "protocol", "source_port", "destination_port"]] = (
        VICTIM_NETWORK + 7, 6, 50_000, 443)
    return records


def test_amplification_is_followed_from_the_alert_to_its_ports(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    records = make_attack()
    send_records(cluster.api, 0, records, batch_size=len(records))
    victim_bytes = int(records["length"][:50_000].sum())
    pseudonym = int(anonymize_addresses(cluster.key, np.array([VICTIM_NETWORK], np.uint32))[0])
    network = str(ipaddress.ip_network((pseudonym, 24), strict=False))

    def read_gauge():
        match = re.search(GAUGE, cluster.api.request("GET", "/metrics").body.decode(), re.MULTILINE)
        return match and float(match[1])

    assert wait_until(read_gauge) == victim_bytes

    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.select_option("Group by", "24")
    browser.wait_for_text("/24", 'section[aria-label="Top destinations"]')
    assert browser.read_rows("Top destinations")[0][0] != network
    browser.select_option("Rank by", "bytes")
    wait_for_statistic(browser, "Valid bytes", int(records["length"].sum()))
    assert browser.read_rows("Top destinations")[0][:2] == [network, f"{victim_bytes:,}"]

    browser.click_control(network)
    wait_for_statistic(browser, "Received bytes", victim_bytes)
    assert browser.read_rows("Received services") == [
        ["UDP", "53", "32768-65535", "12,000", "16,800,000", "75.2%"],
        ["UDP", "123", "32768-65535", "8,000", "3,744,000", "16.8%"],
        ["TCP", "32768-65535", "443", "30,000", "1,800,000", "8.1%"]]


def test_drill_down_names_the_feed_without_ports(start_cluster, browser):
    api = start_cluster(node_count=1, feed_count=2).api
    send_records(api, 0, make_attack())
    api.send_headers(1, make_headers(0, 2**17, invalid_share=0))

    browser.open_console(api.addresses[0], "level=17&index=0&feeds=0-1&address=0.0.0.0/1")

    browser.wait_for_text("feeds=1 have packets without protocols and ports")

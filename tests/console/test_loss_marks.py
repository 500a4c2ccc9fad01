import time

from console.test_console import wait_for_statistic
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.reports import wait_for_report
from harness.sflow import SflowAgent
from system.collector_streams.test_loss import start_collector, wait_for_total  # noqa: F401


def test_loss_and_sampling_are_shown(start_cluster, start_collector, browser):  # noqa: F811
    cluster = start_cluster("--feed-names", "ams,fra", node_count=1)
    collector = start_collector(cluster, "--buffer-size", "64KiB").wait_for_session()
    agent = SflowAgent(1000)
    cluster.kill_node(0)
    agent.send_headers(collector.port, make_headers(0, 100_000, invalid_share=0))
    cluster.restart_node(0)
    status = wait_for_total(cluster, agent.sample_count)
    assert status["lost_packets"] > 0

    browser.open_console(cluster.api.addresses[0], "from=-1h&feeds=ams")
    browser.wait_for_text(f"lost packets: {status['lost_packets']:,} in feed #0 (ams)", ".badge")
    browser.wait_for_text("sampling: 1:1000", ".badge")
    wait_for_statistic(browser, "Valid packets", status["valid_packets"])
    browser.click_control("Health")
    row = wait_until(lambda: browser.read_rows("Feeds"))[0]
    assert row[5:7] == [f"{status['lost_packets']:,}", "1:1000"]

    cluster.api.send_headers(1, make_headers(1, 1000))
    browser.open_console(cluster.api.addresses[0], "from=-1h")
    browser.wait_for_text("Packet counts are withheld")
    assert browser.read_rows("Top sources") == [] and len(browser.read_rows("Fan-out")) == 10
    table = run_trafmat("query", "--cluster", cluster.cluster_file, "--from=-1h").stdout
    assert "top_sources and the packet totals are withheld" in table and "top_fan_out" in table


def test_unobserved_time_is_shown(start_cluster, start_collector, browser):  # noqa: F811
    cluster = start_cluster(node_count=1)
    agent = SflowAgent(1)
    for _ in range(2):
        collector = start_collector(cluster).wait_for_session()
        agent.send_headers(collector.port, make_headers(0, 100, invalid_share=0))
        seconds = wait_for_total(cluster, agent.sample_count)["unobserved_seconds"]
        collector.stop()
        time.sleep(1.1)

    browser.open_console(cluster.api.addresses[0], "from=-1h")
    browser.wait_for_text(f"unobserved: {seconds} s in feed", ".badge")
    browser.click_control("Health")
    assert wait_until(lambda: browser.read_rows("Feeds"))[0][7] == f"{seconds} s"


def test_skipped_packets_are_shown(start_cluster, browser):
    cluster = start_cluster("--feed-names", "ams", node_count=1)
    headers = make_headers(0, 5000, invalid_share=0)
    headers["status"][:4000], headers["status"][:7] = 2, 1
    cluster.api.send_headers(0, headers)
    wait_for_report(cluster.api, 1000)

    browser.open_console(cluster.api.addresses[0], "from=-1h")
    browser.wait_for_text("most packets skipped in feed #0 (ams)", ".badge")
    browser.wait_for_text("skipped: 3,993 ipv6, 7 not_ip", ".badge")
    browser.click_control("Report")
    wait_until(lambda: [row[-1] for row in browser.read_rows("Feeds")] == ["3,993 ipv6, 7 not_ip"])

"""Numbers are shown only for their own address, time and filters, with their marks."""

import os
import signal
import time
from datetime import datetime, timedelta
from ipaddress import IPv4Address
from urllib.parse import urlsplit

from console.test_console import WINDOW_SIZE, wait_for_metrics, wait_for_statistic
from console.test_navigation import REAL_ADDRESS, make_scan, publish_window
from harness.processes import wait_until
from harness.reference import compute_metrics, make_headers
from selenium.webdriver.common.keys import Keys
from system.queries.test_time_range import format_current_time

SEARCH = "Address or prefix"
UNIQUE_LINKS = 'dl[aria-label="Unique links"]'
VALID_PACKETS = 'dl[aria-label="Valid packets"]'
CUT_MARKS = "[aria-label=Cut] .badge"


def sign_in(browser, cluster):
    browser.click_control("Sign in")
    browser.enter_text("Token", cluster.read_token("reveal"))
    browser.wait_for_text("Sign out")


def read_search_text(browser):
    return browser.find_field(SEARCH).get_attribute("value")


def test_late_lookup_changes_neither_the_view_nor_the_field(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    scanner = compute_metrics(
        cluster.key, publish_window(cluster.api, 0, 0, make_scan(1000)))["top_fan_out"][0]
    browser.open_console(cluster.api.addresses[0], "level=17")
    sign_in(browser, cluster)
    browser.select_option("Kind of address", "real")
    browser.hold_requests("v1/anonymize")
    browser.enter_text(SEARCH, REAL_ADDRESS)
    browser.enter_text(SEARCH, str(IPv4Address(7)))
    browser.release_request()
    assert (browser.get_view(), read_search_text(browser)) == ({"level": "17"}, "0.0.0.7")
    browser.wait_for_text("Looking up", "[role=search]")
    browser.release_request()
    wait_for_statistic(browser, "Fan-out", 1000)
    assert browser.get_view()["address"] == scanner["address"]

    browser.enter_text(SEARCH, REAL_ADDRESS)
    browser.find_field(SEARCH).send_keys(Keys.CONTROL, "a", Keys.NULL, "17")
    browser.release_request()
    assert (browser.get_view()["address"], read_search_text(browser)) == (scanner["address"], "17")
    browser.enter_text(SEARCH, REAL_ADDRESS)
    browser.click_control("Traffic")
    wait_for_statistic(browser, "Unique links", 1000)
    browser.release_request()
    assert browser.get_view() == {"level": "17"}


def test_other_nodes_do_not_take_a_real_address_for_a_pseudonym(start_cluster, browser):
    def check_search_is_not_submitted():
        browser.enter_text(SEARCH, REAL_ADDRESS)
        assert browser.get_view() == {"level": "17"}
        assert browser.find_field("Kind of address").get_attribute("value") != "pseudonym"

    cluster = start_cluster()
    browser.open_console(cluster.api.addresses[0], "level=17")
    check_search_is_not_submitted()
    browser.select_option("Kind of address", "real")
    browser.open_console(cluster.api.addresses[1], "level=17")
    check_search_is_not_submitted()

    browser.open_console(cluster.api.addresses[2], "level=17")
    sign_in(browser, cluster)
    check_search_is_not_submitted()
    browser.select_option("Kind of address", "pseudonym")
    browser.enter_text(SEARCH, " 1.2.3.4 ")
    wait_until(lambda: browser.get_view().get("address") == "1.2.3.4")


def test_each_feed_is_compared_with_its_own_past(start_cluster, browser):
    def get_end_seconds(feed):
        (window,) = cluster.api.query(level=17, feeds=feed, index=1)["windows"]
        return datetime.fromisoformat(window["time_end"]).timestamp()

    cluster = start_cluster(node_count=1, feed_count=2)
    for feed, link_counts in enumerate([(1000, 3000, 9000), (10, 20)]):
        for index, link_count in enumerate(link_counts):
            publish_window(cluster.api, feed, index, make_scan(link_count))
            time.sleep(0.3)  # Exceeds the offset, and the step of a live baseline.
    assert get_end_seconds(0) < get_end_seconds(1)
    for selector in ("index=1", "pin=0:1,1:1", "index=latest"):
        browser.open_console(cluster.api.addresses[0], f"level=17&{selector}&compare=-100ms")
        browser.wait_for_text("%", UNIQUE_LINKS)
        assert browser.read_attributes(f"{UNIQUE_LINKS} dd") == ["3,000 +200%"]


def test_baseline_of_a_time_range_has_the_same_feeds(start_cluster, browser):
    cluster = start_cluster(node_count=1, feed_count=2)
    api = cluster.api
    api.send_headers(0, make_headers(0, 1000, invalid_share=0))
    api.send_headers(1, make_headers(1, 3000, invalid_share=0))
    assert api.request("DELETE", "/v1/feeds/1").status == 200
    begin_time = format_current_time()
    time.sleep(0.1)
    assert api.post_batch(0, 1000, make_headers(2, 2000, invalid_share=0)).status == 200
    end_time = datetime.fromisoformat(begin_time) + timedelta(minutes=10)
    browser.open_console(api.addresses[0],
                         f"from={begin_time}&to={end_time:%FT%T.%fZ}&compare=-10m")
    browser.wait_for_text("%", VALID_PACKETS)
    assert browser.read_attributes(f"{VALID_PACKETS} dd") == ["2,000 +100%"]


def test_step_with_only_skipped_intervals_has_a_point(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    publish_window(cluster.api, 0, 0)
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.change_answers("v1/history", "answer.points = []")
    browser.driver.execute_script("location.hash = 'from=-6m'")
    browser.wait_for_text("No peaks in this time range")
    # The page also requests the history of a level, whose points are cuts.
    browser.change_answers("v1/history", """if (!url.includes('level=')) answer.points = [{ step: {
        from: answer.from, to: answer.to, peak_cuts: 0, skipped_peak_cuts: 1, peaks: {} } }]""")
    browser.driver.execute_script("location.hash = 'from=-7m'")
    browser.wait_for_text("Each point is the highest")


def test_baseline_states_its_loss_or_why_it_is_absent(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    for index in range(2):
        publish_window(cluster.api, 0, index)
    browser.open_console(cluster.api.addresses[0], "level=17&index=1")
    browser.wait_for_text("Unique links")
    browser.change_answers("v1/query", "answer.lost_packets = answer.windows[0].lost_packets = 500")
    browser.driver.execute_script("location.hash += '&compare=-1ms'")
    browser.wait_for_text("%", UNIQUE_LINKS)
    assert "lost packets: 500 in feed #0" in browser.read_attributes("[aria-label=Baseline] .badge")

    browser.driver.execute_script("location.hash = 'level=17&compare=-99999d'")
    browser.wait_for_text("before 1970", "[aria-label=Baseline]")


def test_silent_missing_and_retired_feeds_stay_marked(start_cluster, browser):
    cluster = start_cluster(node_count=1, feed_count=3)
    address = cluster.api.addresses[0]
    for feed in range(2):
        publish_window(cluster.api, feed, 0)
    browser.open_console(address, "level=17&feeds=0,1&index=latest")
    browser.wait_for_text("silent: feeds #0, #1", CUT_MARKS)

    browser.open_console(address, "level=17")
    browser.wait_for_text("silent: feeds #0, #1, #2", CUT_MARKS)
    browser.click_control("Pin")
    browser.open_console(address, urlsplit(browser.driver.current_url).fragment)
    expected = ["sealed", "fixed", "silent: feeds #0, #1, #2", "no sealed window: feed #2"]
    assert wait_until(lambda: browser.read_attributes(CUT_MARKS)) == expected
    browser.find_element('section[aria-label="Fan-out"] a').click()
    browser.wait_for_text("Sent packets")
    assert browser.read_attributes(CUT_MARKS) == expected

    assert cluster.api.request("DELETE", "/v1/feeds/1").status == 200
    browser.open_console(address, "level=17&feeds=0,1")
    browser.wait_for_text("retired: feed #1", CUT_MARKS)
    assert "silent: feed #0" in browser.read_attributes(CUT_MARKS)
    browser.click_control("Health")
    browser.wait_for_text("0 of 2", 'dl[aria-label="Active feeds"]')


def test_status_and_outages_reach_pages_that_refresh_rarely(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.wait_for_text("No packets yet", ".empty-state")
    # Timers of 10 s and more, such as a drill-down's refresh, never fire.
    browser.driver.execute_script(
        "const setShortTimeout = setTimeout;"
        "window.setTimeout = (action, delay) => delay >= 10000 ? 0"
        "    : setShortTimeout(action, delay);"
        "location.hash = 'page=health'")
    browser.wait_for_text("Nodes up")
    browser.driver.execute_script("location.hash = 'level=17'")
    browser.wait_for_text("No packets yet", ".empty-state")
    headers = make_headers(0, WINDOW_SIZE, invalid_share=0)
    cluster.api.send_headers(0, headers, end=1000)
    browser.wait_for_text("No selected feed has", ".empty-state")

    cluster.api.send_headers(0, headers, begin=1000)
    wait_for_metrics(browser, cluster.key, headers)
    browser.select_option("Kind of address", "pseudonym")
    browser.enter_text(SEARCH, "0.0.0.0/0")
    wait_for_statistic(browser, "Sent packets", WINDOW_SIZE)
    os.kill(cluster.nodes[0]["pid"], signal.SIGSTOP)
    try:
        browser.wait_for_text("Sent packets", "main > .stale")
        browser.select_option("Level", "18")
        browser.wait_for_text("This node does not respond", "main > .notice")
    finally:
        os.kill(cluster.nodes[0]["pid"], signal.SIGCONT)


def test_range_with_a_relative_start_is_not_fixed(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    publish_window(cluster.api, 0, 0)
    end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    browser.open_console(cluster.api.addresses[0], f"from=-1h&to={end}")
    assert wait_until(lambda: browser.read_attributes(CUT_MARKS))[1] == "moving start"
    browser.click_control("Pin")
    browser.wait_for_text("fixed", CUT_MARKS)


def test_peak_opens_without_filters_and_back_to_live_restores_them(start_cluster, browser):
    cluster = start_cluster(node_count=1, feed_count=2)
    scanner = compute_metrics(
        cluster.key, publish_window(cluster.api, 0, 0, make_scan(700)))["top_fan_out"][0]
    view = {"level": "17", "feeds": "0", "exclude_sources": scanner["address"], "range": "1h"}
    browser.open_console(
        cluster.api.addresses[0], "&".join(f"{name}={value}" for name, value in view.items()))
    wait_for_statistic(browser, "Unique links", 0)
    browser.change_answers("v1/history", "for (const {step} of answer.points) {"
                           "  const peak = step.peaks?.unique_links;"
                           "  if (peak) peak.from = new Date(Date.parse(peak.to) - 35000); }")
    chart = browser.find_element('[aria-label="Peaks over time"] canvas')

    def select_peak():
        chart.send_keys(Keys.HOME)
        for _ in range(3):
            if "spans 35 s" in "".join(browser.read_attributes("[aria-live]")):
                return True
            chart.send_keys(Keys.RIGHT)

    wait_until(select_peak)
    chart.send_keys(Keys.ENTER)
    wait_for_statistic(browser, "Unique links", 700)
    browser.click_control("Back to live")
    assert browser.get_view() == view

    browser.select_option("Kind of address", "pseudonym")
    browser.enter_text(SEARCH, scanner["address"])
    browser.wait_for_text("ignores the filters", "main > .notice")


def test_typed_text_is_neither_altered_nor_applied_by_escape(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    publish_window(cluster.api, 0, 0)
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.select_option("Kind of address", "pseudonym")
    browser.enter_text(SEARCH, "1.2.3.4 5")
    assert (browser.get_view(), read_search_text(browser)) == ({"level": "17"}, "1.2.3.4 5")

    browser.click_control("Filters")
    browser.find_field("Only sources").send_keys("10.0", Keys.ESCAPE)
    assert browser.read_attributes(".menu[open]") == []
    assert browser.get_view() == {"level": "17"}

    browser.open_console(cluster.api.addresses[0], "level=17&at=-999999999d")
    browser.wait_for_text("400 invalid_argument", "main > [role=alert]")

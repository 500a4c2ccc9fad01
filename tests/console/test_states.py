"""Empty, interrupted and refused answers, and narrow windows."""

import time

from console.test_console import WINDOW_SIZE, send_window, wait_for_metrics
from console.test_navigation import make_scan, publish_window
from harness.processes import wait_until
from harness.reference import make_headers

UNIQUE_LINKS_COLOR = [0x2f, 0x7d, 0xe1]
HISTORY_CHART = '[aria-label="Unique links over time"] canvas'


def test_absent_windows_are_explained_without_an_error(start_cluster, browser):
    cluster = start_cluster(node_count=1, feed_count=2)
    address = cluster.api.addresses[0]
    browser.open_console(address)
    browser.wait_for_text("No packets yet", ".empty-state")
    browser.wait_for_text("No sealed window", '[aria-label="Heat map"]')
    assert browser.read_attributes("[role=alert]") == []

    headers = make_headers(0, WINDOW_SIZE, invalid_share=0)
    cluster.api.send_headers(0, headers, end=1000)
    browser.open_console(address, "level=17")
    browser.click_control("Show the open windows")
    wait_for_metrics(browser, cluster.key, headers[:1000])

    cluster.api.send_headers(0, headers, begin=1000)
    browser.open_console(address)
    browser.click_control("Select level 17")
    wait_for_metrics(browser, cluster.key, headers)
    browser.select_option("Windows", "latest")
    browser.wait_for_text("not sealed yet in feed #1", ".empty-state")


def test_refusals_are_retried_and_change_the_health_badge(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    headers = send_window(cluster.api, 0, 0)
    browser.open_console(cluster.api.addresses[0], "level=17")
    wait_for_metrics(browser, cluster.key, headers)
    for status, error, health in [(429, "overloaded", "healthy"), (503, "unavailable", "unknown")]:
        browser.refuse_requests("v1/query", status, error)
        browser.wait_for_text(f"Retrying.{status} {error}", "main > [role=alert]")
        browser.wait_for_text("Unique links", "main > .stale")
        browser.wait_for_text(health, "nav")
    browser.refuse_requests("v1/query")
    browser.wait_for_text("healthy", "nav")
    assert browser.read_attributes("main > .stale, main > [role=alert]") == []


def test_totals_are_marked_while_logs_are_unreported(start_cluster, browser):
    cluster = start_cluster(feed_count=3)
    browser.open_console(cluster.api.addresses[0], "page=health")
    browser.wait_for_text("healthy", "nav")
    cluster.kill_node(1)
    cluster.kill_node(2)
    browser.wait_for_text("or more", 'dl[aria-label="Degraded segments"]')


def test_chart_draws_no_line_through_an_outage_and_marks_silent_feeds(start_cluster, browser):
    cluster = start_cluster(node_count=1, feed_count=2)
    publish_window(cluster.api, 0, 0, make_scan(1000))
    wait_until(lambda: 0 in cluster.api.query(level=17)["silent_feeds"])
    publish_window(cluster.api, 0, 1, make_scan(1000))
    seconds = time.time()
    browser.open_console(cluster.api.addresses[0], "level=17&range=1m")
    browser.find_element(HISTORY_CHART)
    # Two points of 5 pixels each. A line over 5 s would take about 50.
    assert wait_until(lambda: browser.count_pixel_columns(HISTORY_CHART, UNIQUE_LINKS_COLOR)) < 20

    wait_until(lambda: time.time() > seconds + 1
               and 0 in cluster.api.query(level=17)["silent_feeds"])
    publish_window(cluster.api, 1, 0)
    browser.find_element('canvas[aria-label*="old window of the silent feed #0"]')


def test_menus_stay_inside_a_narrow_window(start_cluster, browser):
    cluster = start_cluster("--feed-names", "amsterdam-ix-port-1,frankfurt", node_count=1)
    headers = send_window(cluster.api, 0, 0)
    browser.open_console(cluster.api.addresses[0], "level=17")
    wait_for_metrics(browser, cluster.key, headers)
    for width in (500, 700, 880):
        browser.driver.set_window_size(width, 900)
        for label in ("Feeds:", "Filters:"):
            browser.click_control(label)
            wait_until(lambda: browser.driver.execute_script(
                "const {left, right} = document.querySelector('.menu[open] > div')"
                "    .getBoundingClientRect();"
                "return left >= 0 && right <= document.documentElement.clientWidth"))
            browser.click_control(label)

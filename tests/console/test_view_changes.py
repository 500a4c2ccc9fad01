"""What a view keeps when the user clicks, pins, types and returns."""

import time

import numpy as np
import pytest
from console.test_console import wait_for_metrics, wait_for_statistic
from console.test_navigation import make_scan, publish_window, run_export_commands
from harness.processes import wait_until
from harness.reference import make_headers
from selenium.webdriver.common.keys import Keys
from system.queries.test_intervals import format_time

HISTORY_CHART = '[aria-label="Unique links over time"] canvas'


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(node_count=1, feed_count=2)
    publish_window(cluster.api, 0, 0, make_scan(700))
    return cluster


@pytest.mark.parametrize("charts", [[HISTORY_CHART],
                                    ['[aria-label="Peaks over time"] canvas', HISTORY_CHART]])
def test_back_to_live_undoes_every_chart_click(cluster, browser, charts):
    view = {"level": "17", "from": "-2m", "group": "24", "exclude_sources": "1.2.3.4"}
    browser.open_console(
        cluster.api.addresses[0], "&".join(f"{name}={value}" for name, value in view.items()))
    for chart in charts:
        previous_view = browser.get_view()
        browser.find_element(chart).send_keys(Keys.ENTER)
        wait_until(lambda: browser.get_view() != previous_view)
        browser.wait_for_text("fixed", ".badge")
    assert "at" in browser.get_view()
    browser.click_control("Back to live")
    assert browser.get_view() == view


@pytest.mark.parametrize("statement", ["answer.points.unshift(earlier)",
                                       "answer.points = [earlier]"])
def test_keyboard_selection_keeps_its_time_when_the_chart_changes(cluster, browser, statement):
    browser.open_console(cluster.api.addresses[0], "level=17&range=1m")
    chart = browser.find_element(HISTORY_CHART)
    chart.send_keys(Keys.HOME)
    (description,) = wait_until(lambda: [
        text for text in browser.read_attributes("[aria-live]") if text])
    browser.change_answers(
        "v1/history?level",
        "const earlier = {...answer.points[0], time: '2020-01-01T00:00:00Z', error: 'expired'};"
        + statement)
    browser.wait_for_text("Expired points: 1")
    browser.press_keys(Keys.ENTER)
    assert browser.get_view()["at"][:19].replace("T", " ") in description


@pytest.mark.parametrize("selector, field", [(".cut-state button", "pin"),
                                             ('section[aria-label="Top sources"] a', "clicked")])
def test_unapplied_filter_and_the_next_click_both_apply(cluster, browser, selector, field):
    browser.open_console(cluster.api.addresses[0], "level=17&feeds=0")
    wait_for_statistic(browser, "Unique links", 700)
    browser.wait_for_text("silent", ".cut-state .badge")  # From then on, the pin does not change.
    browser.click_control("Filters")
    browser.find_field("Exclude sources").send_keys("1.2.3.4, ")
    control = browser.find_element(selector)
    browser.click_slowly(control)
    wait_until(lambda: browser.get_view().get(field) == "0:0~silent_feeds:0")
    assert browser.get_view()["exclude_sources"] == "1.2.3.4"


def test_pin_of_an_open_range_keeps_its_total(browser, start_cluster):
    cluster = start_cluster(node_count=1, feed_count=2)
    api = cluster.api
    headers = make_headers(0, 3000, invalid_share=0)
    api.send_headers(0, headers, end=1000)
    # A later end keeps the range open, as a frame that is not committed yet does for a moment.
    browser.open_console(api.addresses[0], f"from=-1h&to={format_time(time.time() + 600)}")
    wait_for_statistic(browser, "Valid packets", 1000)
    browser.click_control("Pin")
    pin = wait_until(lambda: browser.get_view().get("pin"))

    api.send_headers(0, headers, begin=1000)
    api.send_headers(1, headers)
    browser.driver.refresh()

    assert wait_until(
        lambda: browser.read_attributes('dl[aria-label="Valid packets"] dd')) == ["1,000 "]
    link_count = len(np.unique(headers[:1000][["source", "destination"]]))
    assert run_export_commands(browser, cluster) == [link_count]
    browser.find_element('section[aria-label="Top sources"] a').click()
    assert wait_until(lambda: browser.get_view().get("clicked")) == pin


def test_history_point_without_a_feed_is_hollow(cluster, browser):
    wait_until(lambda: cluster.api.get_json("/v1/history", level=17)["points"][-1:] and [1] == (
        cluster.api.get_json("/v1/history", level=17)["points"][-1].get("missing_feeds")))
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.wait_for_text("Hollow points", 'section[aria-label="Unique links over time"]')
    browser.find_element(HISTORY_CHART).send_keys(Keys.ARROW_RIGHT)
    browser.wait_for_text("Omits feed #1")


def test_pin_at_a_lower_level_names_no_sealed_feed_as_missing(cluster, browser):
    publish_window(cluster.api, 0, 1, make_scan(700))
    publish_window(cluster.api, 1, 0, make_scan(700))
    browser.open_console(cluster.api.addresses[0], "level=18")
    browser.wait_for_text("no sealed window: feed #1", ".badge")
    browser.click_control("Pin")
    browser.wait_for_text("fixed", ".badge")

    browser.select_option("Level", "17")

    browser.wait_for_text("not in the pin: feed #1", ".badge")
    assert "no sealed window: feed #1" not in browser.read_attributes(".badge")


def test_pin_keeps_the_baseline_that_was_shown(cluster, browser):
    publish_window(cluster.api, 0, 1, make_scan(1400))
    publish_window(cluster.api, 0, 2, make_scan(2100))
    browser.open_console(cluster.api.addresses[0], "level=17&feeds=0")
    # Stands for the rounding of a live baseline's time.
    browser.driver.execute_script(
        "const originalFetch = fetch;"
        "window.fetch = (url, options) => originalFetch("
        "    url.startsWith('v1/query') ? url.replace(/&at=[^&]*/, '&index=0') : url, options);")
    browser.select_option("Compare with", "-1m")
    browser.wait_for_text("2,100 +200%", 'dl[aria-label="Unique links"]')
    browser.click_control("Pin")
    browser.driver.refresh()
    browser.wait_for_text("fixed", ".badge")
    browser.wait_for_text("2,100 +200%", 'dl[aria-label="Unique links"]')
    browser.select_option("Compare with", "-1h")
    browser.wait_for_text("No window had been sealed then", "[aria-label=Baseline]")


def test_pinned_view_keeps_its_time_for_other_feeds_and_levels(cluster, browser):
    earlier = publish_window(cluster.api, 1, 0, make_scan(300))
    seconds = time.time()
    wait_until(lambda: time.time() > seconds + 1)
    publish_window(cluster.api, 0, 1, make_scan(1400))
    publish_window(cluster.api, 1, 1, make_scan(900))

    browser.open_console(cluster.api.addresses[0], "level=17&pin=0:1")
    wait_for_statistic(browser, "Unique links", 1400)
    browser.click_control("Feeds:")
    browser.enter_text("Feed list", "1")
    wait_for_metrics(browser, cluster.key, earlier)

    browser.open_console(cluster.api.addresses[0], "level=17&pin=0:1")
    wait_for_statistic(browser, "Unique links", 1400)
    browser.select_option("Level", "18")
    wait_for_statistic(
        browser, "Unique links", cluster.api.query(level=18, feeds=0, index=0)["unique_links"])
    browser.select_option("Level", "17")
    wait_for_statistic(browser, "Unique links", 1400)
    wait_until(lambda: browser.driver.execute_script(
        "return performance.getEntries().filter(({name}) => /query.*from=/.test(name)).length") > 2)
    browser.click_control("Feeds:")
    browser.click_control("Select all")
    wait_for_statistic(
        browser, "Unique links", cluster.api.query(level=17, index="1,0")["unique_links"])


@pytest.mark.parametrize("menu, label, text, message, corrected, field", [
    ("Filters", "Only sources", "1.2.3.4 5.6.7.8", "with commas", "1.2.3.4,5.6.7.8", "sources"),
    ("Feeds:", "Feed list", "1-0", "smaller number first: 0-1", "0-1", "feeds")])
def test_invalid_text_marks_its_field(
        cluster, browser, menu, label, text, message, corrected, field):
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.click_control(menu)
    browser.enter_text(label, text)
    browser.wait_for_text(message, ".menu[open] [role=alert]")
    assert browser.read_attributes("[aria-invalid=true]", "value") == [text]
    assert browser.get_view() == {"level": "17"}
    browser.enter_text(label, corrected)
    assert browser.get_view() == {"level": "17", field: corrected}
    assert browser.read_attributes("[aria-invalid=true]") == []


def test_health_states_what_the_cluster_can_still_lose(start_cluster, browser):
    cluster = start_cluster()
    browser.open_console(cluster.api.addresses[0], "page=health")
    browser.wait_for_text("1 node", 'dl[aria-label="Can lose"]')
    cluster.kill_node(2)
    browser.wait_for_text("0 nodes", 'dl[aria-label="Can lose"]')


def test_escape_closes_a_menu_that_has_lost_the_focus(cluster, browser):
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.click_control("Filters")
    browser.find_field("Exclude destinations").send_keys(Keys.TAB)
    assert browser.read_focus("tagName") == "SELECT"
    browser.press_keys(Keys.ESCAPE)
    assert browser.read_attributes(".menu[open]") == []


def test_navigation_closes_the_sign_in_form(cluster, browser):
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.click_control("Sign in")
    browser.find_field("Token")
    browser.click_control("Health")
    wait_until(lambda: browser.read_rows("Nodes"))


@pytest.mark.parametrize("fragment", ["level=17", "from=-1m", "level=17&address=1.2.3.4",
                                      "page=health"])
def test_page_fits_320_pixels(cluster, browser, fragment):
    browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": 320, "height": 800, "deviceScaleFactor": 1, "mobile": False})
    browser.open_console(cluster.api.addresses[0], fragment)
    browser.find_element("section.panel")
    wait_until(lambda: browser.read_attributes("[aria-busy]") == [])
    assert (browser.read_attributes("html", "scrollWidth")
            == browser.read_attributes("html", "clientWidth"))

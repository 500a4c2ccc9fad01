"""Searching, pinning, comparing and moving between views."""

import shlex
import time
from datetime import datetime

import numpy as np
from console.test_console import WINDOW_SIZE, send_window, wait_for_metrics, wait_for_statistic
from harness.processes import run_trafmat, wait_until
from harness.reference import compute_metrics, make_headers
from selenium.webdriver.common.keys import Keys

REAL_ADDRESS = "255.255.255.255"


def publish_window(api, feed, index, headers=None):
    headers = send_window(api, feed, index, headers)
    wait_until(lambda: [window["index"] for window in api.request(
        "GET", f"/v1/query?level=17&feeds={feed}").json.get("windows", [])] == [index])
    return headers


def make_scan(link_count):
    headers = make_headers(0, WINDOW_SIZE, invalid_share=0)
    headers["source"], headers["destination"] = 7, np.arange(WINDOW_SIZE) % link_count
    return headers


def test_real_address_search_survives_sign_in_and_reload(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    victim = compute_metrics(cluster.key, send_window(cluster.api, 0, 0))["top_fan_in"][0]
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.select_option("Kind of address", "real")
    browser.enter_text("Address or prefix", REAL_ADDRESS)
    browser.wait_for_text("Sign in with a valid token", "[role=alert]")
    browser.click_control("Sign in")
    browser.enter_text("Token", cluster.read_token("reveal"))
    browser.wait_for_text("Sign out")
    browser.driver.refresh()
    browser.enter_text("Address or prefix", REAL_ADDRESS)
    wait_for_statistic(browser, "Fan-in", victim["value"])
    assert browser.get_view() == {"level": "17", "address": victim["address"]}

    browser.refuse_requests("v1/reveal", 503, "unavailable")
    browser.click_control("Reveal")
    browser.wait_for_text("503 unavailable", "[role=alert]")
    assert "Retrying" not in browser.read_attributes("[role=alert]")[0]
    browser.refuse_requests("v1/reveal")
    browser.driver.execute_script("arguments[0].click(); arguments[0].click()",
                                  browser.find_element(".address-title ~ button:last-of-type"))
    browser.wait_for_text(f"Real address: {REAL_ADDRESS}")
    cluster.api.headers = {"Authorization": f"Bearer {cluster.read_token('operator')}"}
    records = cluster.api.get_json("/v1/audit")["records"]
    assert [record["operation"] for record in records] == ["reveal", "anonymize"]


def test_search_is_live_and_navigation_keeps_pins_and_charts(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    first = publish_window(cluster.api, 0, 0)
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.click_control("Pin")
    browser.find_element('section[aria-label="Fan-out"] a').click()
    browser.click_control("Show history")
    browser.click_control("Health")
    browser.driver.back()
    browser.wait_for_text("Sent over time")
    scan = publish_window(cluster.api, 0, 1, make_scan(1000))
    browser.click_control("Traffic")
    wait_for_metrics(browser, cluster.key, first)

    browser.find_element('section[aria-label="Fan-out"] a').click()
    browser.click_control("Health")
    browser.select_option("Kind of address", "pseudonym")
    browser.enter_text("Address or prefix", "1.2.3.400")
    assert browser.find_field("Address or prefix").get_attribute("value") == "1.2.3.400"
    browser.enter_text(
        "Address or prefix", compute_metrics(cluster.key, scan)["top_fan_out"][0]["address"])
    wait_for_statistic(browser, "Fan-out", 1000)

    browser.open_console(cluster.api.addresses[0], "level=17&pin=0:0")
    browser.refuse_requests("v1/query", 410, "expired")
    browser.select_option("Top", "25")
    browser.wait_for_text("expired", "[role=alert]")
    browser.refuse_requests("v1/query")
    browser.click_control("Unpin")
    wait_for_metrics(browser, cluster.key, scan, top=25)


def test_time_field_accepts_the_shown_format_and_back_to_live_returns(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    first = publish_window(cluster.api, 0, 0)
    seconds = int(time.time()) + 1
    wait_until(lambda: time.time() > seconds + 1)
    second = publish_window(cluster.api, 0, 1)
    browser.open_console(cluster.api.addresses[0], "level=17&at=-1h")
    browser.wait_for_text("had been sealed at that time", ".empty-state")
    text = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(seconds))
    browser.enter_text("Time", text)
    wait_for_metrics(browser, cluster.key, first)
    browser.find_element(f'canvas[aria-label*="{text} is marked"]')
    browser.click_control("Back to live")
    wait_for_metrics(browser, cluster.key, second)


def test_baseline_counts_back_from_the_shown_cut(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    publish_window(cluster.api, 0, 0, make_scan(1000))
    between_time = time.time()
    publish_window(cluster.api, 0, 1, make_scan(3000))
    publish_window(cluster.api, 0, 2, make_scan(9000))
    (window,) = cluster.api.query(level=17, index=1)["windows"]
    end_time = datetime.fromisoformat(window["time_end"])
    offset_ms = int(1000 * (end_time.timestamp() - between_time)) - 1
    browser.open_console(cluster.api.addresses[0], f"level=17&pin=0:1&compare=-{offset_ms}ms")
    browser.wait_for_text("3,000 +200%", 'dl[aria-label="Unique links"]')

    assert cluster.api.post_batch(0, 3 * WINDOW_SIZE, make_scan(500)[:1000]).status == 200
    browser.select_option("Windows", "open")
    browser.wait_for_text("Open windows are partial", "[aria-label=Baseline]")
    wait_for_statistic(browser, "Unique links", 500)


def run_export_commands(browser, cluster):
    """Returns the link count of each command that the page shows."""
    return [len(run_trafmat(*shlex.split(command)[1:], "--cluster", cluster.cluster_file)
                .stdout.splitlines()) - 1 for command in browser.read_attributes(".command")]


def test_time_range_and_export_commands_reproduce_the_view(start_cluster, browser):
    cluster = start_cluster("--feed-names", "ams,fra", node_count=1)
    headers = np.concatenate([publish_window(cluster.api, 0, 0), make_headers(5, 900, 0)])
    assert cluster.api.post_batch(1, 0, headers[WINDOW_SIZE:]).status == 200
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.wait_for_text("no sealed window: feed #1 (fra)")
    browser.select_option("Windows", "range")
    scanner = wait_for_metrics(browser, cluster.key, headers)["top_fan_out"][0]
    browser.click_control("Filters")
    browser.enter_text("Exclude sources", scanner["address"])
    assert browser.read_focus("value") == scanner["address"]
    expected = wait_for_metrics(browser, cluster.key, headers[headers["source"] != 0])
    assert run_export_commands(browser, cluster) == [expected["unique_links"]]

    browser.press_keys(Keys.ESCAPE)
    assert browser.read_attributes(".menu[open]") == []
    victim = expected["top_fan_in"][0]["address"]
    browser.click_control(victim)
    browser.wait_for_text("fixed", ".badge")
    rows = wait_until(lambda: browser.read_rows("By feed"))
    assert [row[0] for row in rows] == ["0 (ams)", "1 (fra)"]
    fan_in = compute_metrics(cluster.key, headers)["top_fan_in"][0]["value"]
    assert run_export_commands(browser, cluster)[1] == fan_in


def test_keyboard_reaches_chart_points_and_heat_map_cells(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    first = publish_window(cluster.api, 0, 0)
    seconds = time.time()
    wait_until(lambda: time.time() > seconds + 2)  # The next step of the history.
    publish_window(cluster.api, 0, 1, make_scan(1000))
    browser.open_console(cluster.api.addresses[0], "level=17&range=1m")
    browser.find_element('.columns canvas[aria-label^="Unique links: 1,000"]').send_keys(Keys.LEFT)
    browser.press_keys(Keys.ENTER)
    wait_for_metrics(browser, cluster.key, first)

    browser.find_element(".heat-map a").send_keys(Keys.DOWN)
    assert browser.read_attributes(".heat-map a", "tabIndex").count(0) == 1
    browser.press_keys(Keys.RIGHT)
    assert browser.read_focus("title").startswith("16.0.0.0/4 →")
    browser.press_keys(Keys.ENTER)
    assert browser.get_view()["map_source"] == "16.0.0.0/4"


def test_peak_of_a_short_scan_opens_its_time_range(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    assert cluster.api.post_batch(0, 0, make_scan(700)[:5000]).status == 200
    browser.open_console(cluster.api.addresses[0], "range=1m")
    chart = browser.find_element('[aria-label="Peaks over time"] canvas')

    def select_peak():
        chart.send_keys(Keys.HOME, Keys.DOWN)
        for _ in range(12):
            if "Largest fan-out: 700 at" in "".join(browser.read_attributes("[aria-live]")):
                return True
            chart.send_keys(Keys.RIGHT)

    wait_until(select_peak)
    chart.send_keys(Keys.ENTER)
    wait_for_statistic(browser, "Valid packets", 5000)
    assert browser.get_view().keys() == {"range", "from", "to", "resume"}
    assert browser.get_view()["resume"] == "from=&to="

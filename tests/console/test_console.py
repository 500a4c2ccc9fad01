import re
from urllib.parse import quote, urlsplit

import numpy as np
from harness.processes import wait_until
from harness.reference import compute_links, compute_metrics, make_headers
from system.security.test_secure_deployment import deployment  # noqa: F401

WINDOW_SIZE = 1 << 17
RANKING_TITLES = {"top_sources": "Top sources", "top_destinations": "Top destinations",
                  "top_fan_out": "Fan-out", "top_fan_in": "Fan-in"}


def send_window(api, feed, index, headers=None):
    if headers is None:
        headers = make_headers(100 * feed + index, WINDOW_SIZE, invalid_share=0)
    assert api.post_batch(feed, index * WINDOW_SIZE, headers).status == 200
    return headers


def wait_for_ranking(browser, title, entries):
    expected = [[entry["address"], f"{entry['value']:,}"] for entry in entries]
    wait_until(lambda: [row[:2] for row in browser.read_rows(title)] == expected)


def wait_for_statistic(browser, label, value):
    wait_until(lambda: browser.read_attributes(f'dl[aria-label="{label}"] dd') == [f"{value:,} "])


def wait_for_metrics(browser, key, headers, top=10):
    expected = compute_metrics(key, headers, top)
    wait_for_statistic(browser, "Unique links", expected["unique_links"])
    wait_for_statistic(browser, "Valid packets", len(headers))
    for name, title in RANKING_TITLES.items():
        wait_for_ranking(browser, title, expected[name])
    return expected


def test_selectors_choose_the_cut_and_urls_restore_it(start_cluster, browser):
    cluster = start_cluster(feed_count=3)
    first, other = send_window(cluster.api, 0, 0), send_window(cluster.api, 1, 0)
    browser.open_console(cluster.api.addresses[0], "level=17")
    wait_for_metrics(browser, cluster.key, np.concatenate([first, other]))
    browser.wait_for_text("sealed", "[data-state=sealed]")
    browser.wait_for_text("no sealed window: feed #2")
    browser.wait_for_text("silent: feeds #0, #1")

    second = send_window(cluster.api, 0, 1)
    newest = np.concatenate([second, other])
    wait_for_metrics(browser, cluster.key, newest)
    browser.click_control("Pin")
    browser.select_option("Top", "25")
    view = browser.get_view()
    # Feed 0 is silent again some seconds after its second window.
    assert view.pop("pin") in [
        f"0:1,1:0~silent_feeds:{feeds}~missing_feeds:2" for feeds in ("1,2", "0,1,2")]
    assert view == {"level": "17", "top": "25"}
    third = send_window(cluster.api, 0, 2)
    wait_until(lambda: cluster.api.query(level=17)["windows"][0]["index"] == 2)
    browser.open_console(cluster.api.addresses[2], urlsplit(browser.driver.current_url).fragment)
    wait_for_metrics(browser, cluster.key, newest, top=25)

    browser.click_control("Feeds: 0,1")
    browser.find_element(".feed-list label:nth-child(2) input").click()
    assert browser.get_view()["feeds"] == "0"
    wait_for_metrics(browser, cluster.key, second, top=25)
    browser.click_control("Back to live")
    wait_for_metrics(browser, cluster.key, third, top=25)
    browser.select_option("Level", "18")
    wait_for_metrics(browser, cluster.key, np.concatenate([first, second]), top=25)
    browser.select_option("Windows", "open")
    wait_for_metrics(browser, cluster.key, third, top=25)
    browser.wait_for_text("open", "[data-state=open]")
    browser.open_console(cluster.api.addresses[1], "level=17&feeds=1&index=0&top=10000")
    wait_for_metrics(browser, cluster.key, other, top=100)


def test_addresses_filters_and_chart_points_lead_to_their_traffic(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    headers = send_window(cluster.api, 0, 0)
    sources, _, packets = compute_links(cluster.key, headers)
    browser.open_console(cluster.api.addresses[0], "level=17")
    scanner = wait_for_metrics(browser, cluster.key, headers)["top_fan_out"][0]

    browser.find_element(f'.columns canvas[aria-label^="Unique links: {len(packets):,}"]').click()
    time = wait_until(lambda: browser.get_view().get("at"))
    assert cluster.api.query(level=17, at=time)["unique_links"] == len(packets)
    browser.wait_for_text("fixed", ".badge")

    browser.find_element('section[aria-label="Fan-out"] a').click()
    wait_for_statistic(browser, "Fan-out", scanner["value"])
    # make_headers gives the address 0 most packets and links.
    sent = compute_metrics(cluster.key, headers[headers["source"] == 0])
    wait_for_ranking(browser, "Sends to", sent["top_destinations"])
    assert browser.read_rows("By feed")[0][:2] == ["0", f"{sent['valid_packets']:,}"]
    browser.click_control("Show history")
    browser.find_element(f'canvas[aria-label^="Unique links: {scanner["value"]:,}"]')
    browser.click_control("Target networks")
    wait_for_statistic(browser, "Unique links", scanner["value"])

    for _ in ["networks", "history", "drill-down"]:
        browser.driver.back()
    wait_for_metrics(browser, cluster.key, headers)
    browser.click_control("Filters")
    browser.enter_text("Exclude sources", scanner["address"])
    wait_for_metrics(browser, cluster.key, headers[headers["source"] != 0])

    send_window(cluster.api, 0, 1, headers)
    browser.open_console(cluster.api.addresses[0], "level=17&group=8&index=1&compare=-1ms")
    packets_by_prefix = np.bincount(sources.astype(np.int64) >> 24, packets).astype(int)
    browser.wait_for_text("Change")
    prefix = f"{packets_by_prefix.argmax()}.0.0.0/8"
    assert browser.read_rows("Top sources")[0] == [prefix, f"{packets_by_prefix.max():,}", "0%"]
    links_by_prefix = np.bincount(sources.astype(np.int64) >> 24)
    assert browser.read_rows("Source prefixes")[0][1] == f"{links_by_prefix.max():,}"
    browser.click_control(prefix)
    wait_for_statistic(browser, "Sent packets", packets_by_prefix.max())


def compute_cell_titles(links, length):
    """Returns the titles of the nonempty cells, for prefixes of a `length` of at most 8."""
    sources, destinations, packets = links
    mask = 0xFF00 >> length & 0xFF
    cells = (sources >> 24 & mask) << 8 | destinations >> 24 & mask
    return [f"{cell >> 8}.0.0.0/{length} → {cell & 255}.0.0.0/{length}: "
            f"{(cells == cell).sum():,} links, {packets[cells == cell].sum():,} packets"
            for cell in np.unique(cells)]


def test_heat_map_is_exact_and_zooms(start_cluster, browser):
    def wait_for_cells(expected):
        wait_until(lambda: browser.read_attributes(".heat-map td a", "title") == expected)

    cluster = start_cluster(node_count=1)
    links = np.array(compute_links(cluster.key, send_window(cluster.api, 0, 0)), np.int64)
    browser.open_console(cluster.api.addresses[0], "level=17&index=0")
    titles = compute_cell_titles(links, 4)
    wait_for_cells(titles)

    source, destination = map(int, re.findall(r"(\d+)\.0\.0\.0", titles[-40]))
    browser.find_element(f'[title="{titles[-40]}"]').click()
    is_in_cell = (links[0] >> 28 == source >> 4) & (links[1] >> 28 == destination >> 4)
    wait_for_cells(compute_cell_titles(links[:, is_in_cell], 8))
    browser.click_control("Zoom out")
    wait_for_cells(titles)
    browser.click_control(f"{source}.0.0.0/4")
    wait_for_statistic(browser, "Sent packets", links[2, links[0] >> 28 == source >> 4].sum())


def test_failures_mark_health_and_stale_answers(start_cluster, browser):
    cluster = start_cluster()
    headers = send_window(cluster.api, 0, 0)
    browser.open_console(cluster.api.addresses[0], "level=17&page=health")
    browser.wait_for_text("healthy", "nav")
    wait_until(lambda: browser.read_rows("Feeds")[0][:4] == ["0", "silent", "0", "131,072"])
    cluster.kill_node(2)
    wait_until(lambda: [row[1] for row in browser.read_rows("Nodes")] == ["up", "up", "down"])
    browser.wait_for_text("degraded", "nav")

    browser.click_control("Traffic")
    wait_for_metrics(browser, cluster.key, headers)
    cluster.kill_node(1)
    browser.wait_for_text("503", "main > [role=alert]")
    browser.wait_for_text("Unique links", "main > .stale")
    cluster.kill_node(0)
    browser.wait_for_text("unreachable", "main > [role=alert]")
    for node_id in range(3):
        cluster.restart_node(node_id)
    wait_for_metrics(browser, cluster.key, send_window(cluster.api, 0, 1))
    wait_until(lambda: not browser.read_attributes("main > .stale, main > [role=alert]"))


def test_markup_in_a_refusal_is_shown_as_text(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    browser.open_console(cluster.api.addresses[0], "at=" + quote("<mark>text</mark>"))
    browser.wait_for_text("400 invalid_argument: at=<mark>text</mark>", "[role=alert]")
    assert browser.read_attributes("mark") == []

    urls = browser.driver.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert {urlsplit(url).netloc for url in urls} == set(cluster.api.addresses)
    policy = cluster.api.request("GET", "/").headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy


def test_tls_cluster_needs_a_token_and_reveal_needs_its_role(deployment, browser):  # noqa: F811
    operator = deployment.connect_as("operator")
    operator.addresses = operator.addresses[:1]
    headers = send_window(deployment.connect_as("feed-0"), 0, 0)
    key = (deployment.site / "authority" / "key").read_bytes()
    browser.open_console(operator.addresses[0], "level=17", "https")
    browser.enter_text("Token", "invalid")
    browser.wait_for_text("401 unauthenticated", "[role=alert]")
    browser.enter_text("Token", (deployment.site / "tokens" / "ana.token").read_text().strip())
    victim = wait_for_metrics(browser, key, headers)["top_fan_in"][0]
    browser.click_control(victim["address"])
    browser.click_control("Reveal")
    browser.wait_for_text("403 permission_denied", "[role=alert]")

    browser.click_control("Sign out")
    token = operator.request("POST", "/v1/credentials/rita?roles=analyst,reveal").json["token"]
    browser.enter_text("Token", token)
    browser.click_control("Reveal")
    browser.wait_for_text("Real address: 255.255.255.255")
    browser.click_control("Traffic")
    browser.driver.refresh()
    browser.select_option("Kind of address", "real")
    browser.enter_text("Address or prefix", "255.255.255.255")
    wait_for_statistic(browser, "Fan-in", victim["value"])
    assert browser.get_view() == {"level": "17", "address": victim["address"]}
    records = operator.get_json("/v1/audit")["records"]
    assert sorted(record["operation"] for record in records) == ["anonymize", "reveal"]

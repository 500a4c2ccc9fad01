from console.test_console import WINDOW_SIZE, send_window
from harness.api import Api
from harness.processes import wait_until


def test_matrix_needs_a_table_and_a_role_and_shows_labels_as_text(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    send_window(cluster.api, 0, 0)
    browser.open_console(cluster.api.addresses[0], "level=17")
    browser.click_control("Labels")
    browser.wait_for_text("No label table")
    table = "0.0.0.0/1,<b>Low</b>\n192.0.0.0/2,Süd & Co\n"
    assert cluster.api.request("PUT", "/v1/labels/members", table.encode()).status == 200
    browser.wait_for_text("role=labels", "[role=alert]")

    browser.click_control("Sign in")
    browser.enter_text("Token", cluster.read_token("reveal"))
    wait_until(lambda: browser.read_rows("Largest pairs"))
    pairs = Api(cluster.api.addresses, cluster.read_token("reveal")).get_json(
        "/v1/matrix", level=17, group="members")["pairs"]
    assert sum(pair["packets"] for pair in pairs) == WINDOW_SIZE
    assert [row[:3] for row in browser.read_rows("Largest pairs")] == [
        [pair["source"], pair["destination"], f"{pair['packets']:,}"] for pair in pairs]
    assert sorted(row[0] for row in browser.read_rows("Matrix")) == [
        "<b>Low</b>", "Süd & Co", "unmatched"]
    assert len(browser.read_attributes(".heat-map td a", "title")) == len(pairs)


def test_pinned_matrix_keeps_its_table_and_fits_the_page(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    send_window(cluster.api, 0, 0)
    table = "".join(f"{index}.0.0.0/8,AS{index} Internet service provider operations\n"
                    for index in range(256))
    assert cluster.api.request("PUT", "/v1/labels/members", table).status == 200
    browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": 320, "height": 800, "deviceScaleFactor": 1, "mobile": False})
    browser.open_console(cluster.api.addresses[0], "level=17&group=members")
    browser.click_control("Sign in")
    browser.enter_text("Token", cluster.read_token("reveal"))
    rows = wait_until(lambda: browser.read_rows("Largest pairs"))
    assert (browser.read_attributes("html", "scrollWidth")
            == browser.read_attributes("html", "clientWidth"))

    browser.click_control("Pin")
    for name in ("as", "members"):
        assert cluster.api.request("PUT", f"/v1/labels/{name}", "0.0.0.0/0,All").status == 200
    browser.driver.refresh()
    assert wait_until(lambda: browser.read_rows("Largest pairs")) == rows

import csv
import io
from urllib.parse import urlencode

from console.test_console import wait_for_statistic
from harness.processes import run_trafmat, wait_until
from harness.reports import find_traffic_end, wait_for_report
from harness.volume import make_records, send_records

RATE_COLOR = [0x1F, 0x9E, 0x89]


def parse_csv(text):
    """Returns the rows in any order, with numbers as such."""
    def parse_cell(cell):
        try:
            return f"{float(cell):.12g}"
        except ValueError:
            return cell

    return sorted(list(map(parse_cell, row)) for row in csv.reader(io.StringIO(text)))


def test_report_is_shown_and_downloaded(start_cluster, browser, tmp_path):
    cluster = start_cluster("--feed-names", "ams,fra", node_count=1)
    for feed in range(2):
        send_records(cluster.api, feed, make_records(feed, 60_000 >> feed, invalid_share=0))
    # The chart needs two steps for a line.
    report = wait_until(
        lambda: len((report := wait_for_report(cluster.api, 90_000))["steps"]) > 1 and report)

    browser.open_console(cluster.api.addresses[0])
    browser.click_control("Report")
    wait_for_statistic(browser, "Valid packets", 90_000)
    assert [row[:2] for row in browser.read_rows("Top sources")] == [
        [entry["address"], f"{entry['value']:,}"] for entry in report["top_sources"]]
    assert [row[:2] for row in browser.read_rows("Feeds")] == [
        ["0 (ams)", "60,000"], ["1 (fra)", "30,000"]]
    wait_until(lambda: browser.count_pixel_columns("canvas", RATE_COLOR) > 100)

    browser.select_option("Group by", "20")
    browser.select_option("Rank by", "bytes")
    browser.select_option("Compare with", "-1h")
    browser.enter_text("To", report["to"])
    browser.wait_for_text("the earlier period is not fully recorded", ".badge")
    browser.wait_for_text("Bits per second")
    browser.wait_for_text("/20", 'section[aria-label="Top destinations"]')
    assert browser.read_attributes('section[aria-label="Rising destinations"]') == []
    browser.driver.execute_cdp_cmd(
        "Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    browser.click_control("Download CSV")
    (path,) = wait_until(lambda: list(tmp_path.glob("trafmat-report-*.csv")))
    assert parse_csv(path.read_text()) == parse_csv(run_trafmat(
        "report", "--cluster", cluster.cluster_file, "--to", report["to"], "--group", 20,
        "--compare=-1h", "--weight=bytes", "--format", "csv").stdout)

    browser.find_element('section[aria-label="Top destinations"] a').click()
    view = wait_until(lambda: "address" in (view := browser.get_view()) and view)
    assert (view["from"], view["to"], view["weight"]) == (report["from"], report["to"], "bytes")
    browser.driver.back()

    browser.select_option("Compare with", "")
    browser.enter_text("From", report["from"][:10])
    assert browser.get_view()["report_from"] == report["from"][:10] + "T00:00:00Z"
    browser.enter_text("Feeds", "fra")
    wait_for_statistic(browser, "Valid packets", 30_000)
    browser.wait_for_text("Peaks are stored only for all feeds")
    browser.enter_text("Feeds", "all")
    browser.find_element('section[aria-label="Peaks"] a').click()
    wait_for_statistic(browser, "Valid packets", report["peaks"]["valid_packets"]["value"])
    assert browser.get_view()["from"] == report["peaks"]["valid_packets"]["from"]


def test_comparison_shows_the_rises_and_the_change_in_bytes(start_cluster, browser):
    cluster = start_cluster(node_count=1)
    records = make_records(0, 3000, invalid_share=0)
    records["length"] = 100
    send_records(cluster.api, 0, records[:1000])
    earlier_end = find_traffic_end(wait_for_report(cluster.api, 1000))
    send_records(cluster.api, 0, records, begin=1000)
    report = wait_for_report(cluster.api, 2000, **{"from": earlier_end})
    seconds = 5 * len(report["steps"])
    assert cluster.api.get_json("/v1/report", compare=f"-{seconds}s", **{
        "from": report["from"], "to": report["to"]})["compare"]["valid_packets"] == 1000

    browser.open_console(cluster.api.addresses[0], urlencode({
        "page": "report", "report_from": report["from"], "report_to": report["to"],
        "report_weight": "bytes", "report_group": 20, "report_compare": f"-{seconds}s"}))
    browser.wait_for_text("/20", 'section[aria-label="Rising destinations"]')
    browser.change_answers("v1/report", "answer.compare.is_covered = true")
    browser.select_option("Group by", "24")
    browser.wait_for_text("200,000 +100%", 'dl[aria-label="Bytes"]')

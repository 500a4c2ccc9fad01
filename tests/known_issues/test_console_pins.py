"""A pin of a time range that packets can still join."""

import time

from console.conftest import browser  # noqa: F401
from console.test_console import wait_for_statistic
from harness.processes import wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.test_wrong_clocks import format_time

HEADERS = make_headers(0, 3000, invalid_share=0)


@expect_failure("a pin has the ends of a range, but not each feed's position")
def test_pin_of_an_open_range_keeps_its_total(browser, start_cluster):  # noqa: F811
    api = start_cluster(node_count=1).api
    api.send_headers(0, HEADERS, end=1000)
    # A later end keeps the range open, as a frame that is not committed yet does for a moment.
    browser.open_console(api.addresses[0], f"from=-1h&to={format_time(time.time() + 600)}")
    wait_for_statistic(browser, "Valid packets", 1000)
    browser.click_control("Pin")
    wait_until(lambda: browser.get_view().get("pin"))

    api.send_headers(0, HEADERS, begin=1000)
    browser.driver.refresh()

    total = wait_until(lambda: browser.read_attributes('dl[aria-label="Valid packets"] dd'))
    check_promise(total == ["1,000 "], total)

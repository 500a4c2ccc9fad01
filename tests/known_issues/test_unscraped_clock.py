"""The traffic gauges of a node that is first scraped after a step of the publisher's clock."""

import re

from harness.api import Api
from harness.processes import wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_failure
from system.test_clock_steps import machine  # noqa: F401


@expect_failure("a node knows only the clocks that its scrapes saw", strict=False)
def test_first_scrape_after_a_clock_step_has_the_earlier_peak(machine, start_cluster):  # noqa: F811
    api = start_cluster().api

    def read_gauge(node):
        text = Api([sorted(api.addresses)[node]]).request("GET", "/metrics").body.decode()
        return re.findall(r"^trafmat_traffic_valid_packets (.*)", text, re.MULTILINE)

    api.send_headers(0, make_headers(0, 1000, invalid_share=0))
    wait_until(lambda: read_gauge(0) == ["1000"])
    machine.control.clock_offset_seconds = 90

    values = wait_until(lambda: read_gauge(1))
    check_promise(values == ["1000"], values)

"""A restart of a collector whose input has long pauses."""

import time

from known_issues.expected_failures import check_promise, expect_slow_failure
from system.collector_streams.test_socket_restarts import (  # noqa: F401
    STATE_MESSAGE, collect_datagrams, make_data_messages, open_listener)


@expect_slow_failure("unobserved time is measured between packets, not between collectors")
def test_restart_on_a_quiet_input_raises_no_alert(cluster, open_listener):  # noqa: F811
    with open_listener("--input-format=ipfix") as (collector, send_datagrams):
        send_datagrams([STATE_MESSAGE, *make_data_messages([1])])
        time.sleep(3)
        collector.terminate()
        assert collector.wait() == 0

    collect_datagrams(cluster, open_listener, make_data_messages([2]), "--input-format=ipfix")

    seconds = cluster.api.get_status()["feeds"][0]["unobserved_seconds"]
    check_promise(seconds <= 1, f"unobserved_seconds={seconds}")

"""A node whose process rarely runs, but often enough to stay a member."""

import os
import signal
import time

from harness.processes import wait_until
from known_issues.test_time_limits import repeat_in_background


def test_starved_publisher_loses_its_role(start_cluster):
    cluster = start_cluster(node_count=3)
    publisher = cluster.api.get_status()["publisher"]["leader"]

    def throttle_node():
        os.kill(cluster.nodes[publisher]["pid"], signal.SIGSTOP)
        time.sleep(0.25)
        os.kill(cluster.nodes[publisher]["pid"], signal.SIGCONT)
        time.sleep(0.01)

    with repeat_in_background(throttle_node):
        wait_until(lambda: cluster.api.get_status()["publisher"]["leader"] != publisher)

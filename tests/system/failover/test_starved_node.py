"""A node whose process rarely runs, but often enough to stay a member."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.processes import wait_until


@contextlib.contextmanager
def repeat_in_background(action):
    stop_event = threading.Event()

    def repeat_action():
        while not stop_event.is_set():
            action()

    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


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

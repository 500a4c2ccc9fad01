"""Damages and restores the segment files of a crashed cluster."""

import os
import re
import signal
from pathlib import Path

from harness.processes import wait_until

FEED_LOG = "0000"
PUBLISHER_LOG = "4294967295"


def list_segments(node, log):
    return sorted(Path(node["data_directory"], "segments").glob(f"{log}-*.segment"))


def invert_byte(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 0xFF
    path.write_bytes(content)


def crash_nodes(cluster):
    for node in cluster.nodes:  # A takeover would close the open segment.
        restarted = cluster.restarted_nodes.get(node["id"])
        os.kill(restarted.pid if restarted else node["pid"], signal.SIGSTOP)
    for node in cluster.nodes:
        cluster.kill_node(node["id"])


def read_feed_segments(cluster):
    return {path: path.read_bytes()
            for node in cluster.nodes for path in list_segments(node, FEED_LOG)}


def restart_until_settled(cluster):
    """Returns the status of feed 0 once it is served or waits for a forced takeover."""
    def get_settled_status():
        status = cluster.api.get_status()["feeds"][0]
        is_settled = "next_sequence" in status or re.search(
            "committed up to|corrupt copy", str(status["problem"]))
        return status if is_settled else None

    for node in cluster.nodes:
        cluster.restart_node(node["id"])
    return wait_until(get_settled_status)

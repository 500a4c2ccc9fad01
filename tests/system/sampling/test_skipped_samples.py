"""Feeds whose samples are all skipped."""

import struct

from harness.collection import run_collect
from harness.processes import wait_until
from system.sampling.test_sampled_captures import (RATE, make_ipfix_message, make_ipfix_messages,
                                                   write_capture)


def test_feed_of_only_skipped_samples_has_their_rate(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=1)
    ipv6_sample = make_ipfix_message(1, (256, struct.pack(">B19x", 0x60)))
    path = write_capture(tmp_path / "0.pcap", [*make_ipfix_messages([0]), ipv6_sample])

    run_collect(cluster, "--input-format=ipfix", path)

    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("sampling_rate") == RATE)

"""An exporter that numbers its options messages separately."""

import struct

from harness.collection import run_collect
from harness.processes import wait_until
from system.sampling.test_sampled_captures import (make_ipfix_message, make_ipfix_messages,
                                                   write_capture)


def test_command_that_ends_with_an_options_message_keeps_the_templates(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    options = make_ipfix_message(1, (3, struct.pack(">7H", 300, 2, 1, 149, 4, 34, 4)),
                                 (300, struct.pack(">II", 1, 100)))
    parts = [[*make_ipfix_messages(range(101)), options[:4] + struct.pack(">I", 2) + options[8:]],
             [message[:4] + struct.pack(">I", 3) + message[8:]
              for message in make_ipfix_messages(range(101, 201))]]
    for index, messages in enumerate(parts):
        write_capture(directory / f"{index}.pcap", messages, index)
        run_collect(cluster, "--input-format=ipfix", directory)

    def get_feed():
        return cluster.api.get_status()["feeds"][0]

    wait_until(lambda: get_feed().get("valid_packets", 0) >= 200)
    assert get_feed()["valid_packets"] == 200, get_feed()

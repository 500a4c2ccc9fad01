"""Collectors of this release and of 0.4.0 continue each other's exporter snapshots."""

import struct
import subprocess

import pytest
from harness.processes import BINARY, SOURCE_DIRECTORY, TIMEOUT_SECONDS
from system.sampling.test_sampled_captures import (RATE, make_ip_packet, make_ipfix_message,
                                                   read_counts, write_capture)

RELEASE_BINARY = SOURCE_DIRECTORY / "build" / "trafmat-0.4.0"


@pytest.mark.skipif(not RELEASE_BINARY.exists(), reason=f"needs {RELEASE_BINARY}")
def test_collectors_of_both_releases_share_the_templates_of_egress_records(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=1)
    template = (2, struct.pack(">8H", 256, 3, 61, 1, 34, 4, 313, 20))
    for index, binary in enumerate([BINARY, RELEASE_BINARY, BINARY]):
        record = (256, struct.pack(">BI", 1, RATE) + make_ip_packet(index))
        message = make_ipfix_message(index, *([record] if index else [template, record]))
        subprocess.run([binary, "collect", "--cluster", cluster.cluster_file, "--feed=0",
                        "--input-format=ipfix",
                        write_capture(tmp_path / f"{index}.pcap", [message], index)],
                       check=True, timeout=TIMEOUT_SECONDS)

    assert read_counts(cluster, 3) == [3, RATE, 0, 0]

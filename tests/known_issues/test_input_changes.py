"""Wrong counts after a change of decoding options or a paused upload."""

import gzip
import json
import struct
import time

from harness.collection import open_collector, run_collect
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.test_sample_losses import check_loss
from system.test_rotated_files import (
    FILE_HEADER, make_capture, make_record, make_records, write_idle_file)
from system.test_sampled_captures import make_ip_packet


def make_vxlan_record(index):
    payload = b"\x08\0\0\0\0\0\1\0" + bytes(12) + b"\x08\0" + make_ip_packet(1000 + index)
    packet = make_ip_packet(1, 17, struct.pack(">4H", 1, 4789, 8 + len(payload), 0) + payload)
    return make_record(100 * index, 0)[:8] + struct.pack("<II", len(packet), len(packet)) + packet


@expect_failure("a cursor does not record the decoding options")
def test_capture_counts_once_after_a_decoding_option_changes(cluster, tmp_path):
    path = tmp_path / "0.pcap"
    path.write_bytes(FILE_HEADER + b"".join(map(make_vxlan_record, range(100))))
    run_collect(cluster, path)

    result = run_collect(cluster, "--decapsulate", path)

    check_promise(json.loads(result.stdout)["valid_packets"] == 0, result.stdout)


@expect_failure("a compressed file is read after 1 s without a write", strict=False)
def test_paused_upload_of_a_compressed_capture_is_no_loss(cluster, directory):
    content = gzip.compress(FILE_HEADER + make_records(100, 100_000))
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory):
        with open(directory / "1.pcap.gz", "wb", buffering=0) as file:
            file.write(content[:len(content) // 2])
            time.sleep(3)
            file.write(content[len(content) // 2:])

        check_loss(cluster, 100_000, expects_loss=False)

"""Padding that gives a wrong packet count."""

import json
import struct

from harness.processes import run_trafmat
from known_issues.expected_failures import check_promise, expect_failure


def check_valid_count(report, expected_count):
    check_promise(report["valid_packets"] == expected_count,
                  f"valid_packets={report['valid_packets']}, expected {expected_count}")


@expect_failure("zeros are valid .hdr records")
def test_preallocated_hdr_file_adds_no_packets(tmp_path):
    path = tmp_path / "0.hdr"
    path.write_bytes(struct.pack("<IIB", 1, 2, 0) * 100 + bytes(9 * 4096))

    result = run_trafmat("analyze", "--format=json", path, check=False)

    if result.returncode == 0:
        check_valid_count(json.loads(result.stdout), 100)

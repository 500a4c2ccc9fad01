"""Corrupt pcap records that are not detected."""

import struct

from harness.processes import run_trafmat
from known_issues.expected_failures import check_promise, expect_failure
from system.test_rotated_files import FILE_HEADER, make_records


@expect_failure("some writers exceed a record's original length")
def test_captured_length_that_covers_later_records_is_an_error(tmp_path):
    content = bytearray(FILE_HEADER + make_records(0, 200))
    struct.pack_into("<I", content, len(FILE_HEADER + make_records(0, 100)) + 8,
                     20 + len(make_records(0, 10)))
    (tmp_path / "0.pcap").write_bytes(content)

    result = run_trafmat("analyze", tmp_path / "0.pcap", check=False)

    check_promise(result.returncode != 0, result.stdout)

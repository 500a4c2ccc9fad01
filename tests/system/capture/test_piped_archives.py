"""Archives that are piped as .hdr input."""

import io
import json
import zipfile

from harness.collection import is_pipe_empty, open_collector, run_collect, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.collector_files.test_repeated_inputs import make_hdr_records
from system.collector_files.test_rotated_files import cluster  # noqa: F401
from system.collector_streams.test_spool_recovery import HDR_PIPE


def test_piped_archive_with_a_short_first_read_adds_no_packets(cluster):  # noqa: F811
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        archive.writestr(zipfile.ZipInfo("0.hdr"), make_hdr_records(0, 1000), zipfile.ZIP_DEFLATED)
    content = buffer.getvalue()

    with open_collector(cluster, *HDR_PIPE) as collector:
        write_input(collector, content[:90])
        wait_until(lambda: is_pipe_empty(collector.stdin))
        message = collector.communicate(content[90:], timeout=TIMEOUT_SECONDS)[1]
    assert b"check the file name and --input-format" in message

    report = json.loads(run_collect(cluster, *HDR_PIPE, input="").stdout)
    assert report["next_sequence"] == 0, report

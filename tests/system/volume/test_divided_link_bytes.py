"""The bytes of a spooled frame whose predecessor a crash has lost."""

import time

import numpy
from harness.processes import wait_until
from harness.streams import PCAP_HEADER, crash_during_session, deliver_spool
from harness.volume import HDRX, make_capture, post_records, send_records

WINDOW_SIZE = 2**17
SMALL_LENGTH, LARGE_LENGTH = 40, 1500


def make_link_records(count):
    records = numpy.zeros(count, HDRX)
    records[["version", "protocol", "source", "destination"]] = (1, 17, 1, 2)
    records["length"] = SMALL_LENGTH
    return records


def test_divided_link_has_no_bytes(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    send_records(cluster.api, 0, make_link_records(WINDOW_SIZE - 210))
    # The last frame has 200 packets of the second window, and keeps 100 once it has moved back.
    records = [make_link_records(count) for count in (10, 100, 300)]
    records[2]["length"][-1] = LARGE_LENGTH
    sent_part, *spooled_parts = [
        make_capture(part, int(time.time()) + 3600 + index)[len(PCAP_HEADER):]
        for index, part in enumerate(records)]
    spool_directory = tmp_path / "spool"
    crash_during_session(cluster, spool_directory, PCAP_HEADER + sent_part, spooled_parts)
    sorted(spool_directory.glob("*.group"))[-2].unlink()

    deliver_spool(cluster, spool_directory)

    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17&index=0").status == 200)
    assert cluster.api.query(level=17, index=0)["valid_packets"] == WINDOW_SIZE
    response = cluster.api.request("GET", "/v1/query?level=17&index=0&weight=bytes")
    assert response.status == 400 and "length" in response.json["message"], response.json
    sequence = cluster.api.get_status()["feeds"][0]["next_sequence"]
    assert post_records(cluster.api, 0, sequence, make_link_records(WINDOW_SIZE)).status == 200
    answer = cluster.api.query(level=17, index=1, weight="bytes")
    assert answer["valid_bytes"] == WINDOW_SIZE * SMALL_LENGTH

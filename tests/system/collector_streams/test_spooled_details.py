"""The --detail of spooled records is that of the command that read them."""

import struct

import pytest
from harness.processes import wait_until
from harness.streams import PCAP_HEADER, crash_before_session, deliver_spool, make_records
from system.collector_streams.test_collector_handovers import cluster  # noqa: F401

OPEN_WINDOW = {"level": 27, "index": "open"}


@pytest.mark.parametrize("spooled_level, later_level", [
    ("bytes", "services"), ("packets", "services"), ("services", "packets")])
def test_spooled_records_keep_their_detail_level(
        cluster, tmp_path, spooled_level, later_level):  # noqa: F811
    packet = struct.pack(">BxH5xB2xIIHH4x", 0x45, 28, 17, 1, 2, 5060, 1194)
    crash_before_session(cluster, tmp_path / "spool", [PCAP_HEADER + make_records(1000, [packet])],
                         f"--detail={spooled_level}")

    deliver_spool(cluster, tmp_path / "spool", f"--detail={later_level}")

    wait_until(lambda: cluster.api.query(**OPEN_WINDOW)["valid_packets"] == 1)
    drill_down = cluster.api.get_json("/v1/drill-down", address="0.0.0.0/0", **OPEN_WINDOW)
    assert bool(drill_down.get("top_services")) == (spooled_level == "services")

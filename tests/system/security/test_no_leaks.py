import base64
import ipaddress
import struct

import numpy as np
import pytest
from harness.processes import run_trafmat
from harness.reference import HEADER
from harness.streams import (
    PCAP_HEADER, crash_before_session, crash_during_session, deliver_spool, make_records)

ADDRESSES = [ipaddress.IPv4Address(text) for text in ("198.51.100.173", "203.0.113.219")]
# A fixed key makes the stored bytes repeatable, so no pattern can match by chance.
KEY = bytes((37 * index + 11) % 256 for index in range(32))


def get_forbidden_patterns():
    patterns = []
    for address in ADDRESSES:
        patterns += [address.packed, address.packed[::-1], str(address).encode(),
                     str(int(address)).encode(), address.packed.hex().encode()]
    for part in (KEY[:15], KEY[15:30]):
        patterns += [part, part.hex().encode(), base64.b64encode(part)]
    return patterns


def test_no_real_address_or_key_reaches_a_file_or_a_message(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "key").write_bytes(KEY)
    temporary_directory = tmp_path / "cluster" / "tmp"
    temporary_directory.mkdir(parents=True)
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    monkeypatch.setenv("SPDLOG_LEVEL", "trace")
    cluster = start_cluster("--key-file", tmp_path / "key", feed_count=2)
    headers = np.zeros(1_200_000, HEADER)
    headers["source"], headers["destination"] = map(int, ADDRESSES)
    headers["status"][::50] = 3
    headers.tofile(tmp_path / "input.hdr")

    cluster.api.send_headers(0, headers)
    collect = run_trafmat(
        "collect", "--cluster", cluster.cluster_file, "--feed", 1, tmp_path / "input.hdr")
    outputs = {
        "collect": (collect.stdout + collect.stderr).encode(),
        "overlap": cluster.api.post_batch(0, 5, headers[:10]).body,
        "partial record": cluster.api.request(
            "POST", "/v1/feeds/0/batches?first_sequence=0", headers[:2].tobytes()[:-1]).body,
        "status": cluster.api.request("GET", "/v1/status").body,
        "metrics": cluster.api.request("GET", "/metrics").body,
        "answer": cluster.api.request("GET", "/v1/query?level=20&index=0").body,
    }
    assert b'"unique_links":1,' in outputs["answer"]
    cluster.stop()
    paths = [path for path in cluster.directory.rglob("*") if path.is_file()]
    assert any("segments" in path.parts for path in paths)
    assert any(path.suffix == ".wal" for path in paths)
    outputs |= {path: path.read_bytes().rstrip(b"\0") for path in paths}

    leaks = [(name, pattern) for name, output in outputs.items()
             for pattern in get_forbidden_patterns() if pattern in output]
    assert leaks == []


@pytest.mark.parametrize("has_session", [False, True])
@pytest.mark.parametrize("input_format", ["pcap", "hdr"])
def test_no_real_address_or_key_reaches_a_spool(start_cluster, tmp_path, input_format, has_session):
    (tmp_path / "key").write_bytes(KEY)
    cluster = start_cluster("--key-file", tmp_path / "key", node_count=1)
    spool_directory, option = tmp_path / "spool", f"--input-format={input_format}"
    if input_format == "hdr":
        parts = [struct.pack("<IIB", *map(int, ADDRESSES), 0) * 100] * 2
    else:
        packets = [struct.pack(">BxH8xII", 0x45, 20, *map(int, ADDRESSES))] * 100
        parts = [PCAP_HEADER + make_records(1000, packets), make_records(1001, packets)]

    if has_session:
        crash_during_session(cluster, spool_directory, parts[0], parts[1:], option)
    else:
        crash_before_session(cluster, spool_directory, parts[:1], option)

    assert [(path.name, pattern) for path in spool_directory.iterdir()
            for pattern in get_forbidden_patterns() if pattern in path.read_bytes()] == []
    assert deliver_spool(cluster, spool_directory)["recovered_packets"] == 100

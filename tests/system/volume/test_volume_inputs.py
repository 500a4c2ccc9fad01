"""Every input path delivers lengths and services."""

import gzip
import json

import numpy as np
import pytest
from harness.collection import run_collect
from harness.processes import SOURCE_DIRECTORY, run_trafmat, wait_until
from harness.streams import crash_before_session, crash_during_session, deliver_spool
from harness.volume import (
    anonymize_records, compute_byte_metrics, convert_to_headers, make_capture, make_records,
    rank_services)

PUBLIC_INPUTS = SOURCE_DIRECTORY.parent / "shared" / "volume-inputs"
OPEN_WINDOW = {"level": 27, "index": "open"}


def analyze_bytes(*arguments, **options):
    return run_trafmat("analyze", "--real-addresses", "--weight=bytes", "--format=json", *arguments,
                       **options)


def check_feed(cluster, records, feed=0, has_services=True):
    selector = OPEN_WINDOW | {"feeds": feed}
    wait_until(lambda: cluster.api.query(**selector)["valid_packets"] == len(records))
    answer = cluster.api.query(weight="bytes", **selector)
    expected = compute_byte_metrics(anonymize_records(cluster.key, records))
    assert {name: answer[name] for name in expected} == expected
    drill_down = cluster.api.get_json("/v1/drill-down", address="0.0.0.0/0", top=100, **selector)
    services = rank_services(records, "packets", 100)
    assert drill_down.get("top_services") == (
        {"sent": services, "received": services} if has_services else None)


def test_files_with_and_without_the_key_and_at_each_detail(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=5)
    records = make_records(0, 30_000, invalid_share=0)
    capture, compressed = tmp_path / "0.pcap", tmp_path / "0.hdrx.gz"
    capture.write_bytes(make_capture(records))
    compressed.write_bytes(gzip.compress(records.tobytes()))
    description = json.loads(cluster.cluster_file.read_text())
    del description["key_file"]
    keyless_file = cluster.directory / "keyless.json"
    keyless_file.write_text(json.dumps(description))

    for _ in range(2):
        run_collect(cluster, capture, feed=0)
        run_collect(cluster, compressed, feed=1)
        run_trafmat("collect", "--cluster", keyless_file, "--feed=2", capture)
    run_collect(cluster, "--detail=bytes", capture, feed=3)
    run_collect(cluster, "--detail=packets", capture, feed=4)
    for feed in range(4):
        check_feed(cluster, records, feed, has_services=feed != 3)
    wait_until(lambda: cluster.api.query(feeds=4, **OPEN_WINDOW)["valid_packets"] == len(records))
    response = cluster.api.request("GET", "/v1/query?level=27&index=open&weight=bytes")
    assert "feeds=4 have" in response.json["message"]


def test_analyze_ranks_by_bytes_or_names_the_input_without_lengths(tmp_path):
    records = make_records(0, 2**20 + 5000)
    records.tofile(tmp_path / "0.hdrx")
    answer = json.loads(analyze_bytes(tmp_path / "0.hdrx").stdout)
    expected = compute_byte_metrics(records[records["status"] == 0])
    assert {name: answer[name] for name in expected} == expected
    assert answer["max_source_bytes"] == expected["top_sources"][0]["value"]

    convert_to_headers(records).tofile(tmp_path / "0.hdr")
    assert "0.hdr has packets without lengths" in analyze_bytes(
        tmp_path / "0.hdrx", tmp_path / "0.hdr", check=False).stderr
    assert "hdrx" in analyze_bytes("--input-format=hdr", tmp_path / "0.hdrx", check=False).stderr
    assert "version=" in analyze_bytes("--input-format=hdrx", tmp_path / "0.hdr",
                                       check=False).stderr


@pytest.mark.parametrize("form", ["hdrx records", "pcap records", "frames", "moved frames"])
def test_spool_keeps_the_details(start_cluster, tmp_path, form):
    cluster = start_cluster(node_count=1)
    parts = [make_records(seed, 200, invalid_share=0) for seed in range(3)]
    spool_directory, option = tmp_path / "spool", "--input-format=hdrx"
    if form == "pcap records":
        crash_before_session(cluster, spool_directory, [make_capture(np.concatenate(parts))])
    elif form == "hdrx records":
        crash_before_session(cluster, spool_directory, [part.tobytes() for part in parts], option)
    else:
        crash_during_session(cluster, spool_directory, parts[0].tobytes(),
                             [part.tobytes() for part in parts[1:]], option)
    if form == "moved frames":
        parts.append(make_records(3, 77, invalid_share=0))
        parts[-1].tofile(tmp_path / "other.hdrx")
        run_collect(cluster, tmp_path / "other.hdrx")
    deliver_spool(cluster, spool_directory)
    check_feed(cluster, np.concatenate(parts))


@pytest.mark.skipif(not PUBLIC_INPUTS.exists(), reason="needs ../shared/volume-inputs")
def test_captures_that_other_tools_misread(start_cluster):
    cases = json.loads((PUBLIC_INPUTS / "expected.json").read_text())
    cluster = start_cluster(node_count=1, feed_count=len(cases))
    for feed, (name, case) in enumerate(cases.items()):
        options = case["options"] + [
            f"--sflow-exclude-ports={port['agent']}:{port['if_index']}"
            for port in case.get("inter_switch_ports", [])]
        answer = json.loads(analyze_bytes(*options, PUBLIC_INPUTS / name).stdout)
        top_source = case["ipv4_top_source_by_bytes"]
        assert answer["top_sources"][0] == {"address": top_source["address"],
                                            "value": top_source["bytes"]}, name
        run_collect(cluster, *options, PUBLIC_INPUTS / name, feed=feed)
    wait_until(lambda: [case["ipv4_packets"] for case in cases.values()] == [
        window["valid_end"] for window in cluster.api.query(**OPEN_WINDOW)["windows"]])
    for feed, (name, case) in enumerate(cases.items()):
        answer = cluster.api.query(feeds=feed, weight="bytes", **OPEN_WINDOW)
        assert answer["valid_bytes"] == case["ipv4_bytes"], name
        assert answer.get("represented_bytes") == case.get("represented_ipv4_bytes"), name
        # The expected ports include those of IPv6, and tell the high ones apart.
        expected_counts = case.get("packets_by_source_port", {})
        services = cluster.api.get_json("/v1/drill-down", feeds=feed, address="0.0.0.0/0", top=1000,
                                        **OPEN_WINDOW)["top_services"]["sent"]
        for service in services if expected_counts else []:
            port = "none" if service["source_port"] is None else service["source_port"]
            if port != "32768-65535":
                assert service["packets"] <= expected_counts[f"{service['protocol']}/{port}"], name

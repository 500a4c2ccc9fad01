"""Exports with weight=bytes."""

import csv
import io
import ipaddress
import json
import struct

import numpy as np
from harness.matrix_files import read_grb, read_mtx
from harness.processes import run_trafmat
from harness.reference import select_cut
from harness.volume import (
    anonymize_records, convert_to_headers, make_records, select_prefix, send_records)


def sum_links(records):
    """Returns a row of source, destination, packets and bytes for each link."""
    keys, inverse = np.unique(records["source"].astype(np.uint64) << np.uint64(32)
                              | records["destination"], return_inverse=True)
    return np.column_stack([keys >> np.uint64(32), keys & np.uint64(2**32 - 1), *(
        np.bincount(inverse, weights).astype(np.uint64) for weights in (None, records["length"]))])


def convert_rows(rows):
    return np.array([[int(ipaddress.ip_address(row[0])), int(ipaddress.ip_address(row[1])),
                      int(row[2]), int(row[3])] for row in rows], np.uint64)


def test_every_format_has_the_bytes_of_each_link(start_cluster, tmp_path):
    cluster = start_cluster("--memory-limit", "192MiB", feed_count=3)
    traffic = [make_records(feed, 140_000, max_length=2**24 - 1) for feed in range(3)]
    for feed in range(2):
        send_records(cluster.api, feed, traffic[feed])
    cluster.api.send_headers(2, convert_to_headers(traffic[2]))
    cut = cluster.api.query(level=17, index=0, feeds="0,1")
    records = anonymize_records(cluster.key, select_cut(cut, traffic))
    expected = sum_links(records)

    def export_cut(parameters, status=200):
        response = cluster.api.request(
            "GET", f"/v1/export?level=17&index=0&weight=bytes&{parameters}")
        assert response.status == status, response.body
        return response.body

    header, *rows = csv.reader(io.StringIO(export_cut("feeds=0,1").decode()))
    assert header == ["source", "destination", "packets", "bytes"]
    assert np.array_equal(convert_rows(rows), expected)
    lines = export_cut("feeds=0,1&format=table").decode().splitlines()
    assert [line.split() for line in lines] == [header, *rows]
    document = json.loads(export_cut("feeds=0,1&format=json&destinations=128.0.0.0/2"))
    selected = sum_links(select_prefix(records, "destination", "128.0.0.0/2"))
    assert np.array_equal(convert_rows(list(link.values()) for link in document["links"]), selected)
    assert document["valid_bytes"] == selected[:, 3].sum()
    for name, read_links in [("mtx", read_mtx), ("grb", read_grb)]:
        assert np.array_equal(read_links(export_cut(f"feeds=0,1&format={name}")),
                              expected[:, [0, 1, 3]])
    data = export_cut("feeds=0,1&format=links")
    version, description_size = struct.unpack_from("<II", data, 8)
    assert version == 2
    assert data[24 + description_size:] == b"".join(
        struct.pack("<IIQQ", *row) for row in expected.tolist())

    assert b"feeds=2 have packets without lengths" in export_cut("feeds=all", 400)
    assert b"format=tar" in export_cut("feeds=0&format=tar", 400)
    traffic[0].tofile(tmp_path / "0.hdrx")
    output = run_trafmat("analyze", "--real-addresses", "--weight=bytes", "--export=csv",
                         tmp_path / "0.hdrx").stdout
    assert np.array_equal(convert_rows(list(csv.reader(io.StringIO(output)))[1:]),
                          sum_links(traffic[0][traffic[0]["status"] == 0]))

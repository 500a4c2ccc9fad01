import bz2
import gzip
import json
import lzma
import os
import random
import re
import signal
import socket
import struct
import subprocess

import pytest
from harness.processes import SOURCE_DIRECTORY, wait_until
from harness.reference import make_headers

BATCH_TARGET = "/v1/feeds/0/batches?first_sequence=0"


@pytest.fixture
def api(start_cluster):
    return start_cluster(node_count=1).api


def open_socket(api):
    host, port = api.addresses[0].split(":")
    return socket.create_connection((host, int(port)), timeout=60)


def encode_batch_request(first_sequence, body):
    return (f"POST /v1/feeds/0/batches?first_sequence={first_sequence} HTTP/1.1\r\n"
            f"Content-Length: {len(body)}\r\n\r\n").encode() + body


def exchange_bytes(api, request):
    with open_socket(api) as connection:
        connection.sendall(request)
        connection.shutdown(socket.SHUT_WR)
        return connection.makefile("rb").read()


def test_batch_outcomes(api):
    headers = make_headers(1, 300)
    api.post_batch(0, 0, headers[:100]).check_appended(100)
    assert api.post_batch(0, 0, headers[:100]).json == {"next_sequence": 100, "duplicate": True}
    for first_sequence, error in [(101, "gap"), (50, "overlap"), (0, "conflict")]:
        response = api.post_batch(0, first_sequence, headers[100:200])
        assert response.status == 409
        assert (response.json["error"], response.json["next_sequence"]) == (error, 100)


def test_bad_requests_get_errors_and_change_nothing(api):
    for method, target, body, status, text in [
        ("POST", BATCH_TARGET, b"", 400, ""),
        ("POST", BATCH_TARGET, bytes(10), 400, "9"),
        ("POST", BATCH_TARGET, bytes(9 * (2**22 + 1)), 413, "max_body_bytes"),
        ("POST", "/v1/feeds/0/batches", bytes(9), 400, "first_sequence"),
        ("POST", "/v1/feeds/0/batches?first_sequence=-1", bytes(9), 400, "first_sequence"),
        ("POST", "/v1/feeds/9/batches?first_sequence=0", bytes(9), 404, "feed"),
        ("GET", "/v1/query?level=16", None, 400, "level"),
        ("GET", "/v1/query?level=%FF", None, 400, "level"),
        ("GET", "/v1/query?level=17&level=18", None, 400, "more than once"),
        ("GET", "/v1/query?level=17&top=10001", None, 400, "top"),
        ("GET", "/v1/query?level=17&feed=0", None, 400, "feed"),
        ("GET", "/v1/query?level=%zz", None, 400, "URL"),
        ("GET", "/v2/query", None, 404, "endpoint"),
    ]:
        response = api.request(method, target, body)
        assert response.status == status, target
        assert text in response.json["message"]
    assert exchange_bytes(api, b"\x16\x03\x01 not HTTP\r\n\r\n").startswith(b"HTTP/1.1 400")
    encoded = api.request_once("POST", BATCH_TARGET, bytes(9), {"Content-Encoding": "gzip"})
    assert encoded.status == 400
    for fields in ["Transfer-Encoding: gzip, chunked",
                   "Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked",
                   "Content-Encoding: identity\r\nContent-Encoding: gzip\r\n"
                   "Transfer-Encoding: chunked"]:
        request = f"POST {BATCH_TARGET} HTTP/1.1\r\n{fields}\r\n\r\n9\r\n{chr(0) * 9}\r\n0\r\n\r\n"
        assert exchange_bytes(api, request.encode()).startswith(b"HTTP/1.1 400")
    truncated = f"POST {BATCH_TARGET} HTTP/1.1\r\nContent-Length: 18\r\n\r\n".encode() + bytes(9)
    assert exchange_bytes(api, truncated).startswith(b"HTTP/1.1 400")
    api.request("POST", BATCH_TARGET, bytes(9)).check_appended(1)


def test_captures_and_compressed_data_are_refused_as_batches(api):
    file_header = struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
    headers = make_headers(1, 5000)
    ethernet = b"".join(
        struct.pack("<4I", 1_800_000_000, index, 60, 60) + random.Random(index).randbytes(60)
        for index in range(100))
    zero_filled = bytes(12) + b"\x08\x00" + random.Random(1).randbytes(20) + bytes(1466)
    erf = b"".join(
        struct.pack("<2I", index << 20, 1_800_000_000)
        + struct.pack(">BB4H", 2, 4, 1518, 0, 1500, 0) + zero_filled for index in range(10))
    pcap = file_header + (struct.pack("<4I", 1_800_000_000, 0, 1500, 1500) + zero_filled) * 10
    pcapng = struct.pack("<3IHHqI", 0x0A0D0D0A, 28, 0x1A2B3C4D, 1, 0, -1, 28) + bytes(5000)
    for body in [file_header + ethernet, erf, pcap, pcapng,
                 gzip.compress(headers[:10].tobytes(), mtime=0),
                 *(module.compress(headers.tobytes()) for module in [gzip, bz2, lzma])]:
        response = api.request("POST", BATCH_TARGET, body + bytes(-len(body) % 9))
        assert response.status == 400 and "not a .hdr stream" in response.json["message"]
    headers["source"][0] = 0xA1B2C3D4
    api.request("POST", BATCH_TARGET, headers.tobytes()).check_appended(len(headers))


def test_incompressible_batches_are_refused_if_compressed(api):
    headers = b"".join(random.Random(index).randbytes(8) + b"\0" for index in range(20))
    # A zstd frame with one raw block, and xz and gzip members that store their input.
    zstd = b"\x28\xB5\x2F\xFD\x20" + struct.pack("<BHB", 180, 180 << 3 | 1, 0) + headers
    stored = gzip.compress(headers, compresslevel=0, mtime=0)
    named = stored[:3] + b"\x08" + stored[4:10] + b"ab\0" + stored[10:]
    for body in [zstd, named, lzma.compress(headers)]:
        response = api.request("POST", BATCH_TARGET, body + bytes(-len(body) % 9))
        assert response.status == 400 and "not a .hdr stream" in response.json["message"]
    assert api.request("POST", BATCH_TARGET, zstd[:-9]).status == 200


def test_bad_batch_parameter_voids_the_pipelined_successor(api):
    request = encode_batch_request("x", bytes(9)) + encode_batch_request(0, bytes(18))
    assert re.findall(rb"HTTP/1.1 (\d+)", exchange_bytes(api, request)) == [b"400"]
    assert api.request("POST", BATCH_TARGET, bytes(9)).json["next_sequence"] == 1


def test_repeated_header_that_forms_a_chain_of_erf_records_is_accepted(api):
    body = struct.pack("<IIB", 0x00120000, 0, 11) * 100  # Type 11 and 18 bytes, as ERF.
    assert api.request("POST", BATCH_TARGET, body).status == 200


@pytest.mark.parametrize("header", ["Expect: 100-continue", "Transfer-Encoding: chunked"])
def test_curl_posts_a_batch(api, header):
    output = subprocess.check_output(
        ["curl", "--silent", "--noproxy", "*", "--expect100-timeout", "600", "--header", header,
         "--data-binary", "@-", f"http://{api.addresses[0]}{BATCH_TARGET}"],
        input=make_headers(1, 200_000).tobytes(), timeout=120)
    assert b'"next_sequence":200000' in output


def test_pipelined_batches_are_answered_in_order(api):
    requests = b"".join(encode_batch_request(sequence, bytes(9)) for sequence in range(200))
    sequences = re.findall(rb'{"next_sequence":(\d+)', exchange_bytes(api, requests))
    assert list(map(int, sequences)) == list(range(1, 201))


def test_refusal_voids_a_successor_however_late_it_arrives(api):
    headers = make_headers(1, 2)
    assert api.post_batch(0, 0, headers[:1]).status == 200
    conflict, successor = (encode_batch_request(sequence, bytes(9)) for sequence in (0, 1))
    for early_size in range(len(successor) + 1):
        with open_socket(api) as connection, connection.makefile("rb") as responses:
            connection.sendall(conflict + successor[:early_size])
            assert responses.readline().split()[1] == b"409"
            connection.sendall(successor[early_size:])
            connection.shutdown(socket.SHUT_WR)
            remainder = responses.read()
        assert b"HTTP/1.1 200" not in remainder
        assert b"Connection: close" in remainder.split(b"HTTP/1.1")[-1]
    with open_socket(api) as connection, connection.makefile("rb") as responses:
        connection.sendall(conflict)
        assert b"conflict" in responses.read()
    api.post_batch(0, 1, headers[1:]).check_appended(2)


def test_head_returns_the_header_of_get_and_keeps_the_connection(api):
    targets = ["/healthz", "/v1/export?level=17&index=open", "/absent"]
    api.query(level=17, index="open")
    requests = [f"HEAD {target}" for target in targets] + ["GET /healthz"]
    parts = exchange_bytes(
        api, "".join(f"{line} HTTP/1.1\r\n\r\n" for line in requests).encode()).split(b"\r\n\r\n")
    assert [part.split()[:2] for part in parts[:4]] == [
        [b"HTTP/1.1", status] for status in (b"200", b"200", b"404", b"200")]
    assert parts[3:] == [parts[0], b'{"status":"ok"}\n']


def test_retired_feed_still_acknowledges_duplicates(api):
    headers = make_headers(1, 200)
    assert api.post_batch(0, 0, headers[:100]).status == 200
    assert api.request("PUT", "/v1/feeds/1").status == 200
    assert api.request("DELETE", "/v1/feeds/0").status == 200
    assert api.post_batch(0, 0, headers[:100]).json == {"next_sequence": 100, "duplicate": True}
    for first_sequence in (0, 100, 101):
        assert api.post_batch(0, first_sequence, headers[100:]).status == 404


def test_feed_is_called_unknown_only_if_etcd_confirms_that(start_cluster):
    cluster = start_cluster(node_count=1)
    requests = [("GET", f"/v1/{name}?level=17&feeds=0,8", None)
                for name in ("query", "windows", "history", "export")]
    requests.append(("POST", "/v1/feeds/8/batches?first_sequence=0", bytes(9)))
    assert [cluster.api.request(*request).status for request in requests] == [400] * 4 + [404]

    etcd_pid = json.loads(cluster.cluster_file.read_text())["etcd"][0]["pid"]
    os.kill(etcd_pid, signal.SIGKILL)
    wait_until(lambda: not cluster.api.get_json("/v1/node")["etcd_reachable"])
    assert {cluster.api.request_once(*request).status for request in requests} == {503}


def test_page_from_another_origin_can_neither_write_nor_read(api):
    for headers in [{"Origin": "http://example.test"}, {"Origin": "null"},
                    {"Origin": "http://127.0.0.1:1"}, {"Host": "rebound.example.test"},
                    {"Sec-Fetch-Site": "cross-site"}]:
        assert api.request_once("POST", BATCH_TARGET, bytes(9), headers).status == 403
        assert api.request_once("GET", "/v1/status", None, headers).status == 403
    same_origin = {"Origin": f"http://{api.addresses[0]}", "Sec-Fetch-Site": "same-origin"}
    status = api.request_once("GET", "/v1/status", None, same_origin).json
    assert status["feeds"][0]["seen_packets"] == 0


def test_metrics_count_packets_and_cover_the_alert_rules_and_dashboard(api):
    api.send_headers(0, make_headers(1, 1000, invalid_share=0))
    metrics = api.request("GET", "/metrics").body.decode()
    assert 'trafmat_feed_valid_packets{feed="0"} 1000\n' in metrics
    for name in ("alerts.yml", "grafana-dashboard.json"):
        text = (SOURCE_DIRECTORY / "packaging" / name).read_text()
        assert set(re.findall(r"trafmat_\w+", text)) <= set(re.findall(r"trafmat_\w+", metrics))


def test_console_works_behind_a_proxy_that_changes_the_host(api):
    origin = {"Origin": "https://proxy.example.test"}
    for headers, expected_status in [({"Sec-Fetch-Site": "same-origin"}, 200),
                                     ({"Authorization": "Bearer invalid"}, 401),
                                     ({"Authorization": "Basic YTpi"}, 403)]:
        response = api.request_once("GET", "/v1/status", None, origin | headers)
        assert response.status == expected_status

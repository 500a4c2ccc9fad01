import contextlib
import hashlib
import ipaddress
import json
import os
import resource
import signal
import socket
import subprocess
import time
from urllib.parse import urlencode

import numpy as np
import pytest
from harness.api import Api
from harness.matrix_files import READERS, read_archive, stack_links
from harness.processes import BINARY, TIMEOUT_SECONDS, run_trafmat, wait_until
from harness.reference import compute_links, compute_metrics, make_headers, select_cut

MEMBER_SIZE = 1 << 17
INCOMPLETE_MARKER = b"\ntrafmat: the export is incomplete\n"


def compute_expected(key, headers, swapped=False):
    links = stack_links(*compute_links(key, headers))
    if swapped:
        links[:, :2] = links[:, :2].astype(np.uint32).byteswap()
    return links[np.lexsort((links[:, 1], links[:, 0]))]


def compute_nine_quantities(key, headers):
    metrics = compute_metrics(key, headers, top=1)
    for name, ranking in [("source_packets", "sources"), ("destination_packets", "destinations"),
                          ("fan_out", "fan_out"), ("fan_in", "fan_in")]:
        metrics[f"max_{name}"] = metrics.pop(f"top_{ranking}")[0]["value"]
    return metrics


def check_archive(data, key, headers_by_window):
    expected = [compute_expected(key, headers[begin:begin + MEMBER_SIZE], swapped=True)
                for headers in headers_by_window for begin in range(0, len(headers), MEMBER_SIZE)]
    for member, expected_member in zip(read_archive(data), expected, strict=True):
        assert np.array_equal(member, expected_member)


def request_export(api, **parameters):
    response = api.request("GET", f"/v1/export?{urlencode(parameters)}")
    assert response.status == 200, response.body
    return response


def load_feeds(cluster, header_counts):
    traffic = [make_headers(feed, count) for feed, count in enumerate(header_counts)]
    for feed, headers in enumerate(traffic):
        cluster.api.send_headers(feed, headers)
    return traffic


def load_scan(cluster):
    """Seals one level-21 window whose export is larger than all socket buffers."""
    headers = make_headers(0, 1 << 21, invalid_share=0)
    headers["source"][::2] = 7
    headers["destination"] = np.arange(len(headers))
    cluster.api.send_headers(0, headers)
    return headers


@pytest.mark.parametrize("level", [17, 20])
def test_every_format_has_the_exact_matrix_and_the_same_bytes_on_every_node(start_cluster, level):
    cluster = start_cluster("--memory-limit", "192MiB", feed_count=2)
    traffic = load_feeds(cluster, [9 << level >> 3] * 2)
    headers = select_cut(cluster.api.query(level=level, index=0), traffic)
    expected = compute_expected(cluster.key, headers)
    for name, read_links in READERS.items():
        responses = [request_export(Api([address]), level=level, index=0, format=name)
                     for address in cluster.api.addresses]
        (body,) = {response.body for response in responses}
        assert np.array_equal(read_links(body), expected), name
    stated = responses[0].headers
    assert stated["Trafmat-Cut"] == f"0:0-{1 << level},1:0-{1 << level}"
    assert (stated["Trafmat-State"], stated["Trafmat-Links"]) == ("sealed", str(len(expected)))

    swapped = request_export(cluster.api, level=level, index=0, format="grb", byte_order="swapped")
    assert np.array_equal(
        READERS["grb"](swapped.body), compute_expected(cluster.key, headers, swapped=True))

    source = expected[expected[:, 2].argmax(), 0]
    body = request_export(cluster.api, level=level, index=0, exclude_destinations="0.0.0.0/2",
                          sources=ipaddress.IPv4Address(int(source))).body
    row = expected[(expected[:, 0] == source) & (expected[:, 1] >= 2**30)]
    assert len(row) > 0 and np.array_equal(READERS["csv"](body), row)


def test_open_and_empty_cuts_are_exported(start_cluster):
    cluster = start_cluster(node_count=2, feed_count=2)
    selector = {"level": 20, "index": "open"}
    for name, read_links in READERS.items():
        assert len(read_links(request_export(cluster.api, format=name, **selector).body)) == 0
    (member,) = read_archive(request_export(cluster.api, format="tar", **selector).body)
    assert len(member) == 0

    traffic = load_feeds(cluster, [300_000, 1000])
    valid = [headers[headers["status"] == 0] for headers in traffic]
    wait_until(lambda: cluster.api.query(**selector)["valid_packets"] == sum(map(len, valid)))
    body = request_export(cluster.api, format="json", **selector).body
    selected = select_cut(json.loads(body), traffic)
    assert np.array_equal(selected, np.concatenate(valid))
    assert np.array_equal(READERS["json"](body), compute_expected(cluster.key, selected))
    archive = request_export(cluster.api, format="tar", byte_order="swapped", **selector)
    check_archive(archive.body, cluster.key, valid)

    for parameters, status in [("index=9", 404), ("format=xml", 400), ("byte_order=swapped", 400),
                               ("byte_order=big", 400), ("top=3", 400), ("sources=1.2.3", 400)]:
        assert cluster.api.request("GET", f"/v1/export?level=17&{parameters}").status == status


def test_command_writes_a_manifest_and_the_nine_quantities(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    traffic = load_feeds(cluster, [140_000])
    headers = select_cut(cluster.api.query(level=17, index=0), traffic)
    command = ["export", "--cluster", cluster.cluster_file, "--level", 17, "--index", 0]
    data = run_trafmat(*command).stdout.encode()
    assert np.array_equal(READERS["csv"](data), compute_expected(cluster.key, headers))

    run_trafmat(*command, "-o", tmp_path / "links.csv", "--manifest", tmp_path / "manifest.json")
    assert (tmp_path / "links.csv").read_bytes() == data
    manifest = json.loads((tmp_path / "manifest.json").read_text())
    assert (manifest["bytes"], manifest["sha256"]) == (len(data), hashlib.sha256(data).hexdigest())
    assert manifest["windows"] == [{"feed": 0, "index": 0, "valid_begin": 0, "valid_end": 1 << 17}]

    statistics = json.loads(run_trafmat(*command, "--statistics", "--format", "json").stdout)
    assert compute_nine_quantities(cluster.key, headers).items() <= statistics.items()


def test_export_continues_after_another_node_is_killed(start_cluster):
    cluster = start_cluster("--memory-limit", "256MiB")
    expected = compute_expected(cluster.key, load_scan(cluster))
    with contextlib.closing(Api(cluster.api.addresses[:1]).open_connection()) as connection:
        connection.request("GET", "/v1/export?level=21&index=0&format=grb")
        response = connection.getresponse()
        assert response.status == 200
        cluster.kill_node(1)
        assert np.array_equal(READERS["grb"](response.read()), expected)


def test_disconnected_clients_release_their_slots(start_cluster):
    cluster = start_cluster(node_count=1)
    load_scan(cluster)
    for _ in range(5):
        with contextlib.closing(cluster.api.open_connection()) as connection:
            connection.request("GET", "/v1/export?level=21&index=0")
            assert connection.getresponse().status == 200
    wait_until(lambda: b"\ntrafmat_exports 0\n" in cluster.api.request("GET", "/metrics").body)


def test_failed_export_never_looks_complete(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    load_scan(cluster)
    command = [BINARY, "export", "--cluster", cluster.cluster_file, "--level=21", "--index=0"]
    path = tmp_path / "links.csv"
    path.write_text("earlier contents")
    with open(path, "ab") as redirection:
        for options in (["-o", path], []):
            result = subprocess.run(
                command + options, stdout=redirection, stderr=subprocess.PIPE,
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20)))
            assert result.returncode == 1 and b"File too large" in result.stderr
            assert path.read_text() == "earlier contents"
            assert list(tmp_path.glob("links.csv*")) == [path]

    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"source,destination,packets\n"
        cluster.kill_node(0)
        assert process.stdout.read().endswith(INCOMPLETE_MARKER)
        assert process.wait(TIMEOUT_SECONDS) == 1


def read_interrupted_export(cluster):
    """Reads more slowly than `export` writes, and sends SIGTERM after 100,000 bytes."""
    content, needs_signal = bytearray(), True
    with subprocess.Popen([BINARY, "export", "--cluster", cluster.cluster_file, "--level=18",
                           "--index=0", "--format=csv"], stdout=subprocess.PIPE) as process:
        while block := os.read(process.stdout.fileno(), 16384):
            content += block
            time.sleep(0.002)
            if needs_signal and len(content) > 100_000:
                needs_signal = False
                process.terminate()
                time.sleep(0.002)
        assert process.wait(TIMEOUT_SECONDS) == -signal.SIGTERM
    return content


def test_marker_is_the_last_line_of_an_interrupted_export(start_cluster):
    cluster = start_cluster(node_count=1)
    load_scan(cluster)

    for _ in range(20):
        _, marker, suffix = read_interrupted_export(cluster).partition(INCOMPLETE_MARKER)
        assert marker and not suffix


def test_analyze_writes_the_same_formats(tmp_path):
    key = bytes(range(32))
    (tmp_path / "key").write_bytes(key)
    headers = make_headers(5, 300_000)
    inputs = [tmp_path / "first.hdr", tmp_path / "second.hdr"]
    headers[:100_000].tofile(inputs[0])
    headers[100_000:].tofile(inputs[1])
    command = ["analyze", "--key-file", tmp_path / "key", *inputs]

    def export_inputs(*options):
        run_trafmat(*command, "-o", tmp_path / "output", "--export", *options)
        return (tmp_path / "output").read_bytes()

    expected = compute_expected(key, headers)
    for name, read_links in READERS.items():
        assert np.array_equal(read_links(export_inputs(name)), expected), name
    archive = export_inputs("tar", "--byte-order", "swapped")
    check_archive(archive, key, [headers[headers["status"] == 0]])

    report = json.loads(run_trafmat(*command, "--format", "json").stdout)
    assert compute_nine_quantities(key, headers).items() <= report.items()
    report = json.loads(run_trafmat(*command, "--format", "json", "--sources", "0.0.0.0/1").stdout)
    assert report["unique_links"] == (expected[:, 0] < 2**31).sum()

    refusal = run_trafmat("analyze", *inputs, "--export", "csv", check=False)
    assert (refusal.returncode, refusal.stdout) == (1, "")
    real = run_trafmat("analyze", *inputs, "--export", "csv", "--real-addresses").stdout
    assert "\n0.0.0.0,255.255.255.255," in real


def test_http_1_0_export_has_no_chunks_and_ends_with_a_reset_if_it_fails(start_cluster):
    cluster = start_cluster(node_count=1)
    load_scan(cluster)
    host, port = cluster.api.addresses[0].split(":")

    def open_export(level):
        with socket.create_connection((host, port), TIMEOUT_SECONDS) as connection:
            connection.sendall(f"GET /v1/export?level={level}&index=0 HTTP/1.0\r\n\r\n".encode())
            return connection.makefile("rb")

    expected = request_export(cluster.api, level=17, index=0).body
    with open_export(17) as response:
        assert response.read().split(b"\r\n\r\n", 1)[1] == expected
    with open_export(21) as response:
        while response.readline() != b"source,destination,packets\n":
            assert response.peek()
        cluster.kill_node(0)
        with pytest.raises(ConnectionResetError):
            response.read()

"""A label upload stores its table once, within the memory limit, however it is repeated."""

import os
import re
import shutil
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness.api import Api
from harness.processes import SOURCE_DIRECTORY, is_sanitizer_build, run_trafmat, wait_until
from harness.reference import make_headers
from system.queries.test_labels import make_label_api, set_labels

MEMORY_LIMIT_MIB = 256
MEMORY_OPTIONS = ["--set", f"memory_limit={MEMORY_LIMIT_MIB}MiB"]


def make_table(row_count, format_label):
    return "".join(f"{1 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24,"
                   f"{format_label(index)}\n" for index in range(row_count))


def check_peak_memory(cluster):
    for node in cluster.nodes:
        peak_bytes = Api([node["http_address"]]).get_json("/v1/node")["peak_resident_bytes"]
        assert peak_bytes <= MEMORY_LIMIT_MIB << 20 or is_sanitizer_build()


def test_wide_rows_and_long_labels_stay_within_the_memory_limit(start_cluster):
    cluster = start_cluster(*MEMORY_OPTIONS, node_count=1)
    for text, status in [("10.0.0.0/8,A\n" + "," * (16 << 20), 200),
                         ("10.0.0.0/8,A\n" + "a," * (8 << 20), 400),
                         (make_table(262_143, lambda index: f"{index:0255}"), 413)]:
        assert cluster.api.request("PUT", "/v1/labels/members", text).status == status
    check_peak_memory(cluster)


def test_concurrent_queries_by_label_stay_within_the_memory_limit(start_cluster):
    cluster = start_cluster(*MEMORY_OPTIONS, node_count=6)
    headers = make_headers(0, 1 << 23, invalid_share=0)
    for name in ("source", "destination"):
        headers[name] = np.random.default_rng(len(name)).integers(1 << 24, 8 << 24, len(headers))
    cluster.api.send_headers(0, headers)
    text = make_table(450_000, lambda index: index % 1000)
    for index in range(8):
        response = cluster.api.request("PUT", f"/v1/labels/t{index}", f"{text}9.0.0.0/8,{index}")
        assert response.status == 200

    def get_status(target):
        return make_label_api(cluster).request("GET", f"{target}&level=23&index=0").status

    with ThreadPoolExecutor(12) as pool:
        assert list(pool.map(get_status, [
            *(f"/v1/query?group=t{index}" for index in range(8)),
            *(f"/v1/matrix?group=t0&top={top}" for top in range(997, 1001))])) == (
            [200] * 8 + [413] * 4)
    check_peak_memory(cluster)


def test_etag_of_an_upload_has_only_the_keyed_digest(start_cluster):
    api = start_cluster(node_count=1).api
    response = api.request("PUT", "/v1/labels/members", "10.1.2.3/32,A")
    digest = response.json["label_version"].partition("-")[2]
    assert api.get_admin_headers()["If-Match"].strip('"').partition("-")[2] == digest


def test_refused_uploads_store_the_table_once(start_cluster):
    cluster = start_cluster()
    stale_headers = cluster.api.get_admin_headers()
    assert cluster.api.request("PUT", "/v1/feeds/1").status == 200
    for node in cluster.nodes * 2:
        for text in ("10.0.0.0/8,A", "10.0.0.0/8,B"):
            api = Api([node["http_address"]])
            assert api.request("PUT", "/v1/labels/members", text, stale_headers).status == 412
    version = cluster.api.request("PUT", "/v1/labels/members", "10.0.0.0/8,C").json["label_version"]
    assert version.startswith("2-")


def test_repeated_headers_with_another_file_are_refused(start_cluster):
    api = start_cluster(node_count=1).api
    headers = api.get_admin_headers()
    responses = [api.request("PUT", "/v1/labels/members", f"10.0.0.0/8,{label}", headers)
                 for label in "ABA"]
    assert [response.status for response in responses] == [200, 409, 200]
    assert responses[0].json == responses[2].json


def test_repeat_succeeds_after_a_later_upload_and_changes_nothing(start_cluster):
    api = start_cluster(node_count=1).api
    headers = api.get_admin_headers()
    first = api.request("PUT", "/v1/labels/members", "10.0.0.0/8,A", headers)
    later = api.request("PUT", "/v1/labels/members", "10.0.0.0/8,B")

    assert api.request("PUT", "/v1/labels/members", "10.0.0.0/8,A", headers).json == first.json
    [table] = api.get_json("/v1/labels")["label_tables"]
    assert table["label_version"] == later.json["label_version"]


def test_digest_without_the_key_selects_no_new_table(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, make_headers(0, 10))
    response = cluster.api.request("PUT", "/v1/labels/members", "0.0.0.0/0,A")
    unkeyed_version = "0-8ad62fcdbf805af7"  # Release 0.4.0 gives it to this table, under every key.
    assert [make_label_api(cluster).request(
        "GET", f"/v1/query?from=-1h&group=members&label_version={version}").status
        for version in (response.json["label_version"], unkeyed_version)] == [200, 410]


def test_version_depends_on_the_key(start_cluster):
    """The default route has the same pseudonyms under every key."""
    versions = set()
    for _ in range(2):
        cluster = start_cluster(node_count=1)
        response = cluster.api.request("PUT", "/v1/labels/members", "0.0.0.0/0,A")
        versions.add(response.json["label_version"])
        cluster.stop()
        shutil.rmtree(cluster.directory)
    assert len(versions) == 2


def test_upload_outlasts_the_connect_timeout(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    address = cluster.nodes[0]["http_address"]
    host, port = address.rsplit(":", 1)

    def forward_bytes(source, destination, delay_seconds):
        with source:
            while part := source.recv(1 << 16):
                destination.sendall(part)
                time.sleep(delay_seconds * len(part) / (1 << 16))

    def accept_connections(listener):
        with pytest.raises(OSError):
            while True:
                client, node = listener.accept()[0], socket.create_connection((host, port))
                for arguments in [(client.dup(), node, 0.02), (node.dup(), client, 0)]:
                    threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    path = tmp_path / "members.csv"
    path.write_text("10.0.0.0/8,A\n" + "# " + "x" * (18 << 20))  # Takes 6 s.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, args=[listener], daemon=True).start()
        proxy_file = cluster.cluster_file.with_name("proxy.json")
        proxy_file.write_text(cluster.cluster_file.read_text().replace(
            address, f"127.0.0.1:{listener.getsockname()[1]}"))
        output = run_trafmat("admin", "--cluster", proxy_file, "set-labels", "members", path).stdout
        listener.shutdown(socket.SHUT_RDWR)
    assert "prefix=1 label=2" in output


def test_matrix_command_states_its_cut(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=2)
    cluster.api.send_headers(0, make_headers(0, 140_000))
    (tmp_path / "members.csv").write_text("0.0.0.0/0,x;=1+1\n")
    set_labels(cluster, tmp_path / "members.csv")
    answer = wait_until(lambda: make_label_api(cluster).query(level=17, group="members"))
    result = run_trafmat(
        "matrix", "--cluster", cluster.cluster_file, "--level", 17, "--group", "members",
        "--token-file", cluster.directory / "tokens" / "reveal.token", "--format", "csv")
    assert result.stdout.splitlines()[1].startswith("x;'=1+1,x;'=1+1,131072,")
    assert "missing_feeds: 1" in result.stderr and answer["label_version"] in result.stderr


def test_mrt_conversion_of_the_manual_takes_the_origin(tmp_path):
    (tmp_path / "bgpdump").write_text("""#!/bin/sh
cat <<END
TABLE_DUMP2|1|B|192.0.2.254|64496|0.0.0.0/0|64496 64499|IGP
TABLE_DUMP2|1|B|192.0.2.254|64496|192.0.2.0/24|64496 64500 {1,2}|IGP
TABLE_DUMP2|1|B|192.0.2.253|64497|192.0.2.0/24|64497 64502|IGP
TABLE_DUMP2_AP|1|B|192.0.2.254|64496|198.51.100.0/24|7|64496 64501|IGP
END
""")
    (tmp_path / "bgpdump").chmod(0o755)
    page = (SOURCE_DIRECTORY / "docs" / "analysts" / "labels.md").read_text()
    subprocess.run(["bash", "-ec", re.search(r"```sh\n(bgpdump.*?)```", page, re.S)[1]], check=True,
                   cwd=tmp_path, env={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    assert (tmp_path / "as.csv").read_text() == "192.0.2.0/24,64500\n198.51.100.0/24,64501\n"

"""Both clients report success only for a complete response to their own request."""

import contextlib
import hashlib
import http.server
import json
import multiprocessing
import os
import signal
import subprocess
import threading
import time
from datetime import timedelta
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest
import trafmat
from harness.processes import BINARY, TIMEOUT_SECONDS, run_trafmat, wait_until
from harness.reference import make_headers
from system.security.test_secure_deployment import deployment  # noqa: F401

EXPORT_HEADER = (b"HTTP/1.1 200 OK\r\nTrafmat-State: sealed\r\nTrafmat-Level: 17\r\n"
                 b"Trafmat-Cut: 0:0-131072\r\nTrafmat-Key-Fingerprint: 00\r\n")
EXPORT = ["export", "--level=17", "--index=0"]


def format_response(body, header=EXPORT_HEADER):
    return header + b"Content-Length: %d\r\n\r\n%s" % (len(body), body)


class ScriptedHandler(http.server.BaseHTTPRequestHandler):
    """Sends the parts of the next of `server.responses`, waiting at each Event among them."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        if self.path == "/healthz":
            self.wfile.write(format_response(b"{}"))
            return
        self.server.requests.append((time.monotonic(), parse_qs(urlsplit(self.path).query)))
        self.close_connection = True
        with contextlib.suppress(ConnectionError):
            for part in self.server.responses.pop(0):
                if isinstance(part, bytes):
                    self.wfile.write(part)
                else:
                    part.wait(TIMEOUT_SECONDS)


class PortHandler(http.server.BaseHTTPRequestHandler):
    """Keeps connections alive, and answers with the client's port."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.wfile.write(format_response(b'{"port": %d}' % self.client_address[1]))


@pytest.fixture
def server(tmp_path, monkeypatch):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        address = f"127.0.0.1:{server.server_port}"
        server.url, server.requests, server.responses = f"http://{address}", [], []
        (tmp_path / "cluster.json").write_text(
            json.dumps({"nodes": [{"id": 0, "http_address": address}]}), "utf-8-sig")
        monkeypatch.setenv("TRAFMAT_CLUSTER", str(tmp_path / "cluster.json"))
        (tmp_path / "output").mkdir()
        monkeypatch.chdir(tmp_path / "output")
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def path(tmp_path, server):
    path = tmp_path / "output" / "links.csv"
    path.write_text("previous")
    return path


def test_forked_process_uses_its_own_connection(server):
    server.RequestHandlerClass = PortHandler
    client = trafmat.Client(server.url)
    parent_port = client.get_status()["port"]
    context = multiprocessing.get_context("fork")
    child_port = context.Value("i", parent_port)
    child = context.Process(
        target=lambda: setattr(child_port, "value", client.get_status()["port"]))
    child.start()
    child.join()
    assert child_port.value != parent_port == client.get_status()["port"]


def test_response_that_ends_at_any_offset_is_refused(server, path):
    response = format_response(b'{"complete": true}')
    client = trafmat.Client(server.url, retry_timeout=0)
    for size in range(len(response)):
        server.responses = [[response[:size]]] * 2
        with pytest.raises(trafmat.UnavailableError):
            client.export_file(path, level=17)
        with pytest.raises(trafmat.UnavailableError):
            client.get_status()
    assert path.read_text() == "previous"


def test_follower_sends_iterators_with_every_request(server):
    body = b'{"cursor": "a", "answers": [{"cursor": "b"}]}'
    server.responses = [[format_response(body)]] * 3
    follower = trafmat.Client(server.url).follow_windows(
        level=17, start=timedelta(0), exclude_sources=iter(["1.0.0.0/8", "2.0.0.0/8"]))
    next(follower), next(follower)
    assert [(query.get("exclude_sources"), query["from"]) for _, query in server.requests] == [
        (["1.0.0.0/8,2.0.0.0/8"], ["now"])] * 3


def test_follower_takes_the_cursor_of_an_empty_response(server):
    server.responses = [[format_response(b'{"cursor": "b", "answers": []}')],
                        [format_response(b'{"cursor": "c", "answers": [{"cursor": "c"}]}')]]
    next(trafmat.Client(server.url).follow_windows(level=17, cursor="a"))
    assert [query["cursor"] for _, query in server.requests] == [["a"], ["b"]]


def test_follow_command_repeats_a_truncated_response(server, path):
    response = format_response(b'{"cursor": "b", "answers": [{"cursor": "b"}]}')
    server.responses = [[response[:-5]], [response]]
    path.write_text("")
    result = run_trafmat("follow", "--level=17", "--count=1", "--cursor-file", path,
                         "--wait=1s", "--limit=1")
    assert (result.stdout, path.read_text()) == ('{"cursor":"b"}\n', "b\n")
    assert server.requests[0][1] == {"level": ["17"], "limit": ["1"], "wait": ["1s"]}


@pytest.mark.parametrize("send_request", [
    lambda server: trafmat.Client(server.url).query_cut(level=17),
    lambda server: run_trafmat("query", "--level=17", "--format=json", "--timeout=60s")])
def test_node_is_not_called_before_its_retry_after(server, send_request):
    refusal = format_response(b'{"error": "overloaded", "message": ""}',
                              b"HTTP/1.1 429 Too Many Requests\r\nRetry-After: 1\r\n")
    server.responses = [[refusal], [format_response(b"{}")]]
    send_request(server)
    (first_time, _), (second_time, _) = server.requests
    assert second_time - first_time >= 1


def start_paused_export(server, body, *arguments, **options):
    """Returns the process, and the Event that sends the last byte of `body`."""
    response, may_finish = format_response(body), threading.Event()
    server.responses.append([response[:-1], may_finish, response[-1:]])
    process = subprocess.Popen([BINARY, *EXPORT, *arguments], **options)
    wait_until(lambda: any(entry.stat().st_size == len(body) - 1 for entry in os.scandir()))
    return process, may_finish


def test_overlapping_exports_do_not_share_a_partial_file(server, path):
    first, first_may_finish = start_paused_export(
        server, b"1" * 100, "-o", path, "--manifest=manifest")
    second, second_may_finish = start_paused_export(server, b"2" * 200, "-o", path)
    first_may_finish.set()
    assert first.wait() == 0
    second.terminate()
    second.wait()
    second_may_finish.set()
    assert path.read_bytes() == b"1" * 100
    manifest = json.loads(path.with_name("manifest").read_text())
    assert manifest["sha256"] == hashlib.sha256(b"1" * 100).hexdigest()
    assert sorted(os.listdir()) == ["links.csv", "manifest"]


def test_interrupted_export_is_removed_from_a_redirected_file(server, path):
    with path.open("w") as output:
        process, may_finish = start_paused_export(server, b"1" * 100, stdout=output)
    process.terminate()
    assert process.wait() == -signal.SIGTERM
    may_finish.set()
    assert path.read_bytes() == b""


@pytest.mark.parametrize("arguments, exit_code, expected", [
    ("-o links.csv --manifest missing/manifest", 1, "previous"),
    ("-o links.csv --manifest /dev/full", 1, "previous"),
    ("--manifest /dev/full >> links.csv", 1, "previous"),
    ("--manifest /dev/stdout >> links.csv", 1, "previous"),
    ("--manifest links.csv >> links.csv", 1, "previous"),
    ("-o links.csv --manifest manifest 2> /dev/full && test -s manifest", 0, "links"),
    ("-o /dev/stdout >> links.csv", 0, "previouslinks"),
    ("-o /dev/fd/7 7>> links.csv", 0, "previouslinks"),
    ("-o >(cat) --manifest >(cat > /dev/null) | cat > links.csv", 0, "links"),
])
def test_export_changes_its_file_only_with_exit_code_0(server, path, arguments, exit_code,
                                                       expected):
    server.responses = [[format_response(b"links")]]
    result = subprocess.run(["bash", "-c", f'"$@" {arguments}', "bash", BINARY, *EXPORT])
    assert (result.returncode, path.read_text()) == (exit_code, expected)


def test_export_file_writes_the_target_of_a_link_and_no_descriptor(server, path):
    server.responses = [[format_response(b"links")]] * 2
    client = trafmat.Client.from_cluster_file()
    with path.open("a") as file, pytest.raises(ValueError, match="file descriptor"):
        client.export_file(f"/dev/fd/{file.fileno()}", level=17)
    link = path.with_name("latest.csv")
    link.symlink_to(path.name)
    client.export_file(link, level=17)
    assert link.is_symlink() and path.read_text() == "links"


def test_export_file_states_its_cut_and_replaces_no_secret(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=2)
    cluster.api.send_headers(0, make_headers(0, 1 << 18, invalid_share=0))
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=18").status == 200)
    answer = client.query_cut(level=17)
    summary = client.export_file(tmp_path / "links.csv", level=17)
    assert summary["missing_feeds"] == [1] and summary["unique_links"] == answer["unique_links"]
    assert summary["windows"] == [
        {"feed": 0, "index": 1, "valid_begin": 1 << 17, "valid_end": 1 << 18}]
    assert trafmat.pin_cut(summary) == trafmat.pin_cut(answer)

    for name in ["key", "tokens/operator.token", "config/ca-key.pem", "config/credentials.json",
                 "cluster.json"]:
        with pytest.raises(ValueError, match="appears to hold"):
            client.export_file(cluster.directory / name, format="json", level=17)

    with pytest.raises(ValueError, match="state=open"):
        trafmat.pin_cut(client.query_cut(start="-5m"))
    matrix = client.read_links(level=17).to_sparse(square=True).packets
    assert matrix.indices.dtype == matrix.indptr.dtype == np.int32


def test_client_leaves_a_node_with_an_invalid_certificate(deployment):  # noqa: F811
    url = f"https://{deployment.connect_as('operator').addresses[0]}"
    # The client starts at a random one of the URLs.
    urls = [url.replace("127.0.0.1", "localhost")] * 7 + [url]
    for _ in range(3):
        client = trafmat.Client(urls, token=(deployment.site / "tokens" / "ana.token").read_text(),
                                ca_file=deployment.site / "client" / "ca.pem")
        assert len(client.get_status()["feeds"]) == 2


def test_make_headers_refuses_a_column_matrix():
    with pytest.raises(ValueError, match="one-dimensional"):
        trafmat.make_headers([[1], [2], [3]], [4, 5, 6])


def test_make_headers_keeps_the_shape_of_two_dimensional_arrays():
    for addresses in [[[1], [2], [3]], [[1, 2, 3], [4, 5, 6]]]:
        headers = trafmat.make_headers(addresses, addresses)
        assert headers["source"].tolist() == headers["destination"].tolist() == addresses
        assert trafmat.make_headers("0.0.0.9", addresses).shape == np.shape(addresses)


@pytest.mark.parametrize("stem", ["a" * 240, "a" * 251, "a" + "\u00e9" * 125],
                         ids=["244_bytes", "255_bytes", "255_bytes_of_utf8"])
def test_export_accepts_long_file_names(server, tmp_path, stem):
    server.responses = [[format_response(b"command")], [format_response(b"python")]]
    path = tmp_path / f"{stem}.csv"
    run_trafmat(*EXPORT, "-o", path)
    assert path.read_text() == "command"
    trafmat.Client.from_cluster_file().export_file(path, level=17)
    assert path.read_text() == "python"

import io
import shutil
import subprocess
import sys
from datetime import datetime, timedelta
from ipaddress import IPv4Address, IPv4Network

import numpy as np
import pytest
import trafmat
from harness.matrix_files import READERS
from harness.processes import SOURCE_DIRECTORY, wait_until
from harness.reference import check_answer, compute_links, make_headers, select_cut
from system.security.test_secure_deployment import deployment  # noqa: F401
from trafmat.links import parse_links

HEADERS = {feed: make_headers(feed, 300_000) for feed in range(2)}


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(node_count=1, feed_count=2)
    for feed, headers in HEADERS.items():
        cluster.api.send_headers(feed, headers)
    target = "/v1/query?level=18&index=latest"
    wait_until(lambda: cluster.api.request("GET", target).status == 200)
    return cluster


@pytest.fixture
def client(cluster):
    with trafmat.Client.from_cluster_file(cluster.cluster_file) as client:
        yield client


def parse_labels(labels):
    return np.array([int(IPv4Address(label)) for label in labels])


def test_answers_and_their_frames_match_the_reference(cluster, client):
    answer = client.query_cut(level=17, feeds=[1, 0], index=[1, 0], top=3, metrics="all")
    check_answer(answer, cluster.key, HEADERS, top=3, all_metrics=True)
    cut = trafmat.pin_cut(answer)
    assert cut == {"level": 17, "feeds": [0, 1], "index": [0, 1]}
    assert client.query_cut(**cut, top=3, metrics="all", exclude_sources=[]) == answer

    scanner = trafmat.make_ranking_frame(answer).loc["top_fan_out", 1]
    assert dict(scanner) == answer["top_fan_out"][0]
    drill_down = client.get_drill_down(scanner.address, **cut)
    assert drill_down["fan_out"] == scanner.value
    peers = trafmat.make_ranking_frame(drill_down).loc["top_destinations"]
    assert peers.to_dict("records") == drill_down["top_destinations"]
    row = client.query_cut(**cut, sources=IPv4Network(scanner.address))
    assert row["unique_links"] == scanner.value
    assert np.sum(client.get_heat_map(**cut)["links"]) == answer["unique_links"]


def test_times_select_history_and_windows(client):
    newest = client.query_cut(level=17, metrics="all")
    points = client.get_history(
        level=17, start=timedelta(hours=-1), step=timedelta(minutes=1), metrics="all")
    expired_point = {"time": "2020-01-01T00:00:00.000000Z", "error": "expired"}
    history = trafmat.make_history_frame([expired_point, *points])
    assert history.iloc[0].isna().all()
    assert history.iloc[-1].unique_sources == newest["unique_sources"]
    assert history.iloc[-1].max_fan_in == newest["top_fan_in"][0]["value"]
    partial_point = {**points[-1], "missing_feeds": [2, 3]}
    partial_history = trafmat.make_history_frame([expired_point, points[-1], partial_point])
    assert list(partial_history.missing_feed_count.fillna(-1)) == [-1, 0, 2]
    time = history.index[-1].tz_convert("+02:00")
    assert client.query_cut(level=17, at=time)["windows"] == newest["windows"]
    assert trafmat.make_history_frame(client.get_history(level=27)).empty

    windows = trafmat.make_window_frame(client.list_windows(level=17, feeds=1)[0])
    assert sorted(windows["index"]) == [0, 1]
    assert (windows.time_end - windows.time_begin >= timedelta(0)).all()


def test_links_convert_to_frames_matrices_and_files(cluster, client, tmp_path):
    links = client.read_links(level=18, index=0)
    expected = np.array(compute_links(cluster.key, select_cut(links.cut, HEADERS)), np.int64)
    assert np.array_equal([links.sources, links.destinations, links.packets], expected)

    frame = links.to_dataframe()
    assert np.array_equal(
        [parse_labels(frame.source), parse_labels(frame.destination), frame.packets], expected)
    for square in (False, True):
        matrix, sources, destinations = links.to_sparse(square=square)
        entries = matrix.tocoo()
        assert np.array_equal(sources, destinations) == square
        assert np.array_equal([parse_labels(sources)[entries.row],
                               parse_labels(destinations)[entries.col], entries.data], expected)

    (tmp_path / "links.mtx").touch(0o600)
    client.export_file(tmp_path / "links.mtx", level=18, index=0)
    assert (tmp_path / "links.mtx").stat().st_mode & 0o777 == 0o600
    (tmp_path / "key").write_bytes(bytes(32))
    for name, format in [("key", "csv"), ("a.csv.gz", "csv"), ("a.mtx", "csv"), ("a.xlsx", None)]:
        with pytest.raises(ValueError, match=name):
            client.export_file(tmp_path / name, format=format, level=18, index=0)
    assert np.array_equal(READERS["mtx"]((tmp_path / "links.mtx").read_bytes()).T, expected)
    empty = client.read_links(level=17, exclude_sources="0.0.0.0/0")
    assert (len(empty.to_dataframe()), empty.to_sparse().packets.shape) == (0, (0, 0))


def test_refusals_raise_their_own_exceptions(client):
    with pytest.raises(trafmat.NotSealedError) as refusal:
        client.read_links(level=17, index=9)
    assert (refusal.value.status, refusal.value.code) == (404, "not_sealed")
    for name, value in [("top", 0), ("sources", []), ("feeds", []), ("misspelled", 1)]:
        with pytest.raises(trafmat.InvalidArgumentError, match=name):
            client.query_cut(level=17, **{name: value})
    with pytest.raises(ValueError, match="time zone"):
        client.query_cut(level=17, at=datetime(2027, 1, 1))
    with pytest.raises(ValueError, match="state=open"):
        trafmat.pin_cut(client.query_cut(level=17, index="open"))


@pytest.mark.parametrize("data, message", [
    (b"TRAFLINK", "16 bytes early"), (b"TRAFLINK\3" + bytes(15), "version=3")])
def test_truncated_or_newer_export_is_refused(data, message):
    with pytest.raises(trafmat.TrafmatError, match=message):
        parse_links(io.BytesIO(data))


def test_tls_certificates_and_tokens_are_checked(deployment, monkeypatch):  # noqa: F811
    operator = deployment.connect_as("operator")
    operator.addresses = operator.addresses[:1]
    token = operator.request("POST", "/v1/credentials/rita?roles=reveal").json["token"]
    url = f"https://{operator.addresses[0]}"
    with pytest.raises(trafmat.TrafmatError, match="certificate of .* is invalid"):
        trafmat.Client(url, token=token).get_status()
    client = trafmat.Client(url, token=token, ca_file=deployment.site / "client" / "ca.pem")
    pseudonyms = client.anonymize_addresses(["192.0.2.1", IPv4Network("10.0.0.0/8")])
    assert client.reveal_pseudonyms(pseudonyms) == ["192.0.2.1", "10.0.0.0/8"] != pseudonyms

    monkeypatch.setenv("TRAFMAT_CLUSTER", str(deployment.site / "client" / "cluster.json"))
    with pytest.raises(trafmat.AccessError):
        trafmat.Client.from_cluster_file().get_status()
    monkeypatch.setenv("TRAFMAT_TOKEN_FILE", str(deployment.site / "tokens" / "ana.token"))
    assert len(trafmat.Client.from_cluster_file().get_status()["feeds"]) == 2


def test_package_installs_with_pip_and_queries(cluster, tmp_path):
    source = shutil.copytree(SOURCE_DIRECTORY / "python", tmp_path / "source")
    target = tmp_path / "packages"
    subprocess.run([sys.executable, "-m", "pip", "install", "--no-index", "--no-deps",
                    "--no-build-isolation", "--target", target, source], check=True)
    assert (target / "trafmat" / "py.typed").exists()
    script = f"""import sys, trafmat
print(trafmat.Client("http://{cluster.api.addresses[0]}").query_cut(level=17)["valid_packets"],
      "pandas" in sys.modules, "scipy" in sys.modules)"""
    output = subprocess.check_output([sys.executable, "-c", script], cwd=target, text=True)
    assert output == "262144 False False\n"

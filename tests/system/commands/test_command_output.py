"""What commands write: complete statements, the named format, and no exposed or lost secret."""

import csv
import ipaddress
import os
import stat
import subprocess
from pathlib import Path

import numpy as np
import pytest
from harness.processes import BINARY, run_trafmat, wait_until
from harness.reference import make_headers


@pytest.fixture
def cluster(start_cluster, monkeypatch, tmp_path):
    """Feed 0 has one level-17 window, and feeds 1 and 2 have none."""
    cluster = start_cluster(node_count=1, feed_count=3)
    cluster.headers = make_headers(0, 1 << 17, invalid_share=0)
    cluster.api.send_headers(0, cluster.headers)
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17").status == 200)
    monkeypatch.setenv("TRAFMAT_CLUSTER", str(cluster.cluster_file))
    monkeypatch.chdir(tmp_path)
    return cluster


def read_csv(*arguments):
    return list(csv.DictReader(run_trafmat(*arguments, "--format", "csv").stdout.splitlines()))


def get_mode(path):
    return stat.S_IMODE(os.stat(path).st_mode)


def test_every_csv_states_its_cut_and_the_absent_feeds(cluster):
    wait_until(lambda: 0 in cluster.api.query(level=17)["silent_feeds"])
    answer = cluster.api.query(level=17)
    expected = {"state": "sealed", "level": "17", "missing_feeds": "1 2",
                "silent_feeds": " ".join(map(str, answer["silent_feeds"])),
                "windows/0/feed": "0", "windows/0/index": "0", "windows/0/valid_end": "131072",
                "windows/0/time_begin": answer["windows"][0]["time_begin"]}
    for command in (["query"], ["drill-down", "1.2.3.4"], ["export", "--statistics"]):
        values = {row["metric"]: row["value"] for row in read_csv(*command, "--level", 17)}
        assert expected.items() <= values.items(), command
    export = cluster.api.get_json("/v1/export", level=17, format="json")
    assert 0 in export["silent_feeds"] and export["missing_feeds"] == [1, 2]
    assert read_csv("history", "--level", 17)[-1]["missing_feeds"] == "1 2"
    assert expected["windows/0/time_begin"] in run_trafmat("query", "--level", 17).stdout


def test_ranked_prefix_is_revealed_as_a_prefix(cluster):
    rows = read_csv("query", "--level", 17, "--group", 24, "--top", 1)
    (prefix,) = [row["address"] for row in rows if row["metric"] == "top_sources"]
    token_file = cluster.directory / "tokens" / "reveal.token"
    (mapping,) = read_csv("reveal", "--token-file", token_file, prefix)
    networks, counts = np.unique(cluster.headers["source"] >> 8, return_counts=True)
    assert mapping["address"] == f"{ipaddress.IPv4Address(int(networks[counts.argmax()]) << 8)}/24"


def test_export_has_the_format_that_its_name_states_or_is_refused(cluster):
    export = ["export", "--level", 17]
    for name, start in [("a.mtx", b"%%MatrixMarket"), ("a.LINKS", b"TRAFLINK"), ("a.json", b"{"),
                        ("a", b"source,"), ("a.2027-01-08", b"source,")]:
        run_trafmat(*export, "-o", name)
        assert Path(name).read_bytes().startswith(start)
    Path("input.hdr").write_bytes(bytes(9))
    for *command, name in [
            (*export, "b.csv.gz"), (*export, "--format=csv", "b.zst"), (*export, "b.parquet"),
            (*export, "--format=csv", "b.mtx"), (*export, "--manifest=./b.json", "b.json"),
            ("analyze", "input.hdr", "--real-addresses", "--export=csv", "b.pcap")]:
        assert name in run_trafmat(*command, "-o", name, check=False).stderr
        assert not Path(name).exists()


def test_export_replaces_no_secret(cluster):
    for name in ["key", "tokens/operator.token", "config/ca-key.pem", "config/credentials.json",
                 "cluster.json"]:
        path = cluster.directory / name
        contents = path.read_bytes()
        for option in ["--output", "--manifest"]:
            result = run_trafmat("export", "--level=17", "--format=json", option, path, check=False)
            assert result.returncode == 1 and "would replace" in result.stderr
            assert path.read_bytes() == contents
    Path("a.csv.partial").symlink_to(cluster.directory / "key")
    run_trafmat("export", "--level=17", "-o", "a.csv")
    assert (cluster.directory / "key").read_bytes() == cluster.key


def test_tokens_and_real_addresses_are_written_to_private_files(cluster):
    Path("input.hdr").write_bytes(bytes(9))
    analyze = ["analyze", "input.hdr", "--real-addresses"]
    tokens = cluster.directory / "tokens"
    for arguments in [["admin", "--token-file", tokens / "operator.token", "add-credential", "ana",
                       "--roles", "analyst"],
                      ["reveal", "--token-file", tokens / "reveal.token", "1.2.3.4"], analyze]:
        with open("output", "w") as output:
            os.chmod("output", 0o644)
            subprocess.run([BINARY, *arguments], stdout=output, check=True)
        assert get_mode("output") == 0o600, arguments

    run_trafmat(*analyze, "--export", "csv", "-o", "real.csv", umask=0)
    assert get_mode("real.csv") == 0o600
    os.chmod("real.csv", 0o640)
    run_trafmat("export", "--level", 17, "-o", "real.csv", umask=0)
    assert get_mode("real.csv") == 0o640


def test_processes_are_not_dumpable():
    # The /proc entries of such a process belong to the user and group root.
    with subprocess.Popen([BINARY, "generate", "--packets", "1000000"], stdout=subprocess.PIPE,
                          group=os.getegid() or 65534) as process:
        assert process.stdout.read(1)
        group = os.stat(f"/proc/{process.pid}/status").st_gid
        process.kill()
    assert group == 0


def test_lists_may_have_spaces_and_a_bad_entry_is_named(cluster):
    query = ["query", "--level", 17, "--index", 0, "--feeds", " 0, 0"]
    assert read_csv(*query, "--sources", "0.0.0.0/1, 128.0.0.0/1") == read_csv(*query)
    refusal = run_trafmat(*query, "--sources", "1.2.3.4,198.51.100.256", check=False).stderr
    assert "sources[1]" in refusal and "198.51" not in refusal
    output = run_trafmat("anonymize", "--token-file", cluster.directory / "tokens" / "reveal.token",
                         "--format", "csv", input="\ufeff198.18.0.1\r\n198.18.0.2, 198.18.0.3\r\n")
    assert [row["address"] for row in csv.DictReader(output.stdout.splitlines())] == [
        "198.18.0.1", "198.18.0.2", "198.18.0.3"]


def test_no_secret_goes_to_a_file_that_cannot_be_made_private(cluster):
    for name, *command in [("operator", "admin", "add-credential", "ana", "--roles=analyst"),
                           ("reveal", "reveal", "1.2.3.4")]:
        # Everyone can read this regular file, and not even root can change its mode.
        with open("/proc/self/comm", "w") as output:
            result = subprocess.run(
                [BINARY, *command, "--token-file", cluster.directory / "tokens" / f"{name}.token"],
                stdout=output, stderr=subprocess.PIPE, text=True)
        assert result.returncode == 1 and "standard output private" in result.stderr


def test_closed_standard_descriptors_put_no_output_into_files(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, make_headers(0, 140_000))
    export = ["export", "--cluster", cluster.cluster_file, "--level", 17, "--index", 0]
    path, manifest_path = tmp_path / "links.csv", tmp_path / "manifest.json"

    run_trafmat(*export, "-o", path, preexec_fn=lambda: os.close(2))
    assert path.read_text() == run_trafmat(*export).stdout
    result = run_trafmat(
        *export, "--manifest", manifest_path, preexec_fn=lambda: os.close(1), check=False)
    assert result.returncode == 1 and not manifest_path.exists()

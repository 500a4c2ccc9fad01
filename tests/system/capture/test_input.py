"""`analyze` and `collect`."""

import contextlib
import gzip
import json
import os
import re
import signal
import socket
import struct
import subprocess

import numpy as np
import pytest
from harness.collection import (
    open_collector, query_whole_feed, run_collect, wait_for_seen_packets,
)
from harness.processes import (
    BINARY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_trafmat, suspend_process, wait_until)
from harness.reference import check_answer, compute_metrics, make_headers

CAPTURE_DIRECTORY = SOURCE_DIRECTORY.parent / "shared" / "captures"
MAXIMUM_RANKINGS = {
    "max_source_packets": "top_sources",
    "max_fan_out": "top_fan_out",
    "max_fan_in": "top_fan_in",
}
REFERENCE_METRICS = [
    "total_packets", "valid_packets", "unique_links", "unique_sources", "unique_destinations",
    "max_link_packets", *MAXIMUM_RANKINGS,
]
with_direction_options = pytest.mark.parametrize(
    "options", [[], ["--sflow-direction", "both"]], ids=["default", "both"])


def select_metrics(values):
    return {name: values[name] for name in REFERENCE_METRICS}


@pytest.fixture
def reference_captures():
    """Returns (path, input format, expected metrics) for every reference capture."""
    if not CAPTURE_DIRECTORY.exists():
        pytest.skip(f"{CAPTURE_DIRECTORY} is absent")
    captures = []
    for name, values in json.loads((CAPTURE_DIRECTORY / "expected.json").read_text()).items():
        captures.append((CAPTURE_DIRECTORY / name, "pcap", select_metrics(values)))
        if "sflow" in values:
            captures.append((CAPTURE_DIRECTORY / name, "sflow", select_metrics(values["sflow"])))
    return captures


@pytest.fixture
def start_collector():
    """Returns a function that calls open_collector(), whose context ends with the test."""
    with contextlib.ExitStack() as cleanup:
        yield lambda *arguments: cleanup.enter_context(open_collector(*arguments))


def make_pcap_file(seconds):
    """Returns a capture of one IPv4 packet whose timestamp is `seconds`."""
    return struct.pack("<IHH8IB19x", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101, seconds, 0, 20, 20, 0x45)


def write_headers(collector, headers):
    collector.stdin.write(headers.tobytes())
    collector.stdin.flush()


def check_feed(cluster, headers):
    answer = query_whole_feed(cluster, len(headers))
    check_answer(answer, cluster.key, [headers], all_metrics=True)


@with_direction_options
def test_analyze_gives_reference_values(reference_captures, options):
    for path, input_format, expected in reference_captures:
        arguments = ["analyze", *options, "--input-format", input_format, "--format", "json"]
        with path.open("rb") as stream:
            results = [run_trafmat(*arguments, path), run_trafmat(*arguments, "-", stdin=stream)]
        for result in results:
            assert select_metrics(json.loads(result.stdout)) == expected, path.name
            assert ("is truncated" in result.stderr) == path.name.startswith("truncated")


@with_direction_options
def test_collect_gives_reference_values(reference_captures, start_cluster, options):
    cluster = start_cluster(feed_count=len(reference_captures))
    for feed, (path, input_format, _) in enumerate(reference_captures):
        run_collect(cluster, *options, "--input-format", input_format, path, feed=feed)
    for feed, (path, _, expected) in enumerate(reference_captures):
        answer = query_whole_feed(cluster, expected.pop("total_packets"), feed)
        for name, ranking in MAXIMUM_RANKINGS.items():
            answer[name] = answer[ranking][0]["value"] if answer[ranking] else 0
        assert {name: answer[name] for name in expected} == expected, path.name


def test_analyze_sums_and_anonymizes_several_files(tmp_path):
    key = bytes(range(32))
    headers = make_headers(1, 9_000_000)  # Fills a level-23 layer.
    (tmp_path / "key").write_bytes(key)
    (tmp_path / "a.hdr.gz").write_bytes(gzip.compress(headers[:1000].tobytes()))
    (tmp_path / "b.hdr").write_bytes(b"")
    (tmp_path / "c.hdr").write_bytes(headers[1000:].tobytes())
    result = run_trafmat("analyze", "--key-file", "key", "--format", "json", "--top", 100,
                         "a.hdr.gz", "b.hdr", "c.hdr", cwd=tmp_path)
    (tmp_path / "c.hdr").unlink()
    report = json.loads(result.stdout)
    expected = compute_metrics(key, headers, top=100) | {"total_packets": len(headers)}
    assert {name: report[name] for name in expected} == expected
    assert sum(report["skipped"].values()) == len(headers) - report["valid_packets"]


def test_analyze_shows_real_addresses_only_on_request(tmp_path):
    (tmp_path / "a.hdr").write_bytes(struct.pack("<IIB", 0xC6336401, 0xC6336402, 0))
    arguments = ["analyze", "--format", "json", tmp_path / "a.hdr"]
    assert "198.51.100." not in run_trafmat(*arguments).stdout
    arguments += ["--sources", "198.51.100.1"]
    assert "requires --key-file" in run_trafmat(*arguments, check=False).stderr
    assert "198.51.100.2" in run_trafmat(*arguments, "--real-addresses").stdout


def test_export_does_not_replace_its_input_or_key(tmp_path):
    contents = {"a.hdr": bytes(9), "key": bytes(32)}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    for name, content in contents.items():
        result = run_trafmat("analyze", "--key-file", "key", "--export", "csv", "--output",
                             tmp_path / name, "a.hdr", cwd=tmp_path, check=False)
        assert "would replace" in result.stderr
        assert (tmp_path / name).read_bytes() == content


def test_same_hdr_file_resumes_and_repeated_headers_need_an_option(start_cluster, tmp_path):
    cluster = start_cluster()
    headers, other_headers = make_headers(1, 300_000), make_headers(2, 400_000)
    path, copy, renamed = (tmp_path / name for name in ("a.hdr", "copy.hdr", "renamed.hdr"))

    def count_sent_packets(*arguments, **options):
        return json.loads(run_collect(cluster, *arguments, **options).stdout)["total_packets"]

    path.write_bytes(headers.tobytes()[:900_004])
    assert count_sent_packets(path) == 100_000
    path.write_bytes(headers.tobytes())
    assert count_sent_packets(path) == 200_000
    copy.write_bytes(headers.tobytes())
    assert "--overlap append" in run_collect(cluster, copy, check=False).stderr
    assert count_sent_packets("--overlap=append", copy) == 300_000
    assert count_sent_packets("--overlap=append", copy) == 0
    with path.open("rb") as stream:
        assert count_sent_packets("--input-format", "hdr", "-", stdin=stream) == 0
    assert count_sent_packets(path) == 0
    assert count_sent_packets(path.rename(renamed)) == 0

    other_headers[:299_999] = headers[:299_999]
    other_headers["source"][299_999] = ~headers["source"][299_999]
    other_headers["status"][299_999] = 0
    copy.write_bytes(other_headers.tobytes())
    assert "--overlap append" in run_collect(cluster, copy, check=False).stderr
    assert count_sent_packets("--overlap=append", copy) == 400_000
    check_feed(cluster, np.concatenate([headers, headers, other_headers]))


def test_compressed_file_resumes_beside_its_rotated_successor(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    headers, other_headers = make_headers(1, 100_000), make_headers(2, 200_000)
    other_headers[:4000] = headers[:4000]
    path, compressed = tmp_path / "a.hdr", tmp_path / "a.hdr.gz"
    path.write_bytes(headers[:90_000].tobytes())
    run_collect(cluster, path)
    compressed.write_bytes(gzip.compress(headers.tobytes(), compresslevel=1))
    path.rename(tmp_path / "previous")
    path.write_bytes(other_headers.tobytes())
    for name in (path, compressed, path, compressed):
        run_collect(cluster, name)
    check_feed(cluster, np.concatenate([headers, other_headers]))


def test_capture_is_recognized_under_any_name(reference_captures, start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    for path, input_format, expected in reference_captures:
        if path.name == "truncated-last-packet.pcap":
            continue  # The feed has its packets from nanosecond.pcap.
        content = path.read_bytes()
        copy = tmp_path / f"{path.name}.{input_format}.copy"
        copy.write_bytes((gzip.decompress if path.suffix == ".gz" else gzip.compress)(content))
        for name, expected_count in [(path, expected["total_packets"]), (copy, 0)]:
            arguments = ["--input-format", input_format, name]
            result = run_collect(cluster, *arguments, check=name == path)
            if result.returncode != 0:
                # The packets of a single microsecond could be others with equal keys.
                assert re.search(r"from (\S+) to \1 may repeat .* too few", result.stderr)
                result = run_collect(cluster, "--overlap=skip", *arguments)
            # A skipped packet carries the sequence numbers of a capture without flow samples.
            carrier_count = name == path and input_format == "sflow" and expected_count == 0
            report = json.loads(result.stdout)
            assert report["total_packets"] == expected_count + carrier_count, name
            assert report["valid_packets"] == (expected["valid_packets"] if name == path else 0)


def test_equal_packets_captured_at_another_time_are_appended(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    for seconds, name in enumerate(["a.pcap", "b.pcap", "a.pcap"], 1):
        path = tmp_path / name
        path.write_bytes(make_pcap_file(seconds))
        assert json.loads(run_collect(cluster, path).stdout)["total_packets"] == 1


def test_rotated_hdr_file_that_equals_an_older_one_is_not_skipped(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    path = tmp_path / "a.hdr"
    for index, seed in enumerate([1, 2, 1]):
        make_headers(seed, 5).tofile(path)
        if index == 2:
            assert "--overlap append" in run_collect(cluster, path, check=False).stderr
        result = run_collect(cluster, *["--overlap=append"] * (index == 2), path)
        assert json.loads(result.stdout)["total_packets"] == 5
        path.rename(tmp_path / f"{index}.hdr")


def test_packets_before_a_corrupt_record_of_a_gzip_file_are_sent(start_cluster, tmp_path):
    path = tmp_path / "a.pcap.gz"
    path.write_bytes(gzip.compress(make_pcap_file(1) + b"\xff" * 16))
    errors = run_collect(start_cluster(node_count=1), path, check=False).stderr
    assert "corrupt pcap record" in errors and "1 headers were acknowledged" in errors


def test_corrupt_gzip_file_sends_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    headers = make_headers(1, 300_000)
    path = tmp_path / "a.hdr.gz"
    compressed = bytearray(gzip.compress(headers.tobytes(), compresslevel=0))
    for is_corrupt in (True, False):
        compressed[1000] ^= 1
        path.write_bytes(compressed)
        with path.open("rb") as stream:
            for name in (path, "-"):
                result = run_collect(cluster, "--input-format", "hdr", name, stdin=stream,
                                     check=not is_corrupt)
                assert ("checksum mismatch" in result.stderr) == is_corrupt
    check_feed(cluster, headers)


@pytest.mark.parametrize("size, cause", [(None, b"checksum mismatch"), (-100, b"`gzip -dc`")])
def test_corrupt_gzip_member_of_a_pipe_is_not_sent(start_cluster, start_collector, size, cause):
    cluster = start_cluster(node_count=1)
    headers = make_headers(1, 300_000)
    member = bytearray(gzip.compress(headers.tobytes(), compresslevel=0))
    collector = start_collector(cluster, "--input-format", "hdr", "-")
    collector.stdin.write(member)
    collector.stdin.flush()
    wait_for_seen_packets(cluster, len(headers))
    member[1000] ^= 1
    _, errors = collector.communicate(member[:size], TIMEOUT_SECONDS)
    assert collector.returncode == 1
    assert cause + b"; 300000 headers were acknowledged" in errors
    check_feed(cluster, headers)


def test_shrunk_file_is_refused_and_rotated_file_is_appended(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    headers, other_headers = make_headers(1, 300_000), make_headers(2, 1000)
    path = tmp_path / "a.hdr"
    path.write_bytes(headers[:200_000].tobytes())
    run_collect(cluster, path)
    for count in (199_999, 65_536, 1):
        os.truncate(path, count * headers.itemsize)
        result = run_collect(cluster, path, check=False)
        assert result.returncode == 1
        assert "is shorter" in result.stderr and "; 0 headers were" in result.stderr

    other_headers[:100] = headers[:100]
    for content in (headers[:0], headers, other_headers):
        path.write_bytes(content.tobytes())
        run_collect(cluster, path)
    check_feed(cluster, np.concatenate([headers, other_headers]))


def test_killed_collector_resumes_exactly(start_cluster, tmp_path):
    cluster = start_cluster()
    headers = make_headers(1, 3_000_000)
    path = tmp_path / "a.hdr"
    path.write_bytes(headers.tobytes())
    # The small buffer makes each batch a separate commit.
    command = [BINARY, "collect", "--cluster", cluster.cluster_file, "--feed", "0"]
    with subprocess.Popen([*command, "--buffer-size", "1KiB", path]) as collector:
        wait_until(lambda: cluster.api.get_status()["feeds"][0].get("seen_packets"))
        collector.kill()
    assert json.loads(run_collect(cluster, path).stdout)["resumed_packets"] > 0
    check_feed(cluster, headers)


def test_collector_without_key_continues_past_paused_leader(start_cluster, start_collector):
    cluster = start_cluster()
    description = json.loads(cluster.cluster_file.read_text())
    del description["key_file"]
    cluster.cluster_file.write_text(json.dumps(description))
    headers = make_headers(1, 2_500_000)
    collector = start_collector(cluster, "--input-format", "hdr", "-")
    write_headers(collector, headers[:1])
    leader_pid = cluster.nodes[wait_for_seen_packets(cluster, 1)["leader"]]["pid"]
    write_headers(collector, headers[1:1_100_000])
    suspend_process(leader_pid)
    try:
        _, errors = collector.communicate(headers[1_100_000:].tobytes(), TIMEOUT_SECONDS)
    finally:
        os.kill(leader_pid, signal.SIGCONT)
    assert collector.returncode == 0, errors
    check_feed(cluster, headers)


def test_only_a_usable_input_fences_the_collector(start_cluster, start_collector, tmp_path):
    cluster = start_cluster(node_count=1)
    headers = make_headers(1, 30)
    collector = start_collector(cluster, "--input-format", "hdr", "-")
    (tmp_path / "text").write_text("x" * 100)
    (tmp_path / "usb").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 189))
    causes = {"absent": "No such file", "text": "not a pcap", "usb": "link type 189",
              "empty": "has no files", "a.hdr.tar.zst": ".tar files are not supported"}
    (tmp_path / "empty").mkdir()
    (tmp_path / "a.hdr.tar.zst").write_bytes(bytes(90))
    for name, cause in causes.items():
        result = run_collect(cluster, tmp_path / name, check=False)
        assert result.returncode == 1
        assert cause in result.stderr
    result = run_collect(cluster, "--input-format", "hdr", "-", feed="010", input="", check=False)
    assert "feed=10 does not exist" in result.stderr
    write_headers(collector, headers[:10])
    wait_for_seen_packets(cluster, 10)

    (tmp_path / "a.hdr").write_bytes(headers[10:].tobytes())
    run_collect(cluster, tmp_path / "a.hdr")
    write_headers(collector, headers[10:20])
    assert collector.wait(TIMEOUT_SECONDS) == 1
    assert b"fenced" in collector.stderr.read()
    check_feed(cluster, headers)


def test_sflow_listener_reports_rate_and_gaps_on_termination(start_cluster, start_collector):
    cluster = start_cluster(node_count=1)
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        address = probe.getsockname()
    collector = start_collector(cluster, "--format", "json", f"udp://:{address[1]}")
    record = [1, 36, 11, 1500, 4, 20, 0x45000000, 0, 0, 0x01020304, 0x05060708]
    sample = [1, 32 + 4 * len(record), 1, 1, 2048, 0, 0, 1, 2, 1, *record]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for sequence in (1, 1, 2, 1, 5):
            words = [5, 1, 0xC0000201, 0, sequence, 1000, 1, *sample]
            sender.sendto(struct.pack(f">{len(words)}I", *words), address)
    wait_for_seen_packets(cluster, 3)
    collector.terminate()
    output, _ = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0
    sflow = json.loads(output)["inputs"][0]["sflow"]
    assert (sflow["max_sampling_rate"], sflow["missing_datagrams"]) == (2048, 2)
    assert (sflow["datagrams"], sflow["duplicate_datagrams"]) == (3, 2)

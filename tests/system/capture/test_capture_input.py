"""Capture formats, packets that a feed already has, and directories."""

import bz2
import gzip
import json
import lzma
import os
import struct
import subprocess

import pytest
from harness.collection import (
    open_collector, query_whole_feed, run_collect, wait_for_seen_packets,
)
from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_trafmat, wait_until

FIELD_DIRECTORY = SOURCE_DIRECTORY.parent / "shared" / "field-inputs"
METRICS = ["valid_packets", "unique_links", "unique_sources", "unique_destinations",
           "max_link_packets"]
FIRST_SECOND = 1_700_000_000


def compress_with(*command):
    return lambda data: subprocess.run(command, input=data, capture_output=True, check=True).stdout


COMPRESSORS = {"gz": gzip.compress, "bz2": bz2.compress, "xz": lzma.compress,
               "zst": compress_with("zstd"), "lz4": compress_with("lz4")}


def make_ip_header(index, network=10):
    return struct.pack(">BxH8xII", 0x45, 20, network << 24 | index % 1000, index)


def make_pcap(indexes, network=10, has_nanoseconds=False):
    """Returns a capture in which packet i has the time FIRST_SECOND + i // 3 milliseconds."""
    magic, scale = (0xA1B23C4D, 10**6) if has_nanoseconds else (0xA1B2C3D4, 1000)
    return struct.pack("<IHH4I", magic, 2, 4, 0, 0, 65535, 101) + b"".join(
        struct.pack("<4I", FIRST_SECOND + index // 3000, index // 3 % 1000 * scale, 20, 20)
        + make_ip_header(index, network) for index in indexes)


def make_pcapng(indexes, drop_count=0):
    def make_block(block_type, body):
        length = struct.pack("<I", len(body) + 12)
        return struct.pack("<I", block_type) + length + body + length

    blocks = [make_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1)),
              make_block(1, struct.pack("<HHI", 101, 0, 0))]
    for index in indexes:
        time = divmod(FIRST_SECOND * 10**6 + index // 3 * 1000, 1 << 32)
        blocks.append(make_block(6, struct.pack("<5I", 0, *time, 20, 20) + make_ip_header(index)))
    return b"".join(blocks) + make_block(5, struct.pack("<3IHHQ", 0, 0, 0, 5, 8, drop_count))


def read_feed_status(cluster):
    return cluster.api.get_status()["feeds"][0]


@pytest.fixture
def send_capture(start_cluster, tmp_path):
    """Returns a function that collects bytes, and returns the number of new packets or an error."""
    cluster = start_cluster(node_count=1)

    def send(content, *options, is_piped=False, name="capture"):
        path = tmp_path / name
        path.write_bytes(content)
        with subprocess.Popen(["cat", path], stdout=subprocess.PIPE) as pipe:
            result = run_collect(cluster, *options, "-" if is_piped else path, stdin=pipe.stdout,
                                 check=False)
        return result.stderr if result.returncode else json.loads(result.stdout)["valid_packets"]

    send.cluster = cluster
    return send


@pytest.mark.parametrize("is_piped", [False, True])
def test_packets_are_recognized_in_any_container(send_capture, is_piped):
    packets = range(20_000)
    assert send_capture(make_pcap(packets[:7000]), is_piped=is_piped) == 7000
    assert send_capture(make_pcapng(packets, drop_count=9), is_piped=is_piped) == 13_000
    for copy in (make_pcap(packets), make_pcap(packets, has_nanoseconds=True),
                 lzma.compress(make_pcapng(packets, drop_count=9))):
        assert send_capture(copy, is_piped=is_piped) == 0
    assert send_capture(make_pcap(packets), "--replay", is_piped=is_piped) == 20_000
    wait_until(lambda: read_feed_status(send_capture.cluster).get("valid_packets") == 40_000)
    status = read_feed_status(send_capture.cluster)
    # A loss takes a skipped packet if the last frame of a pipe has been sent before it.
    assert status["seen_packets"] in (40_000, 40_000 + is_piped)
    answer = query_whole_feed(send_capture.cluster, status["seen_packets"])
    assert (answer["unique_links"], answer["max_link_packets"]) == (20_000, 2)
    assert (status["valid_packets"], status["lost_packets"]) == (40_000, 9)


@pytest.mark.parametrize("is_piped", [False, True])
def test_overlapping_captures_add_only_their_new_packets(send_capture, is_piped):
    for begin, end, expected in [(1000, 2000, 1000), (2000, 3001, 1001), (2500, 4000, 999),
                                 (3995, 4100, 100), (9000, 9500, 500), (0, 10_000, 6400)]:
        content = make_pcap(range(begin, end))
        assert send_capture(content, is_piped=is_piped, name=str(begin)) == expected, begin
    # The ledger has only the first and last keys of an input, and a pipe cannot be read again.
    excerpt = make_pcap(range(5000, 10_000))
    if is_piped:
        assert "--overlap skip" in send_capture(excerpt, is_piped=True)
    assert send_capture(excerpt, *["--overlap=skip"] * is_piped, is_piped=is_piped) == 0
    answer = query_whole_feed(send_capture.cluster, 10_000)
    assert (answer["unique_links"], answer["max_link_packets"]) == (10_000, 1)


def test_other_traffic_of_the_same_period_is_appended(send_capture):
    for network, indexes in [(10, range(3000)), (11, range(2000)), (12, range(10, 3010)),
                             (13, range(20, 3020)), (14, range(3020, 6020))]:
        assert send_capture(make_pcap(indexes, network), name=str(network)) == len(indexes)
    assert query_whole_feed(send_capture.cluster, 14_000)["max_link_packets"] == 1


def test_other_traffic_that_cannot_be_compared_needs_an_option(send_capture):
    assert send_capture(make_pcap(range(3000))) == 3000
    other_tap = make_pcap(range(1500, 1600), network=11)
    assert "--overlap append" in send_capture(other_tap)
    wait_for_seen_packets(send_capture.cluster, 3000)
    assert [send_capture(other_tap, "--overlap=append") for _ in range(2)] == [100, 0]


@pytest.mark.parametrize("has_original", [False, True])
def test_excerpt_is_skipped_only_if_it_can_be_verified(send_capture, tmp_path, has_original):
    assert send_capture(make_pcap(range(6000)), name="original") == 6000
    original = tmp_path / "original"
    if has_original:
        (tmp_path / "renamed.gz").write_bytes(gzip.compress(original.read_bytes()))
    original.unlink()
    assert "--overlap skip" in send_capture(make_pcap(range(0, 6000, 2)))
    for indexes in (range(2000, 4000), range(3000)):
        result = send_capture(make_pcap(indexes))
        assert result == 0 if has_original else "--overlap skip" in result
    wait_for_seen_packets(send_capture.cluster, 6000)


def test_summary_counts_the_packets_that_an_option_decided(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    (tmp_path / "0.pcap").write_bytes(make_pcap(range(900)))
    (tmp_path / "1.pcap").write_bytes(make_pcap([*range(0, 900, 2), *range(900, 1000)]))
    assert json.loads(run_collect(cluster, tmp_path / "0.pcap").stdout)["ambiguous_packets"] == 0
    report = json.loads(run_collect(cluster, "--overlap=skip", tmp_path / "1.pcap").stdout)
    assert [report[f"{name}_packets"] for name in ("total", "resumed", "ambiguous")] == [
        100, 450, 450]


def test_drops_that_are_written_at_the_close_of_a_file_count_once(send_capture):
    for drop_count, expected in [(0, 3000), (7, 0), (7, 0), (9, 0)]:
        assert send_capture(make_pcapng(range(3000), drop_count)) == expected
    wait_until(lambda: read_feed_status(send_capture.cluster)["lost_packets"] >= 9)
    status = wait_for_seen_packets(send_capture.cluster, 3002)  # Each loss takes a skipped packet.
    assert (status["valid_packets"], status["lost_packets"]) == (3000, 9)


def test_rerun_of_a_directory_beyond_the_size_of_the_ledger_sends_only_new_files(
        start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "archive"
    directory.mkdir()
    # The change times are in the opposite order of the timestamps.
    for index in reversed(range(4200)):
        (directory / f"{index}.pcap").write_bytes(make_pcap(range(3 * index, 3 * index + 3)))
    assert json.loads(run_collect(cluster, directory).stdout)["total_packets"] == 12_600
    (directory / "new.pcap").write_bytes(make_pcap(range(12_600, 12_700)))
    for expected in (100, 0):
        assert json.loads(run_collect(cluster, directory).stdout)["total_packets"] == expected

    (directory / "copy.pcap").write_bytes(make_pcap(range(3)))
    assert "--overlap skip" in run_collect(cluster, directory, check=False).stderr
    assert query_whole_feed(cluster, 12_700)["max_link_packets"] == 1


@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_compressed_members_are_concatenated_and_verified(suffix, tmp_path):
    capture = make_pcap(range(20_000))
    content = COMPRESSORS[suffix](capture[:1001]) + COMPRESSORS[suffix](capture[1001:])
    path = tmp_path / f"a.pcap.{suffix}"
    headers_path = tmp_path / f"a.hdr.{suffix}"
    path.write_bytes(content)
    headers_path.write_bytes(COMPRESSORS[suffix](bytes(90)))
    result = run_trafmat("analyze", "--format", "json", path, headers_path)
    assert json.loads(result.stdout)["valid_packets"] == 20_010
    corrupt = bytearray(content)
    corrupt[-1000] ^= 1
    for damaged in (corrupt, content[:-5]):
        path.write_bytes(damaged)
        assert "corrupt" in run_trafmat("analyze", path, check=False).stderr


def test_directory_is_sent_once_in_time_order(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "ring"
    directory.mkdir()
    for name, content in {"0": make_pcap(range(200, 300)), "1": make_pcap(range(100)),
                          "2.gz": gzip.compress(make_pcap(range(100, 200))), "3": b""}.items():
        (directory / name).write_bytes(content)
    report = json.loads(run_collect(cluster, directory).stdout)
    assert [entry["name"].split("/")[-1] for entry in report["inputs"]] == ["3", "1", "2.gz", "0"]
    assert (report["first_sequence"], report["next_sequence"]) == (0, 300)
    report = json.loads(run_collect(cluster, *directory.iterdir()).stdout)
    assert (report["total_packets"], report["resumed_packets"]) == (0, 300)


def test_follower_sends_growing_and_rotated_files_once(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "ring"
    directory.mkdir()
    first = make_pcap(range(200))
    with open(directory / "0.pcap", "wb", buffering=0) as file:
        file.write(first[:24 + 36 * 100 + 7])
        with open_collector(cluster, "--follow", directory) as follower:
            wait_for_seen_packets(cluster, 100)
            file.write(first[24 + 36 * 100 + 7:])
            (directory / "1.pcap").write_bytes(make_pcap(range(200, 300)))
            wait_for_seen_packets(cluster, 300)
            (directory / "1.pcap.gz").write_bytes(gzip.compress(make_pcap(range(200, 300))))
            (directory / "1.pcap").unlink()
            (directory / "0.pcap").write_bytes(make_pcap(range(300, 350)))
            wait_for_seen_packets(cluster, 350)

            # Its next file must not take the feed back from a newer collector.
            (tmp_path / "other.pcap").write_bytes(make_pcap(range(350, 360)))
            run_collect(cluster, tmp_path / "other.pcap")
            (directory / "2.pcap").write_bytes(make_pcap(range(360, 400)))
            _, errors = follower.communicate(timeout=TIMEOUT_SECONDS)
    assert b"fenced" in errors
    assert query_whole_feed(cluster, 360)["max_link_packets"] == 1


def test_follower_records_each_unreadable_file_as_one_loss(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "ring"
    directory.mkdir()
    (directory / "0.pcap").write_bytes(bytes(100))
    (directory / "1.pcap").write_bytes(make_pcap(range(100)) + b"\xFF" * 100)
    (directory / "2.pcap.gz").write_bytes(gzip.compress(make_pcap(range(100, 150)))[:-20])
    for path in directory.iterdir():
        os.utime(path, (FIRST_SECOND, FIRST_SECOND))
    for run in (1, 2):  # The second run reads the same files again.
        (directory / f"intact-{run}.pcap").write_bytes(make_pcap(range(run * 200, run * 200 + 10)))
        with open_collector(cluster, "--follow", directory, first_message=None):
            wait_until(lambda: read_feed_status(cluster).get("valid_packets") == 100 + 10 * run)
        assert read_feed_status(cluster)["unknown_losses"] == 3


def test_follower_sends_a_newly_compressed_file_before_later_ones(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "ring"
    directory.mkdir()
    (directory / "1.pcap").write_bytes(make_pcap(range(30, 60)))
    (directory / "0.pcap.gz").write_bytes(gzip.compress(make_pcap(range(30))))
    with open_collector(cluster, "--follow", "--format=json", directory) as follower:
        wait_for_seen_packets(cluster, 60)
        follower.terminate()
        report = follower.communicate(timeout=TIMEOUT_SECONDS)[0].decode()
    assert report.index("0.pcap.gz") < report.index("1.pcap")


@pytest.mark.parametrize("new_name, loss_count", [("renamed.pcap", 0), (".hidden", 1)])
def test_follower_records_a_file_that_is_removed_before_its_turn(
        start_cluster, tmp_path, new_name, loss_count):
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "ring"
    directory.mkdir()
    for index in range(3):
        (directory / f"{index}.pcap").write_bytes(make_pcap(range(index * 30, index * 30 + 30)))
    cluster.kill_node(0)
    # Its first retry follows the listing.
    with open_collector(cluster, "--follow", directory, first_message=b"retrying"):
        (directory / "1.pcap").rename(directory / new_name)
        cluster.restart_node(0)
        wait_until(lambda: read_feed_status(cluster).get("valid_packets") == 90 - 30 * loss_count)
    assert read_feed_status(cluster)["unknown_losses"] == loss_count


@pytest.mark.parametrize("protocol, payload, advice", [
    (17, struct.pack(">4H7I", 1, 6343, 36, 0, 5, 1, 1, 0, 1, 1, 0), "--input-format sflow"),
    (17, struct.pack(">6H3I", 1, 4739, 24, 0, 10, 16, 0, 0, 0), "--input-format ipfix"),
    (4, make_ip_header(1), "--decapsulate"),
    (None, b"", "1 of 1 packets were skipped, mostly as ipv6"),
])
def test_unsuitable_options_are_named(protocol, payload, advice, tmp_path):
    packet = struct.pack(">BxH5xB10x", 0x45 if protocol else 0x60, 20 + len(payload),
                         protocol or 0) + payload
    path = tmp_path / "a.pcap"
    path.write_bytes(make_pcap([]) + struct.pack("<4I", 1, 0, len(packet), len(packet)) + packet)
    assert advice in run_trafmat("analyze", path).stderr


def test_field_inputs_give_their_values(start_cluster):
    if not FIELD_DIRECTORY.exists():
        pytest.skip(f"{FIELD_DIRECTORY} is absent")
    cases = json.loads((FIELD_DIRECTORY / "expected.json").read_text())
    cluster = start_cluster(node_count=1, feed_count=len(cases))
    for feed, (name, case) in enumerate(cases.items()):
        if "options" not in case:
            continue
        path = FIELD_DIRECTORY / name
        paths = sorted(path.iterdir()) if "every" in case.get("arguments", "") else [path]
        arguments = [*case["options"], *paths]
        if "alternative" in case:
            assert "--input-format sflow" in run_trafmat("analyze", *arguments).stderr
            arguments = ["--input-format", "sflow", *arguments]
        result = run_trafmat("analyze", "--format", "json", *arguments)
        report = json.loads(result.stdout)
        for key in case.keys() & {"total_packets", "represented_packets", *METRICS}:
            assert report[key] == case[key], (name, key)
        assert report["inputs"][0].get("sflow", {}).items() >= case.get("sflow", {}).items()
        assert "sequence gaps" not in result.stderr and not report.get("lost_packets"), name
        if "total_packets" in case and "--sources" not in arguments:
            if report.get("sampling_rate", 1) is None:
                arguments += ["--ipfix-sampling-rate", "1"]
            run_collect(cluster, *arguments, feed=feed)
            answer = query_whole_feed(cluster, case["total_packets"], feed)
            assert [answer[key] for key in METRICS] == [case[key] for key in METRICS], name

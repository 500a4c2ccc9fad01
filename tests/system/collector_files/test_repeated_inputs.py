"""Inputs whose packets a feed already has."""

import json
import os
import shutil
import struct
import subprocess
import time

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import BINARY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from system.sampling.test_piped_samples import (
    IPFIX_OPTIONS, collect_pipe_during_outage, make_ipfix_capture)
from system.collector_files.test_rotated_files import (
    FILE_HEADER, get_feed_status, make_capture, make_record, write_idle_file)

FIRST_RELEASE_BINARY = SOURCE_DIRECTORY / "build" / "trafmat-0.1.0"
needs_first_release = pytest.mark.skipif(
    not FIRST_RELEASE_BINARY.exists(), reason=f"needs {FIRST_RELEASE_BINARY}")


def make_hdr_records(begin, end):
    return b"".join(struct.pack("<IIB", index, 1, 0) for index in range(begin, end))


def collect_file(cluster, path, content, check=True):
    path.write_bytes(content)
    return run_collect(cluster, path, check=check)


def collect_pipe(cluster, producer_command, *options):
    with subprocess.Popen(producer_command, stdout=subprocess.PIPE) as producer:
        run_collect(cluster, *options, "-", stdin=producer.stdout)


def expire_first_window(cluster):
    collect_pipe(cluster, [BINARY, "generate", f"--packets={3 << 27}"], "--input-format=hdr")
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("retention_floor", 0) >= 2**28)


def count_sent_packets(cluster, *arguments):
    return json.loads(run_collect(cluster, *arguments).stdout)["valid_packets"]


def make_recent_records(count, age_seconds=0, first_source=0):
    """Equal packets up to 750 ms later are a second capture, so new ones need other sources."""
    first_time = int((time.time() - age_seconds) * 10**6) - 1_700_000_000 * 10**6
    return [make_record(first_time + index, first_source + index) for index in range(count)]


@pytest.mark.parametrize("has_spool, has_outage", [(True, False), (True, True), (False, True)])
def test_saved_copy_of_a_buffered_pipe_counts_once(start_cluster, tmp_path, has_spool, has_outage):
    cluster = start_cluster(node_count=1)
    if has_outage:
        cluster.kill_node(0)
    options = ["--spool-dir", tmp_path / "spool"] if has_spool else []
    with open_collector(cluster, *options, "-",
                        first_message=b"retrying" if has_outage else b"collecting") as collector:
        records = make_recent_records(150)
        collector.stdin.write(FILE_HEADER + b"".join(records[:100]))
        collector.stdin.close()
        if has_outage:
            cluster.restart_node(0)
        assert collector.wait(TIMEOUT_SECONDS) == 0

    (tmp_path / "saved.pcap").write_bytes(FILE_HEADER + b"".join(records))

    assert count_sent_packets(cluster, tmp_path / "saved.pcap") == 50
    wait_for_seen_packets(cluster, 150)


def test_files_count_once_after_retention(start_cluster, tmp_path):
    cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    for number in range(40):
        (directory / f"{number}.pcap").write_bytes(make_capture(number))
    paths = [tmp_path / f"{number}.hdr" for number in range(21)]
    for number, path in enumerate(paths):
        path.write_bytes(make_hdr_records(100 * number, 100 * number + 100))
        os.utime(path, (1 + number, 1 + number))
    run_collect(cluster, directory, *paths[:20])
    expire_first_window(cluster)
    cluster.kill_node(0)
    cluster.restart_node(0)

    assert count_sent_packets(cluster, *paths) == 100
    paths[1].write_bytes(make_hdr_records(100, 250))
    assert count_sent_packets(cluster, paths[1]) == 50
    assert count_sent_packets(cluster, "--replay", paths[0]) == 100
    assert count_sent_packets(cluster, paths[0]) == 0
    (directory / "0.pcap").rename(directory / "renamed.pcap")
    assert count_sent_packets(cluster, directory) == 0
    (directory / "2.pcap").rename(directory / "renamed-too.pcap")
    (directory / "1.pcap").unlink()
    assert count_sent_packets(cluster, directory) == 0


def test_copied_directory_of_ipfix_captures_counts_once_after_retention(start_cluster, tmp_path):
    cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    captures = [make_ipfix_capture(range(begin, begin + 1000)) for begin in range(0, 13000, 1000)]
    for number, capture in enumerate(captures[:-1]):
        (directory / f"{number}.pcap").write_bytes(capture)
    run_collect(cluster, *IPFIX_OPTIONS, directory)
    expire_first_window(cluster)
    copied_directory = shutil.copytree(directory, tmp_path / "copy")
    (copied_directory / "12.pcap").write_bytes(captures[-1])

    assert count_sent_packets(cluster, *IPFIX_OPTIONS, copied_directory) == 1000


def test_file_beyond_the_ledger_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    for number in range(4097):
        (directory / f"{number}.pcap").write_bytes(FILE_HEADER + make_record(number, number))
    assert count_sent_packets(cluster, directory) == 4097
    copies = [shutil.copy(directory / f"{number}.pcap", tmp_path) for number in range(2)]

    result = run_collect(cluster, copies[0], check=False)

    assert result.returncode == 1 and "inputs that the feed no longer lists" in result.stderr
    assert count_sent_packets(cluster, copies[1]) == 0
    assert count_sent_packets(cluster, "--overlap", "append", copies[0]) == 1


@pytest.mark.parametrize("suffix, deleted_numbers", [("hdr", [0, 1]), ("pcap", [1])])
def test_file_deleted_while_no_follower_runs_is_unobserved_time(
        start_cluster, tmp_path, suffix, deleted_numbers):
    def write_file(number):
        write_idle_file(directory / f"{number}.{suffix}", make_capture(number) if suffix == "pcap"
                        else make_hdr_records(100 * number, 100 * number + 100))

    cluster = start_cluster(node_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    write_file(0)
    with open_collector(cluster, "--follow", directory):
        assert wait_for_seen_packets(cluster, 100)["unobserved_seconds"] == 0
    write_file(1)
    write_file(2)
    for number in deleted_numbers:
        (directory / f"{number}.{suffix}").unlink()

    with open_collector(cluster, "--follow", directory):
        seconds = wait_for_seen_packets(cluster, 200)["unobserved_seconds"]

    assert seconds > 0
    assert suffix == "hdr" or seconds == pytest.approx(0.0101)


def upgrade_from_first_release(start_cluster, monkeypatch, send_input, binary=FIRST_RELEASE_BINARY):
    with monkeypatch.context() as patch:
        patch.setattr("harness.processes.BINARY", str(binary))
        cluster = start_cluster(node_count=1)
        send_input(cluster)
        cluster.stop()
    cluster.start()
    return cluster


@needs_first_release
def test_capture_of_release_0_1_0_resumes_only_if_unchanged(start_cluster, monkeypatch, tmp_path):
    # VLAN, PBB, MACsec, VN-Tag, MPLS, a pseudowire, PPPoE and TRILL.
    prefixes = [bytes(12) + bytes.fromhex(text) for text in [
        "0800", "810000010800", "88e7" + "00" * 16 + "0800", "88e5" + "00" * 6 + "0800",
        "8926000000000800", "884700000100", "88470000010046" + "00" * 11 + "0800",
        "8864" + "00" * 6 + "0021", "22f3"]]

    def make_ethernet_capture(indexes):
        content = FILE_HEADER[:-4] + struct.pack("<I", 1)
        for index in indexes:
            record = make_record(100 * index, index)
            frame = prefixes[index % len(prefixes)] + record[16:]
            content += record[:8] + struct.pack("<II", len(frame), len(frame)) + frame
        return content

    path = tmp_path / "0.pcap"
    cluster = upgrade_from_first_release(
        start_cluster, monkeypatch,
        lambda cluster: collect_file(cluster, path, make_ethernet_capture(range(1000))))

    changed = make_ethernet_capture([*range(900), *range(1000, 1200)])
    assert "--overlap append" in collect_file(cluster, path, changed, check=False).stderr
    path.write_bytes(make_ethernet_capture(range(1200)))
    assert json.loads(run_collect(cluster, path).stdout)["resumed_packets"] == 1000
    wait_for_seen_packets(cluster, 1200)


def test_buffered_pipe_of_collected_packets_counts_once(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    path, records = tmp_path / "live.pcap", make_recent_records(150)
    collect_file(cluster, path, FILE_HEADER + b"".join(records[:100]))
    path.write_bytes(FILE_HEADER + b"".join(records))

    collect_pipe(cluster, ["cat", path], "--spool-dir", tmp_path / "spool")

    assert count_sent_packets(cluster, path) == 0
    wait_for_seen_packets(cluster, 150)


def test_capture_that_is_piped_again_after_it_was_spooled_counts_once(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    path, options = tmp_path / "live.pcap", ["--spool-dir", tmp_path / "spool"]
    path.write_bytes(FILE_HEADER + b"".join(make_recent_records(100)))
    cluster.kill_node(0)
    with subprocess.Popen(["cat", path], stdout=subprocess.PIPE) as producer:
        result = run_collect(
            cluster, *options, "--timeout=2s", "-", stdin=producer.stdout, check=False)
    assert "100 are in the spool" in result.stderr
    cluster.restart_node(0)

    collect_pipe(cluster, ["cat", path], *options)

    wait_for_seen_packets(cluster, 100)


@pytest.mark.parametrize("has_spool", [False, True])
def test_pipe_of_collected_packets_counts_once_after_an_outage(start_cluster, tmp_path, has_spool):
    cluster = start_cluster(node_count=1)
    options = ["--spool-dir", tmp_path / "spool"] if has_spool else []
    content = FILE_HEADER + b"".join(make_recent_records(100))
    collect_file(cluster, tmp_path / "live.pcap", content)
    cluster.kill_node(0)

    with open_collector(cluster, *options, "-", first_message=b"retrying") as collector:
        write_input(collector, content)
        assert any(b"100 pending" in line for line in collector.stderr)
        cluster.restart_node(0)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    assert collector.returncode == 0, messages
    run_collect(cluster, *options, "--input-format=hdr", "-", input="")
    assert wait_for_seen_packets(cluster, 100)["unknown_losses"] == 0


def test_spooled_pipes_1_microsecond_apart_lose_no_packet(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    spool_directory = tmp_path / "spool"
    records = make_recent_records(100, age_seconds=-3600)  # Live for the whole test.
    for part in (records[:50], records[50:]):
        collect_pipe_during_outage(cluster, spool_directory, FILE_HEADER + b"".join(part), [])

    result = run_collect(
        cluster, "--spool-dir", spool_directory, "--input-format=hdr", "-", input="")

    status = wait_for_seen_packets(cluster, json.loads(result.stdout)["next_sequence"])
    assert (status["valid_packets"], status["unknown_losses"]) == (100, 0)


def spool_crashed_pipe(cluster, spool_directory, parts, acknowledged_part=b""):
    """Leaves one frame for each of `parts` in the spool, or a chunk if the intent was late."""
    with open_collector(cluster, "--spool-dir", spool_directory, "-") as collector:
        write_input(collector, acknowledged_part)
        if acknowledged_part:
            wait_until(lambda: cluster.api.get_status()["feeds"][0].get("valid_packets"))
        cluster.kill_node(0)
        for index, part in enumerate(parts):
            write_input(collector, part)
            wait_until(lambda: len(list(spool_directory.glob("*.records"))) > index or list(
                spool_directory.glob(f"*{index + bool(acknowledged_part)}.group")))
    cluster.restart_node(0)


@pytest.mark.parametrize("is_piped", [False, True])
@pytest.mark.parametrize("acknowledged_count", [0, 50])
def test_complete_copy_replaces_a_partly_committed_frame(
        start_cluster, tmp_path, is_piped, acknowledged_count):
    cluster = start_cluster(node_count=1)
    path, spool_directory = tmp_path / "saved.pcap", tmp_path / "spool"
    records = make_recent_records(300)
    records[0] = FILE_HEADER + records[0]
    spool_crashed_pipe(
        cluster, spool_directory,
        [b"".join(records[acknowledged_count:200]), b"".join(records[200:])],
        b"".join(records[:acknowledged_count]))
    collect_file(cluster, path, b"".join(records[:100]))
    path.write_bytes(b"".join(records))

    options = ["--spool-dir", spool_directory]
    if is_piped:
        collect_pipe(cluster, ["cat", path], *options, "--overlap", "skip")
    else:
        result = run_collect(cluster, *options, path, check=False)
        assert "--overlap skip" in result.stderr or not acknowledged_count
        run_collect(cluster, *options, "--overlap", "skip", path)

    assert [entry.name for entry in spool_directory.iterdir()] == ["state"]
    status = wait_until(lambda: get_feed_status(cluster, 300))
    assert status["valid_packets"] == 300
    if acknowledged_count:  # The discarded frame is stated as lost.
        assert status["unknown_losses"] == 1


def make_recent_tunnel_capture():
    """Returns 100 packets of IP in IP."""
    outer_header = struct.pack(">BxH5xB2xII", 0x45, 40, 4, 1 << 30, 2)
    return FILE_HEADER + b"".join(
        record[:8] + struct.pack("<II", 40, 40) + outer_header + record[16:]
        for record in make_recent_records(100))


def test_spool_with_other_decoding_than_its_copy_is_not_sent(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    path = tmp_path / "saved.pcap"
    path.write_bytes(make_recent_tunnel_capture())
    spool_crashed_pipe(cluster, tmp_path / "spool", [path.read_bytes()])
    run_collect(cluster, "--decapsulate", path)

    run_collect(cluster, "--spool-dir", tmp_path / "spool", "--input-format=hdr", "-", input="")

    assert not list((tmp_path / "spool").glob("*.group"))
    collect_file(cluster, tmp_path / "later.hdr", make_hdr_records(1, 11))
    assert wait_until(lambda: get_feed_status(cluster, 110))["valid_packets"] == 110


def test_buffered_pipe_with_other_decoding_counts_once(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    content = make_recent_tunnel_capture()
    collect_file(cluster, tmp_path / "live.pcap", content)
    cluster.kill_node(0)

    with open_collector(cluster, "--decapsulate", "-", first_message=b"retrying") as collector:
        write_input(collector, content)
        assert any(b"100 pending" in line for line in collector.stderr)
        cluster.restart_node(0)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    assert collector.returncode == 0, messages
    assert wait_for_seen_packets(cluster, 100)["unknown_losses"] == 0


@pytest.mark.parametrize("copy_count, shares_spool, valid_count, loss_count", [
    (200, True, 200, 0), (250, True, 250, 0), (200, False, 200, 0), (250, False, 250, 0),
    (150, False, 150, 1), (150, True, 200, 1)])
def test_saved_copy_of_a_crashed_pipe_with_a_spool_counts_once(
        start_cluster, tmp_path, copy_count, shares_spool, valid_count, loss_count):
    """The feed has 100 packets of the pipe, and the spool has 100 more."""
    cluster = start_cluster(node_count=1)
    options, records = ["--spool-dir", tmp_path / "spool"], make_recent_records(250)
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, FILE_HEADER + b"".join(records[:100]))
        wait_for_seen_packets(cluster, 100)
        cluster.kill_node(0)
        write_input(collector, b"".join(records[100:200]))
        wait_until(lambda: list((tmp_path / "spool").glob("*1.group")))
    cluster.restart_node(0)
    path = tmp_path / "saved.pcap"
    path.write_bytes(FILE_HEADER + b"".join(records[:copy_count]))

    run_collect(cluster, *options * shares_spool, path, check=copy_count >= 200)

    for _ in range(2):
        run_collect(cluster, *options, "--input-format=hdr", "-", input="")
    collect_file(cluster, tmp_path / "later.hdr", make_hdr_records(1, 11))  # Follows any loss.
    status = wait_until(lambda: get_feed_status(cluster, valid_count + 10))
    assert (status["valid_packets"], status["unknown_losses"]) == (valid_count + 10, loss_count)
    assert [entry.name for entry in (tmp_path / "spool").iterdir()] == ["state"]


def kill_spooling_collector(cluster, spool_directory, records):
    """Pipes `records`, and kills the collector once the feed has them."""
    with open_collector(cluster, "--spool-dir", spool_directory, "-") as collector:
        write_input(collector, FILE_HEADER + b"".join(records))
        wait_for_seen_packets(cluster, len(records))


@pytest.mark.parametrize("copy_count, loss_count", [(100, 0), (50, 1)])
@pytest.mark.parametrize("has_next_capture", [False, True])
def test_saved_copy_without_the_spool_directory_is_no_loss(
        start_cluster, tmp_path, copy_count, loss_count, has_next_capture):
    cluster = start_cluster(node_count=1)
    options = ["--spool-dir", tmp_path / "spool"]
    # If the stream stays open, the next pipe discards packets within 750 ms of these.
    records = make_recent_records(100, age_seconds=5 * loss_count)
    kill_spooling_collector(cluster, tmp_path / "spool", records)
    path = tmp_path / "saved.pcap"
    path.write_bytes(FILE_HEADER + b"".join(records[:copy_count]))
    run_collect(cluster, path, check=loss_count == 0)

    # The last 10 packets follow any loss.
    if has_next_capture:
        (tmp_path / "next.pcap").write_bytes(
            FILE_HEADER + b"".join(make_recent_records(10, first_source=1000)))
        collect_pipe(cluster, ["cat", tmp_path / "next.pcap"], *options)
    else:
        cluster.kill_node(0)
        cluster.restart_node(0)
        run_collect(cluster, *options, "--input-format=hdr", "-", input="")
        collect_file(cluster, tmp_path / "later.hdr", make_hdr_records(1, 11))

    status = wait_until(lambda: get_feed_status(cluster, 110))
    assert [status[name] for name in ("valid_packets", "lost_packets", "unknown_losses")] == [
        110, 0, loss_count]


@pytest.mark.parametrize("shares_spool", [False, True])
@pytest.mark.parametrize("is_completed", [False, True])
def test_crash_is_a_loss_until_a_failed_copy_is_completed(
        start_cluster, tmp_path, shares_spool, is_completed):
    cluster = start_cluster(node_count=1)
    options, records = ["--spool-dir", tmp_path / "spool"], make_recent_records(200)
    kill_spooling_collector(cluster, tmp_path / "spool", records[:100])
    path = tmp_path / "saved.pcap"
    path.write_bytes(FILE_HEADER + b"".join(records[:150]) + b"\xff" * 100)
    assert run_collect(cluster, *options * shares_spool, path, check=False).returncode == 1
    if is_completed:
        collect_file(cluster, path, FILE_HEADER + b"".join(records))

    (tmp_path / "later.hdr").write_bytes(make_hdr_records(1, 11))  # Follows any loss.
    run_collect(cluster, *options, tmp_path / "later.hdr")

    status = wait_until(lambda: get_feed_status(cluster, 210 if is_completed else 160))
    assert status["unknown_losses"] == (0 if is_completed else 1)


@pytest.mark.parametrize("is_piped", [False, True])
@pytest.mark.parametrize("copy_count, is_completed", [(50, False), (150, False), (150, True)])
def test_crash_without_a_spool_is_a_loss_until_a_failed_copy_is_completed(
        start_cluster, tmp_path, is_piped, copy_count, is_completed):
    cluster = start_cluster(node_count=1)
    path, records = tmp_path / "saved.pcap", make_recent_records(200)
    with open_collector(cluster, "-") as collector:
        write_input(collector, FILE_HEADER + b"".join(records[:100]))
        wait_for_seen_packets(cluster, 100)
    content = FILE_HEADER + b"".join(records[:copy_count]) + b"\xff" * 100 * (copy_count > 100)
    if is_piped:
        with open_collector(cluster, "-") as collector:
            collector.communicate(content, timeout=TIMEOUT_SECONDS)
        assert collector.returncode == 1
    else:
        assert collect_file(cluster, path, content, check=False).returncode == 1
    if is_completed:
        collect_file(cluster, path, FILE_HEADER + b"".join(records))

    collect_file(cluster, tmp_path / "later.hdr", make_hdr_records(1, 11))  # Follows any loss.

    valid_count = 10 + (200 if is_completed else max(copy_count, 100))
    status = wait_until(lambda: get_feed_status(cluster, valid_count))
    unclosed_pipe_count = 2 if is_piped and copy_count > 100 else 1
    assert (status["valid_packets"], status["unknown_losses"]) == (
        valid_count, 0 if is_completed else unclosed_pipe_count)


@pytest.mark.parametrize("is_completed", [False, True])
def test_crash_is_a_loss_until_an_interrupted_piped_copy_is_completed(
        start_cluster, tmp_path, is_completed):
    cluster = start_cluster(node_count=1)
    records = make_recent_records(200)
    with open_collector(cluster, "-") as collector:
        write_input(collector, FILE_HEADER + b"".join(records[:100]))
        wait_for_seen_packets(cluster, 100)
    with open_collector(cluster, "-") as collector:
        write_input(collector, FILE_HEADER + b"".join(records[:150]))
        wait_for_seen_packets(cluster, 150)
        collector.terminate()
        collector.wait(TIMEOUT_SECONDS)
    if is_completed:
        collect_file(cluster, tmp_path / "saved.pcap", FILE_HEADER + b"".join(records))

    collect_file(cluster, tmp_path / "later.hdr", make_hdr_records(1, 11))  # Follows any loss.

    valid_count = 210 if is_completed else 160
    status = wait_until(lambda: get_feed_status(cluster, valid_count))
    assert status["valid_packets"] == valid_count
    assert status["unknown_losses"] == (0 if is_completed else 1)


def test_saved_copy_is_no_loss_after_another_pipe(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    records = make_recent_records(100)
    kill_spooling_collector(cluster, tmp_path / "spool", records)
    collect_file(cluster, tmp_path / "saved.pcap", FILE_HEADER + b"".join(records))
    (tmp_path / "other.pcap").write_bytes(
        FILE_HEADER + b"".join(make_recent_records(100, first_source=1000)))
    collect_pipe(cluster, ["cat", tmp_path / "other.pcap"])
    cluster.kill_node(0)
    cluster.restart_node(0)

    run_collect(cluster, "--spool-dir", tmp_path / "spool", "--input-format=hdr", "-", input="")
    collect_file(cluster, tmp_path / "later.hdr", make_hdr_records(1, 11))  # Follows any loss.

    assert wait_for_seen_packets(cluster, 210)["unknown_losses"] == 0

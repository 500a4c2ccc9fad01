"""Files that change after `collect` has read them: evicted files, and in-place uploads."""

import contextlib
import json
import shutil
import struct
import time

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets
from harness.processes import TIMEOUT_SECONDS
from system.collector_files.test_rotated_files import (  # noqa: F401
    EVICTING_FILE_COUNT, FILE_HEADER, HORIZON_MESSAGE, cluster, directory, make_record,
    make_records, wait_for_counts, write_evicted_captures, write_idle_file)


def make_header(source):
    return struct.pack("<IIB", source, 1, 0)


def make_headers(begin, end):
    return b"".join(make_header(source) for source in range(begin, end))


def collect_evicting_hdr_files(cluster, directory):  # noqa: F811
    for number in range(EVICTING_FILE_COUNT):
        (directory / f"{number}.hdr").write_bytes(make_header(number + 1))
    assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == (
        EVICTING_FILE_COUNT)


def test_evicted_hdr_file_that_has_grown_is_refused(cluster, directory, tmp_path):  # noqa: F811
    ring_path = tmp_path / "ring.hdr"
    ring_path.write_bytes(make_header(10_000))
    collect_evicting_hdr_files(cluster, directory)
    with open(directory / "0.hdr", "ab") as file:
        file.write(make_header(20_000))

    result = run_collect(cluster, directory / "0.hdr", check=False)
    assert result.returncode == 1 and HORIZON_MESSAGE in result.stderr

    # An old inode that the ledger has can be reused, and a new file is no evicted one.
    run_collect(cluster, "--overlap", "append", ring_path)
    for source, path in enumerate([ring_path, directory / "new.hdr"], 30_000):
        path.write_bytes(make_header(source))
        summary = json.loads(run_collect(cluster, path).stdout)
        assert summary["valid_packets"] == 1
    assert summary["next_sequence"] == EVICTING_FILE_COUNT + 3


def test_new_copy_of_an_evicted_hdr_file_is_refused(cluster, directory, tmp_path):  # noqa: F811
    long_content = make_headers(10_000, 15_000)
    (tmp_path / "long.hdr").write_bytes(long_content)
    run_collect(cluster, tmp_path / "long.hdr")
    collect_evicting_hdr_files(cluster, directory)
    shutil.copyfile(directory / "0.hdr", tmp_path / "copy.hdr")
    (directory / "longer.hdr").write_bytes(long_content + make_header(1))

    for path in (tmp_path / "copy.hdr", directory / "longer.hdr"):
        result = run_collect(cluster, path, check=False)
        assert result.returncode == 1
        assert "no longer lists" in result.stderr and "--overlap" in result.stderr
        run_collect(cluster, "--overlap", "skip", path)

    wait_for_seen_packets(cluster, EVICTING_FILE_COUNT + 5001)


def test_changed_mode_of_an_evicted_capture_is_no_loss(cluster, directory):  # noqa: F811
    count = write_evicted_captures(directory)
    run_collect(cluster, directory)
    (directory / "0.pcap").chmod(0o640)
    write_idle_file(directory / "new.pcap", FILE_HEADER + make_records(count, count + 3))

    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, count + 3, 0)


def make_padded_records(begin, end):
    """Each is 3 bytes longer than those of make_records()."""
    records = (make_records(index, index + 1) for index in range(begin, end))
    return b"".join(record[:8] + struct.pack("<II", 23, 23) + record[16:] + b"abc"
                    for record in records)


# The name, both contents, and the bytes that are written before the upload stalls.
STALLED_UPLOADS = {
    "after_a_timestamp": ("ring0", FILE_HEADER + make_records(0, 300),
                          FILE_HEADER + make_records(300, 600), 24 + 200 * 36 + 16),
    "between_records": ("ring0", FILE_HEADER + make_records(0, 300),
                        FILE_HEADER + make_records(300, 600), 24 + 200 * 36),
    "over_a_later_capture": ("ring0", FILE_HEADER + make_records(300, 600),
                             FILE_HEADER + make_records(0, 300), 24 + 200 * 36 + 16),
    "over_longer_records": ("ring0", FILE_HEADER + make_padded_records(0, 300),
                            FILE_HEADER + make_records(300, 600), 24 + 200 * 36 + 30),
    "within_the_last_earlier_record": (
        "ring0", FILE_HEADER + make_padded_records(0, 300)[:299 * 39] + make_records(299, 300),
        FILE_HEADER + make_records(300, 630), 24 + 323 * 36 + 30),
    "hdr": ("ring0.hdr", make_headers(0, 300), make_headers(300, 600), 200 * 9 + 2),
}


@pytest.mark.parametrize("name", STALLED_UPLOADS)
def test_stalled_in_place_upload_is_refused_until_it_is_complete(
        cluster, directory, name):  # noqa: F811
    file_name, earlier_content, content, split_offset = STALLED_UPLOADS[name]
    path = directory / file_name
    path.write_bytes(earlier_content)
    run_collect(cluster, directory)
    with open(path, "r+b") as file:
        file.write(content[:split_offset])

    result = run_collect(cluster, directory, check=False)

    assert result.returncode == 1 and "rsync --inplace" in result.stderr
    wait_for_seen_packets(cluster, 300)
    with open(path, "r+b") as file:
        file.write(content)
        file.truncate()
    summary = json.loads(run_collect(cluster, directory).stdout)
    assert summary["next_sequence"] == 300 + (330 if "last" in name else 300)


@pytest.mark.parametrize("name", ["after_a_timestamp", "over_longer_records", "hdr"])
@pytest.mark.parametrize("restarts_follower", [False, True])
def test_follower_waits_for_the_retry_of_an_interrupted_in_place_upload(
        cluster, directory, name, restarts_follower):  # noqa: F811
    file_name, earlier_content, content, split_offset = STALLED_UPLOADS[name]
    write_idle_file(directory / file_name, earlier_content)
    count = 300
    if not restarts_follower:  # Overwriting the file that a follower has open is a stated loss.
        successor = make_header(1000) if name == "hdr" else FILE_HEADER + make_record(29_950, 1)
        write_idle_file(directory / file_name.replace("0", "1"), successor)
        count += 1

    def upload_bytes(byte_count):
        with open(directory / file_name, "r+b") as file:
            file.write(content[:byte_count])
            if byte_count == len(content):
                file.truncate()

    with contextlib.ExitStack() as stack:
        stack.enter_context(open_collector(cluster, "--follow", directory))
        wait_for_counts(cluster, count, 0)
        if restarts_follower:
            stack.close()
        upload_bytes(split_offset)
        if restarts_follower:
            stack.enter_context(open_collector(cluster, "--follow", directory))
        time.sleep(2.5)  # The file becomes idle, and is read.
        wait_for_seen_packets(cluster, count)
        upload_bytes(len(content))
        assert wait_for_counts(cluster, count + 300, 0)["seen_packets"] == count + 300


def test_command_waits_for_a_file_that_is_overwritten_in_place(cluster, directory):  # noqa: F811
    path = directory / "ring0"
    path.write_bytes(FILE_HEADER + make_records(0, 300))
    run_collect(cluster, directory)

    write_times = [time.monotonic()]
    with open(path, "r+b", buffering=0) as file:
        file.write(FILE_HEADER + make_records(300, 510))
        with open_collector(cluster, directory, first_message=None) as collector:
            for index in range(510, 600):
                file.write(make_records(index, index + 1))
                write_times.append(time.monotonic())
                time.sleep(0.02)
            _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    # The command waits only while no pause of the writer reaches 1 s.
    if max(end - begin for begin, end in zip(write_times, write_times[2:])) > 0.9:
        assert collector.returncode in (0, 1), messages
        run_collect(cluster, directory)
    else:
        assert collector.returncode == 0, messages
    wait_for_counts(cluster, 600, 0)
    assert json.loads(run_collect(cluster, directory).stdout)["valid_packets"] == 0

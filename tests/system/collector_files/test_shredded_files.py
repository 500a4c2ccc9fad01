"""Collected .hdr files that are overwritten with random bytes, as by `shred -u`."""

import os
import random

import pytest
from harness.collection import open_collector, run_collect
from system.collector_files.test_directory_listings import block_listing
from system.collector_files.test_repeated_inputs import make_hdr_records
from system.collector_files.test_replaced_files import wait_for_listing
from system.collector_files.test_rotated_files import (  # noqa: F401
    cluster, directory, wait_for_counts, write_idle_file)

RECORD_COUNT = 1000


def make_hdr_content(number):
    return make_hdr_records(RECORD_COUNT * number, RECORD_COUNT * (number + 1))


def write_hdr_files(directory, numbers):  # noqa: F811
    for number in numbers:
        write_idle_file(directory / f"{number}.hdr", make_hdr_content(number))


def make_fill_pattern(pattern, size):
    """As in some passes of `shred`, the first bit of each sector is inverted."""
    return bytes(pattern[index % 3] ^ (0 if index % 512 else 0x80) for index in range(size))


def shred_file(path, removes_file=True, patterns=(None, None, None)):
    """Each pass lasts for several listings. A pattern of None gives random bytes."""
    generator = random.Random(1)
    with open(path, "r+b", buffering=0) as file:
        for pattern in patterns:
            size = path.stat().st_size
            content = make_fill_pattern(pattern, size) if pattern else generator.randbytes(size)
            with block_listing(path.parent / "empty"):
                os.pwrite(file.fileno(), content, 0)
            wait_for_listing(path.parent)
        if removes_file:
            file.truncate(0)
    if removes_file:
        path.rename(path.parent / "00000").unlink()
    else:
        os.utime(path, (2, 2))
    wait_for_listing(path.parent)


@pytest.mark.parametrize("patterns", [[None] * 3, [None, b"\0\0\0", b"\x24\x92\x49", None]])
def test_shredded_hdr_file_adds_no_packets_and_no_loss(cluster, directory, patterns):  # noqa: F811
    write_hdr_files(directory, range(2))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 2 * RECORD_COUNT, 0)
        shred_file(directory / "0.hdr", patterns=patterns)
        write_hdr_files(directory, [2])
        wait_for_counts(cluster, 3 * RECORD_COUNT, 0)


@pytest.mark.parametrize("mode", ["r+b", "wb"])
def test_hdr_file_that_is_overwritten_with_records_is_read(cluster, directory, mode):  # noqa: F811
    write_hdr_files(directory, range(2))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 2 * RECORD_COUNT, 0)
        with open(directory / "0.hdr", mode, buffering=0) as file:
            with block_listing(directory / "empty"):
                file.write(make_hdr_content(2))
            wait_for_counts(cluster, 3 * RECORD_COUNT, 0)


def test_shredded_followed_hdr_file_adds_no_packets_and_no_loss(cluster, directory):  # noqa: F811
    write_hdr_files(directory, [0])
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, RECORD_COUNT, 0)
        shred_file(directory / "0.hdr")
        write_hdr_files(directory, [1])
        assert wait_for_counts(cluster, 2 * RECORD_COUNT, 0)["unobserved_seconds"] > 0


def test_shredded_hdr_file_that_remains_is_no_loss(cluster, directory):  # noqa: F811
    write_hdr_files(directory, range(2))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 2 * RECORD_COUNT, 0)
        shred_file(directory / "0.hdr", removes_file=False)
        write_hdr_files(directory, [2])
        wait_for_counts(cluster, 3 * RECORD_COUNT, 0)

    write_hdr_files(directory, [3])
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 4 * RECORD_COUNT, 0)
    assert "--overlap" in run_collect(cluster, directory / "0.hdr", check=False).stderr
    wait_for_counts(cluster, 4 * RECORD_COUNT, 0)


def test_reused_hdr_file_with_undefined_statuses_is_accepted(cluster, directory):  # noqa: F811
    write_hdr_files(directory, [0])
    run_collect(cluster, directory)
    content = bytearray(make_hdr_content(1))
    content[8::18] = [6 + index % 20 for index in range(RECORD_COUNT // 2)]
    (directory / "0.hdr").write_bytes(content)

    run_collect(cluster, directory)

    wait_for_counts(cluster, RECORD_COUNT + RECORD_COUNT // 2, 0)


def test_shredded_hdr_file_that_the_feed_lacks_is_refused(cluster, directory):  # noqa: F811
    write_idle_file(directory / "0.hdr", random.Random(1).randbytes(90 * RECORD_COUNT))

    assert "; 0 headers were acknowledged" in run_collect(cluster, directory, check=False).stderr

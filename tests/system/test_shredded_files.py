"""Collected .hdr files that are overwritten with random bytes, as by `shred -u`."""

import os
import random

import pytest
from harness.collection import open_collector
from system.test_directory_listings import block_listing
from system.test_repeated_inputs import make_hdr_records
from system.test_replaced_files import wait_for_listing
from system.test_rotated_files import (  # noqa: F401
    cluster, directory, wait_for_counts, write_idle_file)

RECORD_COUNT = 1000


def make_hdr_content(number):
    return make_hdr_records(RECORD_COUNT * number, RECORD_COUNT * (number + 1))


def write_hdr_files(directory, numbers):  # noqa: F811
    for number in numbers:
        write_idle_file(directory / f"{number}.hdr", make_hdr_content(number))


def shred_file(path, removes_file=True):
    """Each pass lasts for several listings."""
    generator = random.Random(1)
    with open(path, "r+b", buffering=0) as file:
        for _ in range(3):
            with block_listing(path.parent / "empty"):
                os.pwrite(file.fileno(), generator.randbytes(path.stat().st_size), 0)
            wait_for_listing(path.parent)
        if removes_file:
            file.truncate(0)
    if removes_file:
        path.rename(path.parent / "00000").unlink()


def test_shredded_hdr_file_adds_no_packets_and_no_loss(cluster, directory):  # noqa: F811
    write_hdr_files(directory, range(2))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 2 * RECORD_COUNT, 0)
        shred_file(directory / "0.hdr")
        wait_for_listing(directory)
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

"""The disk and clock of one node: a tmpfs, and the controls of fault_shim.c."""

import ctypes
import mmap
import os
import shutil
import struct
import subprocess
from pathlib import Path

PART_FILE_PREFIX = "4294967294-"
DISK_SIZE = 16 << 30
SECTOR_SIZE = 512
PAGE_SIZE = 4096
MAX_BAD_PAGE_COUNT = 16
# Keeps writes unsynchronized for long enough that power losses hit some.
NORMAL_SYNC_DELAY_US = 3000
UNDO_HEADER = struct.Struct("=qq")


class BadPage(ctypes.Structure):
    _fields_ = [("inode", ctypes.c_int64), ("offset", ctypes.c_int64)]


class Control(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in [
        "clock_offset_seconds", "sync_delay_us", "sync_fails", "bytes_per_second",
        "written_bytes", "failed_sync_count", "failed_read_count", "bad_page_count"]] + [
        ("bad_pages", BadPage * MAX_BAD_PAGE_COUNT)]


def build_shim(directory):
    library = directory / "fault_shim.so"
    subprocess.run(["clang-19", "-O2", "-Wall", "-Werror", "-shared", "-fPIC", "-o", library,
                    Path(__file__).with_name("fault_shim.c")], check=True)
    return library


def mount_tmpfs(directory):
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", directory], check=True)


class Machine:
    def __init__(self, disk, shim_directory, shim_library):
        self.disk = disk
        self.shim_directory = shim_directory
        self.undo_directory = shim_directory / "undo"
        self.undo_directory.mkdir(parents=True)
        with open(shim_directory / "control", "w+b") as file:
            file.truncate(ctypes.sizeof(Control))
            self.control = Control.from_buffer(mmap.mmap(file.fileno(), 0))
        self.control.sync_delay_us = NORMAL_SYNC_DELAY_US
        self.environment = {
            "LD_PRELOAD": shim_library, "FAULT_SHIM_DIRECTORY": shim_directory,
            "FAULT_SHIM_DISK": disk}

    def take_undo_records(self):
        """Returns (inode, offset, data), newest first. The node must be stopped."""
        records = []
        for path in sorted(self.undo_directory.iterdir(), key=lambda path: -int(path.name)):
            content = path.read_bytes()
            path.unlink()
            if len(content) > UNDO_HEADER.size:
                records.append((*UNDO_HEADER.unpack_from(content), content[UNDO_HEADER.size:]))
        return records

    def revert_writes(self, undo_records, random):
        """Reverts each write wholly or in random sectors, and deletes each created file."""
        paths = {path.stat().st_ino: path for path in self.disk.rglob("*")}
        for inode, offset, data in undo_records:
            if inode not in paths:
                continue
            if offset < 0:
                if paths[inode] == Path(data.decode()):  # A renamed file stays.
                    paths.pop(inode).unlink()
                continue
            lost_share = random.choice([1, 1, 0.5, 0.05])
            with open(paths[inode], "r+b") as file:
                for begin in range(0, len(data), SECTOR_SIZE):
                    old = data[begin:begin + SECTOR_SIZE]
                    new = os.pread(file.fileno(), len(old), offset + begin)
                    # A write that failed or never ran allocated no space for its sectors.
                    if random.random() < lost_share and not old.startswith(new):
                        os.pwrite(file.fileno(), old[:len(new)], offset + begin)

    def erase_disk(self):
        subprocess.run(["find", self.disk, "-mindepth", "1", "-delete"], check=True)

    def erase_parts(self):
        """Returns the number of deleted files."""
        paths = list(self.disk.rglob(f"{PART_FILE_PREFIX}*"))
        for path in paths:
            path.unlink()
        return len(paths)

    def save_snapshot(self, name):
        shutil.rmtree(self.shim_directory / name, ignore_errors=True)
        subprocess.run(
            ["cp", "-a", "--sparse=always", self.disk, self.shim_directory / name], check=True)
        (self.shim_directory / name / "filler").unlink(missing_ok=True)

    def restore_snapshot(self, name):
        self.erase_disk()
        self.resize_disk(DISK_SIZE)
        subprocess.run(["cp", "-aT", self.shim_directory / name, self.disk], check=True)

    def flip_bits(self, random):
        """Flips bits in new and random segments and part files. Returns the number of bits."""
        paths = sorted(self.disk.rglob("*.segment"), key=lambda path: path.stat().st_mtime)
        part_paths = [path for path in paths if path.name.startswith(PART_FILE_PREFIX)]
        bit_count = 0
        for path in (paths[-2:] + random.sample(paths, min(4, len(paths)))
                     + random.sample(part_paths, min(2, len(part_paths)))):
            content = path.read_bytes().rstrip(b"\0")
            offsets = range(len(content))
            with open(path, "r+b") as file:
                for _ in range(random.randint(1, 3) if content else 0):
                    offset = random.choice(
                        random.choice([offsets, offsets, offsets[:100], offsets[-2000:]]))
                    flipped = content[offset] ^ 1 << random.randrange(8)
                    os.pwrite(file.fileno(), bytes([flipped]), offset)
                    bit_count += 1
        return bit_count

    def draw_locations(self, random):
        """Returns (path, offset) pairs in new and random segments, part files and audit records."""
        paths = sorted(self.disk.rglob("*.segment"), key=lambda path: path.stat().st_mtime)
        part_paths = [path for path in paths if path.name.startswith(PART_FILE_PREFIX)]
        locations = []
        for path in (paths[-3:] + random.sample(paths, min(6, len(paths))) + part_paths[-1:]
                     + random.sample(part_paths, min(2, len(part_paths)))
                     + list(self.disk.rglob("audit.jsonl"))):
            if offsets := range(len(path.read_bytes().rstrip(b"\0"))):
                locations.append((path, random.choice(
                    random.choice([offsets, offsets, offsets[:100], offsets[-2000:]]))))
        return locations

    def corrupt_pages(self, locations):
        for path, offset in locations:
            with open(path, "r+b") as file:
                begin = file.seek(offset - offset % PAGE_SIZE)
                file.write(bytes(min(PAGE_SIZE, path.stat().st_size - begin)))

    def truncate_files(self, locations):
        for path, offset in locations:
            os.truncate(path, min(offset, path.stat().st_size))

    def delete_files(self, locations):
        for path, _ in locations:
            path.unlink(missing_ok=True)

    def set_bad_pages(self, locations):
        """Makes reads fail in exactly the pages of these (path, offset) pairs."""
        pages = [BadPage(path.stat().st_ino, offset - offset % PAGE_SIZE)
                 for path, offset in locations]
        self.control.bad_pages = (BadPage * MAX_BAD_PAGE_COUNT)(*pages)
        self.control.bad_page_count = len(pages)

    def resize_disk(self, size):
        subprocess.run(["mount", "--options-mode", "ignore", "-o", f"remount,size={size}",
                        self.disk], check=True)

    def fill_disk(self, free_bytes):
        """Leaves free_bytes, which is under a tenth of the disk. The node must not be running."""
        self.free_disk()
        with open(self.disk / "filler", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 9 * free_bytes + 1)
        self.resize_disk(shutil.disk_usage(self.disk).used + free_bytes)

    def free_disk(self):
        (self.disk / "filler").unlink(missing_ok=True)
        self.resize_disk(DISK_SIZE)

"""Feeds that are written by `trafmat collect`."""

import contextlib
import gzip
import itertools
import json
import queue
import re
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from harness.processes import BINARY
from promises.captures import DROP_INTERVAL, encode_capture, list_drops
from promises.client import RateLimiter

CHUNK_SIZE = 30_011
# Of the files without a compressed copy, this share is a capture that records drops.
CAPTURE_SHARE = 0.6
# Of those captures, this share is rotated in a directory that `collect --follow` reads.
FOLLOWED_SHARE = 0.25
ROTATED_FILE_COUNT = 4
# Separates the stream offsets of successive standard input collectors.
RUN_OFFSET_STEP = 123_457
# Half of the successors of a stopped pipe start after this time, which the feed must state.
DOWNTIME_SECONDS = 0.5


def handles_sigterm(pid):
    """Whether the process blocks or catches the signal."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
        masks = re.findall(r"Sig(?:Blk|Cgt):\s(\w+)", Path(f"/proc/{pid}/status").read_text())
        return any(int(mask, 16) >> (signal.SIGTERM - 1) & 1 for mask in masks)
    return False


class CollectorProcess:
    """One `trafmat collect` whose input is `count` headers of the feed's stream from `offset`."""

    def __init__(self, context, feed, source, offset, count, has_key, spool_directory, follows):
        self.history = context.history
        self.count = count
        self.spool_directory = spool_directory if has_key else None
        self.fields = {
            "begin": self.history.get_time(), "feed": feed, "offset": offset, "has_key": has_key,
            "input": "stdin" if source == "-" else "file", "killed": False, "contested": False,
            "has_drops": Path(source).suffix == ".pcapng" or Path(source).is_dir()}
        self.input_format = (
            "pcap" if self.fields["has_drops"] else context.traffic.get_input_format(feed))
        self.stderr = tempfile.TemporaryFile("w+")
        bundle = context.site.directory / ("collector" if has_key else "client")
        self.process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL",
             BINARY, "collect", "--cluster", bundle / "cluster.json", "--feed", str(feed),
             "--token-file", context.site.get_token_path(f"feed-{feed}"), "--threads", "1",
             "--buffer-size", "64MiB", "--format", "json", "--input-format", self.input_format,
             source, *["--follow"] * follows,
             *(["--spool-dir", self.spool_directory] if self.spool_directory else [])],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self.stderr)

    def kill_process(self):
        self.fields["killed"] = True
        self.process.kill()

    def terminate_process(self):
        self.fields.update(terminated=True, handles_sigterm=handles_sigterm(self.process.pid))
        self.process.terminate()

    def mark_contested(self, other):
        self.fields["contested"] = other.fields["contested"] = True

    def wait_for_exit(self):
        with self.stderr, self.process.stdout:
            output = self.process.stdout.read()
            exit_code = self.process.wait()
            self.stderr.seek(0)
            self.history.record_event(
                "collector", **self.fields, count=self.count, exit_code=exit_code,
                summary=json.loads(output) if exit_code == 0 else None,
                stderr=self.stderr.read()[-500:])
        return exit_code


class CollectorDriver:
    def __init__(self, context, feed, rate):
        self.context = context
        self.feed = feed
        self.rate = rate
        self.stream = context.traffic.streams[feed]
        self.random = context.make_random(f"collector {feed}")
        # Holds "kill", "duplicate" or, for a pipe, "terminate". A task is done once a collector has
        # succeeded after it.
        self.fault_requests = queue.Queue()
        self.thread = None
        self.process_lock = threading.Lock()
        self.processes = []
        self.is_aborted = False

    def start_collectors(self) -> None:
        self.thread = self.context.start_client(self.run_collectors)

    def abort_collectors(self) -> None:
        """Kills the collectors, and then waits until the thread has deleted their directories.

        context.stopping must be set.
        """
        with self.process_lock:
            self.is_aborted = True
            for process in self.processes:
                process.kill()
                process.wait()
        if self.thread:
            self.thread.join()

    def start_process(self, source, offset, count, spool_directory=None, follows=False,
                      needs_key=False):
        """Only a collector that has the key uses spool_directory."""
        has_key = self.random.random() < 0.75 or needs_key
        with self.process_lock:
            if self.is_aborted:
                raise RuntimeError(f"the collectors of feed={self.feed} were aborted")
            collector = CollectorProcess(
                self.context, self.feed, source, offset, count, has_key, spool_directory, follows)
            self.processes = [process for process in self.processes if process.returncode is None]
            self.processes.append(collector.process)
        return collector

    def take_fault_request(self, timeout):
        with contextlib.suppress(queue.Empty):
            return self.fault_requests.get(timeout=timeout)


class FileCollectorDriver(CollectorDriver):
    """Sends the stream as consecutive files, and runs `collect` on each until it exits with 0."""

    def __init__(self, context, feed, rate):
        super().__init__(context, feed, rate)
        self.format_random = context.make_random(f"file formats {feed}")
        self.rotation_random = context.make_random(f"rotation {feed}")

    def write_file(self, directory, content):
        """Returns its path and sometimes that of a compressed copy, which is the same input."""
        paths = [Path(directory, "input.hdr")]
        paths[0].write_bytes(content)
        if self.random.random() < 0.3:
            paths.append(paths[0].with_suffix(".hdr.gz"))
            paths[1].write_bytes(gzip.compress(content, compresslevel=0))
        return paths

    def write_growing_file(self, path, content):
        """Appends in pieces that end within blocks. Then renames, compresses or keeps the file."""
        random = self.rotation_random
        with open(path, "wb", buffering=0) as file:
            for end in [*sorted(random.sample(range(len(content)), 2)), len(content)]:
                file.write(content[file.tell():end])
                time.sleep(random.choice([0, 0.05, 0.4]))
        if random.random() < 0.3:
            path.rename(path.with_suffix(".old"))
        elif random.random() < 0.5:
            path.with_suffix(".pcapng.gz").write_bytes(gzip.compress(content, compresslevel=0))
            path.unlink()

    def rotate_captures(self, directory, offset, count):
        """Writes captures while followers read them and are killed. None sees the last file."""
        random, drops = self.rotation_random, list_drops(offset, count)
        # A drop at the end of a followed file may commit with either neighbouring packet.
        boundaries = sorted(end for end in random.sample(
            range(offset + 1, offset + count), ROTATED_FILE_COUNT - 1) if end % DROP_INTERVAL)
        files = [(directory / f"{begin}.pcapng", encode_capture(self.stream, begin, end, drops))
                 for begin, end in itertools.pairwise([offset, *boundaries, offset + count])]
        while len(files) > 1:
            follower = self.start_process(directory, offset, count, follows=True)
            for _ in range(random.randint(1, len(files) - 1)):
                self.write_growing_file(*files.pop(0))
            time.sleep(random.uniform(0, 1.5))
            follower.kill_process()
            follower.wait_for_exit()
        self.write_growing_file(*files[0])

    def write_captures(self, directory, offset, count):
        """Returns the input that has them."""
        path = Path(directory, "input.pcapng")
        if self.rotation_random.random() < FOLLOWED_SHARE:
            self.rotate_captures(path.parent, offset, count)
            return path.parent
        path.write_bytes(
            encode_capture(self.stream, offset, offset + count, list_drops(offset, count)))
        return path

    def send_file(self, paths, offset, count):
        sources = itertools.cycle(self.random.sample(paths, len(paths)))

        def start_collector():
            return self.start_process(next(sources), offset, count)

        fault = self.take_fault_request(0)
        if fault == "kill":
            for delay in sorted(self.random.uniform(0, 0.3) for _ in range(4)):
                collector = start_collector()
                time.sleep(delay)
                collector.kill_process()
                collector.wait_for_exit()
        elif fault == "duplicate":
            first, second = (start_collector() for _ in range(2))
            first.mark_contested(second)
            first.wait_for_exit()
            second.wait_for_exit()
        # A tenth of the successful runs are repeated, which must send nothing.
        while start_collector().wait_for_exit() or self.random.random() < 0.1:
            time.sleep(0.2)
        if fault:
            self.fault_requests.task_done()

    def run_collectors(self):
        rate_limiter = RateLimiter(self.context, self.rate)
        offset = 0
        while not self.context.stopping.is_set():
            count = self.random.randint(self.rate // 2, 2 * self.rate)
            rate_limiter.acquire_headers(count)
            if not self.fault_requests.empty():
                count += 5 << 20  # Several frames, so that a fault can interrupt the file.
            with tempfile.TemporaryDirectory() as directory:
                paths = self.write_file(directory, self.stream.read_bytes(offset, count))
                if len(paths) == 1 and self.format_random.random() < CAPTURE_SHARE:
                    paths[0].unlink()
                    paths = [self.write_captures(directory, offset, count)]
                self.send_file(paths, offset, count)
            offset += count


class StdinCollectorDriver(CollectorDriver):
    """Keeps a collector supplied through standard input.

    Only the next collector's summary tells how many headers a killed or fenced collector
    committed, so the collector after a fault always reaches the end of its input. The successor of
    a killed collector also delivers its spool, which must extend the same prefix of its input.
    """

    def __init__(self, context, feed, rate):
        super().__init__(context, feed, rate)
        # `collect` refuses a .hdr pipe that begins like an earlier one.
        self.run_offsets = itertools.count(RUN_OFFSET_STEP, RUN_OFFSET_STEP)
        self.downtime_random = context.make_random(f"downtime {feed}")

    def write_input(self, collector, finished):
        rate_limiter = RateLimiter(self.context, self.rate)
        with contextlib.suppress(BrokenPipeError), collector.process.stdin as pipe:
            while not (collector.count and finished.is_set()):
                offset = collector.fields["offset"] + collector.count
                collector.count += CHUNK_SIZE
                pipe.write(self.stream.read_input(collector.input_format, offset, CHUNK_SIZE))
                rate_limiter.acquire_headers(CHUNK_SIZE)

    @contextlib.contextmanager
    def supply_collector(self, spool_directory=None):
        with tempfile.TemporaryDirectory() as directory:
            offset = next(self.run_offsets)
            collector = self.start_process(
                "-", offset, 0, spool_directory or directory, needs_key=bool(spool_directory))
            finished = threading.Event()
            threading.Thread(
                target=self.write_input, args=(collector, finished), daemon=True).start()
            yield collector
            finished.set()
            collector.wait_for_exit()

    def replace_collector(self, collector, fault):
        spool_directory = None
        if fault != "duplicate":
            (collector.kill_process if fault == "kill" else collector.terminate_process)()
            collector.process.wait()
            collector.fields["exit_time"] = self.context.history.get_time()
            time.sleep(self.downtime_random.choice([0, DOWNTIME_SECONDS]))
            spool_directory = collector.spool_directory
        with self.supply_collector(spool_directory) as successor:
            if fault == "duplicate":
                successor.mark_contested(collector)
            time.sleep(1.5)
        self.fault_requests.task_done()

    def run_collectors(self):
        while not self.context.stopping.is_set():
            with self.supply_collector() as collector:
                while not self.context.stopping.is_set() and collector.process.poll() is None:
                    if fault := self.take_fault_request(0.2):
                        self.replace_collector(collector, fault)
                        break

import functools
import mmap
import os
import signal
import subprocess
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("TRAFMAT_BINARY", str(SOURCE_DIRECTORY / "build" / "trafmat"))
# Ends a hung test; no test depends on finishing sooner.
TIMEOUT_SECONDS = 240
# Below the ports that `trafmat up --base-port 0` and the kernel select; one range per test worker.
# `trafmat init` gives node N the ports from BASE_PORT + 100 + 4 * N, so a range holds 15 nodes.
BASE_PORT = 4000 + 160 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
# LeakSanitizer fails at the exit of a traced process.
STRACE_COMMAND = ["strace", "-f", "-E", "LSAN_OPTIONS=detect_leaks=0"]


@functools.cache
def is_sanitizer_build():
    # The binary has hundreds of megabytes, and many threads can make the first call at once.
    with open(BINARY, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
        return content.find(b"__sanitizer") >= 0


def run_trafmat(*arguments, check=True, **options):
    # Under ThreadSanitizer, the oracle of one small benchmark takes minutes.
    timeout = TIMEOUT_SECONDS * (5 if is_sanitizer_build() else 1)
    result = subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True,
        timeout=timeout, **options,
    )
    assert result.returncode == 0 or not check, result.stdout + result.stderr
    return result


def read_version():
    return run_trafmat("--version").stdout.split()[-1]


def start_trafmat(*arguments, log_path):
    with open(log_path, "ab") as log:
        return subprocess.Popen([BINARY, *map(str, arguments)], stdout=log, stderr=log)


def wait_until(condition):
    """Returns the first true result of condition()."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, f"condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.05)
    return result


def suspend_process(pid):
    """Sends SIGSTOP and waits for every thread, since each runs until it handles the signal."""
    os.kill(pid, signal.SIGSTOP)

    def is_stopped(path):
        try:
            return path.read_text().rpartition(")")[2].split()[0] in "TtZX"
        except (FileNotFoundError, ProcessLookupError):  # The thread has exited.
            return True

    wait_until(lambda: all(
        is_stopped(task / "stat") for task in Path(f"/proc/{pid}/task").iterdir()))

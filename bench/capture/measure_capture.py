#!/usr/bin/env python3
"""Measures live capture on a veth pair, in a network namespace that it creates. Needs root.

Each run sends packets as fast as the senders can, or at --rate. A veth delivers a packet on the
sender's CPU, so the sending rate includes the kernel's cost of capturing.
"""

import argparse
import contextlib
import json
import os
import re
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
TOOL_DIRECTORY = BUILD_DIRECTORY / "bench" / "capture"
QUEUE_COUNT = os.cpu_count()  # Each CPU delivers to its own.
NAMESPACE_VARIABLE = "TRAFMAT_CAPTURE_NAMESPACE"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tools", nargs="+",
                        help="none, tcpdump, xdp, or the path of a trafmat binary")
    parser.add_argument("--senders", type=int, nargs="+", default=[1, 2, 4])
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--rate", type=float, default=0, help="packets per second")
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def create_interfaces() -> None:
    queues = f"numtxqueues {QUEUE_COUNT} numrxqueues {QUEUE_COUNT}"
    for command in [f"add name send0 {queues} type veth peer name capture0 {queues}",
                    "set send0 addrgenmode none", "set capture0 addrgenmode none",
                    "set send0 up", "set capture0 up", "set lo up"]:
        subprocess.run(["ip", "link", *command.split()], check=True)


@contextlib.contextmanager
def start_process(command: list[str], ready_text: str) -> Iterator[subprocess.Popen[str]]:
    """Waits for a line of output with `ready_text`, and interrupts the process on exit."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True) as process:
        try:
            assert process.stdout is not None
            lines = []
            while ready_text not in (line := process.stdout.readline()):
                lines.append(line)
                if not line:
                    raise RuntimeError(f"{command[0]} did not start: {''.join(lines)}")
            yield process
        finally:
            process.send_signal(signal.SIGINT)


def read_thread_nanoseconds(pid: int) -> Counter[Path]:
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return Counter({path: int(path.read_text().split()[0]) for path in paths})


def send_packets(sender_count: int, arguments: argparse.Namespace) -> dict[str, float]:
    command = [TOOL_DIRECTORY / "packet_sender", "send0", sender_count, arguments.seconds,
               arguments.rate]
    initial_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    start = time.monotonic()
    count = int(subprocess.check_output(list(map(str, command))))
    rate = count / (time.monotonic() - start)
    cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - initial_seconds
    return {"sent": count, "million_per_second": round(rate / 1e6, 2),
            "kernel_ns_per_packet": round(1e9 * cpu_seconds / count)}


def measure_tool(tool: str, sender_count: int, arguments: argparse.Namespace) -> dict[str, float]:
    if tool == "none":
        return send_packets(sender_count, arguments)
    with contextlib.ExitStack() as cleanup:
        if tool == "tcpdump":
            # The snapshot length and buffer that suit it best, instead of its defaults.
            command = "tcpdump -Z root -n -i capture0 -s 128 -B 262144 -w /dev/null".split()
        elif tool == "xdp":
            command = [str(TOOL_DIRECTORY / "xdp_receiver"), "capture0", str(QUEUE_COUNT)]
        else:
            directory = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="capture-"))
            cleanup.enter_context(start_process(
                [tool, "up", "--nodes", "1", "--base-port", "0", "--data-dir", directory], "ready"))
            command = [tool, "collect", "--cluster", f"{directory}/cluster.json", "--feed", "0",
                       "capture0"]
        ready_text = "collecting" if "collect" in command else "listening"
        process = cleanup.enter_context(start_process(command, ready_text))
        initial_times = read_thread_nanoseconds(process.pid)
        result = send_packets(sender_count, arguments)
        time.sleep(2)  # tcpdump's last block is delivered after 1 s.
        times = (read_thread_nanoseconds(process.pid) - initial_times).values()
        process.send_signal(signal.SIGINT)
        output = process.communicate()[0]
    match = re.search(r"(\d+) packets captured|valid_packets +(\d+)", output)
    assert match is not None, output
    captured_count = int(match[1] or match[2])
    return result | {"lost": result["sent"] - captured_count,
                     "tool_ns_per_packet": round(sum(times) / captured_count, 1),
                     "busiest_thread_ns_per_packet": round(max(times) / captured_count, 1)}


def main() -> None:
    arguments = parse_arguments()
    if NAMESPACE_VARIABLE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv],
                   os.environ | {NAMESPACE_VARIABLE: "1"})
    create_interfaces()
    for sender_count in arguments.senders:
        for _ in range(arguments.repeats):
            for tool in arguments.tools:
                result = measure_tool(tool, sender_count, arguments)
                print(json.dumps({"tool": tool, "senders": sender_count} | result), flush=True)


if __name__ == "__main__":
    main()

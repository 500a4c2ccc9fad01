"""Records clients of a cluster under faults, and checks the record against each promise."""

import argparse
import contextlib
import os
import signal
import sys
import tempfile
import threading
from pathlib import Path

from promises.backups import BackupOperator
from promises.checker import PROMISES, check_history
from promises.client import ClientContext
from promises.connection import Site
from promises.faults import FAULTS
from promises.history import HistoryWriter, read_history
from promises.leaks import record_leaks
from promises.local_cluster import RUNTIME_DIRECTORY, LocalCluster
from promises.report import print_report
from promises.schedule import draw_rounds, is_in_fault_model, run_rounds
from promises.traffic import Traffic
from promises.workload import RecoveryTimeout, Workload

HISTORY_NAME = "history.jsonl"
STATUS_INTERVAL_SECONDS = 1


def parse_round(text):
    names = text.split("+")
    if not set(names) <= set(FAULTS):
        raise argparse.ArgumentTypeError(f"the faults are {', '.join(sorted(FAULTS))}")
    if not is_in_fault_model(names):
        raise argparse.ArgumentTypeError(f"{text} is outside the fault model")
    return names


def parse_arguments():
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("output_directory", type=lambda text: Path(text).resolve())
    common.add_argument("--ignore", action="append", default=[], choices=PROMISES,
                        metavar="PROMISE", help="a promise that does not affect the exit code")
    recording = argparse.ArgumentParser(add_help=False, parents=[common])
    recording.add_argument("--seed", type=int, default=1)
    recording.add_argument("--rate", type=int, default=400_000, help="headers/s of one feed")
    recording.add_argument("--stdin-rate", type=int, help="headers/s of feed 3; default: --rate")
    recording.add_argument("--stdin-format", choices=["hdr", "hdrx"], default="hdrx",
                           help="the records of feed 3")
    recording.add_argument("--scans", action="store_true",
                           help="feeds 0 and 3 have a hot row, a hot column and 2^20 links")
    recording.add_argument("--port-attacks", action="store_true",
                           help="feed 1 has a port scan, a port flood and a spoofed flood")
    recording.add_argument("--recovery-timeout", type=float, default=120, metavar="SECONDS")
    recording.add_argument("--clock-error", type=float, default=1, metavar="SECONDS",
                           help="the tolerance of at=TIME")

    parser = argparse.ArgumentParser(prog="check-promises.sh", description=__doc__)
    commands = parser.add_subparsers(required=True, dest="command")
    run = commands.add_parser("run", parents=[recording], help="inject faults on this machine")
    run.set_defaults(site=None)
    run.add_argument("--nodes", type=int, default=6, choices=range(3, 65), metavar="3..64")
    run.add_argument("--zones", type=int, metavar="COUNT", help="default: one zone per node")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                     type=lambda text: text.split("=", 1), help="a setting for every node")
    run.add_argument("--in-namespaces", action="store_true", help=argparse.SUPPRESS)
    run.add_argument("--extended-faults", action="store_true",
                     help="let --random-faults also draw the extended faults")
    run.add_argument("--backups", action="store_true",
                     help="back up during the faults, and finally restore one backup")
    faults = run.add_mutually_exclusive_group()
    faults.add_argument("--random-faults", type=int, metavar="COUNT")
    faults.add_argument("--rounds", nargs="+", type=parse_round, metavar="FAULT[+FAULT]",
                        default=[[name] for name in FAULTS], help="default: each fault singly")
    record = commands.add_parser("record", parents=[recording], help="load an existing cluster")
    record.add_argument("--site", type=Path, required=True, help="the output of `trafmat init`")
    record.add_argument("--duration", type=float, default=300, metavar="SECONDS",
                        help="the time for faults; SIGUSR1 ends it early")
    record.add_argument("--has-retention", action="store_true", help="the nodes delete old data")
    check = commands.add_parser("check", parents=[common], help="check a recorded history again")
    check.add_argument("--site", type=Path, help="default: OUTPUT_DIRECTORY/site")
    arguments = parser.parse_args()
    if arguments.command == "run" and arguments.zones is not None and not (
            3 <= arguments.zones <= arguments.nodes // 2):
        run.error(f"--zones={arguments.zones} must be at least 3, with two nodes in each")
    return arguments


def enter_namespaces():
    """Restarts as the first process of new namespaces, which the kernel removes at its exit."""
    os.execvp("unshare", [
        "unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child",
        sys.executable, "-m", "promises", *sys.argv[1:], "--in-namespaces"])


def create_history(arguments, has_retention):
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    return HistoryWriter(
        arguments.output_directory / HISTORY_NAME, seed=arguments.seed,
        clock_error=arguments.clock_error, has_retention=has_retention, has_scans=arguments.scans,
        stdin_format=arguments.stdin_format, has_port_attacks=arguments.port_attacks)


def read_key(arguments):
    return (arguments.site / "collector" / "key").read_bytes()


def create_workload(arguments, history):
    traffic = Traffic(arguments.seed, arguments.scans, arguments.stdin_format,
                      arguments.port_attacks)
    context = ClientContext(Site(arguments.site), history, traffic, arguments.seed)
    return Workload(context, arguments.rate, arguments.stdin_rate or arguments.rate,
                    arguments.recovery_timeout)


def record_local_cluster(arguments):
    if not arguments.in_namespaces:
        enter_namespaces()
    settings = dict(arguments.set)
    history = create_history(arguments, any(name.startswith("retention") for name in settings))
    cluster = LocalCluster(
        arguments.output_directory, history, arguments.nodes, settings, arguments.zones)
    tempfile.tempdir = str(RUNTIME_DIRECTORY)
    rounds = arguments.rounds
    if arguments.random_faults is not None:
        rounds = draw_rounds(arguments.seed, arguments.random_faults, arguments.extended_faults)
    workload = create_workload(arguments, history)
    backup_operator = BackupOperator(workload) if arguments.backups else None
    with contextlib.closing(workload), contextlib.suppress(RecoveryTimeout):
        try:
            run_rounds(cluster, workload, rounds, arguments.seed, backup_operator)
        finally:
            cluster.kill_servers()
            record_leaks(
                history, cluster.list_files(), workload.context.traffic, read_key(arguments))
        if backup_operator:
            backup_operator.check_restore(cluster)
            cluster.kill_servers()


def record_existing_cluster(arguments):
    history = create_history(arguments, arguments.has_retention)
    workload = create_workload(arguments, history)
    faults_ended = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: faults_ended.set())
    with contextlib.closing(workload), contextlib.suppress(RecoveryTimeout):
        workload.start_clients()
        print(f"The clients are running. Inject faults for {arguments.duration} s.", flush=True)
        deadline = history.get_time() + arguments.duration
        while not faults_ended.wait(STATUS_INTERVAL_SECONDS) and history.get_time() < deadline:
            workload.fetch_status()
        history.record_event("fault", begin=0, name="external")
        workload.wait_for_recovery()
        workload.probe_seal_latency(["external"])
        workload.stop_clients()
        workload.read_final_state()


def main():
    arguments = parse_arguments()
    arguments.site = arguments.site or arguments.output_directory / "site"
    history_path = arguments.output_directory / HISTORY_NAME
    if arguments.command != "check" and history_path.exists():
        sys.exit(f"{history_path} exists; select a new output_directory")
    if arguments.command == "run":
        record_local_cluster(arguments)
    elif arguments.command == "record":
        record_existing_cluster(arguments)
    events = read_history(history_path)
    traffic = Traffic(events[0]["seed"], events[0]["has_scans"], events[0]["stdin_format"],
                      events[0].get("has_port_attacks", False))
    violations = check_history(events, traffic, read_key(arguments))
    print_report(events, violations)
    return int(any(violation.promise not in arguments.ignore for violation in violations))


if __name__ == "__main__":
    sys.exit(main())

"""A `trafmat init` deployment on one machine, with a network namespace for each process."""

import contextlib
import os
import secrets
import shutil
import signal
import subprocess
from pathlib import Path

from harness.processes import BINARY, run_trafmat
from promises.machine import Machine, build_shim, mount_tmpfs
from promises.network import Network
from promises.traffic import FEED_COUNT

# Private to the check's mount namespace. `ip netns` keeps its files here too.
RUNTIME_DIRECTORY = Path("/run")
DATA_DIRECTORY = RUNTIME_DIRECTORY / "data"
ETCD_BACKUP_DIRECTORY = RUNTIME_DIRECTORY / "etcd-backup"
BACKUP_DIRECTORY = RUNTIME_DIRECTORY / "backup"
RPC_PORT = 7501
WITH_ETCD_ENVIRONMENT = ["sh", "-c", 'set -a; . ./etcd.env; exec "$@"', "sh"]
# Small segments and fast repair make rolls, scrubbing and repair coincide with the faults.
SETTINGS = {
    "memory_limit": "512MiB", "worker_threads": 2, "io_threads": 2, "weight": 100,
    "segment_size": "8MiB", "repair_delay": "3s", "scrub_rate": "1GiB"}


class Server:
    """A node or etcd process. Every method is valid in any state, so that faults can overlap."""

    def __init__(self, host, command, directory, history, environment):
        self.host = host
        self.launcher = [
            "ip", "netns", "exec", host, "env", "--chdir", directory / "site" / host,
            *(f"{name}={value}" for name, value in environment.items())]
        self.command = command
        self.log_path = directory / f"{host}.log"
        self.history = history
        self.process = None
        self.pause_count = 0
        self.may_exit = False
        self.is_terminating = False

    def has_exited(self):
        """Whether the process has exited by itself, and check_process has not noticed yet."""
        return self.process is not None and self.process.poll() is not None

    def check_process(self):
        """Records a crash if the process has exited by itself."""
        if self.has_exited():
            is_expected = self.is_terminating and self.process.returncode == 0
            if not (self.may_exit or is_expected) or self.process.returncode < 0:
                log = self.log_path.read_bytes()[self.log_offset:].decode(errors="replace")
                self.history.record_event(
                    "crash", begin=self.start_time, host=self.host,
                    exit_code=self.process.returncode, log=log[-600:])
            self.process = None

    @contextlib.contextmanager
    def allow_exit(self):
        """Meanwhile, only an end by a signal is a crash."""
        self.may_exit = True
        yield
        self.check_process()
        self.may_exit = False

    def start_process(self):
        self.check_process()
        if not self.process:
            self.start_time = self.history.get_time()
            self.is_terminating = False
            with open(self.log_path, "ab") as log:
                self.log_offset = log.tell()
                # In the shell's session, job control would send SIGHUP to a paused server.
                self.process = subprocess.Popen(
                    self.launcher + self.command, stdout=log, stderr=log, start_new_session=True)

    def send_signal(self, signal_number):
        self.check_process()
        if self.process:
            self.process.send_signal(signal_number)

    def kill_process(self):
        self.send_signal(signal.SIGKILL)
        if self.process:
            self.process.wait()
            self.process = None

    def terminate_process(self):
        """Sends SIGTERM, and returns at once. Only an exit with another code than 0 is a crash."""
        self.is_terminating = True
        self.send_signal(signal.SIGTERM)

    @contextlib.contextmanager
    def pause_process(self):
        self.pause_count += 1
        self.send_signal(signal.SIGSTOP)
        if self.process:
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        yield
        self.pause_count -= 1
        if self.pause_count == 0:
            self.send_signal(signal.SIGCONT)


class LocalCluster:
    """Node N is in zone N % zone_count, by default its own. So is etcd member N."""

    def __init__(self, directory, history, node_count, settings, zone_count=None):
        self.zones = [node % (zone_count or node_count) for node in range(node_count)]
        self.node_hosts = [f"node-{index}" for index in range(node_count)]
        self.etcd_hosts = [f"etcd-{index}" for index in range(3)]
        mount_tmpfs(RUNTIME_DIRECTORY)
        self.network = Network(self.node_hosts + self.etcd_hosts)
        self.directory = directory
        # The last node is added to an existing site, as in the runbook.
        for hosts in [self.node_hosts[:-1], self.node_hosts]:
            run_trafmat(
                "init", "--output-dir", directory / "site", "--feeds", FEED_COUNT,
                "--hosts", ",".join(self.network.addresses[host] for host in hosts),
                "--etcd-hosts", ",".join(self.network.addresses[host] for host in self.etcd_hosts),
                "--data-dir", DATA_DIRECTORY,
                *[f"--zones={','.join(f'zone-{zone}' for zone in self.zones[:len(hosts)])}"]
                * bool(zone_count),
                *(f"--set={name}={value}" for name, value in (SETTINGS | settings).items()))
        library = build_shim(RUNTIME_DIRECTORY)
        self.machines = [
            Machine(DATA_DIRECTORY / host, RUNTIME_DIRECTORY / "shim" / host, library)
            for host in self.node_hosts]
        for machine in self.machines:
            mount_tmpfs(machine.disk)
        self.nodes = [
            Server(host, [BINARY, "node", "--config", "node.toml"], directory, history,
                   machine.environment)
            for host, machine in zip(self.node_hosts, self.machines)]
        self.etcd_members = [
            Server(host, None, directory, history, {"GOMAXPROCS": 2}) for host in self.etcd_hosts]
        self.format_etcd()

    def format_etcd(self):
        """Prepares the empty members as the runbook does."""
        self.etcd_token = secrets.token_hex(8)
        for member in self.etcd_members:
            member.command = [*WITH_ETCD_ENVIRONMENT, BINARY, "etcd"]
            subprocess.run([*member.launcher, *member.command, "--format", self.etcd_token],
                           stdout=subprocess.DEVNULL, check=True)

    def start_unchecked_etcd(self):
        """Starts etcd itself, with its former token. It accepts empty and restored directories."""
        for member in self.etcd_members:
            member.command = [*WITH_ETCD_ENVIRONMENT, "env",
                              f"ETCD_INITIAL_CLUSTER_TOKEN={self.etcd_token}", "etcd"]
            member.start_process()

    def list_zone_members(self, node):
        """Returns the nodes and the etcd members of that node's zone."""
        zone = self.zones[node]
        return ([other for other, other_zone in enumerate(self.zones) if other_zone == zone],
                self.etcd_members[zone:zone + 1])

    def start_servers(self):
        """Starts every server that is not running."""
        for server in self.etcd_members + self.nodes:
            server.start_process()

    def kill_servers(self):
        for server in self.nodes + self.etcd_members:
            server.kill_process()

    def list_files(self):
        """Returns every file that a server has written."""
        paths = [*DATA_DIRECTORY.rglob("*"), *BACKUP_DIRECTORY.rglob("*"),
                 *self.directory.glob("*.log")]
        return [path for path in paths if path.is_file()]

    def erase_etcd(self):
        for member in self.etcd_members:
            member.kill_process()
            shutil.rmtree(DATA_DIRECTORY / member.host)

    def save_etcd_backup(self):
        shutil.rmtree(ETCD_BACKUP_DIRECTORY, ignore_errors=True)
        with contextlib.ExitStack() as stack:
            for member in self.etcd_members:
                stack.enter_context(member.pause_process())
            for host in self.etcd_hosts:
                shutil.copytree(DATA_DIRECTORY / host, ETCD_BACKUP_DIRECTORY / host)

    def restore_etcd_backup(self):
        for host in self.etcd_hosts:
            shutil.move(ETCD_BACKUP_DIRECTORY / host, DATA_DIRECTORY / host)

    def get_config_path(self, node):
        return self.directory / "site" / self.node_hosts[node] / "node.toml"

    def replace_disk(self, node):
        """Restarts the node with an empty disk."""
        self.kill_node(node)
        self.machines[node].erase_disk()
        self.nodes[node].start_process()

    def erase_parts(self, nodes):
        """Restarts the nodes together without their part files. Returns the number of files."""
        for node in nodes:
            self.kill_node(node)
        file_count = sum(self.machines[node].erase_parts() for node in nodes)
        for node in nodes:
            self.nodes[node].start_process()
        return file_count

    def kill_node(self, node):
        """Returns the undo records of the node's unsynchronized writes, which stay on its disk."""
        self.nodes[node].kill_process()
        return self.machines[node].take_undo_records()

    def cut_power(self, nodes, random):
        """Stops the nodes together. Returns the number of unsynchronized operations."""
        for node in nodes:
            self.nodes[node].send_signal(signal.SIGSTOP)
        operation_count = 0
        for node in nodes:
            undo_records = self.kill_node(node)
            self.machines[node].revert_writes(undo_records, random)
            operation_count += len(undo_records)
        return operation_count

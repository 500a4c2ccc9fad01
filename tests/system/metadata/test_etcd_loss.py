"""An emptied, restored or rebuilt etcd is never believed over the disks."""

import json
import os
import re
import secrets
import shutil
import signal
import subprocess

import pytest
from harness.processes import BASE_PORT, BINARY, run_trafmat, wait_until
from harness.reference import check_answer, make_headers
from system.security.test_secure_deployment import Deployment

HEADERS = make_headers(0, 280_000)
FIRST_COUNT = 140_000


class Site(Deployment):
    """A deployment whose processes are named like their data directories."""

    def __init__(self, directory):
        super().__init__(directory)
        self.data = directory / "data"
        self.running = {}

    def create_cluster(self, node_count=3, etcd_count=1):
        self.etcd_option = ["--etcd-hosts", ",".join(["127.0.0.1"] * etcd_count)]
        self.write_files(node_count, *self.etcd_option, "--set", "memory_limit=256MiB")
        self.start_processes(*(f"etcd-{index}" for index in range(etcd_count)))
        self.start_nodes(range(node_count))
        self.send_headers(end=FIRST_COUNT)
        self.wait_until_healthy()

    def start_processes(self, *names):
        for name in names:
            kind, index = name.split("-")
            (self.start_etcd if kind == "etcd" else self.start_node)(index)
            self.running[name] = self.processes[-1]

    def start_nodes(self, nodes):
        self.start_processes(*(f"node-{node}" for node in nodes))

    def stop_processes(self, *names):
        """Stops all processes if `names` is empty."""
        processes = [self.running.pop(name) for name in names or list(self.running)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def erase_data(self, *names):
        for name in names:
            shutil.rmtree(self.data / name)

    def replace_etcd(self):
        self.stop_processes("etcd-0")
        self.erase_data("etcd-0")
        self.prepare_etcd(0, "--format", secrets.token_hex(8))
        self.start_processes("etcd-0")

    def get_config(self, node):
        return self.site / f"node-{node}" / "node.toml"

    def write_inventories(self, nodes):
        paths = [self.directory / f"node-{node}.inventory" for node in nodes]
        for node, path in zip(nodes, paths):
            run_trafmat("recover", "--config", self.get_config(node), "--write-inventory", path)
        return paths

    def recover_etcd(self, inventories, check=True):
        return run_trafmat(
            "recover", "--config", self.get_config(0), "--inventory", *inventories, check=check)

    def recover_backup(self, inventories):
        """The credentials have not changed since the backup."""
        run_trafmat("recover", "--config", self.get_config(0), "--inventory", *inventories,
                    "--restore", "--credentials", self.data / "node-0" / "credentials.json")

    def run_etcdctl(self, *arguments, **options):
        variables = {"ETCDCTL_ENDPOINTS": f"https://127.0.0.1:{BASE_PORT}",
                     "ETCDCTL_CACERT": "ca.pem", "ETCDCTL_CERT": "node.pem",
                     "ETCDCTL_KEY": "node-key.pem"}
        return subprocess.run(["etcdctl", *map(str, arguments)], cwd=self.site / "etcd-0",
                              env=os.environ | variables, text=True, capture_output=True, **options)

    def check_refusal(self, node, expected_text):
        """Starts `node`, which must exit without serving."""
        log_path = self.directory / f"node-{node}.log"
        log_path.write_text("")
        self.start_nodes([node])
        process = self.running.pop(f"node-{node}")
        wait_until(lambda: process.poll() is not None or "joined cluster" in log_path.read_text())
        assert process.poll() == 1 and expected_text in log_path.read_text()

    def get_status(self):
        return self.connect_as("operator").get_status()

    def wait_until_healthy(self):
        wait_until(lambda: self.get_status()["healthy"])

    def send_headers(self, **options):
        self.connect_as("feed-0").send_headers(0, HEADERS, **options)

    def check_feed(self, header_count):
        self.wait_until_healthy()
        assert self.get_status()["feeds"][0]["next_sequence"] == header_count
        answer = self.connect_as("ana").query(level=17, index=header_count // 2**17 - 1, feeds=0)
        check_answer(answer, (self.site / "authority" / "key").read_bytes(), {0: HEADERS})


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    yield site
    site.remove()


def test_running_nodes_write_no_log_to_an_emptied_etcd(site):
    site.create_cluster()
    site.replace_etcd()
    site.stop_processes("node-2")

    keys = wait_until(lambda: site.run_etcdctl("get", "/", "--prefix", "--keys-only").stdout)
    assert keys.split() == ["/trafmat/cluster/lost"]
    wait_until(lambda: "etcd has lost its data" in str(site.get_status()["nodes"][0]["problem"]))
    site.send_headers(begin=FIRST_COUNT)

    site.stop_processes("node-0", "node-1")
    site.recover_etcd(site.write_inventories(range(3)))
    site.start_nodes(range(3))
    site.check_feed(len(HEADERS))


def test_node_that_lost_its_disk_and_etcd_creates_no_second_cluster(site):
    site.create_cluster(node_count=1)
    site.write_files(3, *site.etcd_option)
    site.start_nodes([1, 2])
    wait_until(lambda: len((status := site.get_status())["nodes"]) == 3 and status["healthy"])
    site.stop_processes("node-0")
    site.erase_data("node-0")
    site.replace_etcd()

    site.check_refusal(0, "has joined a cluster before")
    (site.site / "node-0" / "node.toml.cluster-id").unlink()  # The host is installed again.
    wait_until(lambda: site.run_etcdctl("get", "/trafmat/cluster/lost").stdout)
    site.check_refusal(0, "another node has the data of cluster_id=")

    site.stop_processes("node-1", "node-2")
    site.recover_etcd(site.write_inventories(range(3)))
    site.start_nodes(range(3))
    site.check_feed(FIRST_COUNT)


def test_outdated_inventories_are_refused_by_recover_or_else_by_the_nodes(site, tmp_path):
    site.create_cluster()
    site.stop_processes("node-0", "node-1", "node-2")
    outdated = site.write_inventories(range(3))
    site.start_nodes(range(3))
    site.send_headers(begin=FIRST_COUNT)
    site.wait_until_healthy()
    site.run_as("operator", "admin", "add-feed", 2)  # Makes the nodes save their state.
    site.stop_processes("node-0", "node-1", "node-2")
    site.replace_etcd()

    result = site.recover_etcd(outdated, check=False)
    assert result.returncode == 1 and "nodes 0, 1, 2 have run since" in result.stderr

    (site.data / "node-0").rename(tmp_path / "detached")
    site.recover_etcd(outdated)
    (tmp_path / "detached").rename(site.data / "node-0")
    for node in range(3):
        site.check_refusal(node, "ahead of etcd")

    site.replace_etcd()
    site.recover_etcd(site.write_inventories(range(3)))
    site.start_nodes(range(3))
    site.check_feed(len(HEADERS))


@pytest.mark.parametrize("change, expected_retirements", [
    (["retire-feed", 1], [False, True]), (["add-feed", 2], [False] * 3)])
def test_snapshot_before_a_feed_change_is_refused(site, tmp_path, change, expected_retirements):
    site.etcd_command = ["etcd"]  # `trafmat etcd` would refuse the restored snapshot.
    site.create_cluster()
    assert site.run_etcdctl("snapshot", "save", tmp_path / "snapshot").returncode == 0
    site.run_as("operator", "admin", *change)
    site.wait_until_healthy()
    site.stop_processes()
    site.erase_data("etcd-0")
    peer_url = f"https://127.0.0.1:{BASE_PORT + 1}"
    assert site.run_etcdctl(
        "snapshot", "restore", tmp_path / "snapshot", "--data-dir", site.data / "etcd-0",
        "--name", "etcd-0", "--initial-cluster", f"etcd-0={peer_url}",
        "--initial-advertise-peer-urls", peer_url).returncode == 0
    site.start_processes("etcd-0")

    for node in range(3):
        site.check_refusal(node, "ahead of etcd")

    site.replace_etcd()
    site.recover_etcd(site.write_inventories(range(3)))
    site.start_nodes(range(3))
    site.check_feed(FIRST_COUNT)
    assert [feed["retired"] for feed in site.get_status()["feeds"]] == expected_retirements


def test_process_that_missed_a_recovery_exits_and_rejoins_after_a_restart(site):
    site.create_cluster()
    survivor = site.running["node-2"]
    survivor.send_signal(signal.SIGSTOP)
    site.stop_processes("node-0", "node-1")
    site.replace_etcd()
    site.recover_etcd(site.write_inventories([0, 1]))

    survivor.send_signal(signal.SIGCONT)

    assert wait_until(survivor.poll) == 1
    assert "etcd was restored or rebuilt" in (site.directory / "node-2.log").read_text()
    site.start_nodes(range(3))
    site.check_feed(FIRST_COUNT)


def test_node_that_was_added_after_a_backup_is_refused_after_the_restore(site, tmp_path):
    site.etcd_command = ["etcd"]  # As after a rollback of all disks, which nothing detects.
    site.create_cluster()
    site.stop_processes()
    subprocess.run(["cp", "-a", site.data, tmp_path / "backup"], check=True)
    site.write_files(4, *site.etcd_option)
    site.start_processes("etcd-0")
    site.start_nodes(range(4))
    wait_until(lambda: len(site.get_status()["nodes"]) == 4)
    site.run_as("operator", "admin", "drain-node", 0)
    wait_until(lambda: site.get_status()["nodes"][0]["state"] == "drained")
    site.stop_processes()
    for path in (tmp_path / "backup").iterdir():
        site.erase_data(path.name)
        path.rename(site.data / path.name)
    site.start_processes("etcd-0")
    site.start_nodes(range(3))
    site.send_headers(begin=FIRST_COUNT)

    site.check_refusal(3, "erase this node's data_directory")

    site.check_feed(len(HEADERS))
    site.stop_processes()
    result = site.recover_etcd(site.write_inventories(range(4)), check=False)
    assert "continue different histories" in result.stderr


def test_etcd_member_that_missed_a_recovery_cannot_return_with_its_data(site):
    site.etcd_command = ["etcd"]  # `trafmat etcd` would require a new cluster token.
    site.create_cluster(etcd_count=3)
    site.stop_processes()
    site.erase_data("etcd-0", "etcd-1")
    site.start_processes("etcd-0", "etcd-1")

    assert "etcd-2 has not started" in site.recover_etcd(site.write_inventories([0, 1])).stderr

    site.start_processes("etcd-2")
    wait_until(lambda: site.running["etcd-2"].poll() is not None)
    site.start_nodes(range(3))
    site.check_feed(FIRST_COUNT)

    site.erase_data("etcd-2")
    wait_until(lambda: site.run_etcdctl(
        "member", "add", "etcd-2", "--peer-urls",
        f"https://127.0.0.1:{BASE_PORT + 5}").returncode == 0)
    site.prepare_etcd(2, "--join")
    site.etcd_command = [BINARY, "etcd"]
    site.start_processes("etcd-2")
    wait_until(lambda: not site.get_status()["warnings"])


def test_quorum_of_an_emptied_and_a_lagging_etcd_member_is_not_believed(site):
    site.etcd_command = ["etcd"]  # `trafmat etcd` would refuse the emptied member.
    site.create_cluster(etcd_count=3)
    site.stop_processes("etcd-1")
    site.run_as("operator", "admin", "retire-feed", 1)
    site.stop_processes("etcd-0", "etcd-2")
    site.erase_data("etcd-0")
    site.start_processes("etcd-0")
    wait_until((site.data / "etcd-0" / "member" / "wal").exists)

    site.start_processes("etcd-1")

    for node in range(3):
        assert wait_until(site.running[f"node-{node}"].poll) == 1
        site.check_refusal(node, "ahead of etcd")


def test_copy_of_a_running_node_on_another_host_is_refused(site):
    site.create_cluster(node_count=1)
    shutil.copytree(site.site / "node-0", site.site / "node-9")
    path = site.get_config(9)
    path.write_text("\n".join(
        [f"data_directory = {json.dumps(str(site.data / 'copy'))}", "listen_host = '127.0.0.2'"]
        + [line for line in path.read_text().splitlines()
           if not line.startswith(("data_directory", "listen_host"))]))

    site.check_refusal(9, "node_id=0 is in use by the process at")


def test_paused_process_exits_once_its_node_has_moved_to_another_address(site):
    site.create_cluster()
    original = site.running["node-2"]
    original.send_signal(signal.SIGSTOP)
    wait_until(lambda: site.get_status()["nodes"][2]["state"] == "down")
    shutil.copytree(site.site / "node-2", site.site / "node-9")
    path = site.get_config(9)
    text = re.sub(r"(?m)^data_directory.*", f"data_directory = '{site.data / 'moved'}'",
                  path.read_text())
    path.write_text(re.sub(r"(?m)^((?:rpc|http)_address.*:)(\d+)",
                           lambda match: f"{match[1]}{int(match[2]) + 7}", text))
    site.start_nodes([9])
    wait_until(lambda: "joined cluster" in (site.directory / "node-9.log").read_text())

    original.send_signal(signal.SIGCONT)

    wait_until(lambda: original.poll() is not None)
    assert "node_id=2 has moved" in (site.directory / "node-2.log").read_text()

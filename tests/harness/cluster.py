import json
import os
import re
import signal

from harness.api import Api
from harness.processes import TIMEOUT_SECONDS, start_trafmat, wait_until


class Cluster:
    """A cluster run by `trafmat up`."""

    def __init__(self, directory):
        self.directory = directory
        self.cluster_file = directory / "cluster.json"
        self.supervisor = None
        self.restarted_nodes = {}

    def start(self, *options):
        log_path = self.directory.with_suffix(".log")
        self.supervisor = start_trafmat(
            "up", "--data-dir", self.directory, "--base-port", 0, *options, log_path=log_path)
        wait_until(lambda: self.cluster_file.exists() or self.supervisor.poll() is not None)
        assert self.supervisor.poll() is None, log_path.read_text()
        description = json.loads(self.cluster_file.read_text())
        self.nodes = description["nodes"]
        self.key = (self.directory / description["key_file"]).read_bytes()
        self.api = Api([node["http_address"] for node in self.nodes])

    def stop(self):
        for node_id in list(self.restarted_nodes):
            self.kill_node(node_id)
        self.supervisor.terminate()
        return self.supervisor.wait(TIMEOUT_SECONDS)

    def kill_node(self, node_id):
        if process := self.restarted_nodes.pop(node_id, None):
            process.kill()
            process.wait()
            return
        pid = self.nodes[node_id]["pid"]
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not os.path.exists(f"/proc/{pid}"))

    def restart_node(self, node_id):
        self.restarted_nodes[node_id] = start_trafmat(
            "node", "--config", self.nodes[node_id]["config_path"],
            log_path=self.directory / "logs" / f"node-{node_id}.log")

    def read_token(self, name):
        return (self.directory / "tokens" / f"{name}.token").read_text().strip()

    def check_logs(self):
        """Fails if a node aborted, which the clients' retries would otherwise hide."""
        for path in sorted(self.directory.glob("logs/node-*.log")):
            text = path.read_text()
            print(f"--- {path.name}\n{text[-6000:]}")
            assert not re.search("check failed|terminate called", text)

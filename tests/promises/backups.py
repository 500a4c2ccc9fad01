"""Backs up the cluster during the faults, and finally restores and continues one backup."""

import contextlib
import itertools
import json
import subprocess
from urllib.parse import urlencode

from harness.processes import BINARY, run_trafmat
from promises.client import OPERATOR_CREDENTIAL
from promises.connection import Connection
from promises.local_cluster import BACKUP_DIRECTORY, DATA_DIRECTORY
from promises.operators import CredentialOperator
from promises.traffic import CONFLICT_STREAM
from promises.workload import list_covering_windows

MEAN_INTERVAL_SECONDS = 20
# Enough to seal windows, and to be stored as parts.
RESTORED_BATCH_SIZE = 1 << 20


def list_manifests():
    return sorted(BACKUP_DIRECTORY.glob("manifest-*.json"))


class BackupOperator:
    def __init__(self, workload):
        self.workload = workload
        self.context = workload.context
        self.random = self.context.make_random("backup operator")
        self.manifests = []

    def write_backup(self, prunes=False):
        """Returns whether it succeeded."""
        site, begin = self.context.site, self.context.history.get_time()
        result = subprocess.run(
            [BINARY, "backup", "--cluster", site.directory / "client" / "cluster.json",
             "--token-file", site.get_token_path(OPERATOR_CREDENTIAL), "--threads=2",
             "--output-dir", BACKUP_DIRECTORY, *["--prune"] * prunes],
            capture_output=True, text=True, check=False)
        manifest = list_manifests()[-1] if result.returncode == 0 else None
        self.context.history.record_event(
            "backup", begin=begin, exit_code=result.returncode, stderr=result.stderr[-500:],
            manifest=manifest and manifest.name, prunes=prunes)
        if manifest:
            self.manifests = [manifest] if prunes else [*self.manifests, manifest]
        return bool(manifest)

    def run_backups(self):
        prune_flags = itertools.cycle([False, True, False])
        while not self.context.stopping.wait(self.random.uniform(0, 2 * MEAN_INTERVAL_SECONDS)):
            self.write_backup(prunes=next(prune_flags))

    def restore_cluster(self, cluster, manifest):
        """The runbook's procedure, after the loss of all disks."""
        cluster.kill_servers()
        credentials = cluster.directory / "saved-credentials.json"
        credentials.write_bytes(max(
            (path.read_bytes() for path in DATA_DIRECTORY.glob("node-*/credentials.json")),
            key=lambda text: int(json.loads(text)["revision"])))
        cluster.erase_etcd()
        for machine in cluster.machines:
            machine.erase_disk()
        cluster.format_etcd()
        for member in cluster.etcd_members:
            member.start_process()
        paths = list(map(cluster.get_config_path, range(len(cluster.nodes))))
        self.run_until_success("restore", "--from", manifest, "--nodes",
                               f"0-{len(paths) - 1}", "--config", *paths)
        self.run_until_success(
            "recover", "--restore", "--credentials", credentials, "--config", *paths)
        cluster.start_servers()

    def run_until_success(self, *arguments):
        def has_succeeded():
            result = run_trafmat(*arguments, check=False)
            self.context.history.record_event(
                "command", name=arguments[0], exit_code=result.returncode,
                output=(result.stdout + result.stderr)[-1000:])
            return result.returncode == 0

        self.workload.wait_until(f"the success of `trafmat {arguments[0]}`", has_succeeded)

    def fetch_until_answered(self, event_type, target, **fields):
        """Returns the body. The event types are distinct, because the feeds have moved back."""
        def fetch_response():
            with self.workload.connect_to() as connection:
                response = connection.get_response(target)
            self.context.history.record_event(event_type, **fields, **response.get_event_fields())
            return None if response.is_retryable() else response

        return json.loads(self.workload.wait_until(f"an answer to {target}", fetch_response).body)

    def continue_feed(self, feed, first):
        """Sends other headers than the original cluster had at those sequence numbers."""
        site, traffic = self.context.site, self.context.traffic
        input_format = traffic.get_input_format(feed)
        body = traffic.streams[CONFLICT_STREAM].read_input(input_format, first, RESTORED_BATCH_SIZE)

        def send_batch():
            with contextlib.closing(Connection(
                    site, self.random.choice(site.nodes), site.read_token(f"feed-{feed}"))) as node:
                response = node.get_response(
                    f"/v1/feeds/{feed}/batches?format={input_format}&first_sequence={first}",
                    "POST", body)
            self.context.history.record_event(
                "restored_batch", feed=feed, first=first, count=RESTORED_BATCH_SIZE,
                stream=CONFLICT_STREAM, **response.get_event_fields())
            return not response.is_retryable()

        self.workload.wait_until(f"an answer to a batch of {feed=}", send_batch)

    def read_restored_state(self):
        def fetch_healthy_status():
            with self.workload.connect_to() as connection:
                response = connection.get_response("/v1/status")
            status = json.loads(response.body) if response.status == 200 else {"healthy": False}
            return status["healthy"] and all(
                "next_sequence" in feed for feed in status["feeds"]) and status

        feeds = self.workload.wait_until("a healthy cluster", fetch_healthy_status)["feeds"]
        self.context.history.record_event("restored_status", feeds=feeds)
        for sender in self.workload.senders:
            self.continue_feed(sender.feed, feeds[sender.feed]["next_sequence"])
        for feed in self.workload.wait_until("a healthy cluster", fetch_healthy_status)["feeds"]:
            for level, index in list_covering_windows(feed["valid_packets"]):
                parameters = {"level": level, "feeds": str(feed["feed"]), "index": str(index)}
                self.fetch_until_answered(
                    "restored_query", f"/v1/query?{urlencode(parameters)}", endpoint="query",
                    parameters=parameters)
        operator = CredentialOperator(self.context, "auditor")
        self.context.start_client(operator.read_audit_log, "restored_audit")
        self.workload.stop_clients()

    def check_restore(self, cluster):
        """Prefers a recent backup from the time of the faults. The clients must have stopped."""
        candidates = self.manifests[-3:]
        cluster.start_servers()
        self.workload.wait_until("the success of `trafmat backup`", self.write_backup)
        self.run_until_success("restore", "--from", BACKUP_DIRECTORY, "--verify")
        manifest = self.random.choice(candidates or self.manifests)
        self.context.history.record_event("restore", manifest=manifest.name)
        self.restore_cluster(cluster, manifest)
        self.read_restored_state()
        self.workload.wait_until("a backup of the restored cluster",
                                 lambda: self.write_backup(prunes=True))
        self.run_until_success("restore", "--from", BACKUP_DIRECTORY, "--verify")

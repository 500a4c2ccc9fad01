"""A stale response of etcd, as a paused member can send (etcd issue 20418), ends no node."""

import base64
import http.client
import json
import re
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness.processes import BASE_PORT, wait_until
from system.metadata.test_etcd_loss import FIRST_COUNT, site  # noqa: F401

RECORD_KEY = b"/trafmat/cluster/record"
VERSION_KEY = b"/trafmat/cluster/version"
BRANCH_PREFIX = b"/trafmat/history/branches/"
TABLE_POLL_PREFIX = b"/trafmat/table_revisions/"


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status, response = self.server.create_response(self.path, request)
        body = json.dumps(response).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class StaleReadProxy(ThreadingHTTPServer):
    """Applies `fault` to the responses to read-only transactions until it returns True.

    `range_fault` does the same for plain range requests.
    """

    def __init__(self, certificate_directory):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.tls = ssl.create_default_context(cafile=certificate_directory / "ca.pem")
        self.tls.load_cert_chain(
            certificate_directory / "node.pem", certificate_directory / "node-key.pem")
        self.lock = threading.Lock()
        self.fault = None
        self.range_fault = None
        self.poll_count = 0
        self.read_keys = set()
        self.confirmation_statuses = []

    def call_etcd(self, path, request):
        connection = http.client.HTTPSConnection("127.0.0.1", BASE_PORT, context=self.tls)
        try:
            connection.request("POST", path, json.dumps(request))
            response = connection.getresponse()
            return response.status, json.load(response)
        finally:
            connection.close()

    def create_response(self, path, request):
        status, response = self.call_etcd(path, request)
        operations = request.get("success", [{}])
        if "request_range" in operations[0]:
            key = base64.b64decode(operations[0]["request_range"]["key"])
            with self.lock:
                self.read_keys.add(key)
                self.poll_count += key == VERSION_KEY
                if not all("request_range" in operation for operation in operations):
                    if not key.startswith(TABLE_POLL_PREFIX):  # These always use the raft log.
                        self.confirmation_statuses.append(status)
                elif self.fault and response.get("succeeded") and self.fault(
                        key, request, response):
                    self.fault = None
        elif path == "/v3/kv/range":
            with self.lock:
                if self.range_fault and self.range_fault(
                        base64.b64decode(request["key"]), request, response):
                    self.range_fault = None
        return status, response

    def read_at_revision(self, operation, revision):
        request = operation["request_range"] | {"revision": revision}
        return {"response_range": self.call_etcd("/v3/kv/range", request)[1]}


@pytest.fixture(name="proxy")
def start_proxy(site):  # noqa: F811
    site.create_cluster(node_count=1)
    site.stop_processes("node-0")
    with StaleReadProxy(site.site / "etcd-0") as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        config = site.get_config(0)
        config.write_text(f"etcd_endpoints = ['127.0.0.1:{proxy.server_port}']\n"
                          + re.sub(r"(?m)^etcd_.*\n", "", config.read_text()))
        site.start_nodes([0])
        site.wait_until_healthy()
        proxy.confirmation_statuses.clear()  # Of the reads of the start.
        yield proxy
        proxy.shutdown()


def check_node_survives(cluster, proxy, fault):
    node = cluster.running["node-0"]
    assert proxy.confirmation_statuses == []
    proxy.fault = fault
    wait_until(lambda: proxy.fault is None)
    poll_count = proxy.poll_count
    wait_until(lambda: node.poll() is not None
               or 200 in proxy.confirmation_statuses and proxy.poll_count >= poll_count + 3)
    assert node.poll() is None


def create_guard_fault(proxy, read_key, is_empty=False):
    def fail_comparison(key, request, response):
        if key != read_key:
            return False
        revision = 1 if is_empty else request["compare"][-1]["mod_revision"]
        del response["succeeded"]
        response["responses"] = [
            proxy.read_at_revision(operation, revision) for operation in request["failure"]]
        return True

    return fail_comparison


@pytest.mark.parametrize("read_key, is_empty", [(VERSION_KEY, False), (VERSION_KEY, True)])
def test_node_survives_a_response_older_than_its_history(
        site, proxy, read_key, is_empty):  # noqa: F811
    check_node_survives(site, proxy, create_guard_fault(proxy, read_key, is_empty))
    site.check_feed(FIRST_COUNT)


def test_confirmation_succeeds_during_a_nospace_alarm(site, proxy):  # noqa: F811
    member_id = proxy.call_etcd("/v3/maintenance/status", {})[1]["header"]["member_id"]
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member_id}
    proxy.call_etcd("/v3/maintenance/alarm", alarm)
    assert "space exceeded" in site.run_etcdctl("put", "key", "value").stderr

    check_node_survives(site, proxy, create_guard_fault(proxy, VERSION_KEY))


def test_node_survives_a_response_older_than_its_placement(site, proxy):  # noqa: F811
    def return_first_placement(key, request, response):
        if key in (VERSION_KEY, RECORD_KEY):
            revision = response["responses"][0]["response_range"]["kvs"][0]["create_revision"]
            response["responses"][0] = proxy.read_at_revision(request["success"][0], revision)
        return key == RECORD_KEY

    check_node_survives(site, proxy, return_first_placement)
    site.check_feed(FIRST_COUNT)


def test_node_starts_despite_stale_reads(site, proxy):  # noqa: F811
    """Makes every unguarded read of a branch stale, unless it uses the raft log."""
    def return_revision_before_branch(key, request, page):
        if key.startswith(BRANCH_PREFIX):
            revision = int(page["kvs"][0]["create_revision"]) - 1
            page.clear()
            page.update(proxy.call_etcd("/v3/kv/range", request | {"revision": revision})[1])

    site.stop_processes("node-0")
    log_path = site.directory / "node-0.log"
    log_path.write_text("")
    proxy.read_keys.clear()
    proxy.range_fault = return_revision_before_branch
    proxy.fault = lambda key, request, response: return_revision_before_branch(
        key, request["success"][0]["request_range"], response["responses"][0]["response_range"])

    site.start_nodes([0])

    node = site.running["node-0"]
    wait_until(lambda: node.poll() is not None or "joined cluster" in log_path.read_text())
    assert node.poll() is None, log_path.read_text()
    assert any(key.startswith(BRANCH_PREFIX) for key in proxy.read_keys)
    site.check_feed(FIRST_COUNT)

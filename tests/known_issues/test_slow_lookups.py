"""A new etcd member whose host name lookups take 5 s, as while the primary name server is down."""

import json
import os
import shutil
import subprocess
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness.processes import BINARY, TIMEOUT_SECONDS
from known_issues.expected_failures import check_promise, expect_slow_failure

OWN_URL = "http://127.0.0.1:0"
SHIM_SOURCE = """
#include <dlfcn.h>
#include <unistd.h>

int getaddrinfo(const char* host, const char* service, const void* hints, void* result) {
  sleep(5);
  return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}
"""


@pytest.fixture(name="peer_url")
def start_mock_peer(tmp_path):
    """Serves a member list in which OWN_URL is added and not started."""
    handler = partial(SimpleHTTPRequestHandler, directory=tmp_path)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        url = f"http://localhost:{server.server_port}"
        (tmp_path / "members").write_text(json.dumps([
            {"id": 1, "name": "etcd-0", "peerURLs": [url], "clientURLs": [url]},
            {"id": 2, "peerURLs": [OWN_URL]}]))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield url
        server.shutdown()


@expect_slow_failure("a joining member queries its peers once, with kPeerTimeout=3 s")
def test_new_etcd_member_starts_despite_slow_lookups(tmp_path, peer_url):
    library = tmp_path / "slow_lookup.so"
    subprocess.run(["clang-19", "-D_GNU_SOURCE", "-shared", "-fPIC", "-o", library, "-xc", "-"],
                   input=SHIM_SOURCE, text=True, check=True)
    (tmp_path / "etcd").symlink_to(shutil.which("true"))
    variables = {"PATH": str(tmp_path), "LD_PRELOAD": str(library),
                 "ETCD_NAME": "etcd-1", "ETCD_DATA_DIR": str(tmp_path / "data"),
                 "ETCD_LISTEN_PEER_URLS": OWN_URL, "ETCD_INITIAL_ADVERTISE_PEER_URLS": OWN_URL,
                 "ETCD_INITIAL_CLUSTER": f"etcd-0={peer_url},etcd-1={OWN_URL}",
                 "ETCD_INITIAL_CLUSTER_STATE": "existing"}

    result = subprocess.run([BINARY, "etcd"], cwd=tmp_path, env=os.environ | variables,
                            text=True, capture_output=True, timeout=TIMEOUT_SECONDS)

    check_promise("resolve localhost: timed out" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr

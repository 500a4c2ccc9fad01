"""Queries of named nodes while each host name lookup takes 5 s."""

import re
import subprocess
import time

from harness.processes import BASE_PORT, run_trafmat, wait_until
from known_issues.expected_failures import check_promise, expect_slow_failure

NODE_COUNT = 5
# Resolves node-N.test to 127.0.0.1N, with a delay of 5 s while DELAY_MARKER_PATH exists.
SHIM_SOURCE = """
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char* host, const char* service, const void* hints, void* result) {
  char address[] = "127.0.0.1N";
  if (host && strstr(host, ".test")) {
    address[9] = host[5];
    host = address;
    if (access(DELAY_MARKER_PATH, F_OK) == 0) sleep(5);
  }
  return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}
"""


def wait_for_serving_nodes(site):
    """Reads the logs, because a status request would connect its node to all others."""
    paths = [site.directory / f"node-{node}.log" for node in range(NODE_COUNT)]
    wait_until(lambda: all("serves http_address" in path.read_text() for path in paths))
    wait_until(lambda: any("publishing from" in path.read_text() for path in paths))
    time.sleep(2)  # The first frontier commits.


@expect_slow_failure("the command's lookups leave no time to retry after its node's own lookup")
def test_first_queries_succeed_despite_slow_lookups(site, tmp_path, monkeypatch):
    library_path, marker_path = tmp_path / "slow_lookup.so", tmp_path / "delay_marker"
    subprocess.run(["clang-19", "-D_GNU_SOURCE", f'-DDELAY_MARKER_PATH="{marker_path}"', "-shared",
                    "-fPIC", "-o", library_path, "-xc", "-"],
                   input=SHIM_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    run_trafmat("init", "--output-dir", site.site, "--data-dir", site.data, "--feeds", 2,
                "--hosts", ",".join(f"node-{node}.test" for node in range(NODE_COUNT)),
                "--etcd-hosts", "127.0.0.1", "--listen-address", "127.0.0.1",
                "--base-port", BASE_PORT, "--set", "memory_limit=256MiB")
    for node in range(NODE_COUNT):
        path = site.get_config(node)
        path.write_text(re.sub(r"(listen.*127\.0\.0\.1)", rf"\g<1>{node}", path.read_text()))
    site.start_processes("etcd-0")
    site.start_nodes(range(NODE_COUNT))
    wait_for_serving_nodes(site)

    marker_path.touch()

    for _ in range(8):  # Each command selects a random node.
        result = site.run_as("operator", "query", "--level", 17, "--index", "open", check=False)
        check_promise("the publisher did not respond" not in result.stderr, result.stderr)
        assert result.returncode == 0, result.stderr

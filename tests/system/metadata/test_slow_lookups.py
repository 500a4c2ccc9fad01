"""Queries and etcd members while each host name lookup takes 5 s."""

import re
import socket
import socketserver
import subprocess
import threading
import time

import pytest
from harness.processes import BASE_PORT, BINARY, run_trafmat, wait_until
from system.metadata import test_etcd_startup as members
from system.metadata.test_etcd_loss import site  # noqa: F401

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


def wait_for_serving_nodes(site):  # noqa: F811
    """Reads the logs, because a status request would connect its node to all others."""
    paths = [site.directory / f"node-{node}.log" for node in range(NODE_COUNT)]
    wait_until(lambda: all("serves http_address" in path.read_text() for path in paths))
    wait_until(lambda: any("publishing from" in path.read_text() for path in paths))
    time.sleep(2)  # The first frontier commits.


def test_first_queries_succeed_despite_slow_lookups(site, tmp_path, monkeypatch):  # noqa: F811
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
        assert result.returncode == 0, result.stderr


class NameServerHandler(socketserver.BaseRequestHandler):
    """Resolves every name to 127.0.0.1, and to no record of another type."""

    def handle(self):
        query, connection = self.request
        question = query[12:query.index(0, 12) + 5]
        is_address_query = question[-4:-2] == b"\0\1"
        header = query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_address_query, 0, 0, 0, 0])
        record = bytes([0xC0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1])
        if not self.server.is_down:
            connection.sendto(header + question + record * is_address_query, self.client_address)


@pytest.fixture(name="primary_name_server")
def start_name_servers(site):  # noqa: F811
    """Gives the etcd members of `site`, in their own mount namespaces, two name servers."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("needs root")
    addresses = [socket.inet_ntoa(bytes([127, index, *BASE_PORT.to_bytes(2, "big")]))
                 for index in (53, 54)]
    path = site.directory / "resolv.conf"
    path.write_text("".join(f"nameserver {address}\n" for address in addresses))
    site.etcd_command = [
        "unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/resolv.conf && exec "$@"',
        path, BINARY, "etcd"]
    servers = [socketserver.UDPServer((address, 53), NameServerHandler) for address in addresses]
    for server in servers:
        server.is_down = False
        threading.Thread(target=server.serve_forever, daemon=True).start()
    yield servers[0]
    for server in servers:
        server.shutdown()
        server.server_close()


def test_new_etcd_member_joins_while_the_primary_name_server_is_down(
        site, primary_name_server):  # noqa: F811
    def run_etcdctl(*arguments):
        return members.run_member_etcdctl(site, 0, *arguments, text=True)

    site.write_files(3, "--etcd-hosts", ",".join(["etcd.test"] * 3))
    for index in range(3):
        site.prepare_etcd(index, "--format", "first")
    members.start_members(site, range(3))
    site.stop_processes("etcd-2")
    members.remove_member(site, 2)
    wait_until(lambda: (result := run_etcdctl(
        "member", "add", "etcd-2", "--peer-urls", f"https://etcd.test:{BASE_PORT + 5}"))
        .returncode == 0 or "already exists" in result.stderr)
    site.erase_data("etcd-2")
    site.prepare_etcd(2, "--join")

    primary_name_server.is_down = True

    members.start_members(site, [2])
    site.stop_processes()
    members.start_members(site, range(3))

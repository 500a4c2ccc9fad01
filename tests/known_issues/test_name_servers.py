"""etcd members whose first two name servers are down."""

import socket

from harness.processes import BASE_PORT, wait_until
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.metadata import test_etcd_startup as members
from system.metadata.test_slow_lookups import start_name_servers  # noqa: F401


@expect_slow_failure("two lookup timeouts of 1 s exceed etcd's dial timeout of 1.3 s")
def test_etcd_member_joins_while_two_of_three_name_servers_are_down(site, primary_name_server):
    site.write_files(3, "--etcd-hosts", ",".join(["etcd.test"] * 3))
    for index in range(3):
        site.prepare_etcd(index, "--format", "first")
    members.start_members(site, range(3))
    site.stop_processes("etcd-2")
    members.remove_member(site, 2)
    wait_until(lambda: (result := members.run_member_etcdctl(
        site, 0, "member", "add", "etcd-2", "--peer-urls", f"https://etcd.test:{BASE_PORT + 5}",
        text=True)).returncode == 0 or "already exists" in result.stderr)
    site.erase_data("etcd-2")
    site.prepare_etcd(2, "--join")
    address = socket.inet_ntoa(bytes([127, 55, *BASE_PORT.to_bytes(2, "big")]))
    path = site.directory / "resolv.conf"
    path.write_text(f"nameserver {address}\n{path.read_text()}")

    with socket.socket(type=socket.SOCK_DGRAM) as silent_server:
        silent_server.bind((address, 53))
        primary_name_server.is_down = True
        site.start_processes("etcd-2")
        wait_until(lambda: site.running["etcd-2"].poll() is not None
                   or members.run_member_etcdctl(site, 2, "put", "a", "b").returncode == 0)

    check_promise(site.running["etcd-2"].poll() is None,
                  (site.directory / "etcd-2.log").read_text()[-1000:])

"""A node whose link carries small packets only."""

import subprocess

import pytest
from harness.processes import wait_until
from harness.reference import make_headers
from system.failover.test_slow_link import network_namespace, run_command  # noqa: F401


def test_node_behind_an_mtu_black_hole_is_marked_down(
        network_namespace, start_cluster):  # noqa: F811
    if subprocess.run("nft add table ip fault".split()).returncode != 0:
        pytest.skip("needs a kernel with nftables")
    cluster = start_cluster(node_count=3)
    api = cluster.api
    publisher = api.get_status()["publisher"]["leader"]
    del api.addresses[publisher]
    port = cluster.nodes[publisher]["rpc_address"].rpartition(":")[2]
    run_command("nft add chain ip fault input { type filter hook input priority 0 ; }")
    run_command(f"nft add rule ip fault input tcp sport {port} meta length > 1400 drop")

    wait_until(lambda: api.get_status()["nodes"][publisher]["state"] == "down")
    api.send_headers(0, make_headers(0, 2**17, invalid_share=0))
    assert api.query(level=17, index=0, feeds=0)["valid_packets"] == 2**17

    run_command("nft delete table ip fault")
    wait_until(lambda: api.get_status()["healthy"])

"""Frames that a driver drops before a packet socket can receive them."""

import socket
import subprocess
from pathlib import Path

import pytest
from harness.collection import open_collector
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import stop_collector, wait_for_feed_counts
from system.failover.test_slow_link import network_namespace, run_command  # noqa: F401

ADDRESSES = b"\xff" * 6 + b"\x02" * 6
# A bridge can drop a header whose checksum is wrong.
IP_FRAME = ADDRESSES + bytes.fromhex("0800 45000014 00000000 40fd65eb 0a000001 0a000002")
ARP_FRAME = ADDRESSES + b"\x08\x06" + bytes(46)
OVERSIZED_FRAME = IP_FRAME + bytes(1400)
DROP_COUNT = 10


@pytest.fixture
def sender(network_namespace):  # noqa: F811
    """Yields a socket whose frames arrive at `receiver`. Its driver drops OVERSIZED_FRAME."""
    for path in Path("/proc/sys/net/ipv6/conf").glob("default/disable_ipv6"):
        path.write_text("1")  # The kernel would send router solicitations at random times.
    if subprocess.run("ip link add sender type veth peer name receiver".split()).returncode != 0:
        pytest.skip("needs veth")
    run_command("ip link set receiver up mtu 1000")
    run_command("ip link set sender up")
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as packet_socket:
        packet_socket.bind(("sender", 0))
        yield packet_socket


def check_stated_drops(cluster, sender, interface_name, leading_frames):
    """`leading_frames` precede each dropped frame."""
    with open_collector(cluster, "--format=json", interface_name) as collector:
        for _ in range(DROP_COUNT):
            for frame in leading_frames:
                sender.send(frame)
            with pytest.raises(OSError, match="No buffer space"):
                sender.send(OVERSIZED_FRAME)
        sender.send(IP_FRAME)
        wait_for_feed_counts(cluster, DROP_COUNT * leading_frames.count(IP_FRAME) + 1)
        counts = stop_collector(cluster, collector)
    check_promise(counts["lost_packets"] == DROP_COUNT or counts["unknown_losses"], counts)


# A drop from the backlog of any interface of the host adds an unknown loss, so no test is strict.
@expect_failure("a member's rx_dropped also counts frames of unknown protocols", strict=False)
def test_drops_of_the_device_below_a_bridge_are_stated(sender, start_cluster):
    command = "ip link add bridge0 up type bridge mcast_snooping 0"
    if subprocess.run(command.split()).returncode != 0:
        pytest.skip("needs bridges")
    run_command("ip link set receiver master bridge0")
    wait_until(lambda: b"state forwarding" in subprocess.check_output(
        "ip -details link show receiver".split()))

    check_stated_drops(start_cluster(node_count=1), sender, "bridge0", [IP_FRAME])


@expect_failure("each frame without IP can explain one count of rx_dropped", strict=False)
def test_drops_among_frames_without_ip_are_stated(sender, start_cluster):
    check_stated_drops(start_cluster(node_count=1), sender, "receiver", [ARP_FRAME])


@expect_failure("no counter of the device has the drops of a generic XDP program", strict=False)
def test_drops_of_an_xdp_program_are_stated(sender, start_cluster, tmp_path):
    # The fields of xdp_md begin with data and data_end. 1 is XDP_DROP, and 2 is XDP_PASS.
    source = ('__attribute__((section("xdp"))) int drop_long_frames(unsigned* context) {'
              " return (char*)(long)context[0] + 100 > (char*)(long)context[1] ? 2 : 1; }")
    path = tmp_path / "program.o"
    subprocess.run(["clang-19", "-O2", "--target=bpf", "-xc", "-c", "-o", path, "-"],
                   input=source.encode(), check=True)
    command = ["ip", "link", "set", "receiver", "xdpgeneric", "object", path, "section", "xdp"]
    if subprocess.run(command).returncode != 0:
        pytest.skip("needs XDP")
    cluster = start_cluster(node_count=1)

    with open_collector(cluster, "--format=json", "receiver") as collector:
        for frame in [IP_FRAME + bytes(500)] * DROP_COUNT + [IP_FRAME]:
            sender.send(frame)
        wait_for_feed_counts(cluster, 1)
        counts = stop_collector(cluster, collector)

    check_promise(counts["valid_packets"] + counts["lost_packets"] == DROP_COUNT + 1
                  or counts["unknown_losses"], counts)

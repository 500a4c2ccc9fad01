"""One network namespace per host, joined by a router that can drop packets.

Must run in private network and mount namespaces, so nothing reaches or outlives the machine's own.
"""

import contextlib
import subprocess

CLIENT_HOST = "client"
ROUTER = "router"


def select_namespace(host):
    """Returns the options with which `ip` and `tc` act on the host."""
    return [] if host == CLIENT_HOST else ["-netns", host]


def run_ip_commands(host, commands):
    subprocess.run(["ip", *select_namespace(host), "-batch", "-"],
                   input="\n".join(commands) + "\n", text=True, check=True)


class Network:
    """The calling process is CLIENT_HOST."""

    def __init__(self, hosts):
        self.addresses = {}
        self.rule_count = 0
        run_ip_commands(CLIENT_HOST, [f"netns add {host}" for host in [ROUTER, *hosts]])
        subprocess.run(["ip", "netns", "exec", ROUTER, "sh", "-c",
                        "echo 1 > /proc/sys/net/ipv4/ip_forward"], check=True)
        for index, host in enumerate([CLIENT_HOST, *hosts]):
            self.connect_host(host, f"198.18.{index}")

    def connect_host(self, host, subnet):
        self.addresses[host] = f"{subnet}.2"
        namespace = "" if host == CLIENT_HOST else f"netns {host}"
        run_ip_commands(
            CLIENT_HOST, [f"link add uplink {namespace} type veth peer {host} netns {ROUTER}"])
        run_ip_commands(ROUTER, [f"address add {subnet}.1/24 dev {host}", f"link set {host} up"])
        run_ip_commands(host, [
            "link set lo up", f"address add {subnet}.2/24 dev uplink", "link set uplink up",
            f"route add default via {subnet}.1"])

    @contextlib.contextmanager
    def drop_packets(self, host_pairs, port=None):
        """Drops packets of each (source, destination): all, or those to a TCP port."""
        self.rule_count += 1
        port_selector = f"ipproto 6 dport {port}" if port else ""
        rules = [
            f"priority {self.rule_count} from {self.addresses[source]} "
            f"to {self.addresses[destination]} {port_selector} blackhole"
            for source, destination in host_pairs]
        run_ip_commands(ROUTER, [f"rule add {rule}" for rule in rules])
        yield
        run_ip_commands(ROUTER, [f"rule delete {rule}" for rule in rules])

    @contextlib.contextmanager
    def limit_bandwidth(self, host, megabits_per_second):
        """Limits each direction of the host's link. Of overlapping calls, the first to end wins."""
        def replace_queues(*discipline):
            for namespace, device in [(ROUTER, host), (host, "uplink")]:
                subprocess.run(["tc", *select_namespace(namespace), "qdisc", "replace", "dev",
                                device, "root", *discipline], check=True)

        replace_queues(
            "tbf", "rate", f"{megabits_per_second}mbit", "burst", "64k", "latency", "200ms")
        yield
        replace_queues("pfifo", "limit", "10000")

    def partition_hosts(self, side, other_side):
        pairs = [(host, other) for host in side for other in other_side]
        return self.drop_packets(pairs + [pair[::-1] for pair in pairs])

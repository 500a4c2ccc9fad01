"""The faults of a local cluster.

Each is a generator that injects the fault, yields a dictionary of details for the history, and
removes the fault. Meanwhile one node need not answer: details["node"], or details["peer"] instead.
Nor need details["second_node"] and details["zone_nodes"].
"""

import contextlib
import functools
import itertools
import threading
import time
from dataclasses import dataclass, field
from random import Random
from typing import Callable

from harness.hostile_clients import LISTING, LONG_RANKING, REPEATED_FEEDS, HostileClients
from harness.processes import run_trafmat
from promises.analysts import Analyst
from promises.connection import Connection
from promises.local_cluster import RPC_PORT, LocalCluster
from promises.machine import NORMAL_SYNC_DELAY_US
from promises.network import CLIENT_HOST
from promises.operators import Operator
from promises.workload import Workload

REPLICA_COUNT = 3
# From this many nodes, a cluster tolerates the loss of any two.
LARGE_CLUSTER_NODE_COUNT = 7
OVERLOAD_FACTOR = 10
# More than the 64 evaluations that one analyst may have in a queue.
BURST_QUERY_COUNT = 500
LONG_PAUSE_SECONDS = 65
# Less than a node's disk reserve.
RESERVE_FREE_BYTES = 40 << 20
# At the default rate, a feed fills its preallocated segment in this time.
PREALLOCATION_SECONDS = 20
# All members of a healthy group have every record, and every audit record has its copies.
IDLE_SECONDS = 4
# A node has reported its damaged copies and parts to their leaders.
AUDIT_POLL_SECONDS = 5
DAMAGE_CANDIDATE_COUNT = 8


@dataclass(frozen=True)
class Fault:
    inject: Callable
    # What must continue while this is the only fault.
    keeps_ingest: bool
    keeps_queries: bool
    # The fault model allows one such fault until the cluster is healthy again.
    destroys_data: bool
    # An operator's procedure that assumes no other fault.
    is_exclusive: bool
    # Drawn only on request, so that earlier seeds keep their rounds.
    is_extended: bool


FAULTS = {}


def register_fault(name, keeps_service=True, keeps_queries=False, destroys_data=False,
                   is_exclusive=False, is_extended=False, **arguments):
    def register(generator):
        inject = functools.partial(contextlib.contextmanager(generator), **arguments)
        FAULTS[name] = Fault(
            inject, keeps_service, keeps_service or keeps_queries, destroys_data, is_exclusive,
            is_extended)
        return generator
    return register


@dataclass
class FaultContext:
    cluster: LocalCluster
    workload: Workload
    random: Random
    # Returned to service after all faults of the round, since that needs etcd.
    draining_nodes: list = field(default_factory=list)

    def run_admin_command(self, *arguments):
        site = self.workload.context.site
        return run_trafmat(
            "admin", "--cluster", site.directory / "client" / "cluster.json", "--timeout", "3s",
            "--token-file", site.get_token_path("operator"), *arguments, check=False).returncode

    def repeat_admin_command(self, *arguments):
        self.workload.wait_until(
            f"the success of {arguments}", lambda: self.run_admin_command(*arguments) == 0)

    def select_node(self, role=None):
        """Returns a node that had the role in the last status; by default, a random role."""
        status = self.workload.status
        feed = self.random.choice(status["feeds"])
        candidates = {
            "leader": [feed.get("leader")],
            "follower": [node for node in feed.get("replicas", []) if node != feed["leader"]],
            "tile_owner": [node["id"] for node in status["nodes"] if node.get("tiles")],
            "publisher": [status["publisher"].get("leader")],
        }
        nodes = candidates[role or self.random.choice(list(candidates))]
        return self.random.choice(
            [node for node in nodes if node is not None] or self.get_all_nodes())

    def get_all_nodes(self):
        return list(range(len(self.cluster.nodes)))

    def split_hosts(self, node):
        """Returns the node's host and the hosts of its peers."""
        hosts = self.cluster.node_hosts
        return hosts[node], hosts[:node] + hosts[node + 1:]


@register_fault("kill_leader", role="leader")
@register_fault("kill_follower", role="follower")
@register_fault("kill_tile_owner", role="tile_owner")
@register_fault("kill_publisher", role="publisher")
def kill_node(context, role):
    node = context.select_node(role)
    context.cluster.kill_node(node)
    yield {"node": node}
    context.cluster.nodes[node].start_process()


@register_fault("restart")
def restart_node(context):
    node = context.select_node()
    context.cluster.kill_node(node)
    context.cluster.nodes[node].start_process()
    yield {"node": node}


@register_fault("planned_restart", is_exclusive=True, is_extended=True)
def restart_node_with_sigterm(context):
    """The runbook's procedure."""
    workload, node = context.workload, context.select_node()
    server = context.cluster.nodes[node]
    workload.wait_until(
        f"safe_to_stop of node={node}", lambda: node in workload.list_nodes(safe_to_stop=True))
    server.terminate_process()
    workload.wait_until(f"the exit of node={node}", server.has_exited)
    yield {"node": node}
    server.start_process()


@register_fault("drain")
def drain_node(context):
    node = context.select_node()
    context.draining_nodes.append(node)
    yield {"node": node, "exit_code": context.run_admin_command("drain-node", node)}


@register_fault("interrupted_move")
def interrupt_move(context):
    """Kills or pauses the owner or a receiver of tiles just after a drain starts to move them."""
    with contextlib.ExitStack() as stack:
        details = stack.enter_context(FAULTS["drain"].inject(context))
        time.sleep(context.random.choice([0, 0, 0.05, 0.3, 2]))
        node = context.random.choice([details["node"], context.select_node("tile_owner")])
        server = context.cluster.nodes[node]
        if context.random.random() < 0.5:
            stack.enter_context(server.pause_process())
        else:
            context.cluster.kill_node(node)
            stack.callback(server.start_process)
        yield details | {"node": node, "drained_node": details["node"]}


@register_fault("replace_node", is_exclusive=True)
def replace_node(context):
    """Drains, stops and removes a node, then adds one with an empty disk."""
    workload, node = context.workload, context.select_node()
    is_removable = len(context.cluster.nodes) > REPLICA_COUNT
    if is_removable:
        context.repeat_admin_command("drain-node", node)
        workload.wait_until(
            f"the drain of node={node}", lambda: node in workload.list_nodes(state="drained"))
        context.cluster.kill_node(node)
        context.cluster.machines[node].erase_disk()
        context.repeat_admin_command("remove-node", node)
    yield {"node": node, "skipped": not is_removable}
    context.cluster.nodes[node].start_process()


@register_fault("remove_paused_node", is_exclusive=True, is_extended=True)
def remove_paused_node(context):
    """Removes a drained node that then resumes, while another node loses its disk."""
    cluster, workload = context.cluster, context.workload
    node, second_node = context.random.sample(context.get_all_nodes(), 2)
    if len(cluster.nodes) <= REPLICA_COUNT + 1:
        yield {"node": node, "skipped": True}
        return
    context.repeat_admin_command("drain-node", node)
    workload.wait_until(
        f"the drain of node={node}", lambda: node in workload.list_nodes(state="drained"))
    with cluster.nodes[node].allow_exit():
        with cluster.nodes[node].pause_process():
            context.repeat_admin_command("remove-node", node)
        cluster.replace_disk(second_node)
        yield {"node": node, "second_node": second_node}
        cluster.replace_disk(node)


@register_fault("kill_safe_node", is_exclusive=True)
def kill_safe_node(context):
    """Kills a node, and another one as soon as the status shows safe_to_stop for it."""
    workload = context.workload
    details = {"node": context.select_node()}
    context.cluster.kill_node(details["node"])
    if len(context.cluster.nodes) > REPLICA_COUNT:
        details["second_node"] = context.random.choice(workload.wait_until(
            "a second node that is safe to stop", lambda: [
                node for node in workload.list_nodes(safe_to_stop=True)
                if node != details["node"]]))
        context.cluster.kill_node(details["second_node"])
    yield details
    context.cluster.start_servers()


@register_fault("power_loss_one", node_count=1)
@register_fault("power_loss_two", keeps_service=False, node_count=2)
@register_fault("power_loss_all", keeps_service=False, node_count=None)
def cut_power(context, node_count):
    cluster = context.cluster
    first = context.select_node()
    others = [node for node in context.get_all_nodes() if node != first]
    nodes = [first, *context.random.sample(others, len(others))][:node_count]
    # Slow synchronization just before the power loss leaves more writes to lose.
    for node in nodes:
        cluster.machines[node].control.sync_delay_us = context.random.randint(20_000, 200_000)
    time.sleep(0.5)
    unsynced_count = cluster.cut_power(nodes, context.random)
    members = [] if node_count else cluster.etcd_members
    for member in members:
        member.kill_process()
    yield {"node": first, "nodes": nodes, "unsynced_operations": unsynced_count}
    for node in nodes:
        cluster.machines[node].control.sync_delay_us = NORMAL_SYNC_DELAY_US
    servers = members + [cluster.nodes[node] for node in nodes]
    for server in context.random.sample(servers, len(servers)):
        server.start_process()
        time.sleep(context.random.uniform(0, 0.4))


@contextlib.contextmanager
def disable_hosts(context, method, nodes, etcd_members):
    """Applies one method to all of them at once."""
    cluster = context.cluster
    servers = [cluster.nodes[node] for node in nodes] + etcd_members
    with contextlib.ExitStack() as stack:
        if method == "pause":
            for server in servers:
                stack.enter_context(server.pause_process())
        elif method == "partition":
            hosts = [server.host for server in servers]
            others = [host for host in cluster.node_hosts + cluster.etcd_hosts if host not in hosts]
            stack.enter_context(cluster.network.partition_hosts(
                hosts, others + [CLIENT_HOST] * context.random.randint(0, 1)))
        else:
            cluster.cut_power(nodes, context.random)
            for server in servers:
                server.kill_process()
                stack.callback(server.start_process)
            for node in nodes if method == "erase" else []:
                cluster.machines[node].erase_disk()
        yield


@register_fault("zone_power_loss", is_extended=True, method="cut_power")
@register_fault("zone_paused", is_extended=True, method="pause")
@register_fault("zone_partitioned", is_extended=True, method="partition")
@register_fault("zone_disks_lost", destroys_data=True, is_extended=True, method="erase")
def disable_zone(context, method):
    """The zone's etcd member fails too, but keeps its disk."""
    nodes, etcd_members = context.cluster.list_zone_members(context.select_node())
    with disable_hosts(context, method, nodes, etcd_members):
        yield {"zone_nodes": nodes}


@register_fault("two_nodes_down", is_extended=True, methods=["cut_power", "pause", "partition"])
@register_fault("two_disks_lost", is_exclusive=True, is_extended=True, methods=["erase"])
def disable_two_nodes(context, methods):
    """Prefers two members of one open segment."""
    if len(context.cluster.nodes) < LARGE_CLUSTER_NODE_COUNT:
        yield {"skipped": True}
        return
    members = context.random.choice(context.workload.status["feeds"]).get("replicas", [])
    nodes = context.random.sample(members if len(members) > 1 else context.get_all_nodes(), 2)
    method = context.random.choice(methods)
    with disable_hosts(context, method, nodes, []):
        yield {"node": nodes[0], "second_node": nodes[1], "method": method}


@register_fault("pause", seconds=0)
@register_fault("long_pause", seconds=LONG_PAUSE_SECONDS)
def pause_node(context, seconds):
    node = context.select_node()
    deadline = time.monotonic() + seconds
    with context.cluster.nodes[node].pause_process():
        yield {"node": node}
        time.sleep(max(0, deadline - time.monotonic()))


@register_fault("slow_cpu", keeps_service=False)
def throttle_node(context):
    """Lets a node run for a tenth of the time, so that load balancing moves its roles."""
    node = context.select_node()
    for _ in range(100):
        with context.cluster.nodes[node].pause_process():
            time.sleep(0.09)
        time.sleep(0.01)
    yield {"node": node}


@register_fault("partition_from_all", groups=["peers", "etcd", "clients"])
@register_fault("partition_from_cluster", groups=["peers", "etcd"])
@register_fault("partition_from_peers", groups=["peers"])
@register_fault("partition_from_etcd", groups=["etcd"])
@register_fault("partition_from_clients", keeps_service=False, keeps_queries=True,
                groups=["clients"])
def partition_node(context, groups):
    node = context.select_node()
    host, peers = context.split_hosts(node)
    hosts = {"peers": peers, "etcd": context.cluster.etcd_hosts, "clients": [CLIENT_HOST]}
    unreachable = [other for group in groups for other in hosts[group]]
    with context.cluster.network.partition_hosts([host], unreachable):
        yield {"node": node}


@register_fault("partition_from_one_peer")
def partition_pair(context):
    node = context.select_node()
    host, peers = context.split_hosts(node)
    peer = context.random.choice(peers)
    with context.cluster.network.partition_hosts([host], [peer]):
        yield {"node": node, "peer": context.cluster.node_hosts.index(peer)}


@register_fault("drop_inbound_packets", inbound=True, port=None)
@register_fault("drop_outbound_packets", inbound=False, port=None)
@register_fault("drop_inbound_connections", inbound=True, port=RPC_PORT)
@register_fault("drop_outbound_connections", inbound=False, port=RPC_PORT)
def partition_one_way(context, inbound, port):
    node = context.select_node()
    host, peers = context.split_hosts(node)
    pairs = [(peer, host) if inbound else (host, peer) for peer in peers]
    with context.cluster.network.drop_packets(pairs, port):
        yield {"node": node}


@register_fault("slow_link")
def limit_bandwidth(context):
    node, rate = context.select_node(), context.random.choice([4, 40])
    with context.cluster.network.limit_bandwidth(context.cluster.node_hosts[node], rate):
        time.sleep(5)
        yield {"node": node, "megabits_per_second": rate}


@register_fault("slow_client_link", keeps_service=False)
def limit_client_bandwidth(context):
    """Delays all parts of every collector, which no other node can remedy."""
    rate = context.random.choice([10, 40])
    with context.cluster.network.limit_bandwidth(CLIENT_HOST, rate):
        time.sleep(5)
        yield {"megabits_per_second": rate}


@register_fault("partition_halves", keeps_service=False)
def partition_halves(context):
    cluster = context.cluster
    side = context.random.sample(cluster.node_hosts, len(cluster.node_hosts) // 2)
    side += context.random.sample(cluster.etcd_hosts, context.random.randint(1, 2))
    other_side = [host for host in cluster.node_hosts + cluster.etcd_hosts if host not in side]
    with cluster.network.partition_hosts(side, other_side):
        yield {"side": side}


@register_fault("etcd_member_down", member_count=1)
@register_fault("etcd_without_quorum", member_count=2)
@register_fault("etcd_down", member_count=3)
def stop_etcd(context, member_count):
    members = context.random.sample(context.cluster.etcd_members, member_count)
    paused = context.random.random() < 0.4
    with contextlib.ExitStack() as stack:
        for member in members:
            if paused:
                stack.enter_context(member.pause_process())
            else:
                member.kill_process()
                stack.callback(member.start_process)
        yield {"members": [member.host for member in members], "paused": paused}


@register_fault("etcd_data_loss", keeps_service=False, is_exclusive=True)
def erase_etcd(context):
    """Ends with the operator's procedure: `trafmat recover` from all disks but at most one."""
    cluster, nodes = context.cluster, context.get_all_nodes()
    cluster.erase_etcd()
    cluster.format_etcd()
    for member in cluster.etcd_members:
        member.start_process()
    details = {"disks": context.random.sample(nodes, len(nodes) - context.random.randint(0, 1))}
    yield details
    details["unsynced_operations"] = cluster.cut_power(nodes, context.random)
    paths = [cluster.get_config_path(node) for node in details["disks"]]

    def recover_etcd():
        result = run_trafmat("recover", "--config", *paths, check=False)
        details["output"] = result.stdout + result.stderr
        return result.returncode == 0

    context.workload.wait_until("the success of `trafmat recover`", recover_etcd)
    cluster.start_servers()


@register_fault("etcd_emptied", keeps_service=False, is_exclusive=True, is_extended=True,
                restores_backup=False)
@register_fault("etcd_restored", keeps_service=False, is_exclusive=True, is_extended=True,
                restores_backup=True)
def revert_etcd(context, restores_backup):
    """Leaves running and restarting nodes with an empty or old etcd, before `etcd_data_loss`."""
    cluster = context.cluster
    if restores_backup:
        cluster.save_etcd_backup()
        with FAULTS["kill_leader"].inject(context):
            time.sleep(2)
        context.workload.wait_for_recovery()
    with contextlib.ExitStack() as stack:
        for server in cluster.nodes:
            stack.enter_context(server.allow_exit())
        cluster.erase_etcd()
        if restores_backup:
            cluster.restore_etcd_backup()
        cluster.start_unchecked_etcd()
        time.sleep(context.random.uniform(0, 8))
        with FAULTS["restart"].inject(context):
            time.sleep(8)
        for node in context.get_all_nodes():
            cluster.kill_node(node)
    with FAULTS["etcd_data_loss"].inject(context) as details:
        yield details


@register_fault("forced_takeover", keeps_service=False, is_exclusive=True, is_extended=True)
def force_takeover(context):
    """Erases two members of an idle feed's group. The third is complete, so nothing may be lost."""
    cluster, workload = context.cluster, context.workload
    status = workload.wait_until("a healthy cluster", lambda: workload.is_healthy()
                                 and workload.status)
    # The publisher and the rollups are never idle.
    pairs = [pair for feed in status["feeds"]
             for pair in itertools.combinations(feed["replicas"], 2)
             if not any(set(pair) <= set(status[log]["replicas"])
                        for log in ["publisher", "rollups"])]
    details = {"nodes": context.random.choice(pairs or [()]), "forced_feeds": []}
    with cluster.network.partition_hosts([CLIENT_HOST], cluster.node_hosts):
        time.sleep(IDLE_SECONDS)
        for node in details["nodes"]:
            cluster.kill_node(node)
        for node in details["nodes"]:
            cluster.replace_disk(node)
    yield details

    def force_waiting_feeds():
        status = workload.fetch_status() or {"feeds": [], "labels": {}, "healthy": False}
        feeds = [feed["feed"] for feed in status["feeds"]
                 if "force-takeover" in str(feed["problem"])]
        details["forced_feeds"] += feeds
        if logs := feeds + ["labels"] * ("force-takeover" in str(status["labels"].get("problem"))):
            run_trafmat("recover", "--config", cluster.get_config_path(0), "--force-takeover",
                        *logs, "--accept-data-loss", check=False)
        return status["healthy"]

    workload.wait_until("the end of the forced takeovers", force_waiting_feeds)


@register_fault("empty_disk", destroys_data=True, snapshots=[None])
@register_fault("old_disk", destroys_data=True, snapshots=["initial", "recent", "recent"])
def replace_disk(context, snapshots):
    node = context.select_node()
    server, machine = context.cluster.nodes[node], context.cluster.machines[node]
    snapshot = context.random.choice(snapshots)
    if snapshot == "recent":
        with server.pause_process():
            machine.save_snapshot(snapshot)
        time.sleep(context.random.uniform(0.5, 2))
    context.cluster.kill_node(node)
    if snapshot:
        machine.restore_snapshot(snapshot)
    else:
        machine.erase_disk()
    time.sleep(context.random.choice([0, 0, 2]))
    server.start_process()
    yield {"node": node, "snapshot": snapshot}


@register_fault("disks_lost_in_turn", is_exclusive=True)
def erase_disks_in_turn(context):
    """Erases one disk more than a group of parts tolerates, each once the cluster is healthy."""
    nodes = context.random.sample(context.get_all_nodes(), REPLICA_COUNT)
    for node in nodes:
        context.workload.wait_for_recovery()
        context.cluster.replace_disk(node)
    yield {"node": nodes[-1], "nodes": nodes}


@register_fault("parts_lost_on_two_nodes", keeps_service=False, destroys_data=True)
def erase_parts_of_two_nodes(context):
    """A group of parts tolerates two lost disks at once. The logs, which tolerate one, stay."""
    nodes = context.random.sample(context.get_all_nodes(), 2)
    yield {"nodes": nodes, "erased_files": context.cluster.erase_parts(nodes)}


@register_fault("bit_flips", destroys_data=True)
def flip_bits(context):
    node = context.select_node()
    with context.cluster.nodes[node].pause_process():
        bit_count = context.cluster.machines[node].flip_bits(context.random)
    yield {"node": node, "flipped_bits": bit_count}
    # The restart starts a scrub, which finds the corruption that no query has read.
    context.cluster.kill_node(node)
    context.cluster.nodes[node].start_process()


@register_fault("read_errors", destroys_data=True, is_extended=True)
def fail_reads(context):
    """Makes pages unreadable, also during a restart, until the fault ends."""
    node = context.select_node()
    server, machine = context.cluster.nodes[node], context.cluster.machines[node]
    with server.pause_process():
        machine.set_bad_pages(machine.draw_locations(context.random))
    time.sleep(context.random.choice([0, 2]))
    context.cluster.kill_node(node)
    server.start_process()
    details = {"node": node}
    yield details
    details["failed_reads"] = machine.control.failed_read_count
    machine.set_bad_pages([])


@register_fault("live_corruption", is_exclusive=True, is_extended=True, method="corrupt_pages")
@register_fault("live_truncation", is_exclusive=True, is_extended=True, method="truncate_files")
@register_fault("live_deletion", is_exclusive=True, is_extended=True, method="delete_files")
@register_fault("live_bad_sectors", is_exclusive=True, is_extended=True, method="set_bad_pages")
def damage_running_node(context, method):
    """Once scrubbing and repair have ended, restarts the node and erases two other disks' parts.

    That is the most that a group of parts tolerates, so it shows any part that was not repaired.
    """
    cluster, workload = context.cluster, context.workload
    # In a large cluster, some nodes store too little for scrubbed_bytes to show a pass.
    largest = sorted(workload.status["nodes"], key=lambda entry: -entry.get("disk_used_bytes", 0))
    node, *others = context.random.sample(
        sorted(entry["id"] for entry in largest[:DAMAGE_CANDIDATE_COUNT]), 3)
    machine, path = cluster.machines[node], cluster.get_config_path(node)
    config = path.read_text()

    def restart_with_config(text):
        cluster.kill_node(node)
        path.write_text(text)
        cluster.nodes[node].start_process()

    def get_counter(name):
        return workload.wait_until(f"{name} of node={node}", lambda: workload.fetch_status()
                                   and workload.status["nodes"][node].get(name))

    restart_with_config("scrub_interval = '1s'\n" + config)
    workload.wait_for_recovery()
    with cluster.nodes[node].pause_process():
        getattr(machine, method)(machine.draw_locations(context.random))
    yield {"node": node, "erased_nodes": others}
    # The pass that is running may have passed the damage.
    scrub_end = get_counter("scrubbed_bytes") + 2 * get_counter("disk_used_bytes")
    workload.wait_until(
        "two passes of scrubbing", lambda: get_counter("scrubbed_bytes") > scrub_end)
    time.sleep(AUDIT_POLL_SECONDS)
    workload.wait_for_recovery()
    restart_with_config(config)
    workload.wait_for_recovery()
    cluster.erase_parts(others)


@register_fault("failed_fsync")
def fail_fsync(context):
    node = context.select_node(context.random.choice(["leader", "follower", "publisher"]))
    control = context.cluster.machines[node].control
    initial_count = control.failed_sync_count
    control.sync_fails = 1
    time.sleep(1.5)
    # After a transient error, a node that retried the call would see it succeed.
    control.sync_fails = control.failed_sync_count == initial_count or context.random.random() < 0.5
    details = {"node": node, "transient": not control.sync_fails}
    if not control.sync_fails:
        details["failure_end"] = context.workload.history.get_time()
    # As its supervisor would. With a permanent error, the node refuses to start.
    if context.cluster.nodes[node].has_exited():
        details["restarted"] = True
        context.cluster.cut_power([node], context.random)
        context.cluster.nodes[node].start_process()
    yield details
    details["unsynced_operations"] = context.cluster.cut_power([node], context.random)
    details["failed_syncs"] = control.failed_sync_count - initial_count
    control.sync_fails = 0
    context.cluster.nodes[node].start_process()


@register_fault("slow_disk")
def slow_disk(context):
    node = context.select_node()
    control = context.cluster.machines[node].control
    control.sync_delay_us = context.random.choice([200_000, 1_500_000, 8_000_000])
    yield {"node": node, "sync_delay_us": control.sync_delay_us}
    control.sync_delay_us = NORMAL_SYNC_DELAY_US


@register_fault("full_disk_one", on_all_nodes=False, free_sizes=[0, RESERVE_FREE_BYTES])
@register_fault("full_disk_all", keeps_service=False, on_all_nodes=True, free_sizes=[0])
@register_fault("only_reserve_free", keeps_service=False, keeps_queries=True, on_all_nodes=True,
                free_sizes=[RESERVE_FREE_BYTES])
def fill_disks(context, on_all_nodes, free_sizes):
    nodes = context.get_all_nodes() if on_all_nodes else [context.select_node()]
    free_bytes = context.random.choice(free_sizes)
    for node in nodes:
        with context.cluster.nodes[node].pause_process():
            context.cluster.machines[node].fill_disk(free_bytes)
    time.sleep(PREALLOCATION_SECONDS)
    yield {"nodes": nodes, "free_bytes": free_bytes}
    for node in nodes:
        context.cluster.machines[node].free_disk()


@register_fault("clock_skew")
def skew_clock(context):
    node = context.select_node(context.random.choice(["leader", "publisher"]))
    control = context.cluster.machines[node].control
    control.clock_offset_seconds = context.random.choice([-600, -20, -3, 3, 20, 600])
    yield {"node": node, "clock_offset_seconds": control.clock_offset_seconds}
    control.clock_offset_seconds = 0


@register_fault("collector_killed", request="kill")
@register_fault("two_collectors", request="duplicate")
def disturb_collectors(context, request):
    for collector in context.workload.collectors:
        collector.fault_requests.put(request)
    yield {}


@register_fault("collector_killed_in_outage", keeps_service=False)
def kill_spooling_collectors(context):
    """Pauses all nodes, so that a collector leaves a spool and its successor has no session."""
    with contextlib.ExitStack() as stack:
        for server in context.cluster.nodes:
            stack.enter_context(server.pause_process())
        time.sleep(2)
        stack.enter_context(FAULTS["collector_killed"].inject(context))
        time.sleep(1)
    yield {}


@register_fault("collector_killed_in_power_loss", keeps_service=False, is_extended=True,
                request="kill")
@register_fault("collector_terminated_in_power_loss", keeps_service=False, is_extended=True,
                request="terminate")
def stop_collector_without_nodes(context, request):
    """Paused nodes later commit what their sockets hold. Here only the spool has those frames."""
    with disable_hosts(context, "cut_power", context.get_all_nodes(), []):
        time.sleep(3)
        context.workload.stdin_collector.fault_requests.put(request)
        time.sleep(context.random.choice([1, 7]))
    yield {}


@register_fault("overload", keeps_service=False)
def overload_cluster(context):
    """Limits each disk to the busiest disk's present write rate, then multiplies the load."""
    controls = [machine.control for machine in context.cluster.machines]
    for control in controls:
        control.written_bytes = 0
    time.sleep(2)
    bytes_per_second = max(200_000, *(control.written_bytes // 2 for control in controls))
    for control in controls:
        control.bytes_per_second = bytes_per_second
    context.workload.context.load_factor = OVERLOAD_FACTOR
    analyst = Analyst(context.workload.context, context.select_node(), context.random.random())
    context.workload.context.start_client(analyst.send_burst, BURST_QUERY_COUNT)
    time.sleep(5)
    yield {"bytes_per_second": bytes_per_second}
    context.workload.context.load_factor = 1
    for control in controls:
        control.bytes_per_second = 0


@register_fault("batch_burst", keeps_service=False)
def send_batch_burst(context):
    """Sends 144 MiB of batches while every disk stalls. A small memory_limit makes some get 429."""
    started = threading.Event()
    context.workload.senders[0].burst_requests.put(started)
    started.wait(3)
    for machine in context.cluster.machines:
        machine.control.sync_delay_us = 8_000_000
    time.sleep(7)
    for machine in context.cluster.machines:
        machine.control.sync_delay_us = NORMAL_SYNC_DELAY_US
    yield {}


@register_fault("hostile_reads", is_exclusive=True)
def send_hostile_reads(context):
    """One analyst attacks every node. No node is excused from ingest or from other analysts."""
    clients_context, site = context.workload.context, context.workload.context.site
    name = f"hostile-{context.random.getrandbits(32)}"
    _, token = Operator(clients_context, name).add_credential("roles=analyst")
    nodes = itertools.cycle(site.nodes)

    def open_socket():
        connection = Connection(site, next(nodes), token)
        connection.open_socket()
        connection.reader.raw.close()
        return connection.socket

    node_count = len(site.nodes)
    with contextlib.closing(HostileClients(open_socket, token, name)) as clients:
        clients.repeat_requests(2 * node_count, lambda: LISTING)
        clients.repeat_requests(1, lambda: REPEATED_FEEDS)
        clients.repeat_requests(10, lambda: clients.make_costly_target("query", 27, "index=open"))
        clients.repeat_requests(2, lambda: clients.make_costly_target("history", 17, "from=-1m"),
                                read_timeout=0.2)
        clients.pipeline_without_reading(LONG_RANKING, node_count, 1000)
        clients.pipeline_without_reading("/v1/export?level=27&index=open", 3 * node_count, 1)
        clients.stall_uploads(10 * node_count, 100_000)
        clients.hold_connections(20 * node_count)
        time.sleep(5)
        yield {}

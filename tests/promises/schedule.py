"""Selects rounds of faults and applies them to a loaded cluster."""

import contextlib
import time
from random import Random

from promises.faults import FAULTS, FaultContext


def draw_rounds(seed, fault_count, includes_extended=False):
    """Returns lists of one to three overlapping faults. Every fault is drawn equally often."""
    random = Random(seed)
    candidates = sorted(
        name for name in FAULTS if includes_extended or not FAULTS[name].is_extended)
    names = []
    while len(names) < fault_count:
        names += random.sample(candidates, len(candidates))
    rounds = []
    size = 0
    for name in names[:fault_count]:
        if not rounds or len(rounds[-1]) == size or not is_in_fault_model(rounds[-1] + [name]):
            rounds.append([])
            size = random.choice([1, 2, 3, 3])
        rounds[-1].append(name)
    return rounds


def is_in_fault_model(names):
    if any(FAULTS[name].is_exclusive for name in names):
        return len(names) == 1
    return sum(FAULTS[name].destroys_data for name in names) <= 1


@contextlib.contextmanager
def record_fault(context, name):
    history = context.workload.history
    begin = history.get_time()
    details = {}
    try:
        with FAULTS[name].inject(context) as details:
            print(f"{history.get_time():7.1f} s  {name} {details}", flush=True)
            yield details
    finally:
        history.record_event("fault", begin=begin, name=name, **details)


def wait_for_scrub(workload):
    """Waits until no node's scrubbed_bytes changes over three healthy statuses."""
    totals = []

    def is_scrub_finished():
        if not workload.is_healthy():
            return False
        totals.append([node.get("scrubbed_bytes") for node in workload.status["nodes"]])
        return totals[-3:] == totals[-1:] * 3

    workload.wait_until("the end of scrubbing", is_scrub_finished)


def wait_for_failover(workload, fault, details):
    affected = [details[name] for name in ["node", "peer", "second_node"] if name in details]
    affected += details.get("zone_nodes", [])
    nodes = [node for node in workload.context.site.nodes if node not in affected]
    if fault.keeps_ingest:
        workload.wait_for_ingest(nodes)
    workload.wait_for_each_node(nodes)
    if "peer" in details:
        workload.wait_for_answers(affected)


def run_round(context, names):
    workload, history = context.workload, context.workload.history
    delays = [context.random.uniform(0, 1.5) for _ in range(2 * len(names))]
    with contextlib.ExitStack() as stack:
        for name in names:
            details = stack.enter_context(record_fault(context, name))
            stack.callback(time.sleep, delays.pop())
            if names == [name] and FAULTS[name].keeps_queries:
                begin = history.get_time()
                wait_for_failover(workload, FAULTS[name], details)
                history.record_event("failover", begin=begin, names=names)
            time.sleep(delays.pop())
        time.sleep(context.random.choice([0, 1, 1, 5]))
    begin = history.get_time()
    context.cluster.start_servers()
    for node in context.draining_nodes:
        context.repeat_admin_command("undrain-node", node)
    workload.wait_until("the end of the collector faults", lambda: not any(
        collector.fault_requests.unfinished_tasks for collector in workload.collectors))
    workload.wait_for_recovery()
    if "bit_flips" in names:
        wait_for_scrub(workload)
    history.record_event("recovery", begin=begin, names=names)
    workload.probe_seal_latency(names)


def run_rounds(cluster, workload, rounds, seed, backup_operator):
    """Ends with a power loss on all nodes, so that the final state is read from their disks."""
    for server in cluster.etcd_members + cluster.nodes[:-1]:
        server.start_process()
    workload.start_clients()
    workload.wait_for_ingest(workload.context.site.nodes[:-1])
    cluster.start_servers()
    workload.wait_for_recovery()
    for server, machine in zip(cluster.nodes, cluster.machines):
        with server.pause_process():
            machine.save_snapshot("initial")
    if not any(machine.control.written_bytes for machine in cluster.machines):
        raise RuntimeError("fault_shim.c intercepted no write, so it cannot simulate disk faults")
    workload.wait_for_recovery()
    if backup_operator:
        workload.context.start_client(backup_operator.run_backups)
    for index, names in enumerate(rounds):
        run_round(FaultContext(cluster, workload, Random(f"{seed} {index}")), names)
    workload.stop_clients()
    cluster.cut_power(range(len(cluster.nodes)), Random(seed))
    workload.history.record_event("restart")
    cluster.start_servers()
    workload.read_final_state()

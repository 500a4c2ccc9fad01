#include "simulation/fault_injector.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kMaxFaultDuration = 15s;  // Longer than every timeout.
constexpr Duration kMaxDetectionDelay = 2s;

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, StorageChecker& storage, bool drains_nodes)
    : cluster_(cluster),
      simulator_(cluster.simulator),
      storage_(storage),
      drains_nodes_(drains_nodes) {
  using Self = FaultInjector;
  while (faults_.empty()) {
    for (const Fault fault :
         {&Self::crash_node, &Self::crash_all_nodes, &Self::crash_followers, &Self::pause_node,
          &Self::suspect_node, &Self::move_leadership, &Self::drain_node, &Self::isolate_node,
          &Self::block_random_links, &Self::block_etcd, &Self::stall_disk, &Self::fill_disks,
          &Self::fail_disk, &Self::erase_disk, &Self::roll_back_disk, &Self::corrupt_disk}) {
      if (simulator_.draw_boolean(0.4)) {
        faults_.push_back(fault);
      }
    }
  }
  cluster.etcd.add_listener(
      [this](const LogHead&, const MetadataUpdate& update) { handle_metadata_update(update); });
  schedule_action(simulator_.draw_duration(cluster.scenario.fault_interval),
                  [this] { inject_periodically(); });
}

void FaultInjector::stop_faults() {
  simulator_.trace_event("faults stop");
  is_stopped_ = true;
  cluster_.network.stop_faults();
  for (NodeId node = 0; node < cluster_.scenario.node_count; ++node) {
    SimulatedDisk& disk = cluster_.get_disk(node);
    disk.fill_for({});
    disk.stall_for({});
    if (disk.is_failing()) {
      cluster_.crash_node(node);
    }
    cluster_.start_node(node);
  }
  cluster_.publish_placement();
}

void FaultInjector::fail_domain_permanently(NodeId node) {
  for (NodeId other = 0; other < cluster_.scenario.node_count; ++other) {
    if (other != node &&
        cluster_.scenario.get_domain(other) == cluster_.scenario.get_domain(node)) {
      cluster_.crash_node(other);
    }
  }
  fail_node_permanently(node);
}

void FaultInjector::fail_node_permanently(NodeId node) {
  using Self = FaultInjector;
  const auto [fault, is_detected] =
      simulator_.draw_element<std::pair<Fault, bool>>({{&Self::crash_node, true},
                                                       {&Self::pause_node, true},
                                                       {&Self::fail_disk, false},
                                                       {&Self::stall_disk, false}});
  (this->*fault)(node, 24h);
  cluster_.publish_placement(kNoNode, is_detected ? node : kNoNode);
}

void FaultInjector::inject_periodically() {
  const Fault fault = faults_[simulator_.draw_integer(0, faults_.size() - 1)];
  const NodeId node = simulator_.draw_boolean(0.3) ? cluster_.draw_leader() : cluster_.draw_node();
  simulator_.count_situation("fault");
  (this->*fault)(node, simulator_.draw_duration(kMaxFaultDuration));
  schedule_action(simulator_.draw_duration(cluster_.scenario.fault_interval),
                  [this] { inject_periodically(); });
}

void FaultInjector::handle_metadata_update(const MetadataUpdate& update) {
  if (!simulator_.draw_boolean(cluster_.scenario.triggered_fault_probability)) {
    return;
  }
  schedule_action(simulator_.draw_duration(500ms), [this, leader = update.head.leader.node] {
    const Fault fault =
        simulator_.draw_element<Fault>({&FaultInjector::crash_node, &FaultInjector::suspect_node,
                                        faults_[simulator_.draw_integer(0, faults_.size() - 1)]});
    simulator_.count_situation("fault");
    (this->*fault)(leader, simulator_.draw_duration(3s));
  });
}

void FaultInjector::schedule_action(Duration delay, std::function<void()> action) {
  simulator_.schedule_event(delay, [this, action = std::move(action)] {
    if (!is_stopped_) {
      action();
    }
  });
}

void FaultInjector::schedule_detection() {
  schedule_action(simulator_.draw_duration(kMaxDetectionDelay),
                  [this] { cluster_.publish_placement(); });
}

void FaultInjector::crash_node(NodeId node, Duration duration) {
  cluster_.crash_node(node);
  schedule_detection();
  schedule_action(duration, [this, node] {
    cluster_.start_node(node);
    schedule_detection();
  });
}

void FaultInjector::crash_all_nodes(NodeId, Duration duration) {
  for (NodeId node = 0; node < cluster_.scenario.node_count; ++node) {
    crash_node(node, simulator_.draw_duration(duration));
  }
}

// The open segment loses its quorum, so the next one begins at the commit point.
void FaultInjector::crash_followers(NodeId, Duration duration) {
  const LogHead& head = cluster_.etcd.get_head();
  if (head.open_segments.empty()) {
    return;
  }
  for (const NodeId node : head.open_segments.front().get_nodes()) {
    if (node != head.leader.node) {
      crash_node(node, simulator_.draw_duration(duration));
    }
  }
}

void FaultInjector::pause_node(NodeId node, Duration duration) {
  if (SimulatedProcess* process = cluster_.find_process(node)) {
    simulator_.trace_event("pause node {} for {:.3f} s", node, to_seconds(duration));
    process->pause_for(duration);
    if (simulator_.draw_boolean(0.5)) {
      suspect_node(node, duration);
    }
  }
}

void FaultInjector::suspect_node(NodeId node, Duration duration) {
  cluster_.publish_placement(kNoNode, node);
  schedule_action(duration, [this] { cluster_.publish_placement(); });
}

void FaultInjector::move_leadership(NodeId node, Duration) { cluster_.publish_placement(node); }

void FaultInjector::drain_node(NodeId node, Duration) {
  if (drains_nodes_ &&
      cluster_.scenario.node_count > cluster_.get_placement()->get_replica_count()) {
    cluster_.set_draining_nodes({simulator_.draw_element({node, kNoNode})});
    cluster_.publish_placement();
  }
}

void FaultInjector::isolate_node(NodeId node, Duration duration) {
  const auto [blocks_output, blocks_input] =
      simulator_.draw_element<std::pair<bool, bool>>({{true, true}, {true, false}, {false, true}});
  for (NodeId peer = 0; peer < cluster_.scenario.node_count; ++peer) {
    if (blocks_output) {
      cluster_.network.block_link(node, peer, duration);
    }
    if (blocks_input) {
      cluster_.network.block_link(peer, node, duration);
    }
  }
  if (simulator_.draw_boolean(0.5)) {
    suspect_node(node, duration);
  }
}

void FaultInjector::block_random_links(NodeId, Duration duration) {
  for (NodeId source = 0; source < cluster_.scenario.node_count; ++source) {
    cluster_.network.block_link(source, cluster_.draw_node(), duration);
  }
}

void FaultInjector::block_etcd(NodeId node, Duration duration) {
  const bool affects_all_nodes = simulator_.draw_boolean(0.5);
  const bool loses_requests = simulator_.draw_boolean(0.5);
  for (NodeId caller = 0; caller < cluster_.scenario.node_count; ++caller) {
    if (affects_all_nodes || caller == node) {
      loses_requests ? cluster_.network.block_link(caller, kEtcdEndpoint, duration)
                     : cluster_.network.block_link(kEtcdEndpoint, caller, duration);
    }
  }
}

void FaultInjector::stall_disk(NodeId node, Duration duration) {
  simulator_.trace_event("stall disk {} for {:.3f} s", node, to_seconds(duration));
  cluster_.get_disk(node).stall_for(duration);
}

void FaultInjector::fill_disks(NodeId node, Duration duration) {
  for (const NodeId target : {node, cluster_.draw_node()}) {
    simulator_.trace_event("fill disk {} for {:.3f} s", target, to_seconds(duration));
    cluster_.get_disk(target).fill_for(duration);
  }
}

void FaultInjector::fail_disk(NodeId node, Duration duration) {
  if (cluster_.find_process(node) != nullptr) {
    simulator_.trace_event("fail disk {}", node);
    cluster_.get_disk(node).fail_syncs([this, node] {
      simulator_.count_situation("exit after a failed fsync");
      cluster_.crash_node(node);
      is_stopped_ ? cluster_.publish_placement() : schedule_detection();
    });
    schedule_action(duration, [this, node] { crash_node(node, {}); });
  }
}

void FaultInjector::erase_disk(NodeId node, Duration) { replace_disk(node, {}); }

void FaultInjector::roll_back_disk(NodeId node, Duration duration) {
  schedule_action(duration, [this, node, snapshot = cluster_.get_disk(node).get_files()] {
    replace_disk(node, snapshot);
  });
}

void FaultInjector::corrupt_disk(NodeId node, Duration) {
  if (storage_.try_admit_damage(node)) {
    simulator_.trace_event("corrupt disk {}", node);
    simulator_.count_situation("corrupt disk");
    cluster_.get_disk(node).corrupt_random_record();
  }
}

void FaultInjector::replace_disk(NodeId node, const SimulatedFiles& files) {
  if (storage_.try_admit_damage(node)) {
    simulator_.trace_event("replace disk {} by {} files", node, files.size());
    simulator_.count_situation(files.empty() ? "empty disk" : "rolled-back disk");
    crash_node(node, simulator_.draw_duration(3s));
    cluster_.get_disk(node).replace_files(files);
    cluster_.get_disk(node).interrupt_operations();
  }
}

}  // namespace trafmat::simulation

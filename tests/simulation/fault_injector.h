#pragma once

#include <functional>
#include <vector>

#include "simulation/storage_checker.h"

namespace trafmat::simulation {

// Injects overlapping faults at random times, and at the leader right after its etcd writes. Each
// run uses a random subset of the kinds, so that rare combinations are not masked by others.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, StorageChecker& storage, bool drains_nodes = true);

  // Restarts the nodes that are down or have a failed disk, and heals the network. Lost data stays
  // lost, and a drain continues.
  void stop_faults();

  // Crashes or pauses `node`, or makes its disk fail or stall, which no placement shows.
  void fail_node_permanently(NodeId node);
  // The other nodes of its domain also crash.
  void fail_domain_permanently(NodeId node);

 private:
  using Fault = void (FaultInjector::*)(NodeId node, Duration duration);

  void inject_periodically();
  void handle_metadata_update(const MetadataUpdate& update);
  // Runs `action` unless the faults have stopped by then.
  void schedule_action(Duration delay, std::function<void()> action);
  void schedule_detection();

  void crash_node(NodeId node, Duration duration);
  void crash_all_nodes(NodeId node, Duration duration);
  void crash_followers(NodeId node, Duration duration);
  void pause_node(NodeId node, Duration duration);
  void suspect_node(NodeId node, Duration duration);
  void move_leadership(NodeId node, Duration duration);
  void drain_node(NodeId node, Duration duration);
  void isolate_node(NodeId node, Duration duration);
  void block_random_links(NodeId node, Duration duration);
  void block_etcd(NodeId node, Duration duration);
  void stall_disk(NodeId node, Duration duration);
  void fill_disks(NodeId node, Duration duration);
  void fail_disk(NodeId node, Duration duration);
  void erase_disk(NodeId node, Duration duration);
  void roll_back_disk(NodeId node, Duration duration);
  void corrupt_disk(NodeId node, Duration duration);
  void replace_disk(NodeId node, const SimulatedFiles& files);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  StorageChecker& storage_;
  std::vector<Fault> faults_;
  bool drains_nodes_;
  bool is_stopped_ = false;
};

}  // namespace trafmat::simulation

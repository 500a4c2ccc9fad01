#pragma once

#include <set>
#include <vector>

#include "client/api_client.h"
#include "simulation/cluster/cluster_clients.h"

namespace trafmat::simulation {

// Begins random faults, which may overlap. Each ends by itself.
class ClusterFaults {
 public:
  ClusterFaults(Scheduler& scheduler, NodeGroup& nodes, ClusterClients& clients, std::uint64_t seed)
      : simulator_(scheduler.get_simulator()),
        random_(~seed, /*is_tracing=*/false),
        nodes_(nodes),
        clients_(clients) {}

  // Blocks until `end_time`.
  void inject_faults(TimePoint end_time, bool has_link_and_disk_faults);

  // Likewise, but only crashes, powers off or pauses one node of a healthy cluster at a time.
  void inject_single_faults(TimePoint end_time);

  // Crashes two nodes, and then pauses zone 0, which leaves some groups of parts unreadable.
  void inject_crashes_and_zone_pause();

  // Until `end_time`, gives every node a random share of a processor that changes each second. Two
  // nodes, of which the first is the publisher's, get far less from 4 s apart.
  // Records as a violation if one keeps its tiles for over 2 s, or another node loses all of its.
  void inject_two_slow_nodes(TimePoint end_time);

  // Until `end_time`, gives every node a share of a processor within 25% of `mean_share`, which
  // changes each second.
  void inject_shortage(double mean_share, TimePoint end_time);

  [[nodiscard]] bool have_all_ended() const { return running_count_ == 0; }

 private:
  using Fault = void (ClusterFaults::*)(NodeId node, Duration duration);

  std::vector<NodeId> draw_nodes();
  void start_fault(Fault fault, NodeId node, Duration duration);
  void crash_node(NodeId node, Duration duration);
  void power_off_node(NodeId node, Duration duration);
  void replace_disk(NodeId node, Duration duration);
  void cut_off_node(NodeId node, Duration duration);
  void pause_node(NodeId node, Duration duration);
  void slow_down_node(NodeId node, Duration duration);
  void drain_node(NodeId node, Duration duration);
  void pause_etcd(NodeId node, Duration duration);
  void set_draining(NodeId node, bool is_draining);

  Simulator& simulator_;
  Simulator random_;  // Separate, so that a seed keeps its faults when the product changes.
  NodeGroup& nodes_;
  ClusterClients& clients_;
  std::set<NodeId> stopped_nodes_;
  std::set<NodeId> draining_nodes_;
  bool has_replaced_disk_ = false;
  int running_count_ = 0;
};

}  // namespace trafmat::simulation

#pragma once

#include <cstdint>
#include <string>

#include "common/identifiers.h"
#include "control/placement/placement.h"
#include "simulation/simulator.h"
#include "storage/log/log_config.h"

namespace trafmat::simulation {

// A protocol violation that the simulated environment commits on behalf of every replica.
enum class Defect : std::uint8_t {
  kNone,
  kAcknowledgementBeforeFsync,  // The disk reports an append before it is durable.
  kSkippedFence,                // A takeover's fence is answered but has no effect.
  kEmptyReplicaVotes,           // A node that lost a copy reports an empty original one.
};

enum class ClusterShape : std::uint8_t {
  kSmall,  // Up to seven nodes, each on its own host.
  // Some hosts have several nodes, and three hosts remain after one node is drained.
  kSharedHosts,
  // Seven or more nodes, usually in three to five zones, and any member count of an open segment.
  kLarge,
};

// The parameters of one run. Durations are upper bounds for Simulator::draw_duration.
struct Scenario {
  Defect defect = Defect::kNone;
  LogId log = 0;
  NodeId node_count = 3;
  NodeId domain_count = 0;  // If not 0, node i is in the failure domain i mod domain_count.
  bool uses_zones = false;  // The domains are zones instead of hosts.
  NodeId zoned_node_count = kMaxNodeCount;  // The other nodes have not been given their zone yet.
  LogConfig config;
  Duration network_latency{};
  Duration disk_latency{};
  Duration etcd_latency{};
  Duration batch_interval{};
  Duration fault_interval{};
  // Of each message, separately for loss, duplication and a long delay.
  double message_fault_probability = 0;
  // Of a fault at the leader right after it has written to etcd.
  double triggered_fault_probability = 0;

  [[nodiscard]] NodeId get_domain(NodeId node) const {
    return domain_count == 0 ? node : node % domain_count;
  }
  // Sets the fields that determine the domain of `node`.
  void locate_node(NodeInfo& node) const {
    node.rpc_address = "host" + std::to_string(uses_zones ? node.id : get_domain(node.id)) + ":1";
    node.zone = uses_zones && node.id < zoned_node_count
                    ? "zone" + std::to_string(get_domain(node.id))
                    : "";
  }
};

[[nodiscard]] Scenario draw_scenario(Simulator& simulator, Defect defect,
                                     ClusterShape shape = ClusterShape::kSmall);

}  // namespace trafmat::simulation

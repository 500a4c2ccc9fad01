#pragma once

#include <cstdint>
#include <string>

#include "common/identifiers.h"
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

// The parameters of one run. Durations are upper bounds for Simulator::draw_duration.
struct Scenario {
  Defect defect = Defect::kNone;
  LogId log = 0;
  NodeId node_count = 3;
  NodeId host_count = 0;  // If not 0, node i is on host i mod host_count.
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

  [[nodiscard]] NodeId get_host(NodeId node) const {
    return host_count == 0 ? node : node % host_count;
  }
  [[nodiscard]] std::string get_rpc_address(NodeId node) const {
    return "host" + std::to_string(get_host(node)) + ":1";
  }
};

[[nodiscard]] Scenario draw_scenario(Simulator& simulator, Defect defect);

// Some hosts have several nodes, and three hosts remain after one node is drained.
[[nodiscard]] Scenario draw_shared_host_scenario(Simulator& simulator);

}  // namespace trafmat::simulation

#pragma once

#include <cstdint>

#include "common/identifiers.h"
#include "log/log_config.h"
#include "simulation/simulator.h"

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
};

[[nodiscard]] Scenario draw_scenario(Simulator& simulator, Defect defect);

}  // namespace trafmat::simulation

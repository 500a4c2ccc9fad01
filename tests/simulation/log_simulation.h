#pragma once

#include <cstdint>
#include <string>

#include "simulation/scenario.h"

namespace trafmat::simulation {

struct SimulationResult {
  std::string violation;  // Empty if every check passed.
  Coverage coverage;
  std::uint64_t schedule_hash = 0;
};

// Runs one log with two collectors and a reader through 20 simulated seconds of faults, and checks
// safety throughout. Then stops the faults and checks that ingest resumes, that repair restores all
// copies, and that obsolete copies are deleted. Finally, one failure domain, or two nodes of a
// large cluster, fail permanently. The result depends only on the arguments. Thread-safe.
[[nodiscard]] SimulationResult run_log_simulation(std::uint64_t seed, Defect defect = Defect::kNone,
                                                  bool is_tracing = false,
                                                  ClusterShape shape = ClusterShape::kSmall);

// Erases etcd's metadata of a log that has committed records.
SimulationResult run_metadata_loss_simulation(std::uint64_t seed, bool keeps_nodes_running = false);

enum class Incident : std::uint8_t {
  kDisjointCorruption,  // Each record of the closed segments stays intact on one copy.
  kReadErrors,          // Any disks fail all reads for a while.
  kForcedTakeover,      // All but one member of an idle open segment lose their copies.
  kDrainedNodeRemoval,  // As soon as the leader reports that the node stores nothing.
  kTwoLostDisks,        // At once, while the log changes leaders. Needs ClusterShape::kLarge.
  kResizing,            // The number of nodes that are not draining changes during random faults.
  kZoneAssignment,      // The nodes get zones one by one, and then a zone loses its disks.
  // A member of a new segment of two restarts before etcd lists it, and then the leader fails.
  kRestartBeforeRoll,
};

// Applies `incident` to a log that has recovered from random faults. No committed record may be
// lost, ingest must resume, and repair must restore all copies.
SimulationResult run_incident_simulation(std::uint64_t seed, Incident incident,
                                         bool is_tracing = false,
                                         ClusterShape shape = ClusterShape::kSmall);

}  // namespace trafmat::simulation

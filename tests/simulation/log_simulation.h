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
// copies, and that obsolete copies are deleted. Finally, one node fails permanently. The result
// depends only on `seed` and `defect`. Thread-safe.
[[nodiscard]] SimulationResult run_log_simulation(std::uint64_t seed, Defect defect = Defect::kNone,
                                                  bool is_tracing = false);

// Erases etcd's metadata of a log that has committed records.
SimulationResult run_metadata_loss_simulation(std::uint64_t seed, bool keeps_nodes_running = false);

enum class Incident : std::uint8_t {
  kDisjointCorruption,  // Each record of the closed segments stays intact on one copy.
  kReadErrors,          // Any disks fail all reads for a while.
  kForcedTakeover,      // All but one member of an idle open segment lose their disks.
  kDrainedNodeRemoval,  // As soon as the leader reports that the node stores nothing.
};

// Applies `incident` to a log that has recovered from random faults. No committed record may be
// lost, ingest must resume, and repair must restore all copies.
SimulationResult run_incident_simulation(std::uint64_t seed, Incident incident,
                                         bool is_tracing = false);

// As run_log_simulation, with several nodes per host.
[[nodiscard]] SimulationResult run_shared_host_simulation(std::uint64_t seed, bool is_tracing);

}  // namespace trafmat::simulation

#pragma once

#include <cstdint>
#include <string>

#include "simulation/simulator.h"

namespace trafmat::simulation {

// Faults of the implementation, which the checker must detect.
enum class CollectorDefect : std::uint8_t {
  kNone,
  kLateLedgerUpdates,       // They commit with the next frame.
  kNoFencing,               // The leader appends the frames of every session.
  kUnstatedStreamLoss,      // The leader closes an abandoned stream without a loss.
  kIgnoredRemovals,         // A follower ignores the files that exist only between two listings.
  kShortUnobservedTime,     // Half of it is stated.
  kUncheckedSpool,          // A restart sends every spooled frame.
  kOmittedRecord,           // A commit can lack its first header.
  kLossAtEveryRemovedFile,  // Also at a collected one.
};

struct CollectorRunResult {
  std::string violation;  // Empty if all checks hold.
  Coverage coverage;
  std::uint64_t schedule_hash = 0;
};

// Runs capture programs, collectors and faults against one feed, and accounts for every packet.
// The result depends only on `seed` and `defect`. journal/collector-simulation.md has the model.
[[nodiscard]] CollectorRunResult run_collector_simulation(
    std::uint64_t seed, CollectorDefect defect = CollectorDefect::kNone, bool is_tracing = false);

}  // namespace trafmat::simulation

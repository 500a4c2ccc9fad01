#pragma once

#include <cstddef>

#include "collector/ledger/input_ledger.h"
#include "simulation/collector_directory.h"
#include "simulation/collector_feed.h"

namespace trafmat::simulation {

// What the processes of one run share.
struct CollectorWorld {
  CollectorWorld(Simulator& run, const TrafficConfig& config, CollectorDefect injected_defect)
      : simulator(run), defect(injected_defect), traffic(run, config) {}

  Simulator& simulator;
  const CollectorDefect defect;
  const Traffic traffic;
  PacketChecker checker{simulator, traffic};
  SimulatedFiles files{simulator, traffic, checker};
  SimulatedFeed feed{simulator, checker, defect};
  std::size_t max_entry_count = InputLedger::kMaxEntryCount;
  std::uint64_t process_count = 0;
};

}  // namespace trafmat::simulation

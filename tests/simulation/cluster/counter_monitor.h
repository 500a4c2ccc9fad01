#pragma once

#include <map>
#include <string>

#include "common/runtime.h"
#include "simulation/cluster/cluster_simulation.h"

namespace trafmat::simulation {

// Reads every node's counters once a second, on a thread of the calling process.
class CounterMonitor {
 public:
  CounterMonitor(const NodeGroup& nodes, Runtime& runtime);

  // Adds the counters and the call rates so far.
  void describe_run(ClusterSimulationOutcome& outcome) const;

 private:
  struct Reading {
    TimePoint time;
    std::map<std::string, double> values;
  };

  void sample_counters();
  void add_calls(Reading& previous, const Reading& current);

  const NodeGroup& nodes_;
  Runtime& runtime_;
  TimePoint start_time_ = Clock::now();
  std::map<const Process*, Reading> readings_;  // The latest of each process.
  double call_count_ = 0;
  std::map<std::string, double> max_calls_per_second_;
};

}  // namespace trafmat::simulation

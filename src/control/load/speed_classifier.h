#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/clock.h"
#include "control/load/load_sample.h"
#include "control/placement/placement.h"

namespace trafmat {

// What a node's processors contribute to its delay.
enum class ProcessorState : std::uint8_t {
  kNormal,  // Nothing, or the node does not report its CPU time.
  kBusy,    // It has more work than its peers, or is saturated at a similar speed.
  kSlow,    // For several samples, it has got far less CPU time than its peers for no more work.
};

// A node's *speed* is the CPU time that its workers get per second of having jobs, per weight. More
// work, such as a rebuild, raises a node's utilization and delay but not its speed. Event loops
// preempt the workers, so whatever starves a loop lowers the speed first. Performs no I/O. Not
// thread-safe.
class SpeedClassifier {
 public:
  // Compares `owners` with each other. A node without an entry in sample.worker_loads, as after a
  // late response, keeps its previous speed.
  [[nodiscard]] std::map<NodeId, ProcessorState> classify_nodes(const LoadSample& sample,
                                                                const Placement& placement,
                                                                const std::vector<NodeId>& owners,
                                                                TimePoint now);

 private:
  // The decaying maximum of the owners' median CPU rate per weight. The current median is no
  // measure of a node's work, because all nodes wait for a slow one.
  double peak_cpu_rate_ = 0;
  TimePoint sample_time_;
  std::map<NodeId, TimePoint> low_speed_times_;  // Since when each node has had a low speed.
};

// Lowers each owner's utilization to what it would be at the median CPU time per tile, and clears
// is_recovering. Does nothing unless `sample` is of a recovery and has every owner's CPU rate.
void exclude_recovery_work(const Placement& placement, LoadSample& sample);

}  // namespace trafmat

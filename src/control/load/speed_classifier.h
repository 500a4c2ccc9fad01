#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "control/load/load_sample.h"
#include "control/placement/placement.h"

namespace trafmat {

// What a node's processors contribute to its delay.
enum class ProcessorState : std::uint8_t {
  kNormal,  // Nothing, or the node does not report its CPU time.
  kBusy,    // It has more work than its peers, or is nearly saturated at about their speed.
  kSlow,    // It has fallen behind at a small fraction of its peers' speed, or is stalled.
};

struct NodeSpeed {
  ProcessorState state = ProcessorState::kNormal;
  // Its speed divided by the median. Set only if it stays saturated for lack of speed.
  std::optional<double> sustainable_share;
  bool is_lagging = false;  // It is loaded, and has just fallen behind at a reduced speed.
};

// A node's *speed* is the CPU time that its workers get per second of having jobs, per weight. More
// work, such as a rebuild, raises a node's utilization and delay but not its speed. A node is
// *loaded* as far as its workers are busy or its deliveries are slow, which shows a saturated tile
// loop. Performs no I/O. Not thread-safe.
class SpeedClassifier {
 public:
  // Compares `owners` with each other. For a node without an entry in sample.worker_loads, as after
  // a late response, the previous entry counts again.
  [[nodiscard]] std::map<NodeId, NodeSpeed> classify_nodes(const LoadSample& sample,
                                                           const Placement& placement,
                                                           const std::vector<NodeId>& owners,
                                                           TimePoint now);

  // Whether the median node of the last few seconds could also carry a share of one node's work.
  // Nodes that wait for a slow one soon can. If that node `is_slow`, it suffices that they are not
  // busy yet: even a few saturated nodes do more work than a cluster that keeps its pace.
  [[nodiscard]] bool has_room(const Placement& placement, bool is_slow) const;

 private:
  // The CPU rates are per weight.
  struct Node {
    WorkerLoad latest;
    WorkerLoad average;
    double latest_load = 0;  // As in LoadSample::utilizations.
    double average_load = 0;
    double lost_seconds = 0;  // By how much it has fallen behind a node of the minimum speed.
    double lag_seconds = 0;   // The same for a reduced speed.
  };

  void record_loads(const LoadSample& sample, const Placement& placement,
                    const std::vector<NodeId>& owners, double seconds);

  std::map<NodeId, Node> nodes_;
  // The decaying maximum of the owners' median CPU rate. The current median is no measure of a
  // node's work, because all nodes wait for a slow one.
  double peak_cpu_rate_ = 0;
  double median_utilization_ = 0;  // A moving average, which rises faster than it falls.
  std::optional<TimePoint> sample_time_;
};

}  // namespace trafmat

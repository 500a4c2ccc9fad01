#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "control/load/load_sample.h"
#include "control/load/speed_classifier.h"
#include "control/placement/placement.h"

namespace trafmat {

// Whether the nodes that are down or overloaded, and one more, are so few that their rebuilds slow
// only their successors. Some node of such a cluster is nearly always rebuilding, often because it
// waits for a slow holder, so a rebuild must not postpone the relief of slow nodes.
[[nodiscard]] bool are_failures_local(const Placement& placement);

// A slow publisher would take seconds to relieve itself, so another node checks it too. Returns the
// publisher, that node, and a few others to compare with, or nothing.
[[nodiscard]] std::vector<NodeId> list_publisher_check_nodes(const Placement& placement);

// Takes every role from a node that stays far slower than the others, and gives it a small share
// again later. Hedges hide such a node from queries and writers, but cost more than its standbys'
// promotion, and cannot replace a log's leader. Performs no I/O. Not thread-safe.
class OverloadDetector {
 public:
  // A node without an entry in `sample.delays` has no delay. Sets or clears is_overloaded, and
  // gives a node that becomes overloaded the lowest capacity_percent. Lowers that of a saturated
  // node to match its speed. The caller then applies assign_roles().
  void update_placement(const LoadSample& sample, TimePoint now, Placement& placement);

  // Overloads only the publisher, and only if it is slow. `sample` is of the non-empty
  // list_publisher_check_nodes().
  void check_publisher(const LoadSample& sample, TimePoint now, Placement& placement);

 private:
  struct Node {
    std::optional<TimePoint> late_time;        // Since when it has been late in every sample.
    std::optional<TimePoint> congestion_time;  // Since when its link has been congested.
    std::optional<TimePoint> release_time;     // Of its current or last overload.
    Duration hold_time{};                      // How long that overload lasts.
    // Until then, roles that it has gained can explain its delay.
    TimePoint takeover_end_time = TimePoint::min();
  };

  // Ends the overloads that are due, and returns the number of the others.
  std::size_t release_nodes(TimePoint now, Placement& placement);
  // Starts a cooldown if `placement` shows a new failure or overload.
  void update_cooldown(TimePoint now, const Placement& placement);
  // Sets takeover_end_time of the nodes that have gained a tile or a feed since the previous call,
  // or will gain a tile.
  void record_takeovers(TimePoint now, const Placement& placement);
  void start_overload(NodeId id, TimePoint now);

  std::map<NodeId, Node> nodes_;
  SpeedClassifier speeds_;
  // Until then, the rebuild after a failure or an overload can explain a delay.
  TimePoint rebuild_end_time_ = TimePoint::min();
  std::size_t down_count_ = 0;  // These two describe the previous placement.
  std::size_t overloaded_count_ = 0;
  Duration cooldown_{};  // Of the last overload.
  TimePoint cooldown_end_time_ = TimePoint::min();
  std::vector<NodeId> role_nodes_;  // The previous placement's tile owners and feed leaders.
};

}  // namespace trafmat

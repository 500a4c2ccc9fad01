#pragma once

#include <map>
#include <optional>
#include <set>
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
  // node to match its speed. Marks lagging nodes (leader_assignment.h). The caller then applies
  // assign_roles().
  void update_placement(const LoadSample& sample, TimePoint now, Placement& placement);

  // Overloads only the publisher, and only if it is slow. `sample` is of the non-empty
  // list_publisher_check_nodes().
  void check_publisher(const LoadSample& sample, TimePoint now, Placement& placement);

 private:
  struct Node {
    std::optional<TimePoint> late_time;        // Since when it has been late in every sample.
    std::optional<TimePoint> congestion_time;  // Since when its link has been congested.
    // Since when its link has had a queue, whatever the others had, and when that last lasted long.
    std::optional<TimePoint> queue_time;
    std::optional<TimePoint> saturation_time;
    std::optional<TimePoint> release_time;  // Of its current or last overload.
    Duration hold_time{};                   // How long that overload lasts.
    std::optional<TimePoint> lag_time;      // When it last lagged, while it is marked.
  };

  void release_nodes(TimePoint now, Placement& placement);
  // Returns whether the links of over a quarter of `owners` have been saturated recently.
  bool track_link_saturation(const LoadSample& sample, const std::vector<NodeId>& owners,
                             const std::set<NodeId>& copying_nodes, TimePoint now);
  // Marks and unmarks lagging nodes. A takeover costs far less than a move of tiles, so it needs
  // less evidence.
  void update_lags(const std::map<NodeId, NodeSpeed>& speeds, bool has_room, TimePoint now,
                   Placement& placement);
  void start_overload(NodeId id, TimePoint now);
  // Node `id` is being overloaded for a delay, at a normal speed.
  void record_unexplained_relief(NodeId id, TimePoint now, const Placement& placement);
  // Whether the delay of node `id` began after it got a dominant feed from a node that was late
  // too. The feed is then probably too fast for any leader.
  [[nodiscard]] bool has_inherited_delay(NodeId id, TimePoint now,
                                         const Placement& placement) const;

  std::map<NodeId, Node> nodes_;
  SpeedClassifier speeds_;
  TimePoint next_relief_time_ = TimePoint::min();  // Of a node at a normal speed.
  std::map<FeedId, TimePoint> feed_relief_times_;  // When its leader was overloaded for a delay.
};

}  // namespace trafmat

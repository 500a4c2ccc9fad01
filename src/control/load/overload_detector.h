#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/clock.h"
#include "control/load/load_sample.h"
#include "control/placement/placement.h"

namespace trafmat {

// Takes every role from a node that delays the whole cluster, and gives it a small share again
// later. Every query waits for every tile owner, so such a node costs more than rebuilding its
// tiles does. Performs no I/O. Not thread-safe.
class OverloadDetector {
 public:
  // A node without an entry in `sample.delays` has no delay. Sets or clears is_overloaded, and
  // gives a node that becomes overloaded the lowest capacity_percent. The caller then applies
  // assign_roles().
  void update_placement(const LoadSample& sample, TimePoint now, Placement& placement);

 private:
  struct Node {
    std::optional<TimePoint> late_time;        // Since when it has been late in every sample.
    std::optional<TimePoint> congestion_time;  // Since when its link has been congested.
    std::optional<TimePoint> release_time;     // Of its current or last overload.
    Duration hold_time{};                      // How long that overload lasts.
    // Exponential moving averages, since it last got roles.
    double mean_delay = 0;
    double mean_utilization = 0;
    double mean_sent_rate = 0;
    double mean_received_rate = 0;
  };

  struct Suspicion {
    NodeId overloaded_leader = kNoNode;
    TimePoint end_time;
  };

  // Returns the node that alone delays a long rebuild or planned move, or kNoNode. The
  // LoadController waits for their end, so it cannot relieve that node.
  NodeId find_straggler(const LoadSample& sample, TimePoint now, const Placement& placement);
  // Whether the roles of node `id` would probably make another node late.
  [[nodiscard]] bool would_move_delay(NodeId id, TimePoint now, const Placement& placement) const;
  // Returns the nodes whose links have been congested for long.
  std::set<NodeId> find_congested_nodes(const LoadSample& sample, TimePoint now,
                                        const Placement& placement);
  // Whether the node's traffic could saturate a link that is as fast as those of the others.
  [[nodiscard]] bool has_outlying_traffic(NodeId id) const;
  [[nodiscard]] bool leads_suspected_feed(NodeId id, const Placement& placement) const;
  void start_overload(NodeId id, const Placement& placement, TimePoint now);

  std::map<NodeId, Node> nodes_;
  // The feeds of recently overloaded nodes, and until when they exempt their new leaders.
  std::map<FeedId, Suspicion> suspected_feeds_;
  // The feeds that were the only one of an overloaded node, for much longer.
  std::map<FeedId, Suspicion> sole_feeds_;
  std::size_t unresponsive_count_ = 0;  // Of the previous placement.
  // Set from a node's failure or overload until its tiles are rebuilt, and at least until this
  // time.
  std::optional<TimePoint> rebuild_end_time_;
  std::optional<TimePoint> sample_time_;      // Of the previous sample.
  std::optional<TimePoint> move_start_time_;  // Since when tiles are being rebuilt or copied.
  TimePoint move_end_time_;  // Until when the LoadController ignores the load because of that.
  // Whether a node became overloaded since then. Further ones would prolong the rebuild forever.
  bool has_overloaded_node_ = false;
};

}  // namespace trafmat

#include "control/load/overload_detector.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <set>
#include <utility>
#include <vector>

#include "control/load/capacity_adjustment.h"
#include "control/load/load_controller.h"
#include "control/placement/leader_assignment.h"

namespace trafmat {
namespace {

// A node is late while its delay has this size, and this ratio to the upper quartile. A delay that
// a quarter of the nodes share, as in a burst of load, singles out none.
constexpr double kMinLateSeconds = 0.4;
constexpr double kLateRatio = 4;
constexpr Duration kMinLateTime = std::chrono::milliseconds(750);
// A node keeps its roles up to this delay if they would make its successors as late: it is busy or
// rebuilds tiles, the cluster is busy, or the delay came with a feed.
constexpr double kMinBusyLateSeconds = 3;

// Senders keep the queue of a saturated link near SendWindow::kTargetDelay and hold back the rest,
// so a link delay stays small however long transfers wait. A link is congested while its delay has
// this size and this ratio to the upper quartile.
constexpr double kMinCongestedSeconds = 0.025;
constexpr double kCongestedRatio = 8;
// The delay of a link that loses packets fluctuates, so a congestion ends only below this value.
constexpr double kRecoveredLinkSeconds = 0.008;
// A link delay is an average over 3 s, so one burst or a change of latency ends sooner.
constexpr Duration kMinCongestionTime = std::chrono::seconds(5);
// Equal links that one exchange saturates drain at different times, and the last is no slower.
constexpr Duration kSharedSaturationTime = std::chrono::minutes(1);

constexpr std::size_t kNodesPerOverloadedNode = 4;
// Nodes that were only late must not use up the limit for slow ones.
constexpr std::size_t kNodesPerSlowNode = 3;
// Below this share, a node would lose most of its tiles, and rewrite the layers of the others. A
// promotion of all costs less, unless a rebuild is running.
constexpr double kMinReducedShare = 0.5;
// A smaller decrease of a node's share is not worth a move.
constexpr double kMaxReducedShare = 0.8;
// An idle node shows no delay, so only giving it roles again can tell whether it has recovered.
constexpr Duration kMinHoldTime = std::chrono::seconds(30);
constexpr Duration kMaxHoldTime = std::chrono::minutes(16);
// A delay counts as that of a feed for this long after the feed has moved.
constexpr Duration kMaxInheritanceTime = std::chrono::seconds(160);
// Overloads that no low speed explains leave the load controller no samples, and then cause each
// other. After a burst of this many, or of one for each local failure, they get this interval.
constexpr std::size_t kMinBurstCount = 4;
constexpr Duration kReliefInterval = std::chrono::seconds(40);
// With cells, one sample changes at most this many nodes, which is about one machine.
constexpr std::size_t kMaxChangedCellNodeCount = 8;
// With fewer nodes, the other leaders would get much more work.
constexpr std::size_t kMinLagNodeCount = 8;
constexpr Duration kLagHoldTime = std::chrono::seconds(20);
// Of 50 machines with 8 nodes each, three have been slow at once.
constexpr std::size_t kNodesPerLocalFailure = 16;

double get_or_zero(const std::map<NodeId, double>& values, NodeId node) {
  return values.contains(node) ? values.at(node) : 0;
}

// Returns the values of `nodes` in descending order.
std::vector<double> sort_values(const std::map<NodeId, double>& values,
                                const std::vector<NodeId>& nodes) {
  std::vector<double> sorted(nodes.size());
  std::ranges::transform(nodes, sorted.begin(), std::bind_front(get_or_zero, std::cref(values)));
  std::ranges::sort(sorted, std::greater());
  return sorted;
}

double find_upper_quartile(const std::map<NodeId, double>& values,
                           const std::vector<NodeId>& nodes) {
  return sort_values(values, nodes)[(nodes.size() + 2) / 4];
}

// Returns for how long `condition` has held. `start_time` is its state.
Duration track_condition(bool condition, TimePoint now, std::optional<TimePoint>& start_time) {
  start_time = condition ? std::optional(start_time.value_or(now)) : std::nullopt;
  return now - start_time.value_or(now);
}

// Moving the roles of a node that cannot spill helps only if a majority of the owners can write.
bool can_majority_spill(const LoadSample& sample, const std::vector<NodeId>& owners) {
  const std::size_t writable_count = std::ranges::count_if(owners, [&](NodeId owner) {
    return sample.writable_nodes.contains(owner) && !sample.failed_spill_nodes.contains(owner);
  });
  return 2 * writable_count > owners.size();
}

// Whether `feed` has at least twice the traffic that the mean node leads.
bool is_dominant_feed(const FeedInfo& feed, const Placement& placement) {
  std::uint64_t total_weight = 0;
  for (const FeedInfo& other : placement.feeds) {
    total_weight += other.is_retired ? 0 : other.weight;
  }
  return feed.weight * placement.nodes.size() >= 2 * total_weight;
}

void reduce_capacity(double share, NodeInfo& node) {
  const double percent = std::max(100 * share, kMinCapacityPercent);
  if (percent <= kMaxReducedShare * node.capacity_percent) {
    node.capacity_percent = std::lround(percent);
  }
}

bool try_overload_node(NodeId id, bool is_slow, Placement& placement) {
  const std::size_t overloaded_count =
      std::ranges::count_if(placement.nodes, &NodeInfo::is_overloaded);
  if (overloaded_count * (is_slow ? kNodesPerSlowNode : kNodesPerOverloadedNode) >=
      list_tile_owners(placement).size() + overloaded_count) {
    return false;
  }
  NodeInfo& info = *placement.find_node(id);
  info.is_overloaded = true;
  // With its previous share, a node of a busy cluster would be overloaded after every return.
  info.capacity_percent = std::lround(kMinCapacityPercent);
  return true;
}

}  // namespace

std::vector<NodeId> list_publisher_check_nodes(const Placement& placement) {
  constexpr std::size_t kMaxNodeCount = 5;
  std::vector<NodeId> nodes = list_tile_owners(placement);
  const auto publisher = std::ranges::find(nodes, placement.publisher);
  if (publisher == nodes.end() || nodes.size() < 2) {
    return {};
  }
  std::ranges::rotate(nodes, publisher);
  nodes.resize(std::min(nodes.size(), kMaxNodeCount));
  return nodes;
}

bool are_failures_local(const Placement& placement) {
  const std::size_t failed_count = std::ranges::count_if(
      placement.nodes, [](const NodeInfo& node) { return !node.is_up || node.is_overloaded; });
  return placement.has_cells() &&
         (failed_count + 1) * kNodesPerLocalFailure <= placement.nodes.size();
}

void OverloadDetector::update_placement(const LoadSample& sample, TimePoint now,
                                        Placement& placement) {
  release_nodes(now, placement);
  std::vector<NodeId> owners = list_tile_owners(placement);
  if (owners.size() < 2) {
    update_lags({}, /*has_room=*/false, now, placement);
    return;
  }
  const bool is_busy = sort_values(sample.utilizations, owners)[owners.size() / 2] >
                       LoadController::kDefaultBusyUtilization;
  const double shared_delay = kLateRatio * find_upper_quartile(sample.delays, owners);
  const std::map<NodeId, NodeSpeed> speeds = speeds_.classify_nodes(sample, placement, owners, now);
  const double max_link_delay = std::max(
      kRecoveredLinkSeconds, kCongestedRatio * find_upper_quartile(sample.link_delays, owners));

  std::ranges::sort(owners, std::greater(),
                    [&](NodeId id) { return std::pair(get_or_zero(sample.delays, id), id); });
  // Many nodes share processors, and their speeds are noise if all are starved.
  const bool is_starved = placement.has_cells() &&
                          sort_values(sample.delays, owners)[owners.size() / 2] >= kMinLateSeconds;
  const bool has_room = !is_starved && speeds_.has_room(placement, /*is_slow=*/false);
  const bool has_room_for_slow_node = !is_starved && speeds_.has_room(placement, /*is_slow=*/true);
  const std::size_t burst_count =
      std::max(kMinBurstCount, placement.nodes.size() / kNodesPerLocalFailure);
  next_relief_time_ =
      std::max(next_relief_time_, now - (static_cast<int>(burst_count - 1) * kReliefInterval));
  std::size_t changed_count = 0;
  std::set<NodeId> copying_nodes = sample.recovering_nodes;
  for (const auto& [tile, receiver] : placement.planned_tiles) {
    copying_nodes.insert(receiver);
  }
  const bool is_network_saturated = track_link_saturation(sample, owners, copying_nodes, now);
  for (const NodeId id : owners) {
    Node& node = nodes_[id];
    const double delay = get_or_zero(sample.delays, id);
    const std::optional<double> share = speeds.at(id).sustainable_share;
    const bool is_slow =
        speeds.at(id).state == ProcessorState::kSlow ||
        (share && *share < kMinReducedShare && has_room && !sample.is_recovering &&
         100 * *share <= kMaxReducedShare * placement.find_node(id)->capacity_percent);
    const bool is_node_busy = speeds.at(id).state == ProcessorState::kBusy;
    const bool has_cause = is_busy || is_node_busy || sample.recovering_nodes.contains(id);
    const double max_delay =
        std::max(has_cause ? kMinBusyLateSeconds : kMinLateSeconds, shared_delay);
    const bool is_late =
        track_condition(delay >= max_delay && !(is_node_busy && sample.is_recovering), now,
                        node.late_time) >= kMinLateTime;
    const double link_delay = get_or_zero(sample.link_delays, id);
    const bool is_above_start = link_delay >= kMinCongestedSeconds;
    // Copying tiles saturates the link of a healthy node too.
    const bool is_congested =
        track_condition(!copying_nodes.contains(id) && link_delay >= max_link_delay &&
                            (is_above_start || node.congestion_time),
                        now, node.congestion_time) >= kMinCongestionTime &&
        is_above_start && !is_busy && !is_network_saturated;
    const bool is_delayed =
        (is_late || is_congested) && now >= next_relief_time_ &&
        (delay >= kMinBusyLateSeconds || !has_inherited_delay(id, now, placement));
    const bool lacks_disk =
        sample.failed_spill_nodes.contains(id) && can_majority_spill(sample, owners);
    if (placement.has_cells() && changed_count == kMaxChangedCellNodeCount) {
      continue;
    }
    const NodeInfo previous = *placement.find_node(id);
    if (((is_slow && has_room_for_slow_node) || (is_delayed && has_room) || lacks_disk) &&
        try_overload_node(id, is_slow, placement)) {
      start_overload(id, now);
      if (!is_slow && !lacks_disk) {
        record_unexplained_relief(id, now, placement);
      }
    } else if (share && has_room) {
      reduce_capacity(*share, *placement.find_node(id));
    }
    changed_count += previous == *placement.find_node(id) ? 0 : 1;
  }
  update_lags(speeds, has_room, now, placement);
}

bool OverloadDetector::track_link_saturation(const LoadSample& sample,
                                             const std::vector<NodeId>& owners,
                                             const std::set<NodeId>& copying_nodes, TimePoint now) {
  std::size_t saturated_count = 0;
  for (const NodeId id : owners) {
    Node& node = nodes_[id];
    const bool has_queue =
        !copying_nodes.contains(id) && get_or_zero(sample.link_delays, id) >= kMinCongestedSeconds;
    if (track_condition(has_queue, now, node.queue_time) >= kMinCongestionTime) {
      node.saturation_time = now;
    }
    saturated_count += node.saturation_time && now < *node.saturation_time + kSharedSaturationTime;
  }
  return saturated_count > (owners.size() + 2) / 4;
}

void OverloadDetector::update_lags(const std::map<NodeId, NodeSpeed>& speeds, bool has_room,
                                   TimePoint now, Placement& placement) {
  // With cells, few nodes lead a feed, and the speeds of those that share a machine are noise.
  const bool can_mark = has_room && !placement.has_cells() && placement.feature_version >= 5 &&
                        speeds.size() >= kMinLagNodeCount;
  std::size_t lag_count = std::ranges::count_if(placement.nodes, is_lagging);
  for (NodeInfo& info : placement.nodes) {
    std::optional<TimePoint>& lag_time = nodes_[info.id].lag_time;
    const bool is_behind = speeds.contains(info.id) && speeds.at(info.id).is_lagging;
    if (is_behind && !is_lagging(info) && can_mark && 2 * (lag_count + 1) < speeds.size()) {
      info.load_percent = kLaggingLoadPercent;
      ++lag_count;
    }
    if (!is_lagging(info)) {
      lag_time.reset();
    } else if (is_behind || !lag_time) {
      lag_time = now;
    } else if (now >= *lag_time + kLagHoldTime) {
      clear_lag(info);
    }
  }
}

void OverloadDetector::check_publisher(const LoadSample& sample, TimePoint now,
                                       Placement& placement) {
  const NodeId id = placement.publisher;
  const ProcessorState state =
      speeds_.classify_nodes(sample, placement, list_publisher_check_nodes(placement), now)
          .at(id)
          .state;
  if (state == ProcessorState::kSlow && speeds_.has_room(placement, /*is_slow=*/true) &&
      try_overload_node(id, /*is_slow=*/true, placement)) {
    start_overload(id, now);
  }
}

void OverloadDetector::record_unexplained_relief(NodeId id, TimePoint now,
                                                 const Placement& placement) {
  next_relief_time_ += kReliefInterval;
  for (const FeedInfo& feed : placement.feeds) {
    if (feed.leader == id && is_dominant_feed(feed, placement)) {
      feed_relief_times_[feed.id] = now;
    }
  }
}

bool OverloadDetector::has_inherited_delay(NodeId id, TimePoint now,
                                           const Placement& placement) const {
  const Node& node = nodes_.at(id);
  const TimePoint start_time =
      std::min(node.late_time.value_or(now), node.congestion_time.value_or(now));
  return std::ranges::any_of(feed_relief_times_, [&](const auto& entry) {
    const auto [feed, relief_time] = entry;
    return placement.get_log_leader(feed) == id && start_time > relief_time &&
           now < relief_time + kMaxInheritanceTime;
  });
}

void OverloadDetector::release_nodes(TimePoint now, Placement& placement) {
  for (NodeInfo& info : placement.nodes) {
    Node& node = nodes_[info.id];
    if (info.is_overloaded || !info.is_eligible()) {
      node.late_time = node.congestion_time = node.queue_time = node.saturation_time = std::nullopt;
    }
    if (info.is_overloaded) {
      if (!node.release_time) {
        start_overload(info.id, now);  // It began under another publisher.
      }
      info.is_overloaded = now < *node.release_time;
    }
  }
}

void OverloadDetector::start_overload(NodeId id, TimePoint now) {
  Node& node = nodes_[id];
  const bool is_repeated = node.release_time && now < *node.release_time + kMaxHoldTime;
  // An overload that would not have ended yet was not committed, so it is no repetition.
  if (node.release_time.value_or(now) <= now) {
    node.hold_time = is_repeated ? std::min(2 * node.hold_time, kMaxHoldTime) : kMinHoldTime;
  }
  node.release_time = now + node.hold_time;
}

}  // namespace trafmat

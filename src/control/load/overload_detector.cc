#include "control/load/overload_detector.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>
#include <vector>

#include "control/load/capacity_adjustment.h"
#include "control/load/load_controller.h"

namespace trafmat {
namespace {

// A query takes a few round trips to each owner, so a smaller delay keeps it under a second.
constexpr double kMinLateSeconds = 0.2;
// Taking its tiles delays queries by seconds, and most disturbances end sooner. That is worth it
// only if the delay grows by this many seconds per second, or reaches the second value.
constexpr double kMinDelayGrowth = 0.4;
constexpr double kMaxDelaySeconds = 1;
// If its roles would make another node late, and so on without end, a node keeps them up to this
// delay. The loss of a node delays the queries of a busy cluster about as long.
constexpr double kMinBusyDelaySeconds = 3;
// A delay that a quarter of the nodes share, as in a rebuild or a burst of load, singles out none.
constexpr double kLateRatio = 4;
// About as long as a rebuild delays queries. A shorter disturbance is cheaper to wait for.
constexpr Duration kMinLateTime = std::chrono::milliseconds(750);
constexpr std::size_t kNodesPerOverloadedNode = 8;
// An idle node shows no delay, so only giving it roles again can tell whether it has recovered.
constexpr Duration kMinHoldTime = std::chrono::seconds(30);
constexpr Duration kMaxHoldTime = std::chrono::minutes(16);
// A feed may be what overloaded its leader. The LoadController has this long to take tiles from the
// next one, because moving the feed again would overload every node in turn.
constexpr Duration kSuspicionTime = std::chrono::seconds(40);
// Once a node has lost its tiles, their rebuild and the queries about their recent windows make the
// slower nodes late. Overloading those would add a further rebuild each time.
constexpr Duration kMinRebuildTime = std::chrono::seconds(15);

// A straggler is busy, and its mean delay has this size and this ratio to that of every other node.
constexpr double kMinStragglerSeconds = 0.1;
constexpr double kStragglerRatio = 8;
constexpr double kAveragingSeconds = 4;
// A planned move that is not delayed ends sooner.
constexpr Duration kMinMoveTime = std::chrono::seconds(5);

// Senders keep the queue of a saturated link near SendWindow::kTargetDelay and hold back the rest,
// so a link delay stays small however long transfers wait. A link is congested while its delay has
// this size and this ratio to the upper quartile.
constexpr double kMinCongestedSeconds = 0.025;
constexpr double kCongestedRatio = 8;
// The delay of a link that loses packets fluctuates, so a congestion ends only below this value.
constexpr double kRecoveredLinkSeconds = 0.008;
// A link delay is an average over 3 s, so one burst or a change of latency ends sooner.
constexpr Duration kMinCongestionTime = std::chrono::seconds(5);
// A node that carries this much more than every other may have a link as fast as theirs.
constexpr double kOutlyingTrafficRatio = 1.5;

// Sorts the non-empty `owners` by descending delay.
double find_upper_quartile(std::vector<std::pair<double, NodeId>>& owners) {
  std::ranges::sort(owners, std::greater());
  return owners[(owners.size() + 2) / 4].first;
}

double get_or_zero(const std::map<NodeId, double>& values, NodeId node) {
  return values.contains(node) ? values.at(node) : 0;
}

// Returns the feed of node `id`, if it leads exactly one.
std::optional<FeedId> find_sole_feed(NodeId id, const Placement& placement) {
  if (std::ranges::count(placement.feeds, id, &FeedInfo::leader) != 1) {
    return std::nullopt;
  }
  return std::ranges::find(placement.feeds, id, &FeedInfo::leader)->id;
}

bool is_delay_excessive(double delay, Duration late_duration) {
  return late_duration >= kMinLateTime &&
         delay >= std::min(kMaxDelaySeconds,
                           kMinLateSeconds + (kMinDelayGrowth * to_seconds(late_duration)));
}

// A node that cannot spill refuses every cut that exceeds its memory. Moving its roles helps only
// if a majority of the owners can write.
bool should_relieve_disk(NodeId id, const LoadSample& sample,
                         const std::vector<std::pair<double, NodeId>>& owners) {
  if (!sample.failed_spill_nodes.contains(id)) {
    return false;
  }
  const std::size_t writable_count = std::ranges::count_if(owners, [&](const auto& owner) {
    return sample.writable_nodes.contains(owner.second) &&
           !sample.failed_spill_nodes.contains(owner.second);
  });
  return 2 * writable_count > owners.size();
}

}  // namespace

void OverloadDetector::update_placement(const LoadSample& sample, TimePoint now,
                                        Placement& placement) {
  std::vector<std::pair<double, NodeId>> owners;
  std::size_t overloaded_count = 0;
  for (NodeInfo& info : placement.nodes) {
    Node& node = nodes_[info.id];
    if (info.is_overloaded) {
      if (!node.release_time) {
        start_overload(info.id, placement, now);  // It began under another publisher.
      }
      info.is_overloaded = now < *node.release_time;
      overloaded_count += info.is_overloaded ? 1 : 0;
    } else if (info.is_eligible()) {
      owners.emplace_back(get_or_zero(sample.delays, info.id), info.id);
      continue;
    }
    node.late_time.reset();
  }
  const auto unresponsive_count =
      static_cast<std::size_t>(std::ranges::count_if(placement.nodes, [&](const NodeInfo& node) {
        return !placement.is_node_responsive(node.id);
      }));
  if (unresponsive_count > std::exchange(unresponsive_count_, unresponsive_count)) {
    rebuild_end_time_ = now + kMinRebuildTime;
  } else if (rebuild_end_time_ && now >= *rebuild_end_time_ && !sample.is_recovering) {
    rebuild_end_time_.reset();
  }
  // A feed keeps its leader if the placement with the overload was not committed.
  std::erase_if(suspected_feeds_, [&](const auto& entry) {
    const NodeId leader = placement.get_log_leader(entry.first);
    return entry.second.end_time <= now ||
           (leader == entry.second.overloaded_leader && !placement.is_node_overloaded(leader));
  });
  const NodeId straggler = find_straggler(sample, now, placement);
  const std::set<NodeId> congested_nodes = find_congested_nodes(sample, now, placement);
  const bool is_straggler_exempt = rebuild_end_time_ && now < *rebuild_end_time_;
  if (owners.empty()) {
    return;
  }
  const double limit = std::max(kMinLateSeconds, kLateRatio * find_upper_quartile(owners));
  const std::size_t node_count = owners.size() + overloaded_count;
  for (const auto& [feed, suspicion] : suspected_feeds_) {
    nodes_[placement.get_log_leader(feed)].late_time.reset();
  }
  for (const auto& [delay, id] : owners) {
    Node& node = nodes_[id];
    const bool is_late = delay > limit && !rebuild_end_time_;
    node.late_time = is_late ? std::optional(node.late_time.value_or(now)) : std::nullopt;
    const bool is_excessive =
        (congested_nodes.contains(id) ||
         (is_late && is_delay_excessive(delay, now - *node.late_time))) &&
        (delay >= kMinBusyDelaySeconds || !would_move_delay(id, now, placement));
    if (((id == straggler && !is_straggler_exempt) || is_excessive ||
         should_relieve_disk(id, sample, owners)) &&
        overloaded_count * kNodesPerOverloadedNode < node_count) {
      start_overload(id, placement, now);
      ++overloaded_count;
      NodeInfo& info = *placement.find_node(id);
      info.is_overloaded = true;
      info.capacity_percent = std::lround(kMinCapacityPercent);
    }
  }
}

bool OverloadDetector::would_move_delay(NodeId id, TimePoint now,
                                        const Placement& placement) const {
  if (placement.find_node(id)->capacity_percent <= kMinCapacityPercent) {
    // It has few tiles, but its feed may be too fast for any node.
    const std::optional<FeedId> feed = find_sole_feed(id, placement);
    const auto entry = feed ? sole_feeds_.find(*feed) : sole_feeds_.end();
    return entry != sole_feeds_.end() && entry->second.overloaded_leader != id &&
           now < entry->second.end_time;
  }
  // The LoadController can still relieve it in steps.
  std::vector<double> utilizations;
  for (const NodeId owner : list_tile_owners(placement)) {
    if (owner != id) {
      utilizations.push_back(nodes_.at(owner).mean_utilization);
    }
  }
  std::ranges::sort(utilizations, std::greater());
  const double remaining_share =
      1 - (static_cast<double>(placement.get_owned_tiles(id).count()) / kTileCount);
  return !utilizations.empty() && utilizations[utilizations.size() / 4] >
                                      LoadController::kDefaultBusyUtilization * remaining_share;
}

NodeId OverloadDetector::find_straggler(const LoadSample& sample, TimePoint now,
                                        const Placement& placement) {
  const double seconds = to_seconds(now - std::exchange(sample_time_, now).value_or(now));
  // One sample after a pause in the sampling must not replace the averages.
  const double weight = std::min(seconds / kAveragingSeconds, 0.5);
  std::vector<std::pair<double, NodeId>> owners;
  double total_utilization = 0;
  for (const NodeInfo& info : placement.nodes) {
    Node& node = nodes_[info.id];
    if (info.is_overloaded || !info.is_eligible()) {
      node.mean_delay = node.mean_utilization = node.mean_sent_rate = node.mean_received_rate = 0;
      continue;
    }
    node.mean_delay = std::lerp(node.mean_delay, get_or_zero(sample.delays, info.id), weight);
    node.mean_utilization =
        std::lerp(node.mean_utilization, get_or_zero(sample.utilizations, info.id), weight);
    node.mean_sent_rate =
        std::lerp(node.mean_sent_rate, get_or_zero(sample.sent_byte_rates, info.id), weight);
    node.mean_received_rate = std::lerp(node.mean_received_rate,
                                        get_or_zero(sample.received_byte_rates, info.id), weight);
    owners.emplace_back(node.mean_delay, info.id);
    total_utilization += node.mean_utilization;
  }
  if (sample.is_recovering || !placement.planned_tiles.empty()) {
    move_end_time_ = now + kMinRebuildTime;
  }
  const bool is_moving = now < move_end_time_;
  move_start_time_ = is_moving ? std::optional(move_start_time_.value_or(now)) : std::nullopt;
  has_overloaded_node_ = std::ranges::any_of(placement.nodes, &NodeInfo::is_overloaded) ||
                         (has_overloaded_node_ && is_moving);
  if (has_overloaded_node_ || owners.size() < 2 ||
      now < move_start_time_.value_or(now) + kMinMoveTime) {
    return kNoNode;
  }
  std::ranges::sort(owners, std::greater());
  const auto [delay, id] = owners.front();
  const double utilization = nodes_[id].mean_utilization;
  // Nodes that are busy themselves would rebuild its tiles no sooner than it finishes.
  const bool are_others_idle =
      2 * (total_utilization - utilization) < utilization * static_cast<double>(owners.size() - 1);
  return delay >= std::max(kMinStragglerSeconds, kStragglerRatio * owners[1].first) &&
                 are_others_idle && utilization >= LoadController::kDefaultBusyUtilization &&
                 !leads_suspected_feed(id, placement)
             ? id
             : kNoNode;
}

std::set<NodeId> OverloadDetector::find_congested_nodes(const LoadSample& sample, TimePoint now,
                                                        const Placement& placement) {
  std::vector<std::pair<double, NodeId>> owners;
  for (const NodeId id : list_tile_owners(placement)) {
    owners.emplace_back(get_or_zero(sample.link_delays, id), id);
  }
  // Copying tiles saturates the link of a healthy node too.
  const bool is_exempt = owners.empty() || sample.is_recovering || !placement.planned_tiles.empty();
  const double limit = is_exempt ? HUGE_VAL : kCongestedRatio * find_upper_quartile(owners);
  std::set<NodeId> congested_nodes;
  for (auto& [id, node] : nodes_) {
    const double delay = get_or_zero(sample.link_delays, id);
    if (delay < std::max(limit, kRecoveredLinkSeconds) || placement.is_node_overloaded(id) ||
        leads_suspected_feed(id, placement)) {
      node.congestion_time.reset();
    } else if (delay >= kMinCongestedSeconds) {
      node.congestion_time = node.congestion_time.value_or(now);
      if (now - *node.congestion_time >= kMinCongestionTime && !has_outlying_traffic(id)) {
        congested_nodes.insert(id);
      }
    }
  }
  return congested_nodes;
}

bool OverloadDetector::has_outlying_traffic(NodeId id) const {
  const Node& node = nodes_.at(id);
  const auto rate = node.mean_sent_rate > node.mean_received_rate ? &Node::mean_sent_rate
                                                                  : &Node::mean_received_rate;
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    return entry.first == id || node.*rate > kOutlyingTrafficRatio * entry.second.*rate;
  });
}

bool OverloadDetector::leads_suspected_feed(NodeId id, const Placement& placement) const {
  return std::ranges::any_of(suspected_feeds_, [&](const auto& entry) {
    return placement.get_log_leader(entry.first) == id;
  });
}

void OverloadDetector::start_overload(NodeId id, const Placement& placement, TimePoint now) {
  for (const FeedInfo& feed : placement.feeds) {
    if (feed.leader == id) {
      suspected_feeds_[feed.id] = {id, now + kSuspicionTime};
    }
  }
  if (const std::optional<FeedId> feed = find_sole_feed(id, placement)) {
    sole_feeds_[*feed] = {id, now + kMaxHoldTime};
  }
  Node& node = nodes_[id];
  const bool is_repeated = node.release_time && now < *node.release_time + kMaxHoldTime;
  // An overload that would not have ended yet was not committed, so it is no repetition.
  if (node.release_time.value_or(now) <= now) {
    node.hold_time = is_repeated ? std::min(2 * node.hold_time, kMaxHoldTime) : kMinHoldTime;
  }
  node.release_time = now + node.hold_time;
}

}  // namespace trafmat

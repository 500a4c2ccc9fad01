#include "cluster/load/overload_detector.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>
#include <vector>

#include "cluster/load/capacity_adjustment.h"

namespace trafmat {
namespace {

// A query takes a few round trips to each owner, so a smaller delay keeps it under a second.
constexpr double kMinLateSeconds = 0.2;
// Taking its tiles delays queries by seconds, and most disturbances end sooner. That is worth it
// only if the delay grows by this many seconds per second, or reaches the second value.
constexpr double kMinDelayGrowth = 0.4;
constexpr double kMaxDelaySeconds = 1;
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

bool is_delay_excessive(double delay, Duration late_duration) {
  return late_duration >= kMinLateTime &&
         delay >= std::min(kMaxDelaySeconds,
                           kMinLateSeconds + (kMinDelayGrowth * to_seconds(late_duration)));
}

}  // namespace

void OverloadDetector::update_placement(const LoadSample& sample, TimePoint now,
                                        Placement& placement) {
  const auto& delays = sample.delays;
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
      owners.emplace_back(delays.contains(info.id) ? delays.at(info.id) : 0, info.id);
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
  if (owners.empty() || rebuild_end_time_) {
    for (const auto& [delay, id] : owners) {
      nodes_[id].late_time.reset();
    }
    return;
  }
  std::ranges::sort(owners, std::greater());
  const double upper_quartile = owners[(owners.size() + 2) / 4].first;
  const double limit = std::max(kMinLateSeconds, kLateRatio * upper_quartile);
  const std::size_t node_count = owners.size() + overloaded_count;
  std::erase_if(suspected_feeds_, [&](const auto& entry) { return entry.second <= now; });
  for (const auto& [feed, end_time] : suspected_feeds_) {
    nodes_[placement.get_log_leader(feed)].late_time.reset();
  }
  for (const auto& [delay, id] : owners) {
    Node& node = nodes_[id];
    node.late_time = delay > limit ? std::optional(node.late_time.value_or(now)) : std::nullopt;
    if (node.late_time && is_delay_excessive(delay, now - *node.late_time) &&
        overloaded_count * kNodesPerOverloadedNode < node_count) {
      start_overload(id, placement, now);
      ++overloaded_count;
      NodeInfo& info = *placement.find_node(id);
      info.is_overloaded = true;
      info.capacity_percent = std::lround(kMinCapacityPercent);
    }
  }
}

void OverloadDetector::start_overload(NodeId id, const Placement& placement, TimePoint now) {
  for (const FeedInfo& feed : placement.feeds) {
    if (feed.leader == id) {
      suspected_feeds_[feed.id] = now + kSuspicionTime;
    }
  }
  Node& node = nodes_[id];
  const bool is_repeated = node.release_time && now < *node.release_time + kMaxHoldTime;
  node.hold_time = is_repeated ? std::min(2 * node.hold_time, kMaxHoldTime) : kMinHoldTime;
  node.release_time = now + node.hold_time;
}

}  // namespace trafmat

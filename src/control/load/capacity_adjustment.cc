#include "control/load/capacity_adjustment.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <utility>

#include "control/load/load_window.h"
#include "control/placement/leader_assignment.h"

namespace trafmat {
namespace {

// Limits of a node's utilization divided by the mean. Once one node crosses `trigger`, the same
// move also corrects those beyond `tolerance`, which noise would otherwise take across one at a
// time.
struct RatioLimits {
  double trigger;
  double tolerance;
};
constexpr RatioLimits kShortUpperLimits{1.35, 1.25};
constexpr RatioLimits kLongUpperLimits{1.24, 1.13};
constexpr RatioLimits kShortLowerLimits{0, 0.8};
constexpr RatioLimits kLongLowerLimits{0.78, 0.9};
// The same for the utilization itself, divided by busy_utilization.
constexpr RatioLimits kShortBusyLimits{1.1, 1};
constexpr RatioLimits kLongBusyLimits{1, 0.85};
// Bounds the work of one move. Only the busiest nodes are relieved.
constexpr double kMaxRelievedTileCount = kTileCount / 16.0;

// Below this mean, utilization says nothing about capacity.
constexpr double kIdleUtilization = 0.02;
constexpr double kMaxLoadFactor = 2;  // By which one move changes the load of a node.
// It may always add this many tiles, because a node of a large cluster has only a few.
constexpr double kSmallTileCount = 8;
constexpr double kMinRatio = 0.1;
// Leading all feeds takes about as much worker time as owning this many tiles.
constexpr double kAllFeedsTileCount = kTileCount / 6.0;
// A fast node needs no more: it is the first to receive the tiles of a slow one.
constexpr double kMaxCapacityPercent = 100;
constexpr double kMinHighestCapacityPercent = 80;

using Divisors = std::map<NodeId, double>;  // By which the nodes' tile counts should be divided.

Divisors select_relieved_nodes(const std::vector<NodeInfo*>& owners,
                               const std::map<NodeId, double>& tile_counts,
                               const LoadWindow& window, RatioLimits limits,
                               RatioLimits busy_limits, double busy_utilization) {
  std::vector<std::pair<double, NodeId>> candidates;
  bool is_triggered = false;
  for (const NodeInfo* node : owners) {
    const double busy_ratio = window.get_value(node->id).get_low() / busy_utilization;
    if (node->capacity_percent > kMinCapacityPercent && busy_ratio > busy_limits.tolerance) {
      const LoadEstimate ratio = window.get_ratio_to_mean(node->id);
      is_triggered =
          is_triggered || (busy_ratio > busy_limits.trigger && ratio.get_low() > limits.trigger);
      if (ratio.get_low() > limits.tolerance) {
        candidates.emplace_back(ratio.get_mean(), node->id);
      }
    }
  }
  std::ranges::sort(candidates, std::greater());
  Divisors divisors;
  double moved_count = 0;
  for (const auto& [ratio, id] : candidates) {
    if (is_triggered && moved_count < kMaxRelievedTileCount) {
      divisors[id] = std::min(ratio, kMaxLoadFactor);
      moved_count += tile_counts.at(id) * (1 - 1 / divisors[id]);
    }
  }
  return divisors;
}

Divisors select_underused_nodes(const std::vector<NodeInfo*>& owners, const LoadWindow& window,
                                RatioLimits limits, bool is_triggered) {
  Divisors divisors;
  for (const NodeInfo* node : owners) {
    if (node->capacity_percent < kMaxCapacityPercent &&
        window.get_mean_value().get_low() > kIdleUtilization) {
      const double ratio = window.get_ratio_to_mean(node->id).get_high();
      is_triggered = is_triggered || ratio < limits.trigger;
      if (ratio < limits.tolerance) {
        divisors[node->id] = std::max(ratio, kMinRatio);
      }
    }
  }
  return is_triggered ? divisors : Divisors();
}

// Returns the number of tiles that take as much worker time as the feeds that `node` leads.
double estimate_feed_load(const Placement& placement, NodeId node) {
  double led_weight = 0;
  double total_weight = 0;
  for (const FeedInfo& feed : placement.feeds) {
    if (!feed.is_retired) {
      led_weight += feed.leader == node ? feed.weight : 0;
      total_weight += feed.weight;
    }
  }
  return kAllFeedsTileCount * led_weight / std::max(1.0, total_weight);
}

// The change that one move makes to the load of one node.
struct LoadChange {
  NodeInfo* node = nullptr;
  double percent = 0;      // Before the change.
  double target_load = 0;  // In tiles, including the feeds that the node leads.
  bool is_raise = false;
};

double compute_target_load(double load, double divisor) {
  const double change = std::max(1.0, std::round(std::abs((load / divisor) - load)));
  return divisor > 1 ? load - change
                     : load + std::min(change, std::max(kSmallTileCount,
                                                        std::round(load * (kMaxLoadFactor - 1))));
}

void apply_load_change(const LoadChange& change, const Placement& placement, double tile_capacity) {
  NodeInfo& node = *change.node;
  // The node then has half a tile of slack on both sides.
  const double tile_count =
      std::round(change.target_load - estimate_feed_load(placement, node.id)) + 0.5;
  const double percent = tile_count * tile_capacity / node.weight;
  node.capacity_percent =
      std::lround(change.is_raise ? std::clamp(percent, change.percent, kMaxCapacityPercent)
                                  : std::clamp(percent, kMinCapacityPercent, change.percent));
}

// Only ratios matter, and disturbances that visit every node must not lower all to the minimum.
void normalize_capacities(const std::vector<NodeInfo*>& owners) {
  double max_percent = 0;
  for (const NodeInfo* node : owners) {
    max_percent = std::max<double>(max_percent, node->capacity_percent);
  }
  for (NodeInfo* node : owners) {
    if (max_percent < kMinHighestCapacityPercent) {
      node->capacity_percent =
          std::lround(node->capacity_percent * kMaxCapacityPercent / max_percent);
    }
  }
}

}  // namespace

std::vector<NodeId> list_tile_owners(const Placement& placement) {
  std::vector<NodeId> owners = placement.get_eligible_nodes();
  std::erase_if(owners, [&](NodeId id) { return placement.is_node_overloaded(id); });
  return owners;
}

void adjust_capacities(std::span<const LoadSample> samples, double busy_utilization,
                       Placement& placement) {
  const std::vector<NodeId> ids = list_tile_owners(placement);
  const LoadWindow short_window(samples, kShortWindowSize, &LoadSample::utilizations, ids);
  const LoadWindow long_window(samples, kLongWindowSize, &LoadSample::utilizations, ids);
  std::map<NodeId, double> tile_counts;
  for (const NodeId owner : placement.tile_owners) {
    ++tile_counts[owner];
  }
  std::vector<NodeInfo*> owners;
  double tile_capacity = HUGE_VAL;  // A node gets one tile for each whole multiple of this.
  for (const NodeId id : ids) {
    owners.push_back(placement.find_node(id));
    if (tile_counts[id] > 0) {
      tile_capacity = std::min(
          tile_capacity, static_cast<double>(owners.back()->get_capacity()) / tile_counts[id]);
    }
  }

  Divisors divisors = select_relieved_nodes(owners, tile_counts, long_window, kLongUpperLimits,
                                            kLongBusyLimits, busy_utilization);
  if (divisors.empty()) {
    divisors = select_relieved_nodes(owners, tile_counts, short_window, kShortUpperLimits,
                                     kShortBusyLimits, busy_utilization);
  }
  Divisors raises =
      long_window.is_full()
          ? select_underused_nodes(owners, long_window, kLongLowerLimits, !divisors.empty())
          : select_underused_nodes(owners, short_window, kShortLowerLimits, !divisors.empty());
  divisors.merge(raises);
  std::vector<LoadChange> changes;
  for (const auto& [id, divisor] : divisors) {
    NodeInfo* const node = placement.find_node(id);
    const double load = tile_counts[id] + estimate_feed_load(placement, id);
    changes.push_back({node, static_cast<double>(node->capacity_percent),
                       compute_target_load(load, divisor), divisor < 1});
    apply_load_change(changes.back(), placement, tile_capacity);
  }
  if (!changes.empty()) {
    // The new capacities move feeds, which then need not also be moved as tiles.
    assign_leaders(placement);
    for (const LoadChange& change : changes) {
      apply_load_change(change, placement, tile_capacity);
    }
  }
  normalize_capacities(owners);
}

}  // namespace trafmat

#include "cluster/load_controller.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <iterator>
#include <span>
#include <utility>

namespace trafmat {
namespace {

// The first samples of a placement include the work of moving to it.
constexpr std::size_t kSkippedSampleCount = 2;
// After tiles have moved, older windows are still evaluated by their previous owners.
constexpr std::size_t kSkippedSampleCountAfterMoves = 12;
// A node is relieved after a short window and loaded after a long one, which limits the moves that
// an intermittent disturbance causes.
constexpr std::size_t kShortWindowSize = 4;
constexpr std::size_t kLongWindowSize = 16;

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
// Bounds the work of one move. Only the busiest nodes are relieved.
constexpr double kMaxRelievedTileCount = kTileCount / 16.0;

// A node is saturated above both this utilization and this multiple of the median. Its queues then
// grow, every query waits for it, and its utilization understates its load.
constexpr double kSaturatedUtilization = 0.75;
constexpr double kSaturatedRatio = 2;
constexpr std::size_t kSaturatedSampleCount = 3;
// No node counts as saturated for this many samples after a failure, while tiles are rebuilt.
constexpr std::size_t kRebuildSampleCount = 12;
// Nor does one that took a feed from an overloaded node: the feed may be the cause, so it first
// loses tiles.
constexpr std::size_t kNewLeaderSampleCount = 40;
constexpr std::size_t kNodesPerOverloadedNode = 8;
constexpr double kRecoveredCapacityPercent = 75;
// A node that is no longer overloaded leaves this much capacity for the feeds that return.
constexpr double kReturningFeedsPercent = 20;

// A network counts as half utilized at this delivery time, as a queue with this service time would.
constexpr double kHalfUtilizedDeliverySeconds = 0.15;
// With fewer peers, the median does not tell which end is slow.
constexpr std::size_t kMinDeliveryPeerCount = 3;

// A less busy node delays nothing, however it compares with the others.
constexpr double kBusyUtilization = 0.35;
// Below this mean, utilization says nothing about capacity.
constexpr double kIdleUtilization = 0.02;
constexpr double kMaxLoadFactor = 2;  // By which one move changes the load of a node.
// Leading all feeds takes about as much worker time as owning this many tiles.
constexpr double kAllFeedsTileCount = kTileCount / 6.0;
constexpr double kMinCapacityPercent = 15;
// A fast node needs no more: it is the first to receive the tiles of a slow one.
constexpr double kMaxCapacityPercent = 100;
constexpr double kMinHighestCapacityPercent = 80;
constexpr double kLoadTolerancePercent = 20;
constexpr double kMinLoadUtilization = 0.1;  // Below this mean, no load_percent changes.

// A feed within this factor of its weight, or within this difference, keeps the weight.
constexpr double kWeightTolerance = 1.5;
constexpr double kMinWeightChange = kDefaultFeedWeight / 4.0;
// While all feeds together are slower, it does not matter who leads them.
constexpr double kMinTotalByteRate = 16 << 20;

// A leader sends each byte three times, so at this rate it fills a gigabit.
constexpr double kHeavyByteRate = 40 << 20;
constexpr double kHeavyWeight = 3 * kDefaultFeedWeight;
constexpr std::size_t kMinNodesPerHeavyFeed = 12;

// The mean of a value in each half of a window. A change needs the support of both halves.
struct Estimate {
  std::array<double, 2> halves{};

  [[nodiscard]] double get_low() const { return std::ranges::min(halves); }
  [[nodiscard]] double get_high() const { return std::ranges::max(halves); }
  [[nodiscard]] double get_mean() const { return (halves[0] + halves[1]) / 2; }
};

// One field of the latest `size` samples, for the nodes or feeds in `ids`.
class Window {
 public:
  using Values = std::map<std::uint32_t, double>;

  // All estimates are 0 if there are too few samples.
  Window(std::span<const LoadSample> samples, std::size_t size, Values LoadSample::* field,
         const std::vector<std::uint32_t>& ids)
      : is_full_(samples.size() >= size) {
    for (const std::uint32_t id : ids) {
      Estimate& estimate = estimates_[id];
      for (std::size_t index = 0; is_full_ && index < size; ++index) {
        const Values& values = samples.last(size)[index].*field;
        const double term = values.contains(id) ? 2 * values.at(id) / static_cast<double>(size) : 0;
        estimate.halves[2 * index / size] += term;
        mean_.halves[2 * index / size] += term / static_cast<double>(ids.size());
      }
    }
  }

  [[nodiscard]] bool is_full() const { return is_full_; }
  [[nodiscard]] Estimate get_value(std::uint32_t id) const { return estimates_.at(id); }
  [[nodiscard]] Estimate get_mean_value() const { return mean_; }

  // Requires get_mean_value().get_low() > 0.
  [[nodiscard]] Estimate get_ratio_to_mean(std::uint32_t id) const {
    const Estimate value = get_value(id);
    return {{value.halves[0] / mean_.halves[0], value.halves[1] / mean_.halves[1]}};
  }

 private:
  bool is_full_;
  std::map<std::uint32_t, Estimate> estimates_;
  Estimate mean_;
};

// Returns the lower median. Requires a value.
double compute_median(std::vector<double> values) {
  const auto middle = values.begin() + ((std::ssize(values) - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

std::vector<NodeId> list_tile_owners(const Placement& placement) {
  std::vector<NodeId> owners = placement.get_eligible_nodes();
  std::erase_if(owners, [&](NodeId id) { return placement.find_node(id)->is_dedicated(); });
  return owners;
}

using Divisors = std::map<NodeId, double>;  // By which the nodes' tile counts should be divided.

Divisors select_relieved_nodes(const std::vector<NodeInfo*>& owners,
                               const std::map<NodeId, double>& tile_counts, const Window& window,
                               RatioLimits limits) {
  std::vector<std::pair<double, NodeId>> candidates;
  bool is_triggered = false;
  for (const NodeInfo* node : owners) {
    if (node->capacity_percent > kMinCapacityPercent &&
        window.get_value(node->id).get_low() > kBusyUtilization) {
      const Estimate ratio = window.get_ratio_to_mean(node->id);
      is_triggered = is_triggered || ratio.get_low() > limits.trigger;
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

Divisors select_underused_nodes(const std::vector<NodeInfo*>& owners, const Window& window,
                                RatioLimits limits, bool is_triggered) {
  Divisors divisors;
  for (const NodeInfo* node : owners) {
    if (node->capacity_percent < kMaxCapacityPercent &&
        window.get_mean_value().get_low() > kIdleUtilization) {
      const double ratio = window.get_ratio_to_mean(node->id).get_high();
      is_triggered = is_triggered || ratio < limits.trigger;
      if (ratio < limits.tolerance) {
        divisors[node->id] = std::max(ratio, 1 / kMaxLoadFactor);
      }
    }
  }
  return is_triggered ? divisors : Divisors();
}

// Returns the share of the active feeds' weight that `node` leads.
double compute_feed_share(const Placement& placement, NodeId node) {
  double led_weight = 0;
  double total_weight = 0;
  for (const FeedInfo& feed : placement.feeds) {
    if (!feed.is_retired) {
      led_weight += feed.leader == node ? feed.weight : 0;
      total_weight += feed.weight;
    }
  }
  return led_weight / std::max(1.0, total_weight);
}

void raise_capacity(NodeInfo& node, double percent) {
  if (node.is_overloaded && percent >= kRecoveredCapacityPercent) {
    node.is_overloaded = false;
    percent -= kReturningFeedsPercent;
  }
  node.capacity_percent =
      std::lround(std::clamp<double>(percent, node.capacity_percent, kMaxCapacityPercent));
}

void adjust_capacities(std::span<const LoadSample> samples, Placement& placement) {
  const std::vector<NodeId> ids = list_tile_owners(placement);
  const Window short_window(samples, kShortWindowSize, &LoadSample::utilizations, ids);
  const Window long_window(samples, kLongWindowSize, &LoadSample::utilizations, ids);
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

  Divisors divisors = select_relieved_nodes(owners, tile_counts, long_window, kLongUpperLimits);
  if (divisors.empty()) {
    divisors = select_relieved_nodes(owners, tile_counts, short_window, kShortUpperLimits);
  }
  const bool is_long = long_window.is_full();
  divisors.merge(select_underused_nodes(owners, is_long ? long_window : short_window,
                                        is_long ? kLongLowerLimits : kShortLowerLimits,
                                        !divisors.empty()));
  for (const auto& [id, divisor] : divisors) {
    const double held_count = tile_counts[id];
    const double load = held_count + (kAllFeedsTileCount * compute_feed_share(placement, id));
    // The node loses or gains at least one tile, and then has half a tile of slack on both sides.
    const double change = std::max(1.0, std::round(std::abs((load / divisor) - load)));
    NodeInfo& node = *placement.find_node(id);
    const double tile_percent = tile_capacity / node.weight;
    if (divisor > 1) {
      node.capacity_percent = std::lround(std::clamp<double>(
          (held_count - change + 0.5) * tile_percent, kMinCapacityPercent, node.capacity_percent));
    } else {
      raise_capacity(node, (held_count + change + 0.5) * tile_percent);
    }
  }

  // Only ratios matter, and disturbances that visit every node must not lower all to the minimum.
  double max_percent = 0;
  for (const NodeInfo* node : owners) {
    max_percent = std::max<double>(max_percent, node->capacity_percent);
  }
  const double scale =
      max_percent < kMinHighestCapacityPercent ? kMaxCapacityPercent / max_percent : 1;
  for (NodeInfo* node : owners) {
    raise_capacity(*node, scale * node->capacity_percent);
  }
}

// Returns whether any load_percent changed.
bool update_loads(std::span<const LoadSample> samples, Placement& placement) {
  const std::vector<NodeId> nodes = placement.get_up_nodes();
  const Window window(samples,
                      samples.size() == kLongWindowSize ? kLongWindowSize : kShortWindowSize,
                      &LoadSample::utilizations, nodes);
  const auto is_outdated = [&](NodeId id) {
    const Estimate ratio = window.get_ratio_to_mean(id);
    const double percent = placement.find_node(id)->load_percent;
    return 100 * ratio.get_low() > percent + kLoadTolerancePercent ||
           100 * ratio.get_high() < percent - kLoadTolerancePercent;
  };
  if (window.get_mean_value().get_low() < kMinLoadUtilization ||
      std::ranges::none_of(nodes, is_outdated)) {
    return false;
  }
  for (const NodeId id : nodes) {
    placement.find_node(id)->load_percent =
        std::lround(100 * window.get_ratio_to_mean(id).get_mean());
  }
  return true;
}

// A feed that is only held back for some seconds must not lose its weight.
void adjust_weight(const Window& short_window, const Window& long_window, FeedInfo& feed) {
  const double weight = feed.weight;
  const Estimate ratio = short_window.get_ratio_to_mean(feed.id);
  const bool has_risen = kDefaultFeedWeight * ratio.get_low() >
                         std::max(weight * kWeightTolerance, weight + kMinWeightChange);
  const bool has_fallen = long_window.get_mean_value().get_low() > 0 &&
                          kDefaultFeedWeight * long_window.get_ratio_to_mean(feed.id).get_high() <
                              std::min(weight / kWeightTolerance, weight - kMinWeightChange);
  if (has_risen || has_fallen) {
    feed.weight = std::max(1L, std::lround(kDefaultFeedWeight * ratio.get_mean()));
  }
}

void adjust_feeds(std::span<const LoadSample> samples, Placement& placement) {
  std::vector<FeedId> feeds;
  std::size_t heavy_count = 0;
  for (const FeedInfo& feed : placement.feeds) {
    if (!feed.is_retired) {
      feeds.push_back(feed.id);
      heavy_count += feed.is_heavy ? 1 : 0;
    }
  }
  const Window short_window(samples, kShortWindowSize, &LoadSample::feed_byte_rates, feeds);
  const Window long_window(samples, kLongWindowSize, &LoadSample::feed_byte_rates, feeds);
  const double total_rate =
      short_window.get_mean_value().get_low() * static_cast<double>(feeds.size());
  const double heavy_rate =
      std::max(kHeavyByteRate, total_rate / static_cast<double>(placement.nodes.size()));
  const std::size_t max_heavy_count = placement.nodes.size() / kMinNodesPerHeavyFeed;
  for (const FeedId id : feeds) {
    FeedInfo& feed = *placement.find_feed(id);
    if (total_rate >= kMinTotalByteRate) {
      adjust_weight(short_window, long_window, feed);
    }
    const bool has_slowed =
        long_window.is_full() &&
        (long_window.get_value(id).get_high() < heavy_rate / 2 || feed.weight < kHeavyWeight / 2);
    if (feed.is_heavy && (has_slowed || heavy_count > max_heavy_count)) {
      feed.is_heavy = false;
      --heavy_count;
    } else if (!feed.is_heavy && heavy_count < max_heavy_count && feed.weight >= kHeavyWeight &&
               short_window.get_value(id).get_low() >= heavy_rate) {
      feed.is_heavy = true;
      ++heavy_count;
    }
  }
}

}  // namespace

void add_network_utilizations(const DeliveryTimes& times, LoadSample& sample) {
  std::array<std::map<NodeId, std::vector<double>>, 2> directions;
  for (const auto& [nodes, seconds] : times) {
    if (nodes.first != nodes.second) {
      directions[0][nodes.first].push_back(seconds);
      directions[1][nodes.second].push_back(seconds);
    }
  }
  for (const auto& direction : directions) {
    for (const auto& [node, peer_seconds] : direction) {
      if (peer_seconds.size() >= kMinDeliveryPeerCount) {
        const double seconds = compute_median(peer_seconds);
        double& utilization = sample.utilizations[node];
        utilization = std::max(utilization, seconds / (seconds + kHalfUtilizedDeliverySeconds));
      }
    }
  }
}

void LoadController::update_grace_periods(const Placement& placement) {
  const bool has_failure = std::ranges::count(placement.nodes, false, &NodeInfo::is_up) >
                           std::ranges::count(sampled_placement_.nodes, false, &NodeInfo::is_up);
  for (const NodeInfo& node : placement.nodes) {
    std::size_t& sample_count = grace_sample_counts_[node.id];
    sample_count = std::max(sample_count, has_failure ? kRebuildSampleCount : 1) - 1;
  }
  for (const FeedInfo& feed : sampled_placement_.feeds) {
    if (placement.is_node_overloaded(feed.leader)) {
      grace_sample_counts_[placement.get_log_leader(feed.id)] = kNewLeaderSampleCount;
    }
  }
}

bool LoadController::relieve_saturated_nodes(const LoadSample& sample, Placement& placement) {
  const std::vector<NodeId> owners = list_tile_owners(placement);
  if (owners.empty()) {
    return false;
  }
  std::vector<double> utilizations;
  std::ranges::transform(owners, std::back_inserter(utilizations), [&](NodeId id) {
    return sample.utilizations.contains(id) ? sample.utilizations.at(id) : 0;
  });
  const double limit =
      std::max(kSaturatedUtilization, kSaturatedRatio * compute_median(utilizations));
  const std::size_t previous_count =
      std::ranges::count_if(owners, [&](NodeId id) { return placement.is_node_overloaded(id); });
  std::size_t overloaded_count = previous_count;
  for (std::size_t index = 0; index < owners.size(); ++index) {
    NodeInfo& node = *placement.find_node(owners[index]);
    std::size_t& sample_count = saturated_sample_counts_[node.id];
    sample_count =
        utilizations[index] > limit && grace_sample_counts_[node.id] == 0 ? sample_count + 1 : 0;
    if (sample_count >= kSaturatedSampleCount && !node.is_overloaded &&
        overloaded_count * kNodesPerOverloadedNode < owners.size()) {
      node.is_overloaded = true;
      node.capacity_percent = std::lround(kMinCapacityPercent);
      ++overloaded_count;
    }
  }
  return overloaded_count > previous_count;
}

void LoadController::adjust_placement(LoadSample sample, Placement& placement) {
  update_grace_periods(placement);
  if (relieve_saturated_nodes(sample, placement)) {
    return;
  }
  const bool has_moved_tiles =
      sampled_placement_.is_formed() && placement.tile_owners != sampled_placement_.tile_owners;
  if (has_moved_tiles || placement.nodes != sampled_placement_.nodes ||
      placement.feeds != sampled_placement_.feeds) {
    sampled_placement_ = placement;
    samples_.clear();
    skip_count_ = has_moved_tiles ? kSkippedSampleCountAfterMoves
                                  : std::max(skip_count_, kSkippedSampleCount);
  }
  if (sample.is_recovering || !placement.planned_tiles.empty()) {
    return;
  }
  load_update_delay_ -= load_update_delay_ > 0 ? 1 : 0;
  if (skip_count_ > 0) {
    --skip_count_;
    return;
  }
  if (samples_.size() == kLongWindowSize) {
    samples_.erase(samples_.begin());
  }
  samples_.push_back(std::move(sample));
  if (load_update_delay_ == 0 && update_loads(samples_, placement)) {
    load_update_delay_ = kLongWindowSize;
    sampled_placement_ = placement;
  }
  adjust_capacities(samples_, placement);
  adjust_feeds(samples_, placement);
}

}  // namespace trafmat

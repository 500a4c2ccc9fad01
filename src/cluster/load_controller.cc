#include "cluster/load_controller.h"

#include <algorithm>
#include <array>
#include <cmath>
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

// A node within this factor of the mean utilization keeps its capacity.
constexpr double kUtilizationTolerance = 1.25;
// It may also exceed the mean by the load of this many tiles. With hundreds of nodes, each has so
// few that a narrower range would never settle.
constexpr double kToleratedTileCount = 8;
// Bounds the work of one move. Only the busiest nodes are relieved.
constexpr std::size_t kMaxRelievedNodeCount = 4;
// A less busy node delays nothing, however it compares with the others.
constexpr double kBusyUtilization = 0.2;
// Below this mean, utilization says nothing about capacity.
constexpr double kIdleUtilization = 0.02;
constexpr double kMaxCapacityDecrease = 2;
constexpr double kMaxCapacityIncrease = 1.5;
constexpr double kMinCapacityPercent = 15;
// A fast node needs no more: it is the first to receive the tiles of a slow one.
constexpr double kMaxCapacityPercent = 100;
constexpr double kLoadTolerancePercent = 20;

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

// Returns the utilization of the nodes to relieve, divided by the mean.
std::map<NodeId, double> find_overloaded_nodes(const std::vector<NodeId>& owners,
                                               const Window& window, double max_ratio) {
  std::map<NodeId, double> ratios;
  for (const NodeId id : owners) {
    if (window.get_value(id).get_low() > kBusyUtilization &&
        window.get_ratio_to_mean(id).get_low() > max_ratio) {
      ratios[id] = window.get_ratio_to_mean(id).get_mean();
    }
    if (ratios.size() > kMaxRelievedNodeCount) {
      ratios.erase(
          std::ranges::min_element(ratios, {}, [](const auto& entry) { return entry.second; }));
    }
  }
  return ratios;
}

// Returns `percent`, or more for an underused node. `held_percent` is what its tiles amount to.
double raise_capacity(NodeId node, double percent, double held_percent, const Window& long_window) {
  const double mean_utilization = long_window.get_mean_value().get_low();
  if (mean_utilization > kIdleUtilization && percent < kMaxCapacityPercent) {
    const double ratio = long_window.get_ratio_to_mean(node).get_high();
    if (ratio < 1 / kUtilizationTolerance) {
      // An earlier increase may not have moved a tile yet, and must not be compounded.
      const double base =
          held_percent > 0 ? std::min(percent, kUtilizationTolerance * held_percent) : percent;
      return std::clamp(base / std::max(ratio, 1 / kMaxCapacityIncrease), percent,
                        kMaxCapacityPercent);
    }
  }
  return percent;
}

void adjust_capacities(std::span<const LoadSample> samples, Placement& placement) {
  std::vector<NodeId> owners = placement.get_eligible_nodes();
  std::erase_if(owners, [&](NodeId id) { return placement.find_node(id)->is_dedicated(); });
  const Window short_window(samples, kShortWindowSize, &LoadSample::utilizations, owners);
  const Window long_window(samples, kLongWindowSize, &LoadSample::utilizations, owners);
  std::map<NodeId, TileSet> tiles = placement.get_tiles_by_owner();
  double total_capacity = 0;
  for (const NodeId id : owners) {
    total_capacity += static_cast<double>(placement.find_node(id)->get_capacity());
  }
  const double max_ratio =
      kUtilizationTolerance + kToleratedTileCount * static_cast<double>(owners.size()) / kTileCount;
  const std::map<NodeId, double> overloads = find_overloaded_nodes(owners, short_window, max_ratio);
  std::vector<double> percents;
  for (const NodeId id : owners) {
    const NodeInfo& node = *placement.find_node(id);
    const double held_percent =
        total_capacity * static_cast<double>(tiles[id].count()) / kTileCount / node.weight;
    const double percent = node.capacity_percent;
    if (overloads.contains(id)) {
      percents.push_back(std::max(
          kMinCapacityPercent,
          std::min(percent, held_percent) / std::min(overloads.at(id), kMaxCapacityDecrease)));
    } else {
      percents.push_back(raise_capacity(id, percent, held_percent, long_window));
    }
  }
  // Only ratios matter, and disturbances that visit every node must not lower all to the minimum.
  const double scale = percents.empty() ? 1 : std::max(1.0, 100 / std::ranges::max(percents));
  for (std::size_t index = 0; index < owners.size(); ++index) {
    placement.find_node(owners[index])->capacity_percent = std::lround(scale * percents[index]);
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
  if (window.get_mean_value().get_low() < kBusyUtilization / 2 ||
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

void LoadController::adjust_placement(LoadSample sample, Placement& placement) {
  const bool has_moved_tiles =
      sampled_placement_.is_formed() && placement.tile_owners != sampled_placement_.tile_owners;
  if (has_moved_tiles || placement.nodes != sampled_placement_.nodes ||
      placement.feeds != sampled_placement_.feeds) {
    sampled_placement_ = placement;
    samples_.clear();
    skip_count_ = has_moved_tiles ? kSkippedSampleCountAfterMoves
                                  : std::max(skip_count_, kSkippedSampleCount);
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

#include "control/load/load_controller.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "control/load/capacity_adjustment.h"
#include "control/load/load_window.h"
#include "control/placement/leader_assignment.h"

namespace trafmat {
namespace {

// The first samples of a placement include the work of moving to it.
constexpr std::size_t kSkippedSampleCount = 2;
// After tiles have moved, older windows are still evaluated by their previous owners.
constexpr std::size_t kSkippedSampleCountAfterMoves = 12;
constexpr double kLoadTolerancePercent = 20;
constexpr double kMinLoadUtilization = 0.1;  // Below this mean, no load_percent changes.

// A feed within this factor of its weight, or within this difference, keeps the weight.
constexpr double kWeightTolerance = 1.5;
constexpr double kMinWeightChange = kDefaultFeedWeight / 4.0;
// While all feeds together are slower, it does not matter who leads them.
constexpr double kMinTotalByteRate = 16 << 20;

// Returns whether any load_percent changed.
bool update_loads(std::span<const LoadSample> samples, Placement& placement) {
  std::vector<NodeId> nodes = placement.get_up_nodes();
  std::erase_if(nodes, [&](NodeId id) { return is_lagging(*placement.find_node(id)); });
  const LoadWindow window(samples,
                          samples.size() == kLongWindowSize ? kLongWindowSize : kShortWindowSize,
                          &LoadSample::utilizations, nodes);
  const auto is_outdated = [&](NodeId id) {
    const LoadEstimate ratio = window.get_ratio_to_mean(id);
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
void adjust_weight(const LoadWindow& short_window, const LoadWindow& long_window, FeedInfo& feed) {
  const double weight = feed.weight;
  const LoadEstimate ratio = short_window.get_ratio_to_mean(feed.id);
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
  for (const FeedInfo& feed : placement.feeds) {
    if (!feed.is_retired) {
      feeds.push_back(feed.id);
    }
  }
  const LoadWindow short_window(samples, kShortWindowSize, &LoadSample::feed_byte_rates, feeds);
  const LoadWindow long_window(samples, kLongWindowSize, &LoadSample::feed_byte_rates, feeds);
  const double total_rate =
      short_window.get_mean_value().get_low() * static_cast<double>(feeds.size());
  if (total_rate >= kMinTotalByteRate) {
    for (const FeedId id : feeds) {
      adjust_weight(short_window, long_window, *placement.find_feed(id));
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
  adjust_capacities(samples_, busy_utilization_, placement);
  adjust_feeds(samples_, placement);
}

}  // namespace trafmat

#include "cluster/saturation_detector.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <vector>

#include "cluster/capacity_adjustment.h"

namespace trafmat {
namespace {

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

}  // namespace

void SaturationDetector::update_grace_periods(const Placement& previous,
                                              const Placement& placement) {
  const bool has_failure = std::ranges::count(placement.nodes, false, &NodeInfo::is_up) >
                           std::ranges::count(previous.nodes, false, &NodeInfo::is_up);
  for (const NodeInfo& node : placement.nodes) {
    std::size_t& sample_count = grace_sample_counts_[node.id];
    sample_count = std::max(sample_count, has_failure ? kRebuildSampleCount : 1) - 1;
  }
  for (const FeedInfo& feed : previous.feeds) {
    if (placement.is_node_overloaded(feed.leader)) {
      grace_sample_counts_[placement.get_log_leader(feed.id)] = kNewLeaderSampleCount;
    }
  }
}

bool SaturationDetector::relieve_saturated_nodes(const LoadSample& sample,
                                                 const Placement& previous, Placement& placement) {
  update_grace_periods(previous, placement);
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

}  // namespace trafmat

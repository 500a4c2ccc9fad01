#include "control/load/speed_classifier.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "control/load/capacity_adjustment.h"
#include "control/load/load_controller.h"

namespace trafmat {
namespace {

// A node is slow once it has lost this much time against a node with this share of the median
// speed. That takes three samples on one core of eight, and the longer the closer it is to that
// share. Every large query waits for a slow node, so the others are faster without it.
constexpr double kMinSpeedRatio = 1.0 / 3;
constexpr double kMaxLostSeconds = 0.52;
// Less time is lost below this utilization. It is not 1, because the event loops can be the limit.
constexpr double kLoadedUtilization = 0.5;

// A process that has hardly run for this long, and this many times as long as the median, is slow.
constexpr double kMinStallSeconds = 1;
constexpr double kStallRatio = 4;

// A node needs a smaller share at this average utilization and share of the median speed.
constexpr double kSaturatedUtilization = 0.85;
constexpr double kReducedSpeedRatio = 0.7;
constexpr double kAveragingSeconds = 1.5;

// A node lags once it has lost this much time against that share while it had this load.
constexpr double kMaxLagSeconds = 0.15;
constexpr double kMinLaggingLoad = 0.6;

// The limit for the utilization after a move, and the time over which that is averaged.
constexpr double kMaxReceiverUtilization = 0.8;
constexpr double kRoomAveragingSeconds = 4;

// A node has extra work if its CPU rate exceeds that of its peers by this factor and this share of
// its processors.
constexpr double kExtraWorkRatio = 1.25;
constexpr double kMinExtraCpuRate = 0.05;
constexpr double kPeakDecaySeconds = 30;
// Samples are further apart only if another node has taken them meanwhile.
constexpr double kMaxSampleSeconds = 10;

double get_speed(const WorkerLoad& load) { return load.cpu_rate / load.utilization; }

bool has_extra_work(const WorkerLoad& load, double peer_cpu_rate) {
  return load.cpu_rate > (kExtraWorkRatio * peer_cpu_rate) + kMinExtraCpuRate;
}

// With it, one of two nodes can be slow.
double compute_upper_median(std::vector<double> values) {
  std::ranges::sort(values, std::greater());
  return values[(values.size() - 1) / 2];
}

struct MedianLoad {
  double utilization = 0;
  double cpu_rate = 0;
  double speed = 0;
};

// Returns zeros unless most of `node_count` nodes have had jobs.
MedianLoad compute_median_load(const std::vector<WorkerLoad>& loads, std::size_t node_count) {
  std::vector<double> utilizations;
  std::vector<double> cpu_rates;
  std::vector<double> speeds;
  for (const WorkerLoad& load : loads) {
    if (load.utilization > 0) {
      utilizations.push_back(load.utilization);
      cpu_rates.push_back(load.cpu_rate);
      speeds.push_back(get_speed(load));
    }
  }
  if (2 * speeds.size() <= node_count) {
    return {};
  }
  return {compute_median(std::move(utilizations)), compute_median(std::move(cpu_rates)),
          compute_upper_median(std::move(speeds))};
}

// Returns the weight that corresponds to the median speed. A lower one explains a low speed. A
// higher one may be a configured share of equal hardware.
double find_reference_weight(const LoadSample& sample, const Placement& placement,
                             const std::vector<NodeId>& owners) {
  std::vector<double> speeds;
  std::vector<double> speeds_per_weight;
  for (const NodeId id : owners) {
    if (const auto entry = sample.worker_loads.find(id);
        entry != sample.worker_loads.end() && entry->second.utilization > 0) {
      speeds.push_back(get_speed(entry->second));
      speeds_per_weight.push_back(speeds.back() / placement.find_node(id)->weight);
    }
  }
  const double speed = speeds.empty() ? 0 : compute_upper_median(std::move(speeds));
  return speed > 0 ? speed / compute_upper_median(std::move(speeds_per_weight))
                   : kDefaultNodeWeight;
}

std::vector<NodeId> list_stalled_nodes(const LoadSample& sample, std::vector<NodeId> owners) {
  const auto get_stall_time = [&](NodeId id) {
    return sample.stall_times.contains(id) ? sample.stall_times.at(id) : 0;
  };
  std::vector<double> stall_times(owners.size());
  std::ranges::transform(owners, stall_times.begin(), get_stall_time);
  const double min_seconds =
      std::max(kMinStallSeconds, kStallRatio * compute_median(std::move(stall_times)));
  std::erase_if(owners, [&](NodeId id) { return get_stall_time(id) < min_seconds; });
  return owners;
}

}  // namespace

std::map<NodeId, NodeSpeed> SpeedClassifier::classify_nodes(const LoadSample& sample,
                                                            const Placement& placement,
                                                            const std::vector<NodeId>& owners,
                                                            TimePoint now) {
  double seconds = to_seconds(now - std::exchange(sample_time_, now).value_or(now));
  if (seconds > kMaxSampleSeconds) {
    nodes_.clear();
    seconds = 0;
  }
  record_loads(sample, placement, owners, seconds);
  std::vector<WorkerLoad> latest_loads;
  std::vector<WorkerLoad> average_loads;
  for (const auto& [id, node] : nodes_) {
    latest_loads.push_back(node.latest);
    average_loads.push_back(node.average);
  }
  const MedianLoad median = compute_median_load(latest_loads, owners.size());
  const MedianLoad average = compute_median_load(average_loads, owners.size());
  peak_cpu_rate_ =
      std::max(median.cpu_rate, peak_cpu_rate_ * std::exp(-seconds / kPeakDecaySeconds));
  median_utilization_ +=
      (1 - std::exp(-seconds / kRoomAveragingSeconds)) * (median.utilization - median_utilization_);
  median_utilization_ = std::max(median_utilization_, average.utilization);
  // Nodes that are idle for a moment seem faster than they are.
  const double min_speed = kMinSpeedRatio * std::min(median.speed, average.speed);

  std::map<NodeId, NodeSpeed> speeds;
  for (const NodeId id : owners) {
    speeds[id] = {};
  }
  for (auto& [id, node] : nodes_) {
    const WorkerLoad& load = node.latest;
    // Nodes that share processors slow themselves down by working more.
    if (min_speed == 0 || load.utilization == 0 || has_extra_work(load, peak_cpu_rate_)) {
      node.lost_seconds = node.lag_seconds = 0;
    } else {
      const double lag = 1 - (get_speed(load) * kMinSpeedRatio / (min_speed * kReducedSpeedRatio));
      if (lag < 0 || node.latest_load >= kMinLaggingLoad) {
        node.lag_seconds = std::clamp(node.lag_seconds + (seconds * lag), 0.0, kMaxLagSeconds);
        speeds[id].is_lagging = node.lag_seconds == kMaxLagSeconds;
      }
      const double shortfall = 1 - (get_speed(load) / min_speed);
      const double weight =
          shortfall > 0 ? std::min(node.latest_load / kLoadedUtilization, 1.0) : 1;
      node.lost_seconds =
          std::clamp(node.lost_seconds + (seconds * weight * shortfall), 0.0, kMaxLostSeconds);
    }
    const bool lacks_speed = node.average.utilization > 0 &&
                             get_speed(node.average) < kReducedSpeedRatio * average.speed &&
                             !has_extra_work(node.average, peak_cpu_rate_);
    if (node.lost_seconds == kMaxLostSeconds) {
      speeds[id].state = ProcessorState::kSlow;
    } else if (median.speed > 0 &&
               (has_extra_work(load, median.cpu_rate) ||
                (load.utilization > LoadController::kDefaultBusyUtilization && !lacks_speed))) {
      speeds[id].state = ProcessorState::kBusy;
    }
    if (lacks_speed && node.average_load >= kSaturatedUtilization) {
      speeds[id].sustainable_share = get_speed(node.average) / average.speed;
    }
  }
  for (const NodeId id : list_stalled_nodes(sample, owners)) {
    speeds[id].state = ProcessorState::kSlow;
  }
  return speeds;
}

bool SpeedClassifier::has_room(const Placement& placement, bool is_slow) const {
  const auto owner_count = static_cast<double>(list_tile_owners(placement).size());
  return median_utilization_ * owner_count <= kMaxReceiverUtilization * (owner_count - 1) ||
         (is_slow && median_utilization_ <= LoadController::kDefaultBusyUtilization);
}

void SpeedClassifier::record_loads(const LoadSample& sample, const Placement& placement,
                                   const std::vector<NodeId>& owners, double seconds) {
  const double weight = 1 - std::exp(-seconds / kAveragingSeconds);
  const double max_node_weight = find_reference_weight(sample, placement, owners);
  std::map<NodeId, Node> previous = std::exchange(nodes_, {});
  for (const NodeId id : owners) {
    nodes_.insert(previous.extract(id));
    if (const auto entry = sample.worker_loads.find(id); entry != sample.worker_loads.end()) {
      nodes_[id].latest = {entry->second.utilization,
                           entry->second.cpu_rate * kDefaultNodeWeight /
                               std::min<double>(placement.find_node(id)->weight, max_node_weight)};
    }
  }
  for (auto& [id, node] : nodes_) {
    node.average.utilization += weight * (node.latest.utilization - node.average.utilization);
    node.average.cpu_rate += weight * (node.latest.cpu_rate - node.average.cpu_rate);
    node.latest_load =
        sample.utilizations.contains(id) ? sample.utilizations.at(id) : node.latest.utilization;
    node.average_load += weight * (node.latest_load - node.average_load);
  }
}

}  // namespace trafmat

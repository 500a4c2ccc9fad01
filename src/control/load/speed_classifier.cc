#include "control/load/speed_classifier.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <utility>

#include "control/load/load_controller.h"

namespace trafmat {
namespace {

// Every large query waits for such a node, so the others are faster without it even if half of the
// nodes are relieved. A node with more speed only needs a smaller share.
constexpr double kLowSpeedRatio = 1.0 / 3;
constexpr double kRecoveredSpeedRatio = 1.0 / 2;
constexpr Duration kMinLowSpeedTime = std::chrono::milliseconds(450);
// A node has extra work if its CPU rate exceeds that of its peers by this factor and this share
// of its processors.
constexpr double kExtraWorkRatio = 1.25;
constexpr double kMinExtraCpuRate = 0.05;
constexpr double kPeakDecaySeconds = 30;

double compute_upper_median(std::vector<double> values) {
  std::ranges::sort(values, std::greater());
  return values[(values.size() - 1) / 2];
}

}  // namespace

std::map<NodeId, ProcessorState> SpeedClassifier::classify_nodes(const LoadSample& sample,
                                                                 const Placement& placement,
                                                                 const std::vector<NodeId>& owners,
                                                                 TimePoint now) {
  std::map<NodeId, ProcessorState> states;
  std::vector<NodeId> measured_nodes;
  std::vector<double> cpu_rates;
  std::vector<double> speeds;
  for (const NodeId id : owners) {
    states[id] = ProcessorState::kNormal;
    if (const auto entry = sample.worker_loads.find(id);
        entry != sample.worker_loads.end() && entry->second.utilization > 0) {
      measured_nodes.push_back(id);
      cpu_rates.push_back(entry->second.cpu_rate * kDefaultNodeWeight /
                          placement.find_node(id)->weight);
      speeds.push_back(cpu_rates.back() / entry->second.utilization);
    }
  }
  if (2 * measured_nodes.size() <= owners.size()) {
    low_speed_times_.clear();
    return states;
  }
  std::erase_if(low_speed_times_, [&](const auto& entry) {
    const auto load = sample.worker_loads.find(entry.first);
    return !states.contains(entry.first) ||
           (load != sample.worker_loads.end() && load->second.utilization == 0);
  });
  const double median_speed = compute_upper_median(speeds);
  const double median_cpu_rate = compute_median(cpu_rates);
  const double decay =
      std::exp(-to_seconds(now - std::exchange(sample_time_, now)) / kPeakDecaySeconds);
  peak_cpu_rate_ = std::max(median_cpu_rate, peak_cpu_rate_ * decay);
  for (std::size_t index = 0; index < measured_nodes.size(); ++index) {
    const NodeId id = measured_nodes[index];
    const auto has_more_work_than = [&](double cpu_rate) {
      return cpu_rates[index] > (kExtraWorkRatio * cpu_rate) + kMinExtraCpuRate;
    };
    const double min_ratio = low_speed_times_.contains(id) ? kRecoveredSpeedRatio : kLowSpeedRatio;
    if (speeds[index] < min_ratio * median_speed && !has_more_work_than(peak_cpu_rate_)) {
      low_speed_times_.try_emplace(id, now);
      continue;
    }
    low_speed_times_.erase(id);
    if (has_more_work_than(median_cpu_rate) ||
        sample.worker_loads.at(id).utilization > LoadController::kDefaultBusyUtilization) {
      states[id] = ProcessorState::kBusy;
    }
  }
  for (const auto& [id, start_time] : low_speed_times_) {
    if (now - start_time >= kMinLowSpeedTime) {
      states[id] = ProcessorState::kSlow;
    }
  }
  return states;
}

void exclude_recovery_work(const Placement& placement, LoadSample& sample) {
  if (!sample.is_recovering) {
    return;
  }
  std::map<NodeId, double> rates_per_tile;
  std::vector<double> rates;
  for (const auto& [id, tiles] : placement.get_tiles_by_owner()) {
    if (!sample.worker_loads.contains(id)) {
      return;
    }
    rates_per_tile[id] = sample.worker_loads.at(id).cpu_rate / static_cast<double>(tiles.count());
    rates.push_back(rates_per_tile[id]);
  }
  const double median_rate = compute_median(std::move(rates));
  for (const auto& [id, rate] : rates_per_tile) {
    // A rebuild also delays deliveries, which sample.utilizations includes.
    sample.utilizations[id] =
        sample.worker_loads.at(id).utilization * (rate > median_rate ? median_rate / rate : 1);
  }
  sample.is_recovering = false;
}

}  // namespace trafmat

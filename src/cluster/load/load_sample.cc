#include "cluster/load/load_sample.h"

#include <algorithm>
#include <array>

namespace trafmat {
namespace {

// A network counts as half utilized at this delivery time, as a queue with this service time would.
constexpr double kHalfUtilizedDeliverySeconds = 0.1;
// With fewer peers, the median does not tell which end is slow.
constexpr std::size_t kMinDeliveryPeerCount = 3;

}  // namespace

double compute_median(std::vector<double> values) {
  const auto middle = values.begin() + ((std::ssize(values) - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

void add_delivery_times(const DeliveryTimes& times, LoadSample& sample) {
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
        sample.delays[node] = std::max(sample.delays[node], seconds);
        double& utilization = sample.utilizations[node];
        utilization = std::max(utilization, seconds / (seconds + kHalfUtilizedDeliverySeconds));
      }
    }
  }
}

LoadSample average_samples(std::span<const LoadSample> samples) {
  LoadSample mean;
  for (const LoadSample& sample : samples) {
    for (const auto field : {&LoadSample::utilizations, &LoadSample::feed_byte_rates}) {
      for (const auto& [id, value] : sample.*field) {
        (mean.*field)[id] += value / static_cast<double>(samples.size());
      }
    }
    mean.is_recovering = mean.is_recovering || sample.is_recovering;
  }
  return mean;
}

}  // namespace trafmat

#include "control/load/load_sample.h"

#include <algorithm>
#include <array>
#include <optional>

namespace trafmat {
namespace {

// A network counts as half utilized at this delivery time, as a queue with this service time would.
constexpr double kHalfUtilizedDeliverySeconds = 0.085;
// With fewer peers, the median does not tell which end is slow.
constexpr std::size_t kMinDeliveryPeerCount = 3;
// The deliveries of a slow sender can differ by this factor although their receivers do not.
constexpr double kSlowReceiverRatio = 4;
// A node sends heartbeats to two peers and receives them from two.
constexpr std::size_t kMinHeartbeatPathCount = 4;
// One retransmission among the recent heartbeats exceeds this link delay.
constexpr double kMinWorseLinkSeconds = 0.005;
constexpr double kWorseLinkRatio = 4;
constexpr std::size_t kSent = 0;
constexpr std::size_t kReceived = 1;

// Returns the median time of the deliveries from nodes.first to the receivers but nodes.second.
std::optional<double> find_other_seconds(const DeliveryTimes& times,
                                         std::pair<NodeId, NodeId> nodes) {
  std::vector<double> seconds;
  for (auto entry = times.lower_bound({nodes.first, 0});
       entry != times.end() && entry->first.first == nodes.first; ++entry) {
    if (entry->first != nodes && entry->first.second != nodes.first) {
      seconds.push_back(entry->second);
    }
  }
  return seconds.empty() ? std::nullopt : std::optional(compute_median(std::move(seconds)));
}

}  // namespace

double compute_median(std::vector<double> values) {
  const auto middle = values.begin() + ((std::ssize(values) - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

std::map<NodeId, double> compute_link_delays(const DeliveryTimes& heartbeat_delays) {
  std::map<NodeId, std::vector<double>> path_delays;
  for (const auto& [nodes, seconds] : heartbeat_delays) {
    path_delays[nodes.first].push_back(seconds);
    path_delays[nodes.second].push_back(seconds);
  }
  std::map<NodeId, double> link_delays;
  for (const auto& [node, delays] : path_delays) {
    if (delays.size() >= kMinHeartbeatPathCount) {
      link_delays[node] = compute_median(delays);
    }
  }
  return link_delays;
}

bool has_worse_link(const LoadSample& sample, NodeId node, NodeId peer) {
  return sample.link_delays.contains(node) && sample.link_delays.contains(peer) &&
         sample.link_delays.at(node) >=
             std::max(kMinWorseLinkSeconds, kWorseLinkRatio * sample.link_delays.at(peer));
}

void add_delivery_times(const DeliveryTimes& times, const DeliveryTimes& latest_times,
                        LoadSample& sample) {
  std::array<std::map<NodeId, std::vector<DeliveryTimes::value_type>>, 2> directions;
  for (const auto& entry : times) {
    if (const auto [sender, receiver] = entry.first; sender != receiver) {
      if (!has_worse_link(sample, receiver, sender)) {
        directions[kSent][sender].push_back(entry);
      }
      if (!has_worse_link(sample, sender, receiver)) {
        directions[kReceived][receiver].push_back(entry);
      }
    }
  }
  for (const std::size_t direction : {kSent, kReceived}) {
    for (const auto& [node, entries] : directions[direction]) {
      std::vector<double> peer_seconds;
      for (const auto& [nodes, seconds] : entries) {
        if (entries.size() >= kMinDeliveryPeerCount) {
          peer_seconds.push_back(seconds);
        } else if (const std::optional<double> other = find_other_seconds(latest_times, nodes)) {
          // The sender is slow as far as its other deliveries are, and the receiver beyond that.
          peer_seconds.push_back(direction == kSent
                                     ? std::min(seconds, *other)
                                     : std::max(0.0, seconds - (kSlowReceiverRatio * *other)));
        }
      }
      if (!peer_seconds.empty()) {
        const double seconds = compute_median(std::move(peer_seconds));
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

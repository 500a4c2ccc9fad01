#pragma once

#include <cstddef>
#include <mutex>
#include <random>
#include <vector>

#include "common/clock.h"

namespace trafmat {

// How close a node's machine is to its limits.
struct NodePressure {
  double delivery_seconds = 0;  // The median round-trip time of its deliveries.
  double cpu_utilization = 0;   // Includes other processes and time stolen by a hypervisor.
};

// Decides which share of its movable work a node leaves to others: storing other leaders' segments,
// and splitting windows. That is about half of its traffic, and unlike tiles it moves at no cost.
// The share rises while the node's pressure is clearly above its peers' median, and otherwise falls
// slowly. Performs no I/O. Thread-safe.
class LoadShedder {
 public:
  explicit LoadShedder(double max_share) : max_share_(max_share) {}

  void record_delivery(std::size_t byte_count, Duration round_trip_time, NodePressure owner);

  // Ends an interval of about 0.5 s, during which this machine had `cpu_utilization`.
  void update_share(double cpu_utilization);

  [[nodiscard]] NodePressure get_pressure() const;
  [[nodiscard]] double get_share() const;

  // Returns true with a probability of get_share().
  [[nodiscard]] bool should_shed();

 private:
  struct Interval {
    std::size_t byte_count = 0;
    std::vector<double> own_seconds;
    std::vector<double> peer_seconds;
    std::vector<double> peer_utilizations;
  };

  const double max_share_;
  mutable std::mutex mutex_;
  Interval interval_;
  NodePressure pressure_;
  double share_ = 0;
  std::minstd_rand random_{std::random_device()()};
};

}  // namespace trafmat

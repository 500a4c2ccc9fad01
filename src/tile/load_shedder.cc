#include "tile/load_shedder.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace trafmat {
namespace {

// With less traffic in an interval, there is nothing worth moving.
constexpr std::size_t kMinIntervalBytes = std::size_t{1} << 20;

// A node sheds above both the minimum and its peers' median with the tolerance.
constexpr double kMinDeliverySeconds = 0.02;
constexpr double kDeliveryToleranceFactor = 1.4;
constexpr double kMinUtilization = 0.6;
constexpr double kUtilizationTolerance = 0.07;

// The share changes by this much if the latency, or the wait for a processor, is twice its limit.
constexpr double kShareGain = 0.25;
constexpr double kMinIdleShare = 0.1;
constexpr double kMaxShareDecrease = 0.01;

// Returns infinity, which no pressure exceeds, if `values` is empty.
double compute_median(std::vector<double> values) {
  if (values.empty()) {
    return HUGE_VAL;
  }
  const auto middle = values.begin() + (std::ssize(values) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

void LoadShedder::record_delivery(std::size_t byte_count, Duration round_trip_time,
                                  NodePressure owner) {
  const std::lock_guard lock(mutex_);
  interval_.byte_count += byte_count;
  interval_.own_seconds.push_back(to_seconds(round_trip_time));
  interval_.peer_utilizations.push_back(owner.cpu_utilization);
  if (owner.delivery_seconds > 0) {
    interval_.peer_seconds.push_back(owner.delivery_seconds);
  }
}

void LoadShedder::update_share(double cpu_utilization) {
  const std::lock_guard lock(mutex_);
  Interval interval = std::exchange(interval_, {});
  const bool has_traffic = interval.byte_count >= kMinIntervalBytes;
  const double own_seconds = compute_median(std::move(interval.own_seconds));
  pressure_ = {has_traffic ? std::midpoint(pressure_.delivery_seconds, own_seconds) : 0,
               std::midpoint(pressure_.cpu_utilization, cpu_utilization)};
  double change = -kMaxShareDecrease;
  if (has_traffic) {
    const double max_seconds =
        std::max(kMinDeliverySeconds,
                 kDeliveryToleranceFactor * compute_median(std::move(interval.peer_seconds)));
    const double max_utilization =
        std::max(kMinUtilization,
                 kUtilizationTolerance + compute_median(std::move(interval.peer_utilizations)));
    // The wait for a processor is proportional to 1 / (1 - utilization), so a small excess sheds
    // slowly, and one near saturation quickly.
    const double excess_wait = (pressure_.cpu_utilization - max_utilization) /
                               std::max(kMinIdleShare, 1 - pressure_.cpu_utilization);
    change = std::max({change, kShareGain * std::log2(pressure_.delivery_seconds / max_seconds),
                       kShareGain * excess_wait});
  }
  share_ = std::clamp(share_ + change, 0.0, max_share_);
}

NodePressure LoadShedder::get_pressure() const {
  const std::lock_guard lock(mutex_);
  return pressure_;
}

double LoadShedder::get_share() const {
  const std::lock_guard lock(mutex_);
  return share_;
}

bool LoadShedder::should_shed() {
  const std::lock_guard lock(mutex_);
  return std::bernoulli_distribution(share_)(random_);
}

}  // namespace trafmat

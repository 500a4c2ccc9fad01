#include "cluster/node_weight.h"

#include <algorithm>
#include <cmath>
#include <future>
#include <random>
#include <vector>

#include "cluster/placement.h"
#include "common/check.h"
#include "common/clock.h"

namespace trafmat {
namespace {

// Spans several 100 ms periods of a cgroup CPU quota, so that the quota is part of the result.
constexpr std::chrono::milliseconds kMeasurementDuration{300};
constexpr std::size_t kKeyCount = 1 << 14;
constexpr double kReferenceKeysPerSecond = 20e6;

std::size_t count_keys_sorted_until(TimePoint deadline) {
  std::mt19937_64 random;
  std::vector<std::uint64_t> keys(kKeyCount);
  std::size_t sorted_count = 0;
  while (Clock::now() < deadline) {
    std::ranges::generate(keys, std::ref(random));
    std::ranges::sort(keys);
    TRAFMAT_CHECK(keys.front() <= keys.back());  // Keeps the compiler from removing the sort.
    sorted_count += kKeyCount;
  }
  return sorted_count;
}

}  // namespace

std::uint32_t measure_node_weight(std::size_t thread_count) {
  const TimePoint deadline = Clock::now() + kMeasurementDuration;
  std::vector<std::future<std::size_t>> counts(thread_count);
  for (auto& count : counts) {
    count = std::async(std::launch::async, count_keys_sorted_until, deadline);
  }
  double keys_per_second = 0;
  for (auto& count : counts) {
    keys_per_second += static_cast<double>(count.get()) / to_seconds(kMeasurementDuration);
  }
  const auto weight = std::lround(kDefaultNodeWeight * keys_per_second / kReferenceKeysPerSecond);
  return std::max<std::uint32_t>(1, weight);
}

}  // namespace trafmat

#include "cluster/node_weight.h"

#include <algorithm>
#include <cmath>
#include <ctime>
#include <future>
#include <random>
#include <vector>

#include "cluster/placement.h"
#include "common/check.h"
#include "common/clock.h"

namespace trafmat {
namespace {

constexpr std::size_t kKeyCount = 1 << 14;
constexpr std::size_t kSortCount = 256;
constexpr double kReferenceKeysPerSecond = 16e6;

// Must run on a new thread. Dividing by CPU time excludes the time given to other processes.
double measure_keys_per_cpu_second() {
  std::mt19937_64 random;
  std::vector<std::uint64_t> keys(kKeyCount);
  for (std::size_t index = 0; index < kSortCount; ++index) {
    std::ranges::generate(keys, std::ref(random));
    std::ranges::sort(keys);
    TRAFMAT_CHECK(keys.front() <= keys.back());  // Keeps the compiler from removing the sort.
  }
  timespec cpu_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  return kSortCount * kKeyCount /
         to_seconds(std::chrono::seconds(cpu_time.tv_sec) +
                    std::chrono::nanoseconds(cpu_time.tv_nsec));
}

}  // namespace

std::uint32_t measure_node_weight(std::size_t thread_count) {
  std::vector<std::future<double>> rates(thread_count);
  for (auto& rate : rates) {
    rate = std::async(std::launch::async, measure_keys_per_cpu_second);
  }
  double keys_per_second = 0;
  for (auto& rate : rates) {
    keys_per_second += rate.get();
  }
  const auto weight = std::lround(kDefaultNodeWeight * keys_per_second / kReferenceKeysPerSecond);
  return std::max<std::uint32_t>(1, weight);
}

}  // namespace trafmat

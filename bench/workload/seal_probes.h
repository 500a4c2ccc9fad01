#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "workload/query_session.h"

namespace trafmat {

// Measures when sealed windows become answerable, at every level, merged and per feed. A probe
// polls from the scheduled arrival of the window's last packet; the report later subtracts the
// time of its acknowledgement. Every merged window from level 24 up is probed, and a random sample
// of the others. Use it on state.executor.
class SealProbes {
 public:
  explicit SealProbes(DriverState& state) : state_(state) {}

  void start();

  // Returns whether every probed window within `valid_ends`, indexed by feed, has been answered.
  [[nodiscard]] bool is_finished(const std::vector<std::uint64_t>& valid_ends) const;

 private:
  wire::ProbeMeasurement& add_probe(int level, std::uint64_t index, bool is_merged,
                                    const std::vector<FeedId>& feeds);
  Task<> schedule_probes(int level, bool is_merged);
  Task<> poll_by_index(wire::ProbeMeasurement& probe);
  Task<> poll_by_time(int level);

  DriverState& state_;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace trafmat

#pragma once

#include <cstddef>

#include "common/clock.h"
#include "common/cut.h"

namespace trafmat {

inline constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;

// Decides which bytes of a contiguous heap to fault in ahead of their use. The distance follows the
// mean rate of the current period of growth, so that a burst leaves little unused resident memory.
// Performs no I/O.
class PrefaultPlanner {
 public:
  // No step ends above `max_bytes`.
  explicit PrefaultPlanner(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns the next few huge pages above `heap_bytes`, or an empty range. No page is returned
  // twice.
  [[nodiscard]] OffsetRange plan_step(std::size_t heap_bytes, TimePoint now);

  [[nodiscard]] bool is_growing() const { return peak_.bytes > growth_start_.bytes; }

 private:
  // More than an idle node allocates.
  static constexpr std::size_t kIgnoredGrowthBytes = std::size_t{32} << 20;

  struct Sample {
    std::size_t bytes = 0;
    TimePoint time = TimePoint::min();
  };

  std::size_t max_bytes_;
  std::size_t planned_end_ = 0;
  Sample growth_start_{kIgnoredGrowthBytes};
  Sample peak_;
};

}  // namespace trafmat

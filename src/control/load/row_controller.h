#pragma once

#include <deque>

#include "common/clock.h"
#include "control/placement/placement.h"

namespace trafmat {

// Chooses the rows whose nodes hold the feeds, in a placement with cells. Light traffic uses one
// row, whose holders then answer most merged cuts without any other node. Other traffic uses as few
// rows as can carry it, because each holder calls every owner of its cell, and each small merged
// cut calls every holder. The rows take turns, so that all disks fill evenly. Performs no I/O. Not
// thread-safe.
class RowController {
 public:
  // Of each holder. In a single row it takes about half of a core, with the queries.
  static constexpr double kHolderByteRate = 8 << 20;
  // The next rows take over once each holder has received this much per active row.
  static constexpr double kRotationBytes = 1 << 30;
  // The fewest rows for an unknown rate, and for one that a single row cannot carry.
  static constexpr std::uint32_t kMinSharedRowCount = 8;

  // Adds a sample, which ends at `now`, of the bytes per second of all committed frames. Changes
  // active_row_count and first_active_row.
  void adjust_placement(double byte_rate, bool is_recovering, TimePoint now, Placement& placement);

 private:
  struct Sample {
    TimePoint time;
    double byte_rate = 0;
  };

  std::deque<Sample> samples_;  // The recent ones with traffic, oldest first.
  double holder_bytes_ = 0;     // Since the last rotation.
};

}  // namespace trafmat

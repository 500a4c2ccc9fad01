#pragma once

#include <cstddef>

#include "query/rollup/rollup.h"

namespace trafmat {

// The addresses that a scan counts exactly. Only the addresses of its rankings matter.
struct WatchedAddresses {
  Rollup recent;      // The previous interval.
  Rollup persistent;  // The largest of about the last hour. An interval lists them even at 0.
};

// Derives the WatchedAddresses from the intervals so far.
class AddressWatch {
 public:
  // Returns those for the interval after `interval`.
  [[nodiscard]] WatchedAddresses add_interval(const Rollup& interval);

  [[nodiscard]] std::size_t count_memory_bytes() const { return sum_.count_memory_bytes(); }

 private:
  Rollup sum_;  // Its values are halved periodically, so they are no bounds.
  std::size_t interval_count_ = 0;
};

}  // namespace trafmat

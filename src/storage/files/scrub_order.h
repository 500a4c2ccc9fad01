#pragma once

#include <algorithm>
#include <chrono>
#include <vector>

#include "common/clock.h"

namespace trafmat {

// Makes a pass over many `files` start at a position that follows the wall clock, at about the pace
// of a pass. A node that restarts more often than a pass takes thus still verifies every file.
template <typename T>
void rotate_scrub_order(std::vector<T>& files) {
  constexpr std::size_t kMinFileCount = 256;
  constexpr UnixMicros kPeriod = std::chrono::microseconds(std::chrono::days(13)).count();
  if (files.size() >= kMinFileCount) {
    const auto first_index = static_cast<std::ptrdiff_t>(__int128_t{get_unix_micros() % kPeriod} *
                                                         files.size() / kPeriod);
    std::ranges::rotate(files, files.begin() + first_index);
  }
}

}  // namespace trafmat

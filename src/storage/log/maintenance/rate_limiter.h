#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/clock.h"

namespace trafmat {

// Spaces transfers so that they average at most `bytes_per_second`; 0 means no limit.
class RateLimiter {
 public:
  explicit RateLimiter(std::uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Accounts for a transfer of `byte_count` and returns how long to wait before the next one.
  [[nodiscard]] Duration charge_bytes(std::uint64_t byte_count, TimePoint now) {
    if (bytes_per_second_ == 0) {
      return Duration::zero();
    }
    const std::chrono::microseconds cost(byte_count * 1'000'000 / bytes_per_second_);
    available_at_ = std::max(available_at_, now - cost) + cost;
    return available_at_ - now;
  }

 private:
  std::uint64_t bytes_per_second_;
  TimePoint available_at_;
};

}  // namespace trafmat

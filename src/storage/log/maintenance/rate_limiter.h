#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <utility>

#include "common/clock.h"

namespace trafmat {

// Spaces transfers so that they average at most `bytes_per_second`, times `*factor` if that is set.
// 0 means no limit.
class RateLimiter {
 public:
  explicit RateLimiter(std::uint64_t bytes_per_second,
                       std::shared_ptr<const std::atomic<double>> factor = nullptr)
      : bytes_per_second_(bytes_per_second), factor_(std::move(factor)) {}

  // Accounts for a transfer of `byte_count` and returns how long to wait before the next one.
  [[nodiscard]] Duration charge_bytes(std::uint64_t byte_count, TimePoint now) {
    if (bytes_per_second_ == 0) {
      return Duration::zero();
    }
    const auto rate = static_cast<std::uint64_t>(static_cast<double>(bytes_per_second_) *
                                                 (factor_ ? factor_->load() : 1));
    const std::chrono::microseconds cost(byte_count * 1'000'000 / rate);
    available_at_ = std::max(available_at_, now - cost) + cost;
    return available_at_ - now;
  }

 private:
  std::uint64_t bytes_per_second_;
  std::shared_ptr<const std::atomic<double>> factor_;
  TimePoint available_at_;
};

}  // namespace trafmat

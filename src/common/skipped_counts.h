#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <numeric>
#include <span>

#include "common/packet_header.h"

namespace trafmat {

// The numbers of invalid headers, by reason.
struct SkippedCounts {
  static constexpr std::size_t kReasonCount = kHeaderStatusNames.size() - 1;

  std::array<std::uint64_t, kReasonCount> values{};  // Element i is of HeaderStatus i + 1.

  // Missing elements are 0, and further ones are ignored.
  [[nodiscard]] static SkippedCounts from_values(std::span<const std::uint64_t> values) {
    SkippedCounts counts;
    std::copy_n(values.begin(), std::min(values.size(), kReasonCount), counts.values.begin());
    return counts;
  }
  // `status_counts` is indexed by HeaderStatus.
  [[nodiscard]] static SkippedCounts from_statuses(std::span<const std::uint64_t> status_counts) {
    return from_values(status_counts.subspan(status_counts.empty() ? 0 : 1));
  }

  [[nodiscard]] std::uint64_t get_total() const {
    return std::reduce(values.begin(), values.end());
  }

  SkippedCounts& operator+=(const SkippedCounts& other) {
    std::ranges::transform(values, other.values, values.begin(), std::plus{});
    return *this;
  }

  // Each element saturates at 0.
  SkippedCounts operator-(const SkippedCounts& earlier) const {
    SkippedCounts difference;
    for (std::size_t reason = 0; reason < kReasonCount; ++reason) {
      difference.values[reason] = values[reason] - std::min(values[reason], earlier.values[reason]);
    }
    return difference;
  }

  bool operator==(const SkippedCounts&) const = default;
};

}  // namespace trafmat

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace trafmat {

inline constexpr std::size_t kMaxTierCount = 8;

// The digit widths of every tier of a column but the last, which takes the remaining bits.
struct ColumnPlan {
  std::array<std::uint8_t, kMaxTierCount - 1> widths{};
  std::size_t width_count = 0;
};

// Chooses the widths that minimize the encoded size of a sample of `values`, which must not be
// empty. Takes O(1) time.
[[nodiscard]] ColumnPlan plan_column(std::span<const std::uint32_t> values);

}  // namespace trafmat

#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "common/identifiers.h"

namespace trafmat {

// A window of level L holds 2^L valid packets.
inline constexpr int kMinLevel = 17;
inline constexpr int kMaxLevel = 27;

// A half-open range of valid offsets or sequence numbers.
struct OffsetRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] constexpr std::uint64_t size() const { return end - begin; }
  [[nodiscard]] constexpr bool empty() const { return begin == end; }
  [[nodiscard]] constexpr bool contains(std::uint64_t offset) const {
    return begin <= offset && offset < end;
  }
  [[nodiscard]] constexpr bool contains(OffsetRange other) const {
    return begin <= other.begin && other.end <= end;
  }
  auto operator<=>(const OffsetRange&) const = default;
};

// Returns an empty range if `left` and `right` are disjoint.
[[nodiscard]] constexpr OffsetRange intersect_ranges(OffsetRange left, OffsetRange right) {
  const std::uint64_t begin = left.begin > right.begin ? left.begin : right.begin;
  const std::uint64_t end = left.end < right.end ? left.end : right.end;
  return {begin, end > begin ? end : begin};
}

[[nodiscard]] constexpr std::uint64_t get_window_size(int level) {
  return std::uint64_t{1} << level;
}

[[nodiscard]] constexpr OffsetRange get_window_range(int level, std::uint64_t index) {
  return {index << level, (index + 1) << level};
}

// Rounds `offset` down to a window boundary of `level`.
[[nodiscard]] constexpr std::uint64_t align_to_window(std::uint64_t offset, int level) {
  return offset >> level << level;
}

struct FeedRange {
  FeedId feed = 0;
  OffsetRange range;  // Valid offsets.

  auto operator<=>(const FeedRange&) const = default;
};

// One range per selected feed, in increasing feed order. Its matrix is the sum of the ranges.
using Cut = std::vector<FeedRange>;

[[nodiscard]] inline std::uint64_t count_packets(const Cut& cut) {
  std::uint64_t packet_count = 0;
  for (const FeedRange& entry : cut) {
    packet_count += entry.range.size();
  }
  return packet_count;
}

}  // namespace trafmat

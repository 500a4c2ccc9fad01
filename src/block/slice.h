#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "block/frame.h"
#include "common/cut.h"

// A block has a part for each window of kBlockLevel that it overlaps, and a part has a slice for
// each window of kMinLevel. Both are indexed from 0.
namespace trafmat {

inline constexpr std::size_t kMaxPartCount = 2;
inline constexpr std::size_t kMaxSliceCount = std::size_t{1} << (kBlockLevel - kMinLevel);

// Packet counts by slice.
using SliceCounts = std::array<std::uint32_t, kMaxSliceCount>;

// Byte i holds the packet count of slice i.
using PackedSliceCounts = std::uint64_t;
static_assert(sizeof(PackedSliceCounts) == kMaxSliceCount);

// PackedSliceCounts can represent every link that has at most this many packets.
inline constexpr std::uint32_t kMaxPackedCount = 255;

[[nodiscard]] constexpr std::size_t get_slice_index(OffsetRange part, std::uint64_t valid_offset) {
  return (valid_offset >> kMinLevel) - (part.begin >> kMinLevel);
}

[[nodiscard]] constexpr std::size_t get_slice_count(OffsetRange part) {
  return get_slice_index(part, part.end - 1) + 1;
}

[[nodiscard]] constexpr OffsetRange get_slice_range(OffsetRange part, std::size_t slice_index) {
  return intersect_ranges(part,
                          get_window_range(kMinLevel, (part.begin >> kMinLevel) + slice_index));
}

[[nodiscard]] constexpr std::size_t get_part_count(OffsetRange block) {
  return ((block.end - 1) >> kBlockLevel) - (block.begin >> kBlockLevel) + 1;
}

[[nodiscard]] constexpr OffsetRange get_part_range(OffsetRange block, std::size_t part_index) {
  return intersect_ranges(block,
                          get_window_range(kBlockLevel, (block.begin >> kBlockLevel) + part_index));
}

// Returns the first multiple of 2^level above `offset`.
[[nodiscard]] constexpr std::uint64_t get_next_window_boundary(std::uint64_t offset, int level) {
  return align_to_window(offset, level) + get_window_size(level);
}

}  // namespace trafmat

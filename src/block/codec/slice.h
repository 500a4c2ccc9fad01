#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "block/frame/frame.h"
#include "common/cut.h"

// A block has a fragment for each window of kBlockLevel that it overlaps, and a fragment has a
// slice for each window of kMinLevel. Both are indexed from 0.
namespace trafmat {

inline constexpr std::size_t kMaxFragmentCount = 2;
inline constexpr std::size_t kMaxSliceCount = std::size_t{1} << (kBlockLevel - kMinLevel);

// The block of a part has at least one bit per link, which bounds the cost of decoding it.
[[nodiscard]] constexpr std::size_t get_min_block_bytes(BlockScope scope, std::size_t link_count) {
  return scope == BlockScope::kPart ? link_count / 8 : 0;
}

// Packet counts by slice.
using SliceCounts = std::array<std::uint32_t, kMaxSliceCount>;

[[nodiscard]] constexpr std::size_t get_slice_index(OffsetRange fragment,
                                                    std::uint64_t valid_offset) {
  return (valid_offset >> kMinLevel) - (fragment.begin >> kMinLevel);
}

[[nodiscard]] constexpr std::size_t get_slice_count(OffsetRange fragment) {
  return get_slice_index(fragment, fragment.end - 1) + 1;
}

[[nodiscard]] constexpr OffsetRange get_slice_range(OffsetRange fragment, std::size_t slice_index) {
  return intersect_ranges(fragment,
                          get_window_range(kMinLevel, (fragment.begin >> kMinLevel) + slice_index));
}

[[nodiscard]] constexpr std::size_t get_fragment_count(OffsetRange block) {
  return ((block.end - 1) >> kBlockLevel) - (block.begin >> kBlockLevel) + 1;
}

// Returns the least number of packets that a link of `block` has in each fragment.
[[nodiscard]] constexpr std::uint32_t get_min_packet_count(OffsetRange block) {
  return get_fragment_count(block) == 1 ? 1 : 0;
}

[[nodiscard]] constexpr OffsetRange get_fragment_range(OffsetRange block,
                                                       std::size_t fragment_index) {
  return intersect_ranges(
      block, get_window_range(kBlockLevel, (block.begin >> kBlockLevel) + fragment_index));
}

// Returns the first multiple of 2^level above `offset`.
[[nodiscard]] constexpr std::uint64_t get_next_window_boundary(std::uint64_t offset, int level) {
  return align_to_window(offset, level) + get_window_size(level);
}

}  // namespace trafmat

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "block/codec/byte_stream.h"
#include "block/codec/group_codec.h"
#include "block/codec/slice.h"
#include "common/result.h"

// A slice section divides the packet count of each link of a group among two or more slices. In
// both functions, kLinkPadding elements after `counts` must be readable.
namespace trafmat {

// The slice counts of consecutive links.
struct SliceCountCursor {
  const PackedSliceCounts* packed;  // One per link; unspecified above kMaxPackedCount packets.
  const SliceCounts* wide;          // One per link above kMaxPackedCount packets.
};

// Appends the section of the links that have `counts` packets, and advances `cursor` past them.
void encode_slice_section(std::span<const std::uint32_t> counts, std::size_t slice_count,
                          SliceCountCursor& cursor, ByteWriter& writer);

// Receives each link's packet count in slices [begin, end).
struct SliceSelection {
  std::size_t begin;
  std::size_t end;
  GroupColumn counts;
};

// Adds each slice's packet count to `slice_totals`, and unless `selection` is null, sets its
// elements for the nonzero `counts`. `counts` must sum to less than 2^32. The section is the rest
// of `reader`, and kStreamPadding more bytes must be readable.
Status decode_slice_section(ByteReader& reader, std::span<const std::uint32_t> counts,
                            std::size_t slice_count, SliceCounts& slice_totals,
                            SliceSelection* selection);

}  // namespace trafmat

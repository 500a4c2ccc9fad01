#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "block/codec/byte_stream.h"
#include "block/codec/group_codec.h"
#include "block/codec/slice_counts.h"
#include "common/result.h"

// A slice section divides the packet count of each link of a group among two or more slices. In
// both functions, kLinkPadding elements after `counts` must be readable.
namespace trafmat {

// Appends the counts column of one fragment of the block at `valid` and, if the fragment has two or
// more slices, its slice section.
void encode_fragment_counts(std::span<const BlockCounts> counts, const WideCountTable& wide_counts,
                            OffsetRange valid, std::size_t fragment_index, ByteWriter& writer);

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

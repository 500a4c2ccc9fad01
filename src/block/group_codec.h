#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "block/byte_stream.h"
#include "block/column_codec.h"
#include "block/destination_dictionary.h"
#include "common/result.h"
#include "matrix/layer.h"

// Converts a group of 1 to kMaxGroupSize consecutive links to and from columns. Every function may
// access kLinkPadding elements after `keys` or `counts`.
namespace trafmat {

inline constexpr std::size_t kMaxGroupSize = 4096;

using GroupColumn = ColumnArray<kMaxGroupSize>;

// `previous_key` precedes keys[0], or is 0 in the first group.
void encode_group_keys(std::span<const LinkKey> keys, LinkKey previous_key,
                       const DestinationDictionary& dictionary, ByteWriter& writer);

// Fills `keys` and returns whether they are strictly increasing.
Result<bool> decode_group_keys(ByteReader& reader, LinkKey previous_key,
                               std::span<const std::uint32_t> dictionary, std::span<LinkKey> keys);

// Stores each count minus 1.
void encode_group_counts(std::span<const std::uint32_t> counts, ByteWriter& writer);

// Stores the next of `counts` for each link whose mask has `mask_bit`, and 0 for the others.
// Returns the number of counts consumed.
std::size_t encode_sparse_counts(std::span<const std::uint32_t> masks, std::uint32_t mask_bit,
                                 const std::uint32_t* counts, ByteWriter& writer);

// Fills `counts` with the stored values plus `min_count`, and returns their sum. If that is below
// 2^32, no count has overflowed.
Result<std::uint64_t> decode_group_counts(ByteReader& reader, std::uint32_t min_count,
                                          std::span<std::uint32_t> counts);

// Copies the `links` whose count is not 0 to the start of `output`.
LinkSpan select_counted_links(LinkSpan links, MutableLinkSpan output);

}  // namespace trafmat

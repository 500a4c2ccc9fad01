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

void encode_group_counts(std::span<const std::uint32_t> counts, ByteWriter& writer);

// Fills `counts` and returns their sum. If that is below 2^32, every count is positive.
Result<std::uint64_t> decode_group_counts(ByteReader& reader, std::span<std::uint32_t> counts);

}  // namespace trafmat

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "block/codec/byte_stream.h"
#include "common/result.h"

// A column is a sequence of u32 values in a variable-length code whose digit widths adapt to the
// values. Tier t holds digit t of every value that has one, so both directions are vectorized.
namespace trafmat {

inline constexpr std::size_t kMaxColumnSize = std::size_t{1} << 15;

// Elements after the end of a column's values that the codecs may read and overwrite.
inline constexpr std::size_t kColumnPadding = 64;

// Uninitialized storage for a column of up to kCapacity values.
template <std::size_t kCapacity>
struct alignas(64) ColumnArray : std::array<std::uint32_t, kCapacity + kColumnPadding> {
  [[nodiscard]] std::span<std::uint32_t> first(std::size_t size) { return {this->data(), size}; }
};

// Appends the encoding of `values` and leaves them unspecified. Their number is not stored.
void encode_column(std::span<std::uint32_t> values, ByteWriter& writer);

// Fills `values`. `reader` must originate from ByteReader::open_padded.
Status decode_column(ByteReader& reader, std::span<std::uint32_t> values);

}  // namespace trafmat

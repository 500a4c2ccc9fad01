#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "block/codec/byte_stream.h"
#include "common/result.h"

// A column is a sequence of u32 values in a variable-length code whose digit widths adapt to the
// values. Tier t holds digit t of every value that has one, so both directions are vectorized.
//
// The reader knows the number of values, n. An empty column has no bytes, and any other has 1 to 8
// tiers:
//   u8   bit 7: another tier follows. Bits 6 to 0: the width w, at most 32 in the last tier and 31
//        in the others.
//   ...  w / 8 byte planes of n bytes. Plane p holds byte p of each digit.
//   ...  w % 8 bitmaps of ceil(n / 8) bytes: the remaining bits of each digit, lowest first
//   ...  except in the last tier, a continuation bitmap. The next tier has one value per set bit.
// A value is its digit, plus (its value in the next tier + 1) << w if its continuation bit is set.
// For example, 80 0A 09 00 2B 02 decodes to 0, 1, 0, 300: the first tier has width 0 and continues
// the second and fourth values, and the second has width 9 and holds 0 and 299.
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

// Advances `reader` as decode_column() does for `size` values.
Status skip_column(ByteReader& reader, std::size_t size);

}  // namespace trafmat

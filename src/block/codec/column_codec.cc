#include "block/codec/column_codec.h"

#include <algorithm>
#include <bit>

#include "block/codec/column_plan.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/codec/column_codec.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using ByteTag = hn::CappedTag<std::uint8_t, 64>;
using NarrowTag = hn::Rebind<std::uint8_t, WordTag>;

struct alignas(64) BytePlane : std::array<std::uint8_t, kMaxColumnSize + kColumnPadding> {};

// In a tier's header byte; the other bits are the digit width.
constexpr std::uint8_t kContinuedFlag = 0x80;

constexpr std::size_t get_bitmap_size(std::size_t bit_count) { return (bit_count + 7) / 8; }

std::uint8_t* write_byte_plane(std::span<const std::uint32_t> values, int shift,
                               std::uint8_t* HWY_RESTRICT output) {
  const WordTag d;
  for (std::size_t i = 0; i < values.size(); i += hn::Lanes(d)) {
    const Words shifted = hn::ShiftRightSame(hn::LoadU(d, &values[i]), shift);
    hn::StoreU(hn::TruncateTo(NarrowTag(), shifted), NarrowTag(), output + i);
  }
  return output + values.size();
}

// `bytes` must be followed by a vector of zeros.
std::uint8_t* write_bit_plane(ByteSpan bytes, int bit, std::uint8_t* HWY_RESTRICT output) {
#if HWY_TARGET == HWY_SCALAR
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    store_bitmap_mask(hn::FirstN(WordTag(), bytes[i] >> bit & 1), output, i);
  }
#else
  const ByteTag d;
  for (std::size_t i = 0; i < bytes.size(); i += hn::Lanes(d)) {
    hn::StoreMaskBits(d, hn::TestBit(hn::Load(d, &bytes[i]), hn::Set(d, 1 << bit)), output + i / 8);
  }
#endif
  return output + get_bitmap_size(bytes.size());
}

// Writes the low `width` bits of `values` as width / 8 byte planes and width % 8 bit planes.
std::uint8_t* write_digits(std::span<const std::uint32_t> values, int width, std::uint8_t* output) {
  for (int plane = 0; plane < width / 8; ++plane) {
    output = write_byte_plane(values, 8 * plane, output);
  }
  if (width % 8 != 0) {
    BytePlane top_bytes;
    std::fill_n(write_byte_plane(values, width / 8 * 8, top_bytes.data()), kColumnPadding, 0);
    for (int bit = 0; bit < width % 8; ++bit) {
      output = write_bit_plane({top_bytes.data(), values.size()}, bit, output);
    }
  }
  return output;
}

// Marks in `bitmap` the values that exceed `width` bits. Returns their next tier's values, which
// replace the start of `values`, and sets `max_width` to the bit length of the largest.
std::span<std::uint32_t> split_tier(std::span<std::uint32_t> values, int width,
                                    std::uint8_t* HWY_RESTRICT bitmap, int& max_width) {
  const WordTag d;
  Words max_uppers = hn::Set(d, 1);
  values = select_words(
      values.size(), values.data(), [&, values](std::size_t i, WordMask in_range) HWY_ATTR {
        const Words upper =
            hn::IfThenElseZero(in_range, hn::ShiftRightSame(hn::LoadU(d, &values[i]), width));
        const WordMask continues = hn::Ne(upper, hn::Zero(d));
        max_uppers = hn::Max(max_uppers, upper);
        store_bitmap_mask(continues, bitmap, i);
        return MaskedWords{hn::Sub(upper, hn::Set(d, 1)), continues};
      });
  max_width = std::bit_width(hn::GetLane(hn::MaxOfLanes(d, max_uppers)) - 1);
  return values;
}

int find_max_width(std::span<const std::uint32_t> values) {
  const WordTag d;
  Words value_union = hn::Zero(d);
  visit_vectors(values.size(), [&](std::size_t i, WordMask in_range) HWY_ATTR {
    value_union = hn::Or(value_union, hn::IfThenElseZero(in_range, hn::LoadU(d, &values[i])));
  });
  return std::bit_width(hn::GetLane(hn::MaxOfLanes(d, value_union)));
}

std::uint8_t* write_tiers(std::span<std::uint32_t> values, const ColumnPlan& plan,
                          std::uint8_t* output) {
  int max_width = find_max_width(values);
  for (std::size_t tier = 0;; ++tier) {
    const int width = tier < plan.width_count ? plan.widths[tier] : max_width;
    if (max_width <= width + 1) {  // One more digit bit costs no more than a continuation bit.
      *output = max_width;
      return write_digits(values, max_width, output + 1);
    }
    *output = width | kContinuedFlag;
    std::uint8_t* const bitmap = write_digits(values, width, output + 1);
    output = bitmap + get_bitmap_size(values.size());
    values = split_tier(values, width, bitmap, max_width);
  }
}

struct Tier {
  std::size_t size;
  int width;
  const std::uint8_t* digits;
  const std::uint8_t* continuation_bitmap;  // Null in the last tier.
};

std::size_t count_set_bits(const std::uint8_t* bitmap, std::size_t bit_count) {
  std::size_t set_count = 0;
  for (; bit_count >= 64; bit_count -= 64, bitmap += 8) {
    set_count += hwy::PopCount(load_unaligned<std::uint64_t>(bitmap));
  }
  return set_count +
         hwy::PopCount(load_unaligned<std::uint64_t>(bitmap) & ~(UINT64_MAX << bit_count));
}

// The inverse of kPlaneCount calls of write_bit_plane.
template <int kPlaneCount>
void read_bit_planes(const std::uint8_t* planes, std::span<std::uint8_t> bytes) {
  const ByteTag d;
  const std::size_t plane_size = get_bitmap_size(bytes.size());
  for (std::size_t i = 0; i < bytes.size(); i += hn::Lanes(d)) {
    auto result = hn::Zero(d);
    HWY_UNROLL(7)
    for (int bit = 0; bit < kPlaneCount; ++bit) {
      const std::uint8_t* const bits = planes + bit * plane_size + i / 8;
      const auto is_set =
          hn::Lanes(d) == 1 ? hn::FirstN(d, *bits >> i % 8 & 1) : hn::LoadMaskBits(d, bits);
      result |= hn::IfThenElseZero(is_set, hn::Set(d, 1 << bit));
    }
    hn::Store(result, d, &bytes[i]);
  }
}

// Writes the tier's values plus `bias` to `output`. `upper` holds the next tier's values plus 1.
template <int kBytePlaneCount, bool kHasBitPlanes, bool kIsContinued>
HWY_INLINE void combine_planes(const Tier& tier, const BytePlane& top_bytes,
                               const std::uint32_t* upper, std::uint32_t bias,
                               std::uint32_t* HWY_RESTRICT output) {
  const WordTag d;
  const auto [size, width, digits, continuation_bitmap] = tier;
  HWY_UNROLL(2)
  for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
    Words values =
        kHasBitPlanes ? hn::PromoteTo(d, hn::LoadU(NarrowTag(), &top_bytes[i])) : hn::Zero(d);
    for (int plane = kBytePlaneCount - 1; plane >= 0; --plane) {
      const Words bytes = hn::PromoteTo(d, hn::LoadU(NarrowTag(), digits + plane * size + i));
      values = hn::Or(hn::ShiftLeft<8>(values), bytes);
    }
    if constexpr (kIsContinued) {
      const WordMask continues = load_bitmap_mask(continuation_bitmap, i);
      const Words upper_bits = expand_selected(continues, upper)
                               << hn::Set(d, kHasBitPlanes ? width : 8 * kBytePlaneCount);
      values = hn::IfThenElse(continues, hn::Or(values, upper_bits), values);
    }
    hn::StoreU(hn::Add(values, hn::Set(d, bias)), d, output + i);
  }
}

template <int kBytePlaneCount, bool kHasBitPlanes>
void read_tier(const Tier& tier, const std::uint32_t* upper, std::uint32_t bias,
               std::uint32_t* HWY_RESTRICT output) {
  constexpr std::array kPlaneReaders = {read_bit_planes<1>, read_bit_planes<2>, read_bit_planes<3>,
                                        read_bit_planes<4>, read_bit_planes<5>, read_bit_planes<6>,
                                        read_bit_planes<7>};
  BytePlane top_bytes;
  if constexpr (kHasBitPlanes) {
    kPlaneReaders[tier.width % 8 - 1](tier.digits + kBytePlaneCount * tier.size,
                                      {top_bytes.data(), tier.size});
  }
  if (tier.continuation_bitmap != nullptr) {
    combine_planes<kBytePlaneCount, kHasBitPlanes, true>(tier, top_bytes, upper, bias, output);
  } else {
    combine_planes<kBytePlaneCount, kHasBitPlanes, false>(tier, top_bytes, upper, bias, output);
  }
}

// Returns the number of tiers.
Result<std::size_t> locate_tiers(ByteReader& reader, std::size_t size, std::span<Tier> tiers) {
  for (std::size_t index = 0; index < tiers.size(); ++index) {
    TRAFMAT_ASSIGN(const std::uint8_t header, reader.read_value<std::uint8_t>());
    const bool is_continued = (header & kContinuedFlag) != 0;
    const int width = header & ~kContinuedFlag;
    if (width > (is_continued ? 31 : 32)) {
      return make_error(ErrorCode::kInvalidArgument, "column digit width={} is too large", width);
    }
    TRAFMAT_ASSIGN(const ByteSpan digits,
                   reader.read_bytes(width / 8 * size + width % 8 * get_bitmap_size(size)));
    tiers[index] = {size, width, digits.data(), nullptr};
    if (!is_continued) {
      return index + 1;
    }
    TRAFMAT_ASSIGN(const ByteSpan bitmap, reader.read_bytes(get_bitmap_size(size)));
    tiers[index].continuation_bitmap = bitmap.data();
    size = count_set_bits(bitmap.data(), size);
  }
  return make_error(ErrorCode::kInvalidArgument, "column has more than {} tiers", tiers.size());
}

Status skip_tiers(ByteReader& reader, std::size_t size) {
  std::array<Tier, kMaxTierCount> tiers;
  TRAFMAT_TRY(locate_tiers(reader, size, tiers));
  return {};
}

Status read_tiers(ByteReader& reader, std::span<std::uint32_t> values) {
  std::array<Tier, kMaxTierCount> tiers;
  TRAFMAT_ASSIGN(const std::size_t tier_count, locate_tiers(reader, values.size(), tiers));
  constexpr std::array kReaders = {read_tier<0, false>, read_tier<0, true>,  read_tier<1, false>,
                                   read_tier<1, true>,  read_tier<2, false>, read_tier<2, true>,
                                   read_tier<3, false>, read_tier<3, true>,  read_tier<4, false>};
  ColumnArray<kMaxColumnSize> scratch;
  const std::array<std::uint32_t*, 2> buffers = {values.data(), scratch.data()};
  for (std::size_t index = tier_count; index-- > 0;) {
    const int width = tiers[index].width;
    kReaders[width / 8 * 2 + (width % 8 != 0 ? 1 : 0)](tiers[index], buffers[(index + 1) % 2],
                                                       index == 0 ? 0 : 1, buffers[index % 2]);
  }
  return {};
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(write_tiers);
HWY_EXPORT(read_tiers);
HWY_EXPORT(skip_tiers);

void encode_column(std::span<std::uint32_t> values, ByteWriter& writer) {
  TRAFMAT_CHECK(values.size() <= kMaxColumnSize);
  if (values.empty()) {
    return;
  }
  // A value has at most 32 digit bits and 7 continuation bits. The constant covers tier headers,
  // the rounding of bit planes and the overrun of the last vector store.
  std::uint8_t* const output = writer.reserve_bytes(5 * values.size() + 128);
  writer.commit_bytes(HWY_DYNAMIC_DISPATCH(write_tiers)(values, plan_column(values), output) -
                      output);
}

Status decode_column(ByteReader& reader, std::span<std::uint32_t> values) {
  TRAFMAT_CHECK(values.size() <= kMaxColumnSize);
  return values.empty() ? Status{} : HWY_DYNAMIC_DISPATCH(read_tiers)(reader, values);
}

Status skip_column(ByteReader& reader, std::size_t size) {
  return size == 0 ? Status{} : HWY_DYNAMIC_DISPATCH(skip_tiers)(reader, size);
}

}  // namespace trafmat
#endif

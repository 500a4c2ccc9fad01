// Operations on u32 vectors that Highway 1.0.3 lacks. Included once per target.
#if defined(TRAFMAT_BLOCK_VECTOR_OPS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef TRAFMAT_BLOCK_VECTOR_OPS_INL_H_
#undef TRAFMAT_BLOCK_VECTOR_OPS_INL_H_
#else
#define TRAFMAT_BLOCK_VECTOR_OPS_INL_H_
#endif

#include <hwy/highway.h>

#include <cstddef>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using WordTag = hn::CappedTag<std::uint32_t, 16>;
using Words = hn::Vec<WordTag>;
using WordMask = hn::Mask<WordTag>;

// Returns the mask in the bits of `bitmap` that start at `index`, a multiple of the lane count.
HWY_API WordMask load_bitmap_mask(const std::uint8_t* bitmap, std::size_t index) {
  const WordTag d;
  if (hn::Lanes(d) >= 8) {
    return hn::LoadMaskBits(d, bitmap + index / 8);
  }
  const std::uint8_t bits[8] = {static_cast<std::uint8_t>(bitmap[index / 8] >> index % 8)};
  return hn::LoadMaskBits(d, bits);
}

// The inverse of load_bitmap_mask, for increasing indexes. Clears the rest of the last byte.
HWY_API void store_bitmap_mask(WordMask mask, std::uint8_t* bitmap, std::size_t index) {
  const WordTag d;
  if (hn::Lanes(d) >= 8) {
    hn::StoreMaskBits(d, mask, bitmap + index / 8);
    return;
  }
  std::uint8_t bits[8];
  hn::StoreMaskBits(d, mask, bits);
  bitmap[index / 8] = (index % 8 == 0 ? 0 : bitmap[index / 8]) | bits[0] << index % 8;
}

// Appends the lanes that `mask` selects to `output`. Overwrites a whole vector.
HWY_API void append_selected(Words values, WordMask mask, std::uint32_t*& output) {
  const WordTag d;
  hn::StoreU(hn::Compress(values, mask), d, output);
  output += hn::CountTrue(d, mask);
}

// Moves lane i to lane i + distance, and zeros the vacated lanes.
HWY_API Words shift_lanes_up(Words values, std::uint32_t distance) {
  const WordTag d;
  const Words indexes =
      hn::Sub(hn::Max(hn::Iota(d, 0), hn::Set(d, distance)), hn::Set(d, distance));
  return hn::IfThenZeroElse(hn::FirstN(d, distance),
                            hn::TableLookupLanes(values, hn::IndicesFromVec(d, indexes)));
}

HWY_API Words broadcast_last_lane(Words values) {
  const WordTag d;
  return hn::TableLookupLanes(values, hn::IndicesFromVec(d, hn::Set(d, hn::Lanes(d) - 1)));
}

HWY_API Words compute_prefix_sums(Words values) {
  HWY_UNROLL(4)
  for (std::uint32_t distance = 1; distance < hn::Lanes(WordTag()); distance *= 2) {
    values = hn::Add(values, shift_lanes_up(values, distance));
  }
  return values;
}

// The inverse of append_selected: consumes one value of `input` for each lane that `mask` selects,
// and zeros the other lanes. Reads a whole vector.
HWY_API Words expand_selected(WordMask mask, const std::uint32_t*& input) {
  const WordTag d;
  const Words packed = hn::LoadU(d, input);
  input += hn::CountTrue(d, mask);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return Words{_mm512_maskz_expand_epi32(mask.raw, packed.raw)};
#else
  const Words ones = hn::IfThenElseZero(mask, hn::Set(d, 1));
  const Words indexes = hn::Sub(compute_prefix_sums(ones), ones);
  return hn::IfThenElseZero(mask, hn::TableLookupLanes(packed, hn::IndicesFromVec(d, indexes)));
#endif
}

// Calls visit(index, in_range) for each vector of an array of `size` words. `in_range` selects the
// lanes below `size`.
template <typename Visitor>
HWY_API void visit_vectors(std::size_t size, Visitor visit) {
  const WordTag d;
  std::size_t index = 0;
  for (; index + hn::Lanes(d) <= size; index += hn::Lanes(d)) {
    visit(index, hn::FirstN(d, hn::Lanes(d)));
  }
  if (index < size) {
    visit(index, hn::FirstN(d, size - index));
  }
}

}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

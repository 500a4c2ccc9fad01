// Vector operations that Highway 1.0.3 lacks. Included once per target.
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

using KeyTag = hn::CappedTag<std::uint64_t, 8>;
using Keys = hn::Vec<KeyTag>;
using WordTag = hn::CappedTag<std::uint32_t, 16>;
using Words = hn::Vec<WordTag>;
using WordMask = hn::Mask<WordTag>;

HWY_API void prefetch_to_l2(const void* address) { __builtin_prefetch(address, 0, 2); }

// Requests the cache line one page after `address`, which may be outside its allocation.
HWY_API void prefetch_ahead(const void* address) {
  prefetch_to_l2(static_cast<const std::byte*>(address) + 4096);
}

// Loads the halves of as many u64 values as Words has lanes, and prefetches ahead.
HWY_API void load_halves(const std::uint64_t* values, Words& low, Words& high) {
  const WordTag d;
  prefetch_ahead(values);
  prefetch_ahead(values + hn::Lanes(d) / 2);
  std::uint32_t words[2 * hn::MaxLanes(d)];
  hwy::CopyBytes<sizeof(words)>(values, words);
  hn::LoadInterleaved2(d, words, low, high);
}

// The inverse of load_halves.
HWY_API void store_halves(Words low, Words high, std::uint64_t* values) {
  const WordTag d;
  prefetch_ahead(values);
  prefetch_ahead(values + hn::Lanes(d) / 2);
  std::uint32_t words[2 * hn::MaxLanes(d)];
  hn::StoreInterleaved2(low, high, d, words);
  hwy::CopyBytes<sizeof(words)>(words, values);
}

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

// Like hn::Compress, but the remaining lanes are unspecified. On Zen 5 the zero-masking
// forms of compress and expand have a false dependency on their destination; the merging forms
// avoid it.
template <typename Vector, typename Mask>
HWY_API Vector compress_lanes(Vector values, Mask mask) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  if constexpr (sizeof(hn::TFromV<Vector>) == 4) {
    return Vector{_mm512_mask_compress_epi32(values.raw, mask.raw, values.raw)};
  } else {
    return Vector{_mm512_mask_compress_epi64(values.raw, mask.raw, values.raw)};
  }
#else
  return hn::Compress(values, mask);
#endif
}

// Appends the lanes that `mask` selects to `output`. Overwrites a whole vector.
HWY_API void append_selected(Words values, WordMask mask, std::uint32_t*& output) {
  const WordTag d;
  hn::StoreU(compress_lanes(values, mask), d, output);
  output += hn::CountTrue(d, mask);
}

// Moves lane i to lane i + distance, and zeros the vacated lanes.
template <typename Vector>
HWY_API Vector shift_lanes_up(Vector values, std::uint32_t distance) {
  const hn::DFromV<Vector> d;
  const Vector indexes =
      hn::Sub(hn::Max(hn::Iota(d, 0), hn::Set(d, distance)), hn::Set(d, distance));
  return hn::IfThenZeroElse(hn::FirstN(d, distance),
                            hn::TableLookupLanes(values, hn::IndicesFromVec(d, indexes)));
}

template <typename Vector>
HWY_API Vector broadcast_last_lane(Vector values) {
  const hn::DFromV<Vector> d;
  return hn::TableLookupLanes(values, hn::IndicesFromVec(d, hn::Set(d, hn::Lanes(d) - 1)));
}

template <typename Vector>
HWY_API Vector compute_prefix_sums(Vector values) {
  HWY_UNROLL(4)
  for (std::uint32_t distance = 1; distance < hn::Lanes(hn::DFromV<Vector>()); distance *= 2) {
    values = hn::Add(values, shift_lanes_up(values, distance));
  }
  return values;
}

// Returns the prefix sums that continue from `total`, and adds all `values` to each of its lanes.
template <typename Vector>
HWY_API Vector continue_prefix_sums(Vector values, Vector& total) {
  const Vector sums = compute_prefix_sums(values);
  const Vector result = hn::Add(total, sums);
  total = hn::Add(total, broadcast_last_lane(sums));
  return result;
}

// The inverse of append_selected: consumes one value of `input` for each lane that `mask` selects,
// and leaves the other lanes unspecified. Reads a whole vector.
HWY_API Words expand_selected(WordMask mask, const std::uint32_t*& input) {
  const WordTag d;
  const Words packed = hn::LoadU(d, input);
  input += hn::CountTrue(d, mask);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return Words{_mm512_mask_expand_epi32(packed.raw, mask.raw, packed.raw)};
#else
  const Words ones = hn::IfThenElseZero(mask, hn::Set(d, 1));
  const Words indexes = hn::Sub(compute_prefix_sums(ones), ones);
  return hn::TableLookupLanes(packed, hn::IndicesFromVec(d, indexes));
#endif
}

// Calls visit(index, in_range) for each vector of an array of `size` lanes. `in_range` selects the
// lanes below `size`.
template <typename Tag = WordTag, typename Visitor>
HWY_API void visit_vectors(std::size_t size, Visitor visit) {
  const Tag d;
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

// Vector operations that Highway 1.0.3 lacks. Included once per target.
#if defined(TRAFMAT_MATRIX_VECTOR_OPS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef TRAFMAT_MATRIX_VECTOR_OPS_INL_H_
#undef TRAFMAT_MATRIX_VECTOR_OPS_INL_H_
#else
#define TRAFMAT_MATRIX_VECTOR_OPS_INL_H_
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using KeyTag = hn::CappedTag<std::uint64_t, 8>;
using Keys = hn::Vec<KeyTag>;
using WordTag = hn::CappedTag<std::uint32_t, 16>;
using Words = hn::Vec<WordTag>;
using WordMask = hn::Mask<WordTag>;

// For a line that may leave L1 before its use. It still has the hint for L1, because on Zen 5 loads
// often miss after the hint for L2 (journal/ingest-cpu-time.md).
HWY_API void prefetch_to_l2(const void* address) { __builtin_prefetch(address); }

// Requests the cache line one page after `address`, which may be outside its allocation.
HWY_API void prefetch_ahead(const void* address) {
  prefetch_to_l2(static_cast<const std::byte*>(address) + 4096);
}

// Prefetches ahead of as many u64 values as Words has lanes.
HWY_API void prefetch_halves(const std::uint64_t* values) {
  for (std::size_t i = 0; i < hn::Lanes(WordTag()); i += 8) {
    prefetch_ahead(values + i);
  }
}

// Loads the halves of as many u64 values as Words has lanes.
HWY_API void load_halves(const std::uint64_t* values, Words& low, Words& high) {
  const WordTag d;
  std::uint32_t words[2 * hn::MaxLanes(d)];
  hwy::CopyBytes<sizeof(words)>(values, words);
  hn::LoadInterleaved2(d, words, low, high);
}

// The inverse of load_halves.
HWY_API void store_halves(Words low, Words high, std::uint64_t* values) {
  const WordTag d;
  prefetch_halves(values);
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
#elif HWY_TARGET == HWY_AVX2
  // Byte i of an element is the number of set bits below bit i of its index.
  static constexpr auto kIndexTable = [] {
    std::array<std::uint64_t, 256> table{};
    for (std::size_t bits = 1; bits < table.size(); ++bits) {
      table[bits] = (table[bits / 2] + bits % 2 * 0x0101010101010101) << 8;
    }
    return table;
  }();
  const std::uint64_t indexes = kIndexTable[_mm256_movemask_ps(_mm256_castsi256_ps(mask.raw))];
  return Words{
      _mm256_permutevar8x32_epi32(packed.raw, _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(indexes)))};
#else
  const Words ones = hn::IfThenElseZero(mask, hn::Set(d, 1));
  const Words indexes = hn::Sub(compute_prefix_sums(ones), ones);
  return hn::TableLookupLanes(packed, hn::IndicesFromVec(d, indexes));
#endif
}

// Stores each key's byte offset in a table of `slot_count` slots, a power of two above 1. Accesses
// whole vectors.
template <typename Slot>
HWY_API void hash_keys(std::span<const std::uint64_t> keys, std::size_t slot_count,
                       std::uint32_t* offsets) {
  const WordTag d;
  const int shift = 32 - std::countr_zero(slot_count);
  for (std::size_t i = 0; i < keys.size(); i += hn::Lanes(d)) {
    Words low;
    Words high;
    load_halves(&keys[i], low, high);
    const Words mixed = hn::Add(hn::RotateRight<15>(high * hn::Set(d, 0x85EBCA6B)), low);
    const Words indexes = hn::ShiftRightSame(mixed * hn::Set(d, 0x9E3779B1), shift);
    hn::StoreU(hn::ShiftLeft<std::countr_zero(sizeof(Slot))>(indexes), d, offsets + i);
  }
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

// Like visit_vectors, with store(load(index, in_range)) as the visitor. Four loads precede their
// stores, which makes loops that compress lanes up to a third faster.
template <typename Tag = WordTag, typename Loader, typename Storer>
HWY_API void transform_vectors(std::size_t size, Loader load, Storer store) {
  const Tag d;
  const auto all_lanes = hn::FirstN(d, hn::Lanes(d));
  std::size_t index = 0;
  for (; index + 4 * hn::Lanes(d) <= size; index += 4 * hn::Lanes(d)) {
    [[clang::always_inline]] {
      const auto first = load(index, all_lanes);
      const auto second = load(index + hn::Lanes(d), all_lanes);
      const auto third = load(index + 2 * hn::Lanes(d), all_lanes);
      const auto fourth = load(index + 3 * hn::Lanes(d), all_lanes);
      store(first);
      store(second);
      store(third);
      store(fourth);
    }
  }
  for (; index < size; index += hn::Lanes(d)) {
    [[clang::always_inline]] store(load(index, hn::FirstN(d, size - index)));
  }
}

// Entries in the lanes of two vectors, of which `mask` selects some.
struct EntryLanes {
  Keys keys;
  Keys values;
  hn::Mask<KeyTag> mask;
};

// Stores the entries that load(index, in_range) selects, and returns their number.
template <typename Loader>
HWY_API std::size_t select_entries(std::size_t size, std::uint64_t* keys, std::uint64_t* values,
                                   Loader load) {
  std::size_t count = 0;
  transform_vectors<KeyTag>(size, load, [&](const EntryLanes& lanes) HWY_ATTR {
    hn::StoreU(compress_lanes(lanes.keys, lanes.mask), KeyTag(), keys + count);
    hn::StoreU(compress_lanes(lanes.values, lanes.mask), KeyTag(), values + count);
    count += hn::CountTrue(KeyTag(), lanes.mask);
  });
  return count;
}

struct MaskedWords {
  Words values;
  WordMask mask;
};

// Like select_entries, for a loader of MaskedWords.
template <typename Loader>
HWY_API std::span<std::uint32_t> select_words(std::size_t size, std::uint32_t* output,
                                              Loader load) {
  std::uint32_t* end = output;
  transform_vectors(size, load, [&](const MaskedWords& words) HWY_ATTR {
    append_selected(words.values, words.mask, end);
  });
  return {output, end};
}

}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

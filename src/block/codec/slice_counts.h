#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

#include "block/codec/slice.h"

namespace trafmat {

// The packets of one link in one fragment, in either of two forms. Narrow: nibble i is the count of
// slice i, at most kMaxNarrowCount. Wide: kWideFlag plus an index into a WideCountTable.
using FragmentCounts = std::uint32_t;
inline constexpr std::uint32_t kMaxNarrowCount = 7;
inline constexpr FragmentCounts kWideFlag = 0x80000000;
inline constexpr int kNibbleBits = 4;

// The packets of one link in one block: half i holds the FragmentCounts of fragment i.
using BlockCounts = std::uint64_t;
inline constexpr int kFragmentCountsBits = 32;

[[nodiscard]] constexpr FragmentCounts get_fragment_counts(BlockCounts counts,
                                                           std::size_t fragment_index) {
  return counts >> kFragmentCountsBits * fragment_index;
}

[[nodiscard]] constexpr bool has_wide_counts(BlockCounts counts) {
  return (counts & (BlockCounts{kWideFlag} << kFragmentCountsBits | kWideFlag)) != 0;
}

// Whether both are narrow, and their integer sum is too.
[[nodiscard]] constexpr bool is_sum_narrow(BlockCounts left, BlockCounts right) {
  constexpr BlockCounts kTopNibbleBits = 0x8888888888888888;
  return (((left + right) | left) & kTopNibbleBits) == 0;
}

// Packet counts by slice. Its functions are inline, so that they are compiled for the caller's SIMD
// target, and take it by reference, because its calling convention depends on that target.
using SliceVector [[gnu::vector_size(sizeof(SliceCounts))]] = std::uint32_t;
inline constexpr SliceVector kNibbleShifts = {0, 4, 8, 12, 16, 20, 24, 28};

// The result is unspecified unless each of `counts` fits a nibble.
[[nodiscard, gnu::always_inline]] inline std::uint32_t pack_nibbles(const SliceVector& counts) {
  return __builtin_reduce_or(counts << kNibbleShifts);
}

// Holds the wide counts of one block. Few links need them, so that most take 16 bytes with the key.
class WideCountTable {
 public:
  // Adds capacity for `count` more wide counts.
  void reserve_counts(std::size_t count) {
    capacity_ += count;
    auto storage = std::make_unique_for_overwrite<SliceVector[]>(capacity_);
    std::copy_n(counts_.get(), size_, storage.get());
    counts_ = std::move(storage);
  }

  // Returns the narrow form if `counts` have one. The table holds at most 2^24 others.
  [[nodiscard, gnu::always_inline]] FragmentCounts store_counts(const SliceVector& counts) {
    if (size_ == capacity_) [[unlikely]] {
      reserve_counts(size_ + 1);
    }
    counts_[size_] = counts;
    const bool is_wide = __builtin_reduce_or(counts) > kMaxNarrowCount;
    const FragmentCounts wide = kWideFlag + size_;
    const FragmentCounts narrow = pack_nibbles(counts);
    size_ += is_wide ? 1 : 0;
    return __builtin_unpredictable(is_wide) ? wide : narrow;
  }

  [[gnu::always_inline]] void load_counts(FragmentCounts counts, SliceVector& output) const {
    if (counts >= kWideFlag) {
      output = counts_[counts - kWideFlag];
    } else {
      output = counts >> kNibbleShifts & 0xF;
    }
  }

  void prefetch_counts(FragmentCounts counts) const {
    __builtin_prefetch(counts_.get() + (counts >= kWideFlag ? counts - kWideFlag : 0));
  }

  [[nodiscard]] std::uint32_t count_slice_packets(FragmentCounts counts, std::size_t slice) const {
    return counts >= kWideFlag ? counts_[counts - kWideFlag][slice]
                               : counts >> kNibbleBits * slice & 0xF;
  }

  // Returns the sum. Invalidates wide arguments, whose storage it reuses.
  [[nodiscard, gnu::always_inline]] BlockCounts add_counts(BlockCounts left, BlockCounts right) {
    if (is_sum_narrow(left, right)) {
      return left + right;
    }
    const BlockCounts first =
        add_halves(get_fragment_counts(left, 0), get_fragment_counts(right, 0));
    const BlockCounts second =
        add_halves(get_fragment_counts(left, 1), get_fragment_counts(right, 1));
    return second << kFragmentCountsBits | first;
  }

 private:
  [[gnu::always_inline]] FragmentCounts add_halves(FragmentCounts left, FragmentCounts right) {
    const FragmentCounts larger = std::max(left, right);
    SliceVector addend;
    if (larger < kWideFlag) {
      addend = (left + right) >> kNibbleShifts & 0xF;
      return store_counts(addend);
    }
    load_counts(std::min(left, right), addend);
    counts_[larger - kWideFlag] += addend;
    return larger;
  }

  std::unique_ptr<SliceVector[]> counts_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace trafmat

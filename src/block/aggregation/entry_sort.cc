// Sorts keys, or parallel key and value arrays, by a vectorized quicksort, and small ranges by a
// sorting network. Each partition copies its range between the input and the scratch arrays. The
// keys of a small range usually share their high bits, which leaves space for an index, so the
// network sorts plain 64-bit words.
#include "block/aggregation/entry_sort.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cfloat>
#include <numeric>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/aggregation/entry_sort.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr std::size_t kLaneCount = hn::MaxLanes(KeyTag());
constexpr std::size_t kMaxRowCount = 16;
constexpr std::size_t kNetworkSize = kMaxRowCount * kLaneCount;
constexpr int kIndexBits = std::countr_zero(kNetworkSize);

// AVX2 has no minimum of 64-bit integers. Words in this range are positive normal doubles, which
// have the same order.
constexpr std::uint64_t kMinWord = std::bit_cast<std::uint64_t>(DBL_MIN);
constexpr std::uint64_t kMaxWord =
    std::bit_cast<std::uint64_t>(DBL_MAX) & -kNetworkSize;  // Index 0.
constexpr std::uint64_t kMaxNetworkKeySpan = ((kMaxWord - kMinWord) >> kIndexBits) - 1;

using RowTag = hn::RebindToFloat<KeyTag>;
using Row = hn::Vec<RowTag>;

struct WordPointer {
  static constexpr bool kHasValues = false;

  WordPointer operator+(std::size_t offset) const { return {keys + offset}; }

  std::uint64_t* keys;  // At most kMaxSortedWord.
};
static_assert(kMaxSortedWord < kMaxWord - kMinWord);

struct EntryPointer {
  static constexpr bool kHasValues = true;

  EntryPointer operator+(std::size_t offset) const { return {keys + offset, values + offset}; }

  LinkKey* keys;
  BlockCounts* values;
};

// The entries at `current` must be sorted into `output`. Ranges finish in key order, so each may
// overwrite a vector after its output.
template <typename Pointer>
struct SortRange {
  Pointer current;
  Pointer spare;
  Pointer output;
  std::size_t size;
  LinkKey min_key;  // Inclusive bounds.
  LinkKey max_key;
};

// Orders each pair of ranks that differ by XOR with kPartner. Rank r is in row r % kRowCount and
// lane r / kRowCount, so that most stages need no shuffle.
template <std::size_t kPartner, std::size_t kRowCount>
HWY_INLINE void run_network_stage(Row (&rows)[kRowCount]) {
  const KeyTag d;
  constexpr std::size_t kRowPartner = kPartner % kRowCount;
  constexpr std::size_t kLanePartner = kPartner / kRowCount;
  const auto partner_lanes =
      hn::IndicesFromVec(RowTag(), hn::Xor(hn::Iota(d, 0), hn::Set(d, kLanePartner)));
  const auto is_upper_lane = hn::RebindMask(
      RowTag(),
      hn::Ne(hn::And(hn::Iota(d, 0), hn::Set(d, std::bit_floor(kLanePartner))), hn::Zero(d)));
  HWY_UNROLL(16)
  for (std::size_t row = 0; row < kRowCount; ++row) {
    const std::size_t partner_row = row ^ kRowPartner;
    if (partner_row >= row) {
      const Row partners = hn::TableLookupLanes(rows[partner_row], partner_lanes);
      const Row minimums = hn::Min(rows[row], partners);
      const Row maximums = hn::Max(rows[row], partners);
      rows[partner_row] =
          hn::TableLookupLanes(hn::IfThenElse(is_upper_lane, minimums, maximums), partner_lanes);
      rows[row] = hn::IfThenElse(is_upper_lane, maximums, minimums);
    }
  }
}

template <std::size_t kDistance, std::size_t kRowCount>
HWY_INLINE void run_merge_stages(Row (&rows)[kRowCount]) {
  if constexpr (kDistance > 0) {
    run_network_stage<kDistance>(rows);
    run_merge_stages<kDistance / 2>(rows);
  }
}

// A bitonic sort of each run of kRunSize ranks.
template <std::size_t kRunSize, std::size_t kRowCount>
HWY_INLINE void run_network(Row (&rows)[kRowCount]) {
  if constexpr (kRunSize > 1) {
    run_network<kRunSize / 2>(rows);
    run_network_stage<kRunSize - 1>(rows);
    run_merge_stages<kRunSize / 4>(rows);
  }
}

// Moves rank r to row r / kLaneCount and lane r % kLaneCount.
template <std::size_t kRowCount>
HWY_INLINE void transpose_rows([[maybe_unused]] Row (&rows)[kRowCount]) {
#if HWY_TARGET != HWY_SCALAR
  HWY_UNROLL(3)
  for (int round = 0; round < std::countr_zero(kLaneCount); ++round) {
    Row unzipped[kRowCount];
    HWY_UNROLL(8)
    for (std::size_t row = 0; row < kRowCount / 2; ++row) {
      unzipped[row] = hn::ConcatEven(RowTag(), rows[2 * row + 1], rows[2 * row]);
      unzipped[row + kRowCount / 2] = hn::ConcatOdd(RowTag(), rows[2 * row + 1], rows[2 * row]);
    }
    hwy::CopyBytes<sizeof(rows)>(unzipped, rows);
  }
#endif
}

// Takes O(size) time if the entries are nearly in order.
HWY_INLINE void repair_order(EntryPointer entries, std::size_t size) {
  const KeyTag d;
  auto has_inversion = hn::FirstN(d, 0);
  visit_vectors<KeyTag>(size - 1, [&](std::size_t i, auto in_range) HWY_ATTR {
    const auto is_inverted =
        hn::Gt(hn::LoadU(d, entries.keys + i), hn::LoadU(d, entries.keys + i + 1));
    has_inversion = hn::Or(has_inversion, hn::And(in_range, is_inverted));
  });
  if (hn::AllFalse(d, has_inversion)) [[likely]] {
    return;
  }
  for (std::size_t end = 1; end < size; ++end) {
    for (std::size_t i = end; i > 0 && entries.keys[i - 1] > entries.keys[i]; --i) {
      std::swap(entries.keys[i - 1], entries.keys[i]);
      std::swap(entries.values[i - 1], entries.values[i]);
    }
  }
}

// Requires size <= kRowCount * kLaneCount.
template <std::size_t kRowCount>
HWY_NOINLINE void sort_small_range(const SortRange<WordPointer>& range) {
  const KeyTag d;
  const auto [input, spare, output, size, min_key, max_key] = range;
  Row rows[kRowCount];
  HWY_UNROLL(16)
  for (std::size_t row = 0; row < kRowCount; ++row) {
    const Keys words =
        hn::LoadU(d, input.keys + std::min(row * kLaneCount, size)) + hn::Set(d, kMinWord);
    const auto in_range = hn::Lt(hn::Iota(d, row * kLaneCount), hn::Set(d, size));
    rows[row] = hn::BitCast(RowTag(), hn::IfThenElse(in_range, words, hn::Set(d, kMaxWord)));
  }
  run_network<kRowCount * kLaneCount>(rows);
  transpose_rows(rows);
  HWY_UNROLL(16)
  for (std::size_t row = 0; row < kRowCount; ++row) {
    hn::StoreU(hn::BitCast(d, rows[row]) - hn::Set(d, kMinWord), d,
               output.keys + std::min(row * kLaneCount, size));
  }
}

// Requires size <= kRowCount * kLaneCount. If max_key - min_key exceeds kMaxNetworkKeySpan, the
// network ignores up to kIndexBits + 2 low bits of the keys.
template <std::size_t kRowCount>
HWY_NOINLINE void sort_small_range(const SortRange<EntryPointer>& range) {
  const KeyTag d;
  const auto [input, spare, output, size, min_key, max_key] = range;
  const int shift = std::bit_width((max_key - min_key) / (kMaxNetworkKeySpan + 1));
  const Keys bias = hn::Set(d, kMinWord >> kIndexBits);
  const Keys base_key = hn::Set(d, min_key);
  Row rows[kRowCount];
  HWY_UNROLL(16)
  for (std::size_t row = 0; row < kRowCount; ++row) {
    const std::size_t offset = std::min(row * kLaneCount, size);
    const Keys indexes = hn::Iota(d, row * kLaneCount);
    const Keys distances =
        hn::ShiftRightSame(hn::LoadU(d, input.keys + offset) - base_key, shift) + bias;
    const Keys words = hn::Or(hn::ShiftLeft<kIndexBits>(distances), indexes);
    const auto in_range = hn::Lt(indexes, hn::Set(d, static_cast<std::uint32_t>(size)));
    rows[row] = hn::BitCast(RowTag(), hn::IfThenElse(in_range, words, hn::Set(d, kMaxWord)));
  }
  run_network<kRowCount * kLaneCount>(rows);
  transpose_rows(rows);
  alignas(64) std::array<std::uint64_t, kRowCount * kLaneCount> words;
  HWY_UNROLL(16)
  for (std::size_t row = 0; row < kRowCount; ++row) {
    hn::Store(hn::BitCast(d, rows[row]), d, &words[row * kLaneCount]);
  }
  const auto permute_array = [&](const std::uint64_t* from, std::uint64_t* to) HWY_ATTR {
    for (std::size_t rank = 0; rank < size; rank += kLaneCount) {
      HWY_UNROLL(8)
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        to[rank + lane] = from[words[rank + lane] % kNetworkSize];
      }
    }
  };
  permute_array(input.values, output.values);
  if (shift > 0) {
    permute_array(input.keys, output.keys);
    repair_order(output, size);
    return;
  }
  for (std::size_t rank = 0; rank < size; rank += kLaneCount) {
    const Keys distances = hn::ShiftRight<kIndexBits>(hn::Load(d, &words[rank]));
    hn::StoreU(distances + (base_key - bias), d, output.keys + rank);
  }
}

// Copies the entries with keys <= `pivot` to the start of `output` and the others to its end.
// Returns the number of the former. Both ends receive every entry, and later stores replace the
// surplus copies.
template <typename Pointer>
HWY_INLINE std::size_t partition_entries(Pointer input, Pointer output, std::size_t size,
                                         LinkKey pivot) {
  std::size_t lower_end = 0;
  if (size < 2 * kLaneCount) {
    for (std::size_t i = 0; i < size; ++i) {
      const std::size_t upper_index = lower_end + size - i - 1;
      output.keys[lower_end] = output.keys[upper_index] = input.keys[i];
      if constexpr (Pointer::kHasValues) {
        output.values[lower_end] = output.values[upper_index] = input.values[i];
      }
      lower_end += input.keys[i] <= pivot ? 1 : 0;
    }
    return lower_end;
  }

  const KeyTag d;
  const Keys pivots = hn::Set(d, pivot);
  const auto store_partitioned = [&](Keys keys, Keys values, auto is_upper,
                                     std::size_t offset) HWY_ATTR {
    static_assert(hn::CompressIsPartition<std::uint64_t>::value);
    hn::StoreU(hn::CompressNot(keys, is_upper), d, output.keys + offset);
    if constexpr (Pointer::kHasValues) {
      hn::StoreU(hn::CompressNot(values, is_upper), d, output.values + offset);
    }
  };
  const auto load_values = [&]([[maybe_unused]] std::size_t offset) HWY_ATTR {
    if constexpr (Pointer::kHasValues) {
      return hn::LoadU(d, input.values + offset);
    } else {
      return hn::Zero(d);
    }
  };
  // Taking the partial vector first leaves whole vectors of space between the two ends.
  const std::size_t partial_size = size % kLaneCount;
  {
    const Keys keys = hn::LoadU(d, input.keys);
    const Keys values = load_values(0);
    const auto is_lower = hn::AndNot(hn::Gt(keys, pivots), hn::FirstN(d, partial_size));
    store_partitioned(keys, values, hn::Not(is_lower), 0);
    store_partitioned(keys, values, hn::AndNot(is_lower, hn::FirstN(d, partial_size)),
                      size - kLaneCount);
    lower_end = hn::CountTrue(d, is_lower);
  }
  std::size_t remaining_count = size - partial_size;
  transform_vectors<KeyTag>(
      remaining_count,
      [&](std::size_t i, auto) HWY_ATTR {
        const Keys keys = hn::LoadU(d, input.keys + partial_size + i);
        return EntryLanes{keys, load_values(partial_size + i), hn::Gt(keys, pivots)};
      },
      [&](const EntryLanes& lanes) HWY_ATTR {
        remaining_count -= kLaneCount;
        store_partitioned(lanes.keys, lanes.values, lanes.mask, lower_end);
        store_partitioned(lanes.keys, lanes.values, lanes.mask, lower_end + remaining_count);
        lower_end += kLaneCount - hn::CountTrue(d, lanes.mask);
      });
  return lower_end;
}

// Returns an iterated median of 3^kDepth randomly sampled keys.
template <int kDepth>
HWY_INLINE LinkKey sample_median(std::span<const LinkKey> keys, std::uint32_t& random_state) {
  if constexpr (kDepth == 0) {
    random_state += 0x9E3779B9;
    return keys[random_state * keys.size() >> 32];
  } else {
    const LinkKey first = sample_median<kDepth - 1>(keys, random_state);
    const LinkKey second = sample_median<kDepth - 1>(keys, random_state);
    const LinkKey third = sample_median<kDepth - 1>(keys, random_state);
    return std::max(std::min(first, second), std::min(std::max(first, second), third));
  }
}

// Prefetches the bytes of some chunks in order.
class ChunkPrefetcher {
 public:
  explicit ChunkPrefetcher(std::span<const ByteSpan> chunks) : chunks_(chunks) {}

  HWY_INLINE void prefetch_bytes(std::size_t byte_count) {
    constexpr std::size_t kLineBytes = 64;
    for (std::size_t line_count = byte_count / kLineBytes + 1;
         line_count > 0 && (!unfetched_.empty() || !chunks_.empty()); --line_count) {
      if (unfetched_.empty()) {
        unfetched_ = chunks_.front();
        chunks_ = chunks_.subspan(1);
      }
      prefetch_to_l2(unfetched_.data());
      unfetched_ = unfetched_.subspan(std::min(kLineBytes, unfetched_.size()));
    }
  }

 private:
  std::span<const ByteSpan> chunks_;
  ByteSpan unfetched_;
};

template <typename Pointer>
void sort_range(SortRange<Pointer> range, std::uint32_t random_state, int depth,
                ChunkPrefetcher& prefetcher) {
  constexpr int kMaxSampledDepth = 32;
  for (; range.size > 1 && range.min_key < range.max_key; ++depth) {
    if (range.size <= kNetworkSize) {
      prefetcher.prefetch_bytes(range.size * sizeof(LinkKey) * (Pointer::kHasValues ? 2 : 1));
      return range.size <= kNetworkSize / 2 ? sort_small_range<kMaxRowCount / 2>(range)
                                            : sort_small_range<kMaxRowCount>(range);
    }
    // Both parts get narrower bounds, so equal keys terminate after two more partitions. Halving
    // the bounds limits the recursion depth.
    const LinkKey pivot =
        depth < kMaxSampledDepth
            ? std::min(sample_median<2>({range.current.keys, range.size}, random_state),
                       range.max_key - 1)
            : std::midpoint(range.min_key, range.max_key);
    const std::size_t lower_size = partition_entries(range.current, range.spare, range.size, pivot);
    sort_range<Pointer>(
        {range.spare, range.current, range.output, lower_size, range.min_key, pivot}, random_state,
        depth + 1, prefetcher);
    range = {range.spare + lower_size,
             range.current + lower_size,
             range.output + lower_size,
             range.size - lower_size,
             pivot + 1,
             range.max_key};
  }
  std::copy_n(range.current.keys, range.size, range.output.keys);
  if constexpr (Pointer::kHasValues) {
    std::copy_n(range.current.values, range.size, range.output.values);
  }
}

EntryPointer get_pointer(TableEntries& arrays) {
  return {arrays.keys.get(), arrays.slice_counts.get()};
}

// Returns the number of leading `keys` that are at most `max_key`.
HWY_INLINE std::size_t count_leading_keys(std::span<const LinkKey> keys, LinkKey max_key) {
  const KeyTag d;
  for (std::size_t i = 0; i < keys.size(); i += kLaneCount) {
    if (const auto lane = hn::FindFirstTrue(d, hn::Gt(hn::LoadU(d, &keys[i]), hn::Set(d, max_key)));
        lane >= 0) {
      return std::min(i + lane, keys.size());
    }
  }
  return keys.size();
}

// Each range holds the whole prefixes that fit the network, or a single larger one.
template <typename Pointer>
HWY_INLINE void sort_prefix_runs(Pointer entries, std::size_t entry_count, int prefix_bits,
                                 Pointer scratch, Pointer output,
                                 std::span<const ByteSpan> later_chunks) {
  ChunkPrefetcher prefetcher(later_chunks);
  const LinkKey suffix_mask = UINT64_MAX >> prefix_bits;
  for (std::size_t begin = 0; begin < entry_count;) {
    std::span<const LinkKey> keys(&entries.keys[begin], entry_count - begin);
    const LinkKey min_key = keys.front() & ~suffix_mask;
    if (keys.size() > kNetworkSize) {
      const LinkKey next_key = keys[kNetworkSize] & ~suffix_mask;
      keys = keys.first(count_leading_keys(
          keys, std::max(next_key - (next_key > 0 ? 1 : 0), min_key | suffix_mask)));
    }
    const LinkKey max_key = keys.back() | suffix_mask;
    sort_range<Pointer>({entries + begin, scratch, output + begin, keys.size(), min_key, max_key},
                        0, 0, prefetcher);
    begin += keys.size();
  }
}

void sort_entry_runs(TableEntries& entries, std::size_t entry_count, int prefix_bits,
                     TableEntries& scratch, TableEntries& output,
                     std::span<const ByteSpan> later_chunks) {
  sort_prefix_runs(get_pointer(entries), entry_count, prefix_bits, get_pointer(scratch),
                   get_pointer(output) + output.size, later_chunks);
}

void sort_word_runs(std::span<std::uint64_t> words, int prefix_bits, std::uint64_t* scratch,
                    std::uint64_t* output, std::span<const ByteSpan> later_chunks) {
  sort_prefix_runs(WordPointer{words.data()}, words.size(), prefix_bits, WordPointer{scratch},
                   WordPointer{output}, later_chunks);
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(sort_entry_runs);
HWY_EXPORT(sort_word_runs);

void sort_leading_entries(TableEntries& entries, std::size_t entry_count, int prefix_bits,
                          TableEntries& scratch, TableEntries& output,
                          std::span<const ByteSpan> later_chunks) {
  HWY_DYNAMIC_DISPATCH(sort_entry_runs)(entries, entry_count, prefix_bits, scratch, output,
                                        later_chunks);
  output.size += entry_count;
  entries.size -= entry_count;
  if (entry_count > 0) {
    std::shift_left(entries.keys.get(), &entries.keys[entry_count + entries.size], entry_count);
    std::shift_left(entries.slice_counts.get(), &entries.slice_counts[entry_count + entries.size],
                    entry_count);
  }
}

void sort_words(std::span<std::uint64_t> words, int prefix_bits, std::uint64_t* scratch,
                std::uint64_t* output, std::span<const ByteSpan> later_chunks) {
  HWY_DYNAMIC_DISPATCH(sort_word_runs)(words, prefix_bits, scratch, output, later_chunks);
}

}  // namespace trafmat
#endif

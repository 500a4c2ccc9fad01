// Sorts parallel key and value arrays: large ranges by a radix pass, medium ones by a vectorized
// quicksort, and small ones by a sorting network. Each pass copies its range between the caller's
// arrays and scratch arrays. The keys of a small range share their high bits, which leaves space
// for an index, so the network sorts plain 64-bit words.
#include "block/entry_sort.h"

#include <algorithm>
#include <array>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/entry_sort.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "block/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr std::size_t kLaneCount = hn::MaxLanes(KeyTag());
constexpr std::size_t kRowCount = 16;
constexpr std::size_t kNetworkSize = kRowCount * kLaneCount;
constexpr int kIndexBits = std::countr_zero(kNetworkSize);

struct EntryPointer {
  EntryPointer operator+(std::size_t offset) const { return {keys + offset, values + offset}; }

  LinkKey* keys;
  PackedSliceCounts* values;
};

// The entries at `current` must be sorted into `output`, which equals either `current` or `spare`.
struct SortRange {
  EntryPointer current;
  EntryPointer spare;
  EntryPointer output;
  std::size_t size;
  LinkKey min_key;  // Inclusive bounds.
  LinkKey max_key;
};

// Orders each pair of ranks that differ by XOR with kPartner. Rank r is in row r % kRowCount and
// lane r / kRowCount, so that most stages need no shuffle.
template <std::size_t kPartner>
HWY_INLINE void run_network_stage(Keys (&rows)[kRowCount]) {
  const KeyTag d;
  constexpr std::size_t kRowPartner = kPartner % kRowCount;
  constexpr std::size_t kLanePartner = kPartner / kRowCount;
  const auto partner_lanes =
      hn::IndicesFromVec(d, hn::Xor(hn::Iota(d, 0), hn::Set(d, kLanePartner)));
  const auto is_upper_lane =
      hn::Ne(hn::And(hn::Iota(d, 0), hn::Set(d, std::bit_floor(kLanePartner))), hn::Zero(d));
  HWY_UNROLL(16)
  for (std::size_t row = 0; row < kRowCount; ++row) {
    const std::size_t partner_row = row ^ kRowPartner;
    if (partner_row >= row) {
      const Keys partners = hn::TableLookupLanes(rows[partner_row], partner_lanes);
      const Keys minimums = hn::Min(rows[row], partners);
      const Keys maximums = hn::Max(rows[row], partners);
      rows[partner_row] =
          hn::TableLookupLanes(hn::IfThenElse(is_upper_lane, minimums, maximums), partner_lanes);
      rows[row] = hn::IfThenElse(is_upper_lane, maximums, minimums);
    }
  }
}

template <std::size_t kDistance>
HWY_INLINE void run_merge_stages(Keys (&rows)[kRowCount]) {
  if constexpr (kDistance > 0) {
    run_network_stage<kDistance>(rows);
    run_merge_stages<kDistance / 2>(rows);
  }
}

// A bitonic sort of each run of kRunSize ranks.
template <std::size_t kRunSize>
HWY_INLINE void run_network(Keys (&rows)[kRowCount]) {
  if constexpr (kRunSize > 1) {
    run_network<kRunSize / 2>(rows);
    run_network_stage<kRunSize - 1>(rows);
    run_merge_stages<kRunSize / 4>(rows);
  }
}

// Requires size <= kNetworkSize and max_key - min_key < 2^(64 - kIndexBits).
HWY_NOINLINE void sort_small_range(const SortRange& range) {
  const KeyTag d;
  const auto [input, spare, output, size, min_key, max_key] = range;
  Keys rows[kRowCount];
  alignas(64) std::array<PackedSliceCounts, kNetworkSize> values;
  HWY_UNROLL(16)
  for (std::size_t row = 0; row < kRowCount; ++row) {
    const std::size_t offset = std::min(row * kLaneCount, size);
    const Keys indexes = hn::Iota(d, row * kLaneCount);
    const Keys distances = hn::Sub(hn::LoadU(d, input.keys + offset), hn::Set(d, min_key));
    rows[row] = hn::IfThenElse(hn::Lt(indexes, hn::Set(d, size)),
                               hn::Or(hn::ShiftLeft<kIndexBits>(distances), indexes),
                               hn::Set(d, UINT64_MAX));
    for (const std::uint64_t* array : {input.keys, input.values, spare.keys, spare.values}) {
      prefetch_ahead(array + row * kLaneCount);
    }
    hn::Store(hn::LoadU(d, input.values + offset), d, &values[row * kLaneCount]);
  }
  run_network<kNetworkSize>(rows);
  alignas(64) std::array<std::uint64_t, kNetworkSize> words;
  HWY_UNROLL(16)
  for (std::size_t row = 0; row < kRowCount; ++row) {
    hn::Store(rows[row], d, &words[row * kLaneCount]);
  }
#pragma clang loop vectorize(disable)
  for (std::size_t rank = 0; rank < size; ++rank) {
    const std::uint64_t word = words[rank % kRowCount * kLaneCount + rank / kRowCount];
    output.keys[rank] = min_key + (word >> kIndexBits);
    output.values[rank] = values[word % kNetworkSize];
  }
}

// Copies the entries with keys <= `pivot` to the start of `output` and the others to its end.
// Returns the number of the former. Both ends receive every entry, and later stores replace the
// surplus copies.
HWY_INLINE std::size_t partition_entries(EntryPointer input, EntryPointer output, std::size_t size,
                                         LinkKey pivot) {
  std::size_t lower_end = 0;
  if (size < 2 * kLaneCount) {
    for (std::size_t i = 0; i < size; ++i) {
      const std::size_t upper_index = lower_end + size - i - 1;
      output.keys[lower_end] = output.keys[upper_index] = input.keys[i];
      output.values[lower_end] = output.values[upper_index] = input.values[i];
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
    hn::StoreU(hn::CompressNot(values, is_upper), d, output.values + offset);
  };
  // Taking the partial vector first leaves whole vectors of space between the two ends.
  const std::size_t partial_size = size % kLaneCount;
  {
    const Keys keys = hn::LoadU(d, input.keys);
    const Keys values = hn::LoadU(d, input.values);
    const auto is_lower = hn::AndNot(hn::Gt(keys, pivots), hn::FirstN(d, partial_size));
    store_partitioned(keys, values, hn::Not(is_lower), 0);
    store_partitioned(keys, values, hn::AndNot(is_lower, hn::FirstN(d, partial_size)),
                      size - kLaneCount);
    lower_end = hn::CountTrue(d, is_lower);
  }
  for (std::size_t i = partial_size; i < size; i += kLaneCount) {
    const Keys keys = hn::LoadU(d, input.keys + i);
    const Keys values = hn::LoadU(d, input.values + i);
    const auto is_upper = hn::Gt(keys, pivots);
    store_partitioned(keys, values, is_upper, lower_end);
    store_partitioned(keys, values, is_upper, lower_end + size - i - kLaneCount);
    lower_end += kLaneCount - hn::CountTrue(d, is_upper);
  }
  return lower_end;
}

// Returns an iterated median of 3^kDepth randomly sampled keys.
template <int kDepth>
HWY_INLINE LinkKey sample_median(const SortRange& range, std::uint32_t& random_state) {
  if constexpr (kDepth == 0) {
    random_state += 0x9E3779B9;
    return range.current.keys[random_state * range.size >> 32];
  } else {
    const LinkKey first = sample_median<kDepth - 1>(range, random_state);
    const LinkKey second = sample_median<kDepth - 1>(range, random_state);
    const LinkKey third = sample_median<kDepth - 1>(range, random_state);
    return std::max(std::min(first, second), std::min(std::max(first, second), third));
  }
}

void sort_range(SortRange range, std::uint32_t random_state);

constexpr std::size_t kMinRadixSize = 4096;
constexpr std::size_t kTargetBucketCount = 2048;
constexpr int kMaxCellBits = 14;

// Divides [low_key, high_key] into cells of equal width. Other keys belong to the nearest cell.
struct CellGrid {
  [[nodiscard]] HWY_INLINE std::size_t find_cell(LinkKey key) const {
    return (std::min(std::max(key, low_key), high_key) - low_key) >> shift;
  }

  LinkKey low_key;
  LinkKey high_key;
  int shift;
};

// Spans a sample rather than the range, so that a few distant keys do not compress a long row into
// one cell.
CellGrid choose_grid(const SortRange& range, std::uint32_t& random_state) {
  std::array<LinkKey, 64> sample;
  for (LinkKey& key : sample) {
    key = sample_median<0>(range, random_state);
  }
  const auto [low_key, high_key] = std::ranges::minmax(sample);
  const int cell_bits = std::min<int>(kMaxCellBits, std::bit_width(range.size) - 4);
  const int key_bits = std::bit_width(high_key - low_key);
  return {low_key, high_key, std::max(key_bits - cell_bits, 0)};
}

// A bucket is one cell, or a run of cells of bounded total size.
struct Buckets {
  std::vector<std::uint16_t> cell_buckets;  // The bucket index of each cell.
  std::vector<std::uint32_t> offsets;
  std::vector<LinkKey> min_keys;  // Followed by the range's max_key + 1.
};

Buckets assign_buckets(const SortRange& range, CellGrid grid, const std::uint16_t* cells) {
  std::vector<std::uint32_t> cell_sizes(grid.find_cell(range.max_key) + 1);
  HWY_UNROLL(4)
  for (std::size_t i = 0; i < range.size; ++i) {
    ++cell_sizes[cells[i]];
  }

  const std::size_t capacity = std::max(kNetworkSize, range.size / kTargetBucketCount);
  Buckets buckets{std::vector<std::uint16_t>(cell_sizes.size()), {0}, {range.min_key}};
  std::uint32_t offset = cell_sizes[0];
  for (std::size_t cell = 1; cell < cell_sizes.size(); offset += cell_sizes[cell++]) {
    if (offset + cell_sizes[cell] - buckets.offsets.back() > capacity) {
      buckets.offsets.push_back(offset);
      buckets.min_keys.push_back(grid.low_key + (cell << grid.shift));
    }
    buckets.cell_buckets[cell] = buckets.offsets.size() - 1;
  }
  buckets.min_keys.push_back(range.max_key + 1);
  return buckets;
}

HWY_NOINLINE void sort_by_buckets(const SortRange& range, CellGrid grid,
                                  std::uint32_t random_state) {
  const auto [input, spare, output, size, min_key, max_key] = range;
  const auto cells = std::make_unique_for_overwrite<std::uint16_t[]>(size);
  for (std::size_t i = 0; i < size; ++i) {
    cells[i] = grid.find_cell(input.keys[i]);
  }
  auto [cell_buckets, offsets, min_keys] = assign_buckets(range, grid, cells.get());

  HWY_UNROLL(4)
  for (std::size_t i = 0; i < size; ++i) {
    const EntryPointer target = spare + offsets[cell_buckets[cells[i]]]++;
    prefetch_to_l2(target.keys + 8);  // The bucket's next cache line.
    prefetch_to_l2(target.values + 8);
    *target.keys = input.keys[i];
    *target.values = input.values[i];
  }

  for (std::size_t bucket = 0, begin = 0; bucket < offsets.size(); begin = offsets[bucket++]) {
    sort_range({spare + begin, input + begin, output + begin, offsets[bucket] - begin,
                min_keys[bucket], min_keys[bucket + 1] - 1},
               random_state);
  }
}

void sort_range(SortRange range, std::uint32_t random_state) {
  while (range.size > 1 && range.min_key < range.max_key) {
    if (range.size <= kNetworkSize && range.max_key - range.min_key <= UINT64_MAX >> kIndexBits) {
      sort_small_range(range);
      return;
    }
    if (range.size >= kMinRadixSize) {
      const CellGrid grid = choose_grid(range, random_state);
      if (grid.low_key < grid.high_key) {
        sort_by_buckets(range, grid, random_state);
        return;
      }
    }
    // Both parts get narrower bounds, so equal keys terminate after two more partitions.
    const LinkKey pivot = std::min(sample_median<2>(range, random_state), range.max_key - 1);
    const std::size_t lower_size = partition_entries(range.current, range.spare, range.size, pivot);
    const SortRange lower{range.spare, range.current, range.output,
                          lower_size,  range.min_key, pivot};
    const SortRange upper{range.spare + lower_size,
                          range.current + lower_size,
                          range.output + lower_size,
                          range.size - lower_size,
                          pivot + 1,
                          range.max_key};
    // Recursing into the smaller part bounds the stack depth.
    sort_range(lower.size < upper.size ? lower : upper, random_state);
    range = lower.size < upper.size ? upper : lower;
  }
  if (range.current.keys != range.output.keys) {
    std::copy_n(range.current.keys, range.size, range.output.keys);
    std::copy_n(range.current.values, range.size, range.output.values);
  }
}

void sort_arrays(TableEntries& entries) {
  const TableEntries scratch(entries.size);
  const EntryPointer arrays{entries.keys.get(), entries.slice_counts.get()};
  sort_range({arrays,
              {scratch.keys.get(), scratch.slice_counts.get()},
              arrays,
              entries.size,
              0,
              UINT64_MAX},
             0);
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(sort_arrays);

void sort_entries(TableEntries& entries) { HWY_DYNAMIC_DISPATCH(sort_arrays)(entries); }

}  // namespace trafmat
#endif

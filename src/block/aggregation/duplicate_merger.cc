// Each step is a loop of its own, so that no store address depends on a key comparison.
#include "block/aggregation/duplicate_merger.h"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "block/codec/scalar_loop.h"
#include "common/bytes.h"
#include "common/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/aggregation/duplicate_merger.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using Slot = std::uint16_t;  // An entry's index.
constexpr Slot kEmptySlot = DuplicateMerger::kMaxEntryCount;

// Sets predecessors[i] to the index of the previous key with the hash of keys[i], or kEmptySlot.
HWY_NOINLINE void find_predecessors(std::span<const LinkKey> keys, std::span<Slot> slots,
                                    std::uint32_t* predecessors) {
  std::ranges::fill(slots, kEmptySlot);
  hash_keys<Slot>(keys, slots.size(), predecessors);
  auto* const base = reinterpret_cast<std::byte*>(slots.data());
  visit_indexes(keys.size(), [&](std::size_t i) {
    std::byte* const slot = base + predecessors[i];
    predecessors[i] = load_unaligned<Slot>(slot);
    store_unaligned<Slot>(slot, i);
  });
}

// Replaces `predecessors` with one word per entry that has one: the entry's index in the high half,
// and that of its predecessor in the low half.
HWY_NOINLINE std::span<const std::uint32_t> select_pairs(std::span<std::uint32_t> predecessors) {
  const WordTag d;
  return select_words(
      predecessors.size(), predecessors.data(), [=](std::size_t i, WordMask in_range) HWY_ATTR {
        const Words predecessor = hn::LoadU(d, &predecessors[i]);
        return MaskedWords{hn::ShiftLeft<16>(hn::Iota(d, 0) + hn::Set(d, i)) | predecessor,
                           hn::And(in_range, hn::Ne(predecessor, hn::Set(d, kEmptySlot)))};
      });
}

// A sum that would need new wide counts stays two entries, or else every further packet of its link
// would come here.
[[clang::preserve_most]] HWY_NOINLINE void move_wide_counts(BlockCounts& from, BlockCounts& to,
                                                            WideCountTable& wide_counts) {
  if (has_wide_counts(from | to)) {
    to = wide_counts.add_counts(std::exchange(from, 0), to);
  }
}

// Moves the counts of each predecessor to its successor, if their keys match.
HWY_NOINLINE void move_counts(std::span<const std::uint32_t> pairs, const LinkKey* keys,
                              BlockCounts* counts, WideCountTable& wide_counts) {
  const auto* const halves = reinterpret_cast<const std::byte*>(pairs.data());
  visit_indexes(pairs.size(), [&](std::size_t i) {
    const std::size_t predecessor = load_unaligned<Slot>(halves + 4 * i);
    const std::size_t index = load_unaligned<Slot>(halves + 4 * i + 2);
    if (keys[index] != keys[predecessor]) [[unlikely]] {
      return;
    }
    if (is_sum_narrow(counts[index], counts[predecessor])) [[likely]] {
      counts[index] += counts[predecessor];
      counts[predecessor] = 0;
    } else {
      move_wide_counts(counts[predecessor], counts[index], wide_counts);
    }
  });
}

HWY_NOINLINE void remove_empty_entries(TableEntries& entries) {
  const KeyTag d;
  LinkKey* const keys = entries.keys.get();
  BlockCounts* const slice_counts = entries.slice_counts.get();
  entries.size =
      select_entries(entries.size, keys, slice_counts, [=](std::size_t i, auto in_range) HWY_ATTR {
        const Keys counts = hn::LoadU(d, slice_counts + i);
        return EntryLanes{hn::LoadU(d, keys + i), counts,
                          hn::AndNot(hn::Eq(counts, hn::Zero(d)), in_range)};
      });
}

void merge_entries(TableEntries& entries, std::span<Slot> slots, std::uint32_t* scratch,
                   WideCountTable& wide_counts) {
  find_predecessors({entries.keys.get(), entries.size}, slots, scratch);
  move_counts(select_pairs({scratch, entries.size}), entries.keys.get(), entries.slice_counts.get(),
              wide_counts);
  remove_empty_entries(entries);
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(merge_entries);

constexpr std::size_t count_slots(std::size_t entry_count) {
  constexpr std::size_t kMinSlotsPerEntry = 4;
  return std::bit_ceil(entry_count) * kMinSlotsPerEntry;
}

// Merging continues after this many entries only if it removes one in kMaxEntriesPerDuplicate.
constexpr std::size_t kSampleSize = 32768;
constexpr std::size_t kMaxEntriesPerDuplicate = 12;

}  // namespace

DuplicateMerger::DuplicateMerger(std::size_t max_entry_count)
    : max_entry_count_(max_entry_count),
      slots_(std::make_unique_for_overwrite<std::uint16_t[]>(count_slots(max_entry_count))),
      scratch_(std::make_unique_for_overwrite<std::uint32_t[]>(max_entry_count + kLinkPadding)) {
  TRAFMAT_CHECK(max_entry_count <= kMaxEntryCount, "max_entry_count={}", max_entry_count);
}

void DuplicateMerger::merge_duplicates(TableEntries& entries, WideCountTable& wide_counts) {
  const std::size_t entry_count = entries.size;
  TRAFMAT_CHECK(entry_count <= max_entry_count_, "entry_count={}", entry_count);
  if (examined_count_ > kSampleSize + removed_count_ * kMaxEntriesPerDuplicate) {
    return;
  }
  HWY_DYNAMIC_DISPATCH(merge_entries)(entries, {slots_.get(), count_slots(entry_count)},
                                      scratch_.get(), wide_counts);
  examined_count_ += entry_count;
  removed_count_ += entry_count - entries.size;
}

}  // namespace trafmat
#endif

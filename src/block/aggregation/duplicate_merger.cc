// Each step is a loop of its own, so that no store address depends on a key comparison.
#include "block/aggregation/duplicate_merger.h"

#include <bit>
#include <span>

#include "common/bytes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/aggregation/duplicate_merger.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// An entry's index, modulo 2^16. A wrong target only leaves a duplicate unmerged.
using Slot = std::uint16_t;

// Sets targets[i] to the slot of the last key with the hash of keys[i].
HWY_NOINLINE void find_targets(std::span<const LinkKey> keys, std::span<std::uint32_t> scratch,
                               std::uint32_t* targets) {
  hash_keys<Slot>(keys, scratch.size_bytes() / sizeof(Slot), targets);
  auto* const base = reinterpret_cast<std::byte*>(scratch.data());
#pragma clang loop vectorize(disable) unroll_count(8)  // Scatter instructions are slower.
  for (std::size_t i = 0; i < keys.size(); ++i) {
    store_unaligned<Slot>(base + targets[i], i);
  }
#pragma clang loop vectorize(disable) unroll_count(8)
  for (std::size_t i = 0; i < keys.size(); ++i) {
    targets[i] = load_unaligned<Slot>(base + targets[i]);
  }
}

// Removes the targets that equal their own index, and lists the indexes of the others.
HWY_NOINLINE std::span<const std::uint32_t> select_candidates(std::span<std::uint32_t> targets,
                                                              std::uint32_t* indexes) {
  const WordTag d;
  std::uint32_t* targets_end = targets.data();
  std::uint32_t* indexes_end = indexes;
  visit_vectors(targets.size(), [&](std::size_t i, WordMask in_range) HWY_ATTR {
    const Words target = hn::LoadU(d, &targets[i]);
    const Words index = hn::Add(hn::Iota(d, 0), hn::Set(d, i));
    const WordMask is_candidate = hn::And(in_range, hn::Ne(target, index));
    append_selected(target, is_candidate, targets_end);
    append_selected(index, is_candidate, indexes_end);
  });
  return {indexes, indexes_end};
}

// Moves the counts of each candidate to its target, if their keys match and no byte can overflow.
HWY_NOINLINE void move_counts(std::span<const std::uint32_t> indexes, const std::uint32_t* targets,
                              const LinkKey* keys, PackedSliceCounts* counts) {
  constexpr PackedSliceCounts kTopBits = 0x8080808080808080;
  for (std::size_t i = 0; i < indexes.size(); ++i) {
    const std::size_t index = indexes[i];
    const std::size_t target = targets[i];
    const PackedSliceCounts count = counts[index];
    const PackedSliceCounts target_count = counts[target];
    const std::uint64_t conflicts =
        (keys[index] ^ keys[target]) | ((count | target_count) & kTopBits);
    const PackedSliceCounts moved = __builtin_unpredictable(conflicts == 0) ? count : 0;
    counts[index] = count - moved;
    counts[target] = target_count + moved;
  }
}

HWY_NOINLINE void remove_empty_entries(TableEntries& entries) {
  const KeyTag d;
  LinkKey* const keys = entries.keys.get();
  PackedSliceCounts* const slice_counts = entries.slice_counts.get();
  entries.size =
      select_entries(entries.size, keys, slice_counts, [=](std::size_t i, auto in_range) HWY_ATTR {
        const Keys counts = hn::LoadU(d, slice_counts + i);
        return EntryLanes{hn::LoadU(d, keys + i), counts,
                          hn::AndNot(hn::Eq(counts, hn::Zero(d)), in_range)};
      });
}

void merge_entries(TableEntries& entries, std::span<std::uint32_t> scratch,
                   std::uint32_t* targets) {
  find_targets({entries.keys.get(), entries.size}, scratch, targets);
  move_counts(select_candidates({targets, entries.size}, scratch.data()), targets,
              entries.keys.get(), entries.slice_counts.get());
  remove_empty_entries(entries);
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(merge_entries);

// Merging continues after this many entries only if it removes one in kMaxEntriesPerDuplicate.
constexpr std::size_t kSampleSize = 32768;
constexpr std::size_t kMaxEntriesPerDuplicate = 12;

}  // namespace

void DuplicateMerger::merge_duplicates(TableEntries& entries) {
  if (examined_count_ > kSampleSize + removed_count_ * kMaxEntriesPerDuplicate) {
    return;
  }
  const std::size_t entry_count = entries.size;
  const std::size_t table_size = std::bit_ceil(entry_count + kLinkPadding);
  scratch_.resize(std::max(scratch_.size(), table_size + entry_count + kLinkPadding));
  HWY_DYNAMIC_DISPATCH(merge_entries)(entries, {scratch_.data(), table_size},
                                      &scratch_[table_size]);
  examined_count_ += entry_count;
  removed_count_ += entry_count - entries.size;
}

}  // namespace trafmat
#endif

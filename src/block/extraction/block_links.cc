#include "block/extraction/block_links.h"

#include <algorithm>
#include <array>
#include <span>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/extraction/block_links.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr std::size_t kStepSize = 1024;

// Stores the index of each of `keys` that equals its successor. Returns their number.
HWY_INLINE std::size_t find_repeated_keys(std::span<const LinkKey> keys, std::uint64_t* indexes) {
  const KeyTag d;
  std::size_t count = 0;
  transform_vectors<KeyTag>(
      keys.size(),
      [d, keys = keys.data()](std::size_t i, auto in_range) HWY_ATTR {
        const Keys index = hn::Iota(d, 0) + hn::Set(d, i);
        const auto is_repeated = hn::Eq(hn::LoadU(d, keys + i), hn::LoadU(d, keys + i + 1));
        return EntryLanes{index, index, hn::And(in_range, is_repeated)};
      },
      [&](const EntryLanes& lanes) HWY_ATTR {
        hn::StoreU(compress_lanes(lanes.keys, lanes.mask), d, indexes + count);
        count += hn::CountTrue(d, lanes.mask);
      });
  return count;
}

// Each entry passes its counts to a successor with the same key, and is then removed.
void combine_sorted_entries(TableEntries& entries, std::size_t begin, WideCountTable& wide_counts) {
  const KeyTag d;
  LinkKey* const keys = entries.keys.get();
  BlockCounts* const counts = entries.slice_counts.get();
  if (begin == entries.size) {
    return;
  }
  keys[entries.size] = ~keys[entries.size - 1];  // Ends the last link.
  std::size_t link_count = begin;
  for (; begin < entries.size; begin += kStepSize) {
    const std::size_t size = std::min(kStepSize, entries.size - begin);
    std::array<std::uint64_t, kStepSize + kLinkPadding> indexes;
    const std::size_t repeat_count = find_repeated_keys({keys + begin, size}, indexes.data());
    if (repeat_count == 0 && link_count == begin) {
      link_count += size;
      continue;
    }
    for (const std::size_t index : std::span(indexes).first(repeat_count)) {
      BlockCounts* const pair = counts + begin + index;
      pair[1] = wide_counts.add_counts(pair[0], pair[1]);
    }
    link_count += select_entries(
        size, keys + link_count, counts + link_count, [=](std::size_t i, auto in_range) HWY_ATTR {
          const Keys vector = hn::LoadU(d, keys + begin + i);
          const auto is_last = hn::Ne(vector, hn::LoadU(d, keys + begin + i + 1));
          return EntryLanes{vector, hn::LoadU(d, counts + begin + i), hn::And(in_range, is_last)};
        });
  }
  entries.size = link_count;
}

void select_fragment_entries(const TableEntries& entries, std::size_t fragment_index,
                             TableEntries& output) {
  const KeyTag d;
  const int shift = static_cast<int>(kFragmentCountsBits * fragment_index);
  output.size =
      select_entries(entries.size, output.keys.get(), output.slice_counts.get(),
                     [=, keys = entries.keys.get(), counts = entries.slice_counts.get()](
                         std::size_t i, auto in_range) HWY_ATTR {
                       const Keys halves = hn::ShiftRightSame(hn::LoadU(d, counts + i), shift) &
                                           hn::Set(d, UINT32_MAX);
                       return EntryLanes{hn::LoadU(d, keys + i), halves,
                                         hn::AndNot(hn::Eq(halves, hn::Zero(d)), in_range)};
                     });
}

std::size_t count_common_entries(const TableEntries& entries) {
  const WordTag d;
  std::size_t common_count = 0;
  visit_vectors(entries.size, [&](std::size_t i, WordMask in_range) HWY_ATTR {
    Words first;
    Words second;
    load_halves(&entries.slice_counts[i], first, second);
    common_count +=
        hn::CountTrue(d, hn::AndNot(hn::Eq(hn::Min(first, second), hn::Zero(d)), in_range));
  });
  return common_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(combine_sorted_entries);
HWY_EXPORT(select_fragment_entries);
HWY_EXPORT(count_common_entries);

void combine_entries(TableEntries& entries, std::size_t begin, WideCountTable& wide_counts) {
  HWY_DYNAMIC_DISPATCH(combine_sorted_entries)(entries, begin, wide_counts);
}

BlockLinks select_fragment_links(const BlockLinks& links, std::size_t fragment_index) {
  BlockLinks selected{TableEntries(links.entries.size), links.wide_counts};
  HWY_DYNAMIC_DISPATCH(select_fragment_entries)(links.entries, fragment_index, selected.entries);
  return selected;
}

std::size_t count_common_links(const BlockLinks& links) {
  return HWY_DYNAMIC_DISPATCH(count_common_entries)(links.entries);
}

}  // namespace trafmat
#endif

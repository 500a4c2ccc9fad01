#include "block/block_links.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/block_links.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

HWY_INLINE std::uint32_t sum_slice_counts(PackedSliceCounts packed) {
  constexpr std::uint64_t kEvenBytes = 0x00FF00FF00FF00FF;
  return ((packed & kEvenBytes) + (packed >> 8 & kEvenBytes)) * 0x0001000100010001 >> 48;
}

HWY_INLINE void add_slice_counts(PackedSliceCounts packed, SliceCounts& sums) {
  for (std::size_t slice = 0; slice < kMaxSliceCount; ++slice) {
    sums[slice] += packed >> 8 * slice & 0xFF;
  }
}

void combine_in_place(BlockLinks& links) {
  LinkKey* HWY_RESTRICT const keys = links.entries.keys.get();
  PackedSliceCounts* HWY_RESTRICT const slice_counts = links.entries.slice_counts.get();
  std::uint32_t* HWY_RESTRICT const counts = links.counts.get();
  const std::size_t entry_count = links.entries.size;
  for (std::size_t i = 0; i < entry_count; ++i) {
    counts[i] = sum_slice_counts(slice_counts[i]);
  }

  std::size_t link_count = 0;
  LinkKey key = entry_count == 0 ? 0 : ~keys[0];
  PackedSliceCounts packed = 0;
  std::uint32_t count = 0;
  for (std::size_t i = 0; i < entry_count; ++i) {
    const std::uint64_t is_new = keys[i] != key ? 1 : 0;
    const PackedSliceCounts previous_packed = packed & (is_new - 1);
    const std::uint32_t previous_count = count & (is_new - 1);
    key = keys[i];
    packed = previous_packed + slice_counts[i];
    count = previous_count + counts[i];
    if (count > kMaxPackedCount) [[unlikely]] {
      if (previous_count <= kMaxPackedCount) {
        add_slice_counts(previous_packed, links.wide_slice_counts.emplace_back());
      }
      add_slice_counts(slice_counts[i], links.wide_slice_counts.back());
    }
    link_count += is_new;
    keys[link_count - 1] = key;
    slice_counts[link_count - 1] = packed;
    counts[link_count - 1] = count;
  }
  links.entries.size = link_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(combine_in_place);

BlockLinks combine_entries(TableEntries entries) {
  auto counts = std::make_unique_for_overwrite<std::uint32_t[]>(entries.size + kLinkPadding);
  BlockLinks links{.entries = std::move(entries), .counts = std::move(counts)};
  HWY_DYNAMIC_DISPATCH(combine_in_place)(links);
  return links;
}

}  // namespace trafmat
#endif

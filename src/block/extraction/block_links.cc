#include "block/extraction/block_links.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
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

// Prefix sums over the entries, sampled at the last entry of each link. Element 0 precedes the
// links.
struct LinkEnds {
  std::array<PackedSliceCounts, 1 + kStepSize + kLinkPadding> slice_counts;  // Modulo 2^64.
  std::array<std::uint64_t, 1 + kStepSize + kLinkPadding> totals;  // Entries << 32 | packets.
};

HWY_INLINE Keys sum_lane_bytes(Keys packed) {
#if HWY_TARGET == HWY_SCALAR
  const auto bytes = std::bit_cast<std::array<std::uint8_t, 8>>(hn::GetLane(packed));
  return hn::Set(KeyTag(), std::accumulate(bytes.begin(), bytes.end(), 0));
#else
  return hn::SumsOf8(hn::BitCast(hn::Repartition<std::uint8_t, KeyTag>(), packed));
#endif
}

// Processes up to kStepSize entries from `begin`. Returns the number of links that end there.
HWY_INLINE std::size_t find_link_ends(const TableEntries& entries, std::size_t begin,
                                      Keys& slice_count_sum, Keys& total_sum, LinkKey* output_keys,
                                      LinkEnds& ends) {
  const KeyTag d;
  const LinkKey* const input_keys = &entries.keys[begin];
  const PackedSliceCounts* const input_counts = &entries.slice_counts[begin];
  const std::size_t size = std::min(kStepSize, entries.size - begin);
  std::size_t link_count = 0;
  visit_vectors<KeyTag>(size, [&](std::size_t i, auto in_range) HWY_ATTR {
    const Keys keys = hn::LoadU(d, input_keys + i);
    const Keys packed = hn::LoadU(d, input_counts + i);
    prefetch_ahead(output_keys + i);
    const Keys totals = sum_lane_bytes(packed) | hn::Set(d, std::uint64_t{1} << 32);
    const auto is_last = hn::And(in_range, hn::Ne(keys, hn::LoadU(d, input_keys + i + 1)));
    hn::StoreU(compress_lanes(keys, is_last), d, output_keys + link_count);
    hn::StoreU(compress_lanes(continue_prefix_sums(packed, slice_count_sum), is_last), d,
               &ends.slice_counts[1 + link_count]);
    hn::StoreU(compress_lanes(continue_prefix_sums(totals, total_sum), is_last), d,
               &ends.totals[1 + link_count]);
    link_count += hn::CountTrue(d, is_last);
  });
  return link_count;
}

// `totals` is a range of LinkEnds::totals.
HWY_NOINLINE void append_wide_counts(const TableEntries& entries,
                                     std::span<const std::uint64_t> totals,
                                     std::vector<SliceCounts>& wide_slice_counts) {
  for (std::size_t i = 1; i < totals.size(); ++i) {
    if (static_cast<std::uint32_t>(totals[i] - totals[i - 1]) <= kMaxPackedCount) {
      continue;
    }
    SliceCounts sums{};
    for (std::size_t entry = totals[i - 1] >> 32; entry < totals[i] >> 32; ++entry) {
      const auto bytes =
          std::bit_cast<std::array<std::uint8_t, kMaxSliceCount>>(entries.slice_counts[entry]);
      std::ranges::transform(sums, bytes, sums.begin(), std::plus());
    }
    wide_slice_counts.push_back(sums);
  }
}

void combine_sorted_entries(TableEntries& entries, BlockLinks& links) {
  LinkKey* const keys = links.entries.keys.get();
  std::uint32_t* const counts = links.counts.get();
  PackedSliceCounts* const slice_counts = links.entries.slice_counts.get();
  if (entries.size > 0) {
    entries.keys[entries.size] = ~entries.keys[entries.size - 1];  // Ends the last link.
  }

  LinkEnds ends;
  ends.slice_counts[0] = ends.totals[0] = 0;
  Keys slice_count_sum = hn::Zero(KeyTag());
  Keys total_sum = hn::Zero(KeyTag());
  std::size_t link_count = links.entries.size;
  for (std::size_t begin = 0; begin < entries.size; begin += kStepSize) {
    const std::size_t size =
        find_link_ends(entries, begin, slice_count_sum, total_sum, &keys[link_count], ends);
    for (std::size_t i = 0; i < size; i += hn::Lanes(KeyTag())) {
      const KeyTag d;
      const hn::Rebind<std::uint32_t, KeyTag> count_tag;
      const Keys totals = hn::LoadU(d, &ends.totals[i + 1]) - hn::LoadU(d, &ends.totals[i]);
      hn::StoreU(hn::TruncateTo(count_tag, totals), count_tag, &counts[link_count + i]);
      hn::StoreU(hn::LoadU(d, &ends.slice_counts[i + 1]) - hn::LoadU(d, &ends.slice_counts[i]), d,
                 &slice_counts[link_count + i]);
      prefetch_ahead(&counts[link_count + i]);
      prefetch_ahead(&slice_counts[link_count + i]);
      const auto is_wide = hn::Ne(totals & hn::Set(d, ~kMaxPackedCount), hn::Zero(d));
      if (!hn::AllFalse(d, is_wide)) [[unlikely]] {
        append_wide_counts(entries, {&ends.totals[i], std::min(size - i, hn::Lanes(d)) + 1},
                           links.wide_slice_counts);
      }
    }
    ends.slice_counts[0] = ends.slice_counts[size];
    ends.totals[0] = ends.totals[size];
    link_count += size;
  }
  links.entries.size = link_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(combine_sorted_entries);

void combine_entries(TableEntries& entries, BlockLinks& links) {
  HWY_DYNAMIC_DISPATCH(combine_sorted_entries)(entries, links);
}

}  // namespace trafmat
#endif

#include "matrix/merge_links.h"

#include <array>
#include <cstring>
#include <limits>
#include <utility>

#include "common/check.h"
#include "matrix/compress_links.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/merge_links.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// Each step loads two vectors from each input and reverses those of the right one. Their lane-wise
// minimum holds the smallest half of the links as a bitonic sequence, which a merge network sorts.
// Only the two input positions carry over between steps, so consecutive steps overlap in the
// pipeline. Separate passes over each small batch then add and remove the adjacent equal keys.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using KeyTag = hn::CappedTag<LinkKey, kLinkPadding / 2>;
using KeyVector = hn::Vec<KeyTag>;
using LaneIndices = decltype(hn::IndicesFromVec(KeyTag(), KeyVector()));

constexpr KeyTag kKeyTag;
constexpr hn::Rebind<std::uint32_t, KeyTag> kCountTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kKeyTag);
constexpr std::size_t kStepSize = 2 * kLaneCount;

// Fills the lanes past the end of an input. A link with this key is removed before the merge.
constexpr LinkKey kSentinelKey = std::numeric_limits<LinkKey>::max();

// Counts are widened so that one mask or permutation applies to both members.
struct LinkVector {
  KeyVector keys;
  KeyVector counts;
};

template <bool kMayBePartial>
HWY_INLINE LinkVector load_links(LinkSpan links, std::size_t index) {
  KeyVector keys = hn::LoadU(kKeyTag, links.keys + index);
  if constexpr (kMayBePartial) {
    const auto is_valid = hn::Lt(hn::Iota(kKeyTag, index), hn::Set(kKeyTag, links.size));
    keys = hn::IfThenElse(is_valid, keys, hn::Set(kKeyTag, kSentinelKey));
  }
  return {keys, hn::PromoteTo(kKeyTag, hn::LoadU(kCountTag, links.counts + index))};
}

HWY_INLINE LinkVector permute_links(LinkVector links, KeyVector source_lanes) {
  const LaneIndices indices = hn::IndicesFromVec(kKeyTag, source_lanes);
  return {hn::TableLookupLanes(links.keys, indices), hn::TableLookupLanes(links.counts, indices)};
}

// Exchanges each lane with the one whose index differs in the bits of `lane_mask`.
HWY_INLINE LinkVector exchange_lanes(LinkVector links, std::size_t lane_mask) {
  return permute_links(links, hn::Xor(hn::Iota(kKeyTag, 0), hn::Set(kKeyTag, lane_mask)));
}

HWY_INLINE LinkVector select_links(hn::Mask<KeyTag> mask, LinkVector if_set, LinkVector if_clear) {
  return {hn::IfThenElse(mask, if_set.keys, if_clear.keys),
          hn::IfThenElse(mask, if_set.counts, if_clear.counts)};
}

template <std::size_t kDistance = kLaneCount / 2>
HWY_INLINE LinkVector sort_bitonic_links(LinkVector links) {
  if constexpr (kDistance == 0) {
    return links;
  } else {
    const LinkVector other = exchange_lanes(links, kDistance);
    const auto is_upper = hn::TestBit(hn::Iota(kKeyTag, 0), hn::Set(kKeyTag, kDistance));
    const KeyVector keys =
        hn::IfThenElse(is_upper, hn::Max(links.keys, other.keys), hn::Min(links.keys, other.keys));
    return sort_bitonic_links<kDistance / 2>(
        {keys, hn::IfThenElse(hn::Eq(keys, links.keys), links.counts, other.counts)});
  }
}

HWY_INLINE void store_links(LinkVector links, MutableLinkSpan output) {
  hn::StoreU(links.keys, kKeyTag, output.keys);
  hn::StoreU(hn::TruncateTo(kCountTag, links.counts), kCountTag, output.counts);
}

// The inputs advance at data-dependent rates, and a sum has too many for the hardware prefetcher.
HWY_INLINE void prefetch_links(LinkSpan links) {
  constexpr std::size_t kDistance = 192;
  __builtin_prefetch(links.keys + kDistance);
  __builtin_prefetch(links.keys + kDistance + kLaneCount);
  __builtin_prefetch(links.counts + kDistance);
}

// Moves the kStepSize smallest links of `left` and `right`, sentinels included, to `output`.
template <bool kMayBePartial>
HWY_INLINE void merge_step(LinkSpan& left, LinkSpan& right, MutableLinkSpan output) {
  prefetch_links(left);
  prefetch_links(right);
  const LinkVector left_low = load_links<kMayBePartial>(left, 0);
  const LinkVector left_high = load_links<kMayBePartial>(left, kLaneCount);
  const LinkVector right_low = exchange_lanes(load_links<kMayBePartial>(right, 0), kLaneCount - 1);
  const LinkVector right_high =
      exchange_lanes(load_links<kMayBePartial>(right, kLaneCount), kLaneCount - 1);
  const auto takes_right_high = hn::Lt(right_high.keys, left_low.keys);
  const auto takes_right_low = hn::Lt(right_low.keys, left_high.keys);

  // Ties take the left link, so only `left` can supply sentinels.
  const std::size_t right_count =
      hn::CountTrue(kKeyTag, takes_right_high) + hn::CountTrue(kKeyTag, takes_right_low);
  const std::size_t left_count = kStepSize - right_count;
  left = left.subspan(kMayBePartial ? HWY_MIN(left_count, left.size) : left_count);
  right = right.subspan(right_count);

  const LinkVector first = select_links(takes_right_high, right_high, left_low);
  const LinkVector second = select_links(takes_right_low, right_low, left_high);
  const auto is_swapped = hn::Lt(second.keys, first.keys);
  store_links(sort_bitonic_links(select_links(is_swapped, second, first)), output);
  store_links(sort_bitonic_links(select_links(is_swapped, first, second)),
              output.subspan(kLaneCount));
}

// Moves the output.size smallest links of `left` and `right` to `output`. output.size is a multiple
// of kStepSize or the inputs' total size.
HWY_INLINE void merge_batch(LinkSpan& left, LinkSpan& right, MutableLinkSpan output) {
  std::size_t index = 0;
  for (; index < output.size && left.size >= kStepSize && right.size >= kStepSize;
       index += kStepSize) {
    merge_step<false>(left, right, output.subspan(index));
  }
  for (; index < output.size; index += kStepSize) {
    merge_step<true>(left, right, output.subspan(index));
  }
  // The batch may end between two equal keys.
  if (right.size > 0 && right.keys[0] == output.keys[output.size - 1]) {
    output.counts[output.size - 1] += right.counts[0];
    right = right.subspan(1);
  }
}

// Adds the second count of each pair of equal keys to the first, and clears the second's bit in
// `kept_bitmap`. The arrays must extend past the next multiple of kBitmapWordBits.
HWY_INLINE void add_equal_links(MutableLinkSpan links, std::uint64_t* kept_bitmap) {
  links.keys[links.size] = kSentinelKey;
  std::uint64_t carry_bit = 0;
  for (std::size_t begin = 0; begin < links.size; begin += kBitmapWordBits) {
    std::uint64_t pair_bits = 0;
    for (std::size_t lane = 0; lane < kBitmapWordBits; lane += kLaneCount) {
      const LinkKey* const keys = links.keys + begin + lane;
      std::uint32_t* const counts = links.counts + begin + lane;
      std::uint8_t lane_bits[8] = {};
      hn::StoreMaskBits(kKeyTag, hn::Eq(hn::LoadU(kKeyTag, keys), hn::LoadU(kKeyTag, keys + 1)),
                        lane_bits);
      const auto addends = hn::IfThenElseZero(hn::LoadMaskBits(kCountTag, lane_bits),
                                              hn::LoadU(kCountTag, counts + 1));
      hn::StoreU(hn::Add(hn::LoadU(kCountTag, counts), addends), kCountTag, counts);
      pair_bits |= std::uint64_t{lane_bits[0]} << lane;
    }
    *kept_bitmap++ = ~(pair_bits << 1 | carry_bit);
    carry_bit = pair_bits >> (kBitmapWordBits - 1);
  }
}

// Sums the inputs by copying the runs of `large` between the links of `small`.
HWY_INLINE std::size_t insert_links(LinkSpan large, LinkSpan small, MutableLinkSpan output) {
  std::size_t link_count = 0;
  const auto copy_step = [&]() HWY_ATTR {
    prefetch_links(large);
    std::memcpy(output.keys + link_count, large.keys, kStepSize * sizeof(LinkKey));
    std::memcpy(output.counts + link_count, large.counts, kStepSize * sizeof(std::uint32_t));
  };
  for (std::size_t index = 0; index < small.size; ++index) {
    const LinkKey key = small.keys[index];
    for (; large.size >= kStepSize && large.keys[kStepSize - 1] < key; link_count += kStepSize) {
      copy_step();
      large = large.subspan(kStepSize);
    }
    copy_step();
    const KeyVector keys = hn::Set(kKeyTag, key);
    const std::size_t smaller_count =
        hn::CountTrue(kKeyTag, hn::Lt(load_links<true>(large, 0).keys, keys)) +
        hn::CountTrue(kKeyTag, hn::Lt(load_links<true>(large, kLaneCount).keys, keys));
    large = large.subspan(smaller_count);
    link_count += smaller_count;
    const std::uint32_t match_count = (large.size > 0) & (large.keys[0] == key);
    output.keys[link_count] = key;
    output.counts[link_count++] = small.counts[index] + match_count * large.counts[0];
    large = large.subspan(match_count);
  }
  copy_links(large, output.subspan(link_count));
  return link_count + large.size;
}

// Removes the last link if it has kSentinelKey, and adds its count to `packet_count`.
bool remove_sentinel_link(LinkSpan& links, std::uint32_t& packet_count) {
  if (links.size == 0 || links.keys[links.size - 1] != kSentinelKey) {
    return false;
  }
  packet_count += links.counts[--links.size];
  return true;
}

}  // namespace

std::size_t merge_links_kernel(LinkSpan left_input, LinkSpan right_input, MutableLinkSpan output) {
  // Local copies stay in registers; the parameters are in the caller's memory.
  LinkSpan left = left_input;
  LinkSpan right = right_input;
  // From this ratio on, one mispredicted branch per link of the smaller input costs less than the
  // merge network. A frame that ends just after a window boundary leaves such an input.
  constexpr std::size_t kMinInsertionRatio = 20;
  if (left.size < right.size) {
    std::swap(left, right);
  }
  if (left.size >= kMinInsertionRatio * right.size) {
    return insert_links(left, right, output);
  }
  std::uint32_t sentinel_packet_count = 0;
  const bool left_has_sentinel = remove_sentinel_link(left, sentinel_packet_count);
  const bool right_has_sentinel = remove_sentinel_link(right, sentinel_packet_count);

  constexpr std::size_t kBatchSize = 512;
  alignas(64) std::array<LinkKey, kBatchSize + kLinkPadding> keys;
  alignas(64) std::array<std::uint32_t, kBatchSize + kLinkPadding> counts;
  std::array<std::uint64_t, kBatchSize / kBitmapWordBits> kept_bitmap;
  std::size_t link_count = 0;
  while (left.size + right.size > 0) {
    const MutableLinkSpan batch{keys.data(), counts.data(),
                                HWY_MIN(kBatchSize, left.size + right.size)};
    merge_batch(left, right, batch);
    add_equal_links(batch, kept_bitmap.data());
    link_count +=
        compress_links(batch.first(batch.size), kept_bitmap.data(), output.subspan(link_count));
  }

  if (left_has_sentinel || right_has_sentinel) {
    output.keys[link_count] = kSentinelKey;
    output.counts[link_count++] = sentinel_packet_count;
  }
  return link_count;
}

}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(merge_links_kernel);

std::size_t merge_links(LinkSpan left, LinkSpan right, MutableLinkSpan output) {
  TRAFMAT_CHECK(output.size >= left.size + right.size);
  if (left.size == 0 || right.size == 0) {
    copy_links(left.size == 0 ? right : left, output);
    return left.size + right.size;
  }
  return HWY_DYNAMIC_DISPATCH(merge_links_kernel)(left, right, output);
}

LinkSpan sum_link_spans(std::span<const LinkSpan> inputs, MutableLinkSpan output,
                        MutableLinkSpan scratch) {
  if (inputs.size() <= 1) {
    return inputs.empty() ? output.first(0) : inputs.front();
  }
  const std::size_t middle = inputs.size() / 2;
  const LinkSpan left = sum_link_spans(inputs.first(middle), scratch, output);
  const LinkSpan right = sum_link_spans(inputs.subspan(middle), scratch.subspan(left.size), output);
  return output.first(merge_links(left, right, output));
}

}  // namespace trafmat
#endif

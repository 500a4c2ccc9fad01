#include "matrix/merge_links.h"

#include <bit>
#include <limits>

#include "common/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/merge_links.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// Each step loads two vectors from each input and reverses those of the right one. Their lane-wise
// minimum holds the smallest half of the links as a bitonic sequence, which a merge network sorts.
// Equal keys are then adjacent, and are added and compressed. Only the two input positions carry
// over between steps, so consecutive steps overlap in the pipeline.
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

// Appends sorted vectors to an output span. A key may occur twice, also across two vectors.
class LinkWriter {
 public:
  explicit LinkWriter(MutableLinkSpan output)
      : last_rotated_{hn::Set(kKeyTag, kSentinelKey), hn::Zero(kKeyTag)}, output_(output) {}

  [[nodiscard]] std::size_t get_link_count() const { return link_count_; }

  template <bool kMayBePartial>
  HWY_INLINE void write_links(LinkVector links) {
    const LinkVector rotated = permute_links(
        links, hn::And(hn::Iota(kKeyTag, kLaneCount - 1), hn::Set(kKeyTag, kLaneCount - 1)));
    const LinkVector previous = select_links(hn::FirstN(kKeyTag, 1), last_rotated_, rotated);
    last_rotated_ = rotated;

    const auto is_repeat = hn::Eq(links.keys, previous.keys);
    const KeyVector sums = hn::Add(links.counts, hn::IfThenElseZero(is_repeat, previous.counts));
    unsigned valid_bits = (1U << kLaneCount) - 1;
    if constexpr (kMayBePartial) {
      valid_bits &= ~get_mask_bits(hn::Eq(links.keys, hn::Set(kKeyTag, kSentinelKey)));
    }
    // The second link of a pair has the sum. It replaces the first, which may be written already.
    const unsigned repeat_bits = get_mask_bits(is_repeat) & valid_bits;
    const std::uint8_t kept_bits[8] = {static_cast<std::uint8_t>(valid_bits & ~(repeat_bits >> 1))};
    link_count_ -= repeat_bits & 1;
    hn::StoreU(hn::CompressBits(links.keys, kept_bits), kKeyTag, output_.keys + link_count_);
    hn::StoreU(hn::TruncateTo(kCountTag, hn::CompressBits(sums, kept_bits)), kCountTag,
               output_.counts + link_count_);
    link_count_ += std::popcount(kept_bits[0]);
  }

 private:
  static HWY_INLINE unsigned get_mask_bits(hn::Mask<KeyTag> mask) {
    std::uint8_t bits[8];
    hn::StoreMaskBits(kKeyTag, mask, bits);
    return bits[0];
  }

  LinkVector last_rotated_;  // Lane 0 is the last link written.
  MutableLinkSpan output_;
  std::size_t link_count_ = 0;
};

// Moves the kStepSize smallest links of `left` and `right`, sentinels included, to `writer`.
template <bool kMayBePartial>
HWY_INLINE void merge_step(LinkSpan& left, LinkSpan& right, LinkWriter& writer) {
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
  writer.write_links<kMayBePartial>(sort_bitonic_links(select_links(is_swapped, second, first)));
  writer.write_links<kMayBePartial>(sort_bitonic_links(select_links(is_swapped, first, second)));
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
  std::uint32_t sentinel_packet_count = 0;
  const bool left_has_sentinel = remove_sentinel_link(left, sentinel_packet_count);
  const bool right_has_sentinel = remove_sentinel_link(right, sentinel_packet_count);

  LinkWriter writer(output);
  while (left.size >= kStepSize && right.size >= kStepSize) {
    merge_step<false>(left, right, writer);
  }
  while (left.size + right.size > 0) {
    merge_step<true>(left, right, writer);
  }

  std::size_t link_count = writer.get_link_count();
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

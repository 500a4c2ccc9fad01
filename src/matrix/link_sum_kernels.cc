#include "matrix/link_sum_kernels.h"

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/link_sum_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<std::uint64_t, 8> kWideTag;
constexpr hn::Rebind<std::uint32_t, decltype(kWideTag)> kNarrowTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kWideTag);

// Hardware prefetchers do not follow hundreds of layers that are read in short runs.
constexpr std::size_t kPrefetchDistance = 192;

std::size_t copy_links_through_kernel(LinkSpan input, LinkKey last_key, WideLinkSpan output) {
  const std::size_t limit = std::min(input.size, output.size);
  for (std::size_t index = 0; index < limit; index += kLaneCount) {
    const std::size_t prefetch_index = std::min(index + kPrefetchDistance, input.size);
    __builtin_prefetch(input.keys + prefetch_index, 0, 2);
    __builtin_prefetch(input.counts + prefetch_index, 0, 2);
    const auto keys = hn::LoadU(kWideTag, input.keys + index);
    const auto counts = hn::PromoteTo(kWideTag, hn::LoadU(kNarrowTag, input.counts + index));
    hn::StoreU(keys, kWideTag, output.keys + index);
    hn::StoreU(counts, kWideTag, output.counts + index);
    const auto end_lane = hn::FindFirstTrue(kWideTag, hn::Gt(keys, hn::Set(kWideTag, last_key)));
    if (end_lane >= 0) {
      return std::min(limit, index + end_lane);
    }
  }
  return limit;
}

std::size_t remove_empty_links_kernel(WideLinkSpan links) {
  std::size_t size = 0;
  for (std::size_t index = 0; index < links.size; index += kLaneCount) {
    const auto keys = hn::LoadU(kWideTag, links.keys + index);
    const auto counts = hn::LoadU(kWideTag, links.counts + index);
    const auto is_kept =
        hn::And(hn::Ne(counts, hn::Zero(kWideTag)), hn::FirstN(kWideTag, links.size - index));
    hn::StoreU(hn::Compress(keys, is_kept), kWideTag, links.keys + size);
    hn::StoreU(hn::Compress(counts, is_kept), kWideTag, links.counts + size);
    size += hn::CountTrue(kWideTag, is_kept);
  }
  return size;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(copy_links_through_kernel);
HWY_EXPORT(remove_empty_links_kernel);

// Differs from the multiplier of get_tile(), whose top bits are skewed on any one node.
constexpr std::uint64_t kKeyMultiplier = 0xD1342543DE82EF95;
constexpr std::size_t kMinSlotsPerLink = 3;

}  // namespace

std::size_t copy_links_through(LinkSpan input, LinkKey last_key, WideLinkSpan output) {
  return HWY_DYNAMIC_DISPATCH(copy_links_through_kernel)(input, last_key, output);
}

std::size_t remove_empty_links(WideLinkSpan links) {
  return HWY_DYNAMIC_DISPATCH(remove_empty_links_kernel)(links);
}

// In each round, all pending links write their index to a direct-mapped table and then read their
// slot back. The last writer of a slot represents its key and receives the counts of equal keys.
// Links with another key stay pending for a round with another hash function. There is no probing,
// no data-dependent branch and no need to clear the table.
void DuplicateCombiner::combine_duplicates(WideLinkSpan links) {
  const auto [keys, counts, size] = links;
  const std::size_t slot_count = std::bit_ceil(kMinSlotsPerLink * size + 2);
  const int shift = std::countl_zero(std::uint64_t{slot_count - 1});
  table_.resize(std::max(table_.size(), slot_count));
  pending_.resize(std::max(pending_.size(), size));
  std::uint32_t* const table = table_.data();
  std::uint32_t* const pending = pending_.data();
  std::uint64_t multiplier = kKeyMultiplier;
  const auto get_slot = [&](std::size_t index) -> std::uint32_t& {
    return table[keys[index] * multiplier >> shift];
  };

  for (std::size_t index = 0; index < size; ++index) {
    get_slot(index) = index;
  }
  std::size_t pending_count = 0;
  for (std::size_t index = 0; index < size; ++index) {
    pending[pending_count] = index;
    pending_count += get_slot(index) != index ? 1 : 0;
  }
  while (pending_count > 0) {
    std::size_t collision_count = 0;
    for (const std::uint32_t index : std::span(pending, pending_count)) {
      const std::uint32_t representative = get_slot(index);
      const std::uint64_t is_collision = keys[representative] != keys[index] ? 1 : 0;
      const std::uint64_t moved_count = counts[index] & (is_collision - 1);
      counts[index] -= moved_count;
      counts[representative] += moved_count;
      pending[collision_count] = index;
      collision_count += is_collision;
    }
    pending_count = collision_count;
    multiplier *= kKeyMultiplier;
    for (const std::uint32_t index : std::span(pending, pending_count)) {
      get_slot(index) = index;
    }
  }
}

}  // namespace trafmat
#endif

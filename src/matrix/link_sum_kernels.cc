#include "matrix/link_sum_kernels.h"

#include <algorithm>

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

}  // namespace

std::size_t copy_links_through(LinkSpan input, LinkKey last_key, WideLinkSpan output) {
  return HWY_DYNAMIC_DISPATCH(copy_links_through_kernel)(input, last_key, output);
}

std::size_t remove_empty_links(WideLinkSpan links) {
  return HWY_DYNAMIC_DISPATCH(remove_empty_links_kernel)(links);
}

}  // namespace trafmat
#endif

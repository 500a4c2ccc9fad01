#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "matrix/layer.h"

namespace trafmat {

// Distinct links of a sum of layers, as parallel arrays followed by kLinkPadding readable entries.
struct LinkBatch {
  static constexpr std::size_t kMaxSize = 1024;

  const LinkKey* keys = nullptr;
  const std::uint64_t* counts = nullptr;
  std::size_t size = 0;  // In [1, kMaxSize].
};

// kAny is about twice as fast as kByKey.
enum class LinkOrder : std::uint8_t { kAny, kByKey };

// The batch is valid only during the call.
using LinkConsumer = std::function<void(const LinkBatch&)>;

// Passes every link of the sum of `layers` to `consume` exactly once, without storing the sum.
//
// Accepts packed layers that are in memory. To process large or spilled layers in bounded jobs,
// call this on the result of slice_key_range() for each range of partition_key_space().
//
// For n stored links in m layers, takes O(n) expected time for kAny and O(n log m) for kByKey.
// Scratch memory is about 400 KiB for up to 32 layers and about 3 MiB for hundreds.
void stream_link_sum(std::span<const LayerPtr> layers, LinkOrder order,
                     const LinkConsumer& consume);

// As stream_link_sum(), but faster, for layers that have no key in common. Passes one layer after
// the other, each in key order.
void stream_disjoint_links(std::span<const LayerPtr> layers, const LinkConsumer& consume);

}  // namespace trafmat

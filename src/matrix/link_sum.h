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

// As stream_column_sum() in matrix/column_sum.h, with 64-bit keys and counts. For n stored links in
// m layers, takes O(n) expected time for kAny and O(n log m) for kByKey.
void stream_link_sum(std::span<const LayerPtr> layers, LinkOrder order,
                     const LinkConsumer& consume);

}  // namespace trafmat

#pragma once

#include <cstddef>
#include <limits>
#include <span>
#include <vector>

#include "common/result.h"
#include "matrix/layer.h"

// Key ranges divide work on large layers into jobs of bounded time and memory.
namespace trafmat {

// Both ends are inclusive. The default is the whole key space.
struct KeyRange {
  LinkKey first = 0;
  LinkKey last = std::numeric_limits<LinkKey>::max();

  bool operator==(const KeyRange&) const = default;
};

// Returns about every `stride`th key of each layer, unsorted. Accepts packed layers.
[[nodiscard]] std::vector<LinkKey> sample_keys(std::span<const LayerPtr> layers,
                                               std::size_t stride);

// Returns consecutive ranges that cover the key space, each with about `target_link_count` of the
// links in `layers` (a link counts once per layer). A row may span ranges. Uses a sample of the
// keys, accepts packed layers and performs no I/O.
[[nodiscard]] std::vector<KeyRange> partition_key_space(std::span<const LayerPtr> layers,
                                                        std::size_t target_link_count);

// Returns the non-empty restrictions of `layers` to `range`, which share their storage. Packed
// layers stay packed, but their blocks are read from a spill file into memory, so call this on a
// worker thread. Fails only if a spill file is unreadable.
Result<std::vector<LayerPtr>> slice_key_range(std::span<const LayerPtr> layers, KeyRange range);

// As slice_key_range(), but returns unpacked layers.
Result<std::vector<LayerPtr>> load_key_range(std::span<const LayerPtr> layers, KeyRange range);

}  // namespace trafmat

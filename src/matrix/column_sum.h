#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "matrix/block_bloom_filter.h"
#include "matrix/duplicate_finder.h"
#include "matrix/link_changes.h"
#include "matrix/link_columns.h"

// Sums of layers that are streamed instead of stored. The functions accept packed layers that are
// in memory. To process large or spilled layers in bounded jobs, call them on the result of
// slice_key_range() for each range of partition_key_space().
namespace trafmat {

// Receives a non-empty batch of distinct links, valid only during the call. Its counts sum to less
// than 2^32, and only a batch of one link has extra packets.
using ColumnConsumer = std::function<void(const LinkColumns&)>;

// Adds the equal links of `links`, which it overwrites, and passes each sum to `consume` in the
// order of the links' last occurrences.
void stream_distinct_links(ColumnBuffer& links, DuplicateFinder& finder,
                           const ColumnConsumer& consume);

// Passes every link of the sum of `layers` to `consume` exactly once. It proceeds by increasing key
// ranges that fit the cache, and calls `finish_range`, if set, after each. The links of a range
// form at most one sorted run per layer.
//
// Takes O(stored links) expected time. Scratch memory is about 200 KiB for up to 32 layers and
// 2 MiB for hundreds.
void stream_column_sum(std::span<const LayerPtr> layers, const ColumnConsumer& consume,
                       const std::function<void()>& finish_range = {});

// The old matrix is the sum of `removed` and `retained`, and the new one of `added` and `retained`.
struct LayerChanges {
  std::vector<LayerPtr> added;
  std::vector<LayerPtr> removed;
  std::vector<LayerPtr> retained;
};

// Passes every link whose count differs between the two matrices to `consume` exactly once, in
// batches that are valid only during the call. Returns false, after any number of batches, if a key
// range has 2^32 packets or more. Takes O(stored links) expected time, but a retained link costs a
// fraction of what it does in stream_column_sum().
[[nodiscard]] bool stream_link_changes(const LayerChanges& layers,
                                       const std::function<void(const LinkChanges&)>& consume);

// Passes one layer after the other, each in key order. For layers that have no key in common, that
// is a faster stream_column_sum().
void stream_each_layer(std::span<const LayerPtr> layers, const ColumnConsumer& consume);

// As stream_each_layer(), for the links whose source or destination passes its filter.
void stream_matching_links(std::span<const LayerPtr> layers,
                           const PerAxis<BlockBloomFilter>& filters, const ColumnConsumer& consume);

// Packed layers are unpacked in the cache; of the others, only the counts are read.
[[nodiscard]] std::uint64_t count_layer_packets(std::span<const LayerPtr> layers);

}  // namespace trafmat

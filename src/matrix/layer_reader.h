#pragma once

#include <cstddef>
#include <span>

#include "matrix/block_bloom_filter.h"
#include "matrix/layer.h"
#include "matrix/link_columns.h"

namespace trafmat {

// Reads a plain or packed layer in key order.
class LayerReader {
 public:
  // `layer` must outlive the reader. If it is packed, its blocks must be in memory, as they are in
  // a result of slice_key_range(). Hardware prefetchers do not follow many layers that are read in
  // short runs, so the reader prefetches `prefetch_distance` links ahead.
  explicit LayerReader(const Layer& layer, std::size_t prefetch_distance = 1024)
      : chunks_(layer.get_chunks()), prefetch_distance_(prefetch_distance) {}

  // Appends the unread links with keys of at most `last_key` to `output`, but no more than
  // `max_link_count`. Returns their number.
  std::size_t read_links(std::size_t max_link_count, ColumnBuffer& output,
                         LinkKey last_key = UINT64_MAX);

  // Reads up to `max_link_count` links and returns their number. Appends to `output` only those
  // whose source or destination passes the filter of its axis.
  std::size_t read_matching_links(std::size_t max_link_count, ColumnBuffer& output,
                                  const PerAxis<BlockBloomFilter>& filters);

 private:
  // Calls read_chunk(chunk, size), which returns how many links it has read.
  template <typename ChunkReader>
  std::size_t read_chunks(std::size_t max_link_count, ChunkReader read_chunk);

  std::span<const LayerChunk> chunks_;  // Those with unread links.
  std::size_t link_index_ = 0;          // In the first of chunks_.
  std::size_t prefetch_distance_;
};

// Returns the unpacked form of `layer`, which must be in memory and may be unpacked already.
[[nodiscard]] LayerPtr unpack_layer(const LayerPtr& layer);

}  // namespace trafmat

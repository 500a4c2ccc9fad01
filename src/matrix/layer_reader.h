#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "matrix/block_bloom_filter.h"
#include "matrix/layer.h"
#include "matrix/link_columns.h"
#include "matrix/packed_links.h"

namespace trafmat {

// The unread links of a chunk.
struct ChunkCursor {
  LinkSpan links;  // Only a size if the chunk is packed.
  PackedLinks::View packed;
  std::size_t position = 0;  // Of the next link in `packed`.
  // Where the columns and the index continue.
  std::array<const void*, 4> next_addresses = {};
};

// Reads a plain or packed layer in key order.
class LayerReader {
 public:
  // `layer` must outlive the reader. If it is packed, its blocks must be in memory, as they are in
  // a result of slice_key_range(). Hardware prefetchers do not follow many layers that are read in
  // short runs, so the reader prefetches `prefetch_distance` links ahead.
  explicit LayerReader(const Layer& layer, std::size_t prefetch_distance = 512)
      : later_chunks_(layer.get_chunks()), prefetch_distance_(prefetch_distance) {}

  // Moves the start of the next read to the first-level cache.
  void prefetch_links() const {
    for (const void* const address : cursor_.next_addresses) {
      if (address == nullptr) {
        continue;
      }
      for (const std::size_t offset : {0, 64, 128}) {
        __builtin_prefetch(static_cast<const std::byte*>(address) + offset);
      }
    }
  }

  // Appends the unread links with keys of at most `last_key` to `output`, but no more than
  // `max_link_count`. Returns their number.
  std::size_t read_links(std::size_t max_link_count, ColumnBuffer& output,
                         LinkKey last_key = UINT64_MAX);

  // Reads up to `max_link_count` links and returns their number. Appends to `output` only those
  // whose source or destination passes the filter of its axis.
  std::size_t read_matching_links(std::size_t max_link_count, ColumnBuffer& output,
                                  const PerAxis<BlockBloomFilter>& filters);

 private:
  // Calls read_chunk(size), which returns how many links it has read at cursor_.
  template <typename ChunkReader>
  std::size_t read_chunks(std::size_t max_link_count, ChunkReader read_chunk);

  ChunkCursor cursor_;
  std::span<const LayerChunk> later_chunks_;
  std::size_t prefetch_distance_;
};

// Returns the unpacked form of `layer`, which must be in memory and may be unpacked already.
[[nodiscard]] LayerPtr unpack_layer(const LayerPtr& layer);

}  // namespace trafmat

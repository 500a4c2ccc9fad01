#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "matrix/layer.h"

namespace trafmat {

// Reads a layer in key order. A packed layer is decoded a few blocks at a time, so its links stay
// in the cache.
class LayerReader {
 public:
  // `layer` must outlive the reader. If it is packed, its blocks must be in memory, as they are in
  // a result of slice_key_range(), and each read decodes up to `block_count` of them.
  explicit LayerReader(const Layer& layer, std::size_t block_count = 8);

  // Returns the next links, or none at the end of the layer. They are valid until the next call,
  // and are followed by kLinkPadding readable entries.
  [[nodiscard]] LinkSpan read_links();

 private:
  std::span<const LayerChunk> chunks_;  // Those with unread links.
  std::size_t block_index_ = 0;         // In the first of chunks_.
  std::size_t capacity_ = 0;
  std::unique_ptr<LinkKey[]> keys_;
  std::unique_ptr<std::uint32_t[]> counts_;
};

// Returns the unpacked form of `layer`, which must be in memory and may be unpacked already.
[[nodiscard]] LayerPtr unpack_layer(const LayerPtr& layer);

}  // namespace trafmat

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "matrix/packed_links.h"

namespace trafmat {

// Builds a packed Layer from links supplied in increasing key order, which it does not verify.
class PackedLayerBuilder {
 public:
  // Accepts at most `max_link_count` links.
  explicit PackedLayerBuilder(std::size_t max_link_count) : max_link_count_(max_link_count) {}

  // Takes O(links.size) time.
  void append_links(LinkSpan links);

  [[nodiscard]] LayerPtr finish_layer() &&;

 private:
  static constexpr std::size_t kBlockSize = PackedLinks::kBlockLinkCount;

  // Reads kBlockSize links, of which those from `link_count` on repeat the last key with count 1.
  void append_block(const LinkKey* keys, const std::uint32_t* counts, std::size_t link_count);
  void finish_chunk();

  std::size_t max_link_count_;  // Excludes finished chunks.
  std::vector<LayerChunk> chunks_;

  // The open chunk.
  ByteBuffer buffer_;
  std::vector<PackedLinks::Block> blocks_;
  std::size_t link_count_ = 0;
  std::uint64_t packet_count_ = 0;

  // The links of the open block.
  std::array<LinkKey, kBlockSize> pending_keys_{};
  std::array<std::uint32_t, kBlockSize> pending_counts_{};
  std::size_t pending_count_ = 0;
};

// Returns the packed form of `layer`, which may be packed already. Takes O(links) time.
[[nodiscard]] LayerPtr pack_layer(const LayerPtr& layer);

}  // namespace trafmat

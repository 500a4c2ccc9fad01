#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "matrix/layer.h"

namespace trafmat {

// The links of one chunk, compressed for random access: blocks of bit-packed key deltas and counts,
// and an index of the blocks. The index is in memory; the blocks may be in a file. This form never
// leaves the process that made it. Thread-safe.
class PackedLinks {
 public:
  static constexpr std::size_t kBlockLinkCount = 128;

  struct Block {
    LinkKey first_key = 0;
    std::uint32_t byte_offset = 0;
    std::uint8_t delta_bits = 0;
    std::uint8_t count_bits = 0;
  };

  // Returns `length` bytes at `offset` of the blocks. Must be thread-safe.
  using ByteReader = std::function<Result<SharedBytes>(std::size_t offset, std::size_t length)>;

  // Returns a packed chunk with the blocks in memory. `links` must not be empty.
  [[nodiscard]] static LayerChunk pack_links(LinkSpan links);

  // Returns an equal packed chunk whose blocks come from `reader`, which must supply the bytes of
  // read_bytes(). Only its index counts as memory.
  [[nodiscard]] LayerChunk relocate_bytes(ByteReader reader) const;

  Result<SharedBytes> read_bytes() const { return read_byte_range(0, byte_count_); }

  [[nodiscard]] std::span<const Block> get_blocks() const { return blocks_; }

  // Returns a packed chunk, possibly of size 0, of the links with keys in [first_key, last_key].
  // Its blocks are in memory: shared with this chunk, or read from its file.
  Result<LayerChunk> slice_links(LinkKey first_key, LinkKey last_key) const;

  // Writes the links of a block to `output`, which must have space for kBlockLinkCount links, and
  // returns their number, at least 1. The blocks must be in memory.
  [[nodiscard]] std::size_t unpack_block(std::size_t block_index, MutableLinkSpan output) const;

 private:
  Result<SharedBytes> read_byte_range(std::size_t offset, std::size_t length) const;

  // These three include the encoded links outside [begin_index_, end_index_).
  [[nodiscard]] std::size_t get_block_size(const Block& block) const;
  [[nodiscard]] LinkSpan decode_block(const Block& block, MutableLinkSpan output) const;
  // Returns the number of links for whose key `is_before` holds. They must form a prefix that ends
  // in `block`.
  template <typename Predicate>
  [[nodiscard]] std::size_t count_leading_links(const Block& block, Predicate is_before) const;

  std::vector<Block> blocks_;
  std::size_t link_count_ = 0;  // Encoded in blocks_.
  // A slice excludes some links of its first and last blocks.
  std::size_t begin_index_ = 0;
  std::size_t end_index_ = 0;
  std::size_t byte_count_ = 0;
  SharedBytes bytes_;
  ByteReader reader_;  // Replaces bytes_ if set.
};

// Returns the packed form of `layer`, which may be packed already. Takes O(links) time.
[[nodiscard]] LayerPtr pack_layer(const LayerPtr& layer);

}  // namespace trafmat

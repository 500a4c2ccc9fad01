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

  Result<SharedBytes> read_bytes() const { return reader_(0, byte_count_); }

  [[nodiscard]] std::span<const Block> get_blocks() const { return blocks_; }

  // Appends the links with keys in [first_key, last_key] to `builder`.
  Status unpack_links(LinkKey first_key, LinkKey last_key, LayerBuilder& builder) const;

  // Returns an upper bound on the space that unpack_links() reserves.
  [[nodiscard]] std::size_t estimate_link_count(LinkKey first_key, LinkKey last_key) const {
    return find_blocks(first_key, last_key).size() * kBlockLinkCount;
  }

 private:
  [[nodiscard]] std::span<const Block> find_blocks(LinkKey first_key, LinkKey last_key) const;
  [[nodiscard]] std::size_t get_block_size(const Block& block) const;

  std::vector<Block> blocks_;
  std::size_t link_count_ = 0;
  std::size_t byte_count_ = 0;
  ByteReader reader_;
};

// Returns the packed form of `layer`, which may be packed already. Takes O(links) time.
[[nodiscard]] LayerPtr pack_layer(const LayerPtr& layer);

}  // namespace trafmat

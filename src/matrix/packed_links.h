#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "matrix/layer.h"

namespace trafmat {

// Value i is `base` plus the `bits` bits at bit offset i * bits of `bytes`.
struct PackedColumn {
  // SIMD code may read this far past a value.
  static constexpr std::size_t kPaddingBytes = 72;

  const std::uint8_t* bytes = nullptr;
  std::uint32_t bits = 0;
  std::uint32_t base = 0;

  [[nodiscard]] std::uint32_t get_mask() const { return (std::uint64_t{1} << bits) - 1; }
  [[nodiscard]] std::uint32_t get_value(std::size_t index) const {
    const std::size_t bit = index * bits;
    return base + (load_unaligned<std::uint64_t>(bytes + bit / 8) >> bit % 8 & get_mask());
  }
};

// The links of one chunk, compressed for random access: blocks of bit-packed columns, and an index
// of the blocks. The index is in memory; the blocks may be in a file. This form never leaves the
// process that made it. Thread-safe.
class PackedLinks {
 public:
  static constexpr std::size_t kBlockLinkCount = 128;

  // The bytes of a block are its smallest destination and its columns. A column always has space
  // for kBlockLinkCount values.
  struct Block {
    LinkKey first_key = 0;
    std::uint32_t byte_offset = 0;
    std::array<std::uint8_t, 3> column_bits = {};  // Sources, destinations, counts.

    [[nodiscard]] std::size_t get_end_offset() const {
      const std::size_t link_bits = column_bits[0] + column_bits[1] + column_bits[2];
      return byte_offset + sizeof(std::uint32_t) + link_bits * kBlockLinkCount / 8;
    }
  };

  struct BlockColumns {
    PackedColumn sources;
    PackedColumn destinations;
    PackedColumn counts;
  };

  // The blocks of a chunk in memory. Does not own them.
  struct View {
    const Block* blocks = nullptr;
    const std::uint8_t* bytes = nullptr;

    [[nodiscard]] BlockColumns get_columns(std::size_t block_index) const {
      constexpr std::size_t kBytesPerBit = kBlockLinkCount / 8;
      const Block& block = blocks[block_index];
      const auto [source_bits, destination_bits, count_bits] = block.column_bits;
      const std::uint8_t* const header = bytes + block.byte_offset;
      const std::uint8_t* const sources = header + sizeof(std::uint32_t);
      const std::uint8_t* const destinations = sources + source_bits * kBytesPerBit;
      return {{sources, source_bits, get_source(block.first_key)},
              {destinations, destination_bits, load_unaligned<std::uint32_t>(header)},
              {destinations + destination_bits * kBytesPerBit, count_bits, 1}};
    }
    [[nodiscard]] LinkKey get_key(std::size_t position) const {
      const BlockColumns columns = get_columns(position / kBlockLinkCount);
      return make_link_key(columns.sources.get_value(position % kBlockLinkCount),
                           columns.destinations.get_value(position % kBlockLinkCount));
    }
    [[nodiscard]] std::uint32_t get_count(std::size_t position) const {
      return get_columns(position / kBlockLinkCount).counts.get_value(position % kBlockLinkCount);
    }
  };

  // Returns `length` bytes at `offset` of the blocks. Must be thread-safe.
  using ByteReader = std::function<Result<SharedBytes>(std::size_t offset, std::size_t length)>;

  // Returns a packed chunk with the blocks in memory. `bytes` include the padding.
  [[nodiscard]] static LayerChunk make_chunk(std::span<const Block> blocks, SharedBytes bytes,
                                             std::size_t link_count, std::uint64_t packet_count);

  // Returns an equal packed chunk whose blocks come from `reader`, which must supply the bytes of
  // read_bytes(). Only its index counts as memory.
  [[nodiscard]] LayerChunk relocate_bytes(ByteReader reader) const;

  Result<SharedBytes> read_bytes() const { return read_byte_range(0, byte_count_); }

  // Returns a packed chunk, possibly of size 0, of the links with keys in [first_key, last_key].
  // Its blocks are in memory: shared with this chunk, or read from its file.
  Result<LayerChunk> slice_links(LinkKey first_key, LinkKey last_key) const;

  // Prefetches what slice_links() reads to locate `key`.
  void prefetch_block(LinkKey key) const;

  // No link of the chunk has a smaller key, and every link of an earlier chunk has.
  [[nodiscard]] LinkKey get_lower_bound() const { return blocks_.front().first_key; }

  // Returns the key of link `index`, or the first key of its block if that serves a sample of every
  // `stride`th link or the blocks are in a file.
  [[nodiscard]] LinkKey sample_key(std::size_t index, std::size_t stride) const {
    const std::size_t position = begin_position_ + index;
    return stride < kBlockLinkCount && is_in_memory()
               ? get_view().get_key(position)
               : blocks_[position / kBlockLinkCount].first_key;
  }

  // A slice has the value of its chunk.
  [[nodiscard]] double get_packets_per_link() const { return packets_per_link_; }

  [[nodiscard]] bool is_in_memory() const { return !reader_; }

  // A slice excludes some links of its first and last blocks. Its link i has the position
  // get_first_position() + i in the blocks.
  [[nodiscard]] std::size_t get_first_position() const { return begin_position_; }

  // Requires the blocks to be in memory.
  [[nodiscard]] View get_view() const { return {blocks_.data(), bytes_.data()}; }

 private:
  // Returns the last block that starts at or before `key`, or the first block.
  [[nodiscard]] std::vector<Block>::const_iterator find_block(LinkKey key) const;
  Result<SharedBytes> read_byte_range(std::size_t offset, std::size_t length) const;

  std::vector<Block> blocks_;
  std::size_t begin_position_ = 0;
  std::size_t end_position_ = 0;
  std::size_t byte_count_ = 0;
  double packets_per_link_ = 1;
  SharedBytes bytes_;
  ByteReader reader_;  // Replaces bytes_ if set.
};

// Whether the blocks of `layer` are in a file.
[[nodiscard]] inline bool is_spilled(const LayerPtr& layer) {
  return layer->is_packed() && !layer->get_chunks().front().get_packed_links().is_in_memory();
}

// A matrix with more links per packet, such as that of a scan, is flat.
inline constexpr double kMinFlatLinksPerPacket = 0.7;

// Whether `layer` is packed, and is flat or spilled. A sum of such layers seldom saves memory.
[[nodiscard]] bool is_flat_or_spilled(const LayerPtr& layer);

}  // namespace trafmat

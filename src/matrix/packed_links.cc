#include "matrix/packed_links.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/packed_links.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// The compiler vectorizes the plain loops for each target.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr std::size_t kBlockSize = PackedLinks::kBlockLinkCount;
using BlockValues = std::array<std::uint32_t, kBlockSize>;

// Writes `bits` bits, at most 56, of each of `fields`. Overwrites up to 8 further bytes.
template <typename Field, std::size_t kSize>
void write_fields(const std::array<Field, kSize>& fields, unsigned bits,
                  std::uint8_t* HWY_RESTRICT output) {
  // The loop below is serial, so narrow fields are first joined in pairs.
  if constexpr (kSize > kBlockSize / 8) {
    if (bits <= 28) {
      std::array<std::uint64_t, kSize / 2> pairs;
      for (std::size_t index = 0; index < pairs.size(); ++index) {
        pairs[index] = fields[2 * index] | std::uint64_t{fields[2 * index + 1]} << bits;
      }
      write_fields(pairs, 2 * bits, output);
      return;
    }
  }
  std::uint64_t word = 0;
  unsigned bit = 0;
  for (const std::uint64_t field : fields) {
    word |= field << bit % 8;
    store_unaligned(output + bit / 8, word);
    word >>= (bit % 8 + bits) & ~7U;
    bit += bits;
  }
}

// Returns the width of the column, and advances `output` past it.
std::uint8_t write_column(const BlockValues& values, std::uint8_t*& output) {
  std::uint32_t used_bits = 0;
  for (const std::uint32_t value : values) {
    used_bits |= value;
  }
  const unsigned bits = std::bit_width(used_bits);
  if (bits == 32) {
    std::memcpy(output, values.data(), sizeof(values));
  } else if (bits > 0) {
    write_fields(values, bits, output);
  }
  output += bits * kBlockSize / 8;
  return bits;
}

// Writes the bytes of a block and returns the widths of its columns.
std::array<std::uint8_t, 3> write_block(LinkSpan links, std::uint8_t* output) {
  std::uint32_t min_destination = UINT32_MAX;
  for (std::size_t index = 0; index < links.size; ++index) {
    min_destination = std::min(min_destination, get_destination(links.keys[index]));
  }
  const std::uint32_t min_source = get_source(links.keys[0]);
  BlockValues sources{};
  BlockValues destinations{};
  BlockValues counts{};
  for (std::size_t index = 0; index < links.size; ++index) {
    sources[index] = get_source(links.keys[index]) - min_source;
    destinations[index] = get_destination(links.keys[index]) - min_destination;
    counts[index] = links.counts[index] - 1;
  }
  store_unaligned(output, min_destination);
  output += sizeof(min_destination);
  return {write_column(sources, output), write_column(destinations, output),
          write_column(counts, output)};
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(write_block);

constexpr std::size_t kMaxBlockBytes =
    sizeof(std::uint32_t) + PackedLinks::kBlockLinkCount * kBytesPerLink;

std::size_t get_end_offset(const PackedLinks::Block& block) {
  const std::size_t link_bits = std::reduce(block.column_bits.begin(), block.column_bits.end());
  return block.byte_offset + sizeof(std::uint32_t) + link_bits * PackedLinks::kBlockLinkCount / 8;
}

// Returns the first position in [begin, end) for which `is_before` does not hold, or `end`.
template <typename Predicate>
std::size_t find_position(std::size_t begin, std::size_t end, Predicate is_before) {
  while (begin < end) {
    if (const std::size_t middle = std::midpoint(begin, end); is_before(middle)) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

}  // namespace

LayerChunk PackedLinks::pack_links(LinkSpan links) {
  const auto packed = std::make_shared<PackedLinks>();
  packed->end_position_ = links.size;
  packed->blocks_.resize((links.size + kBlockLinkCount - 1) / kBlockLinkCount);
  ByteBuffer buffer(packed->blocks_.size() * kMaxBlockBytes + PackedColumn::kPaddingBytes);
  TRAFMAT_CHECK(buffer.size() <= UINT32_MAX);
  std::size_t byte_count = 0;
  for (Block& block : packed->blocks_) {
    const LinkSpan part = links.subspan(0, std::min(kBlockLinkCount, links.size));
    block = {part.keys[0], static_cast<std::uint32_t>(byte_count),
             HWY_DYNAMIC_DISPATCH(write_block)(part, buffer.data() + byte_count)};
    byte_count = get_end_offset(block);
    links = links.subspan(part.size);
  }
  std::fill_n(buffer.data() + byte_count, PackedColumn::kPaddingBytes, 0);
  packed->byte_count_ = byte_count + PackedColumn::kPaddingBytes;
  packed->bytes_ = SharedBytes::copy_from({buffer.data(), packed->byte_count_});
  return {{.size = packed->end_position_},
          packed,
          std::span(packed->blocks_).size_bytes() + packed->byte_count_};
}

LayerChunk PackedLinks::relocate_bytes(ByteReader reader) const {
  const auto packed = std::make_shared<PackedLinks>(*this);
  packed->reader_ = std::move(reader);
  packed->bytes_ = {};
  return {{.size = end_position_ - begin_position_}, packed, std::span(blocks_).size_bytes()};
}

Result<LayerChunk> PackedLinks::slice_links(LinkKey first_key, LinkKey last_key) const {
  const auto begin = std::ranges::upper_bound(blocks_.begin() + 1, blocks_.end(), first_key, {},
                                              &Block::first_key) -
                     1;
  const auto end = std::ranges::upper_bound(begin, blocks_.end(), last_key, {}, &Block::first_key);
  if (begin == end) {
    return LayerChunk{};
  }
  const auto slice = std::make_shared<PackedLinks>();
  std::vector<Block>& blocks = slice->blocks_;
  blocks.assign(begin, end);
  for (Block& block : blocks) {
    block.byte_offset -= begin->byte_offset;
  }
  slice->byte_count_ = get_end_offset(blocks.back()) + PackedColumn::kPaddingBytes;
  TRAFMAT_ASSIGN(slice->bytes_, read_byte_range(begin->byte_offset, slice->byte_count_));

  const std::size_t skipped_count = (begin - blocks_.begin()) * kBlockLinkCount;
  const std::size_t last_block_position = (blocks.size() - 1) * kBlockLinkCount;
  const auto limit_position = [&](std::size_t position) {
    return std::clamp(skipped_count + position, begin_position_, end_position_) - skipped_count;
  };
  slice->begin_position_ =
      find_position(limit_position(0), limit_position(kBlockLinkCount),
                    [&](std::size_t position) { return slice->get_key(position) < first_key; });
  slice->end_position_ = find_position(
      limit_position(last_block_position), limit_position(last_block_position + kBlockLinkCount),
      [&](std::size_t position) { return slice->get_key(position) <= last_key; });
  if (slice->begin_position_ >= slice->end_position_) {
    return LayerChunk{};
  }
  return LayerChunk{{.size = slice->end_position_ - slice->begin_position_},
                    slice,
                    std::span(blocks).size_bytes() + slice->byte_count_};
}

Result<SharedBytes> PackedLinks::read_byte_range(std::size_t offset, std::size_t length) const {
  return reader_ ? reader_(offset, length) : Result<SharedBytes>(bytes_.slice(offset, length));
}

LayerPtr pack_layer(const LayerPtr& layer) {
  if (layer->is_packed()) {
    return layer;
  }
  std::vector<LayerChunk> chunks;
  for (const LayerChunk& chunk : layer->get_chunks()) {
    chunks.push_back(PackedLinks::pack_links(chunk.links));
  }
  return std::make_shared<const Layer>(std::move(chunks));
}

}  // namespace trafmat
#endif

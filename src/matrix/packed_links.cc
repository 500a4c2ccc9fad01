#include "matrix/packed_links.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

// Returns the first position in [begin, end) for which `is_before` does not hold, or `end`.
template <typename Predicate>
std::size_t find_position(std::size_t begin, std::size_t end, Predicate is_before) {
  if (begin >= end) {
    return begin;
  }
  for (std::size_t size = end - begin; size > 1; size -= size / 2) {
    begin += __builtin_unpredictable(is_before(begin + size / 2 - 1)) ? size / 2 : 0;
  }
  return begin + (is_before(begin) ? 1 : 0);
}

}  // namespace

LayerChunk PackedLinks::make_chunk(std::span<const Block> blocks, SharedBytes bytes,
                                   std::size_t link_count, std::uint64_t packet_count) {
  const auto packed = std::make_shared<PackedLinks>();
  packed->blocks_.assign(blocks.begin(), blocks.end());
  packed->end_position_ = link_count;
  packed->packets_per_link_ = static_cast<double>(packet_count) / static_cast<double>(link_count);
  packed->byte_count_ = bytes.size();
  packed->bytes_ = std::move(bytes);
  return {{.size = link_count}, packed, blocks.size_bytes() + packed->byte_count_};
}

LayerChunk PackedLinks::relocate_bytes(ByteReader reader) const {
  const auto packed = std::make_shared<PackedLinks>(*this);
  packed->reader_ = std::move(reader);
  packed->bytes_ = {};
  return {{.size = end_position_ - begin_position_}, packed, std::span(blocks_).size_bytes()};
}

Result<LayerChunk> PackedLinks::slice_links(LinkKey first_key, LinkKey last_key) const {
  const auto begin = find_block(first_key);
  const auto end = find_block(last_key) + 1;
  if (begin >= end || begin->first_key > last_key) {
    return LayerChunk{};
  }
  const auto slice = std::make_shared<PackedLinks>();
  std::vector<Block>& blocks = slice->blocks_;
  blocks.assign(begin, end);
  slice->packets_per_link_ = packets_per_link_;
  for (Block& block : blocks) {
    block.byte_offset -= begin->byte_offset;
  }
  slice->byte_count_ = blocks.back().get_end_offset() + PackedColumn::kPaddingBytes;
  TRAFMAT_ASSIGN(slice->bytes_, read_byte_range(begin->byte_offset, slice->byte_count_));

  const View view = slice->get_view();
  const std::size_t skipped_count = (begin - blocks_.begin()) * kBlockLinkCount;
  const std::size_t last_block_position = (blocks.size() - 1) * kBlockLinkCount;
  const auto limit_position = [&](std::size_t position) {
    return std::clamp(skipped_count + position, begin_position_, end_position_) - skipped_count;
  };
  slice->begin_position_ =
      find_position(limit_position(0), limit_position(kBlockLinkCount),
                    [&](std::size_t position) { return view.get_key(position) < first_key; });
  slice->end_position_ = find_position(
      limit_position(last_block_position), limit_position(last_block_position + kBlockLinkCount),
      [&](std::size_t position) { return view.get_key(position) <= last_key; });
  if (slice->begin_position_ >= slice->end_position_) {
    return LayerChunk{};
  }
  return LayerChunk{{.size = slice->end_position_ - slice->begin_position_},
                    slice,
                    std::span(blocks).size_bytes() + slice->byte_count_};
}

void PackedLinks::prefetch_block(LinkKey key) const {
  const Block& block = *find_block(key);
  for (std::size_t offset = block.byte_offset; is_in_memory() && offset < block.get_end_offset();
       offset += 64) {
    __builtin_prefetch(bytes_.data() + offset);
  }
}

auto PackedLinks::find_block(LinkKey key) const -> std::vector<Block>::const_iterator {
  const std::size_t end = find_position(
      1, blocks_.size(), [&](std::size_t index) { return blocks_[index].first_key <= key; });
  return blocks_.begin() + static_cast<std::ptrdiff_t>(end - 1);
}

Result<SharedBytes> PackedLinks::read_byte_range(std::size_t offset, std::size_t length) const {
  return reader_ ? reader_(offset, length) : Result<SharedBytes>(bytes_.slice(offset, length));
}

bool is_flat_or_spilled(const LayerPtr& layer) {
  if (!layer->is_packed()) {
    return false;
  }
  double packet_count = 0;
  for (const LayerChunk& chunk : layer->get_chunks()) {
    packet_count +=
        chunk.get_packed_links().get_packets_per_link() * static_cast<double>(chunk.links.size);
  }
  return is_spilled(layer) ||
         static_cast<double>(layer->get_link_count()) > kMinFlatLinksPerPacket * packet_count;
}

}  // namespace trafmat

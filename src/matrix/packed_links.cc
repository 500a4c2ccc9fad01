#include "matrix/packed_links.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "common/prefetch.h"

namespace trafmat {
namespace {

// Fields are accessed as 64-bit words at byte offsets, so a word may extend past the last field,
// and a field that does not start on a byte boundary has at most kMaxUnalignedBits.
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr unsigned kMaxUnalignedBits = 56;

std::size_t get_array_bytes(std::size_t field_count, unsigned field_bits) {
  return (field_count * field_bits + 7) / 8;
}

std::size_t get_end_offset(const PackedLinks::Block& block, std::size_t link_count) {
  return block.byte_offset + get_array_bytes(link_count - 1, block.delta_bits) +
         get_array_bytes(link_count, block.count_bits);
}

template <typename GetField>
std::uint8_t get_field_bits(std::size_t field_count, GetField get_field) {
  std::uint64_t combined = 0;
  for (std::size_t index = 0; index < field_count; ++index) {
    combined |= get_field(index);
  }
  const unsigned bits = std::bit_width(combined);
  return bits > kMaxUnalignedBits ? 64 : bits;
}

// Returns the end of the array.
template <typename GetField>
std::uint8_t* write_fields(std::uint8_t* output, std::size_t field_count, unsigned field_bits,
                           GetField get_field) {
  std::uint64_t word = 0;
  unsigned word_bits = 0;
  for (std::size_t index = 0; index < field_count; ++index) {
    word |= get_field(index) << word_bits;
    store_unaligned(output, word);
    word_bits += field_bits;
    output += word_bits / 8;
    word = field_bits == 64 ? 0 : word >> (word_bits & ~7U);
    word_bits %= 8;
  }
  return output + (word_bits + 7) / 8;
}

template <typename SetField>
const std::uint8_t* read_fields(const std::uint8_t* input, std::size_t field_count,
                                unsigned field_bits, SetField set_field) {
  const std::uint64_t mask = field_bits == 0 ? 0 : ~std::uint64_t{0} >> (64 - field_bits);
  for (std::size_t index = 0, bit = 0; index < field_count; ++index, bit += field_bits) {
    set_field(index, load_unaligned<std::uint64_t>(input + bit / 8) >> bit % 8 & mask);
  }
  return input + get_array_bytes(field_count, field_bits);
}

auto make_delta_getter(LinkSpan links) {
  return [links](std::size_t index) { return links.keys[index + 1] - links.keys[index]; };
}

auto make_count_getter(LinkSpan links) {
  return [links](std::size_t index) { return std::uint64_t{links.counts[index] - 1}; };
}

// Eight fields fill whole bytes, so a constant `kDeltaBits` makes every shift a constant.
template <unsigned kDeltaBits>
void unpack_keys(const std::uint8_t* input, LinkKey key, std::span<LinkKey> keys) {
  constexpr std::size_t kGroupSize = 8;
  const auto add_delta = [&](std::size_t index, std::uint64_t delta) {
    keys[index + 1] = key += delta;
  };
  for (keys[0] = key; keys.size() > kGroupSize; keys = keys.subspan(kGroupSize)) {
    input = read_fields(input, kGroupSize, kDeltaBits, add_delta);
  }
  read_fields(input, keys.size() - 1, kDeltaBits, add_delta);
}

// Indexed by Block::delta_bits.
constexpr auto kKeyUnpackers = []<unsigned... kBits>(std::integer_sequence<unsigned, kBits...>) {
  return std::array{&unpack_keys<kBits>...};
}(std::make_integer_sequence<unsigned, 65>());

void unpack_fields(const PackedLinks::Block& block, const std::uint8_t* input,
                   std::size_t link_count, MutableLinkSpan output) {
  kKeyUnpackers[block.delta_bits](input, block.first_key, {output.keys, link_count});
  if (block.count_bits == 0) {
    std::fill_n(output.counts, link_count, 1);
    return;
  }
  input += get_array_bytes(link_count - 1, block.delta_bits);
  read_fields(input, link_count, block.count_bits, [&](std::size_t index, std::uint64_t field) {
    output.counts[index] = static_cast<std::uint32_t>(field) + 1;
  });
}

}  // namespace

LayerChunk PackedLinks::pack_links(LinkSpan links) {
  const auto packed = std::make_shared<PackedLinks>();
  packed->link_count_ = packed->end_index_ = links.size;
  packed->blocks_.resize((links.size + kBlockLinkCount - 1) / kBlockLinkCount);
  const auto get_block_links = [&](const Block& block) {
    return links.subspan((&block - packed->blocks_.data()) * kBlockLinkCount,
                         packed->get_block_size(block));
  };

  std::size_t byte_count = 0;
  for (Block& block : packed->blocks_) {
    const LinkSpan part = get_block_links(block);
    block = {part.keys[0], static_cast<std::uint32_t>(byte_count),
             get_field_bits(part.size - 1, make_delta_getter(part)),
             get_field_bits(part.size, make_count_getter(part))};
    byte_count = get_end_offset(block, part.size);
    TRAFMAT_CHECK(byte_count <= UINT32_MAX);
  }
  packed->byte_count_ = byte_count + kWordBytes;

  ByteBuffer buffer(packed->byte_count_);
  store_unaligned<std::uint64_t>(buffer.data() + byte_count, 0);
  for (const Block& block : packed->blocks_) {
    const LinkSpan part = get_block_links(block);
    std::uint8_t* const counts = write_fields(buffer.data() + block.byte_offset, part.size - 1,
                                              block.delta_bits, make_delta_getter(part));
    write_fields(counts, part.size, block.count_bits, make_count_getter(part));
  }
  packed->bytes_ = std::move(buffer).share();
  return {{.size = links.size}, packed, packed->get_blocks().size_bytes() + packed->byte_count_};
}

LayerChunk PackedLinks::relocate_bytes(ByteReader reader) const {
  const auto packed = std::make_shared<PackedLinks>(*this);
  packed->reader_ = std::move(reader);
  packed->bytes_ = {};
  return {{.size = end_index_ - begin_index_}, packed, get_blocks().size_bytes()};
}

template <typename Predicate>
std::size_t PackedLinks::count_leading_links(const Block& block, Predicate is_before) const {
  std::array<LinkKey, kBlockLinkCount> keys;
  std::array<std::uint32_t, kBlockLinkCount> counts;
  const LinkSpan links = decode_block(block, {keys.data(), counts.data(), kBlockLinkCount});
  return (&block - blocks_.data()) * kBlockLinkCount +
         (std::partition_point(links.keys, links.keys + links.size, is_before) - links.keys);
}

Result<LayerChunk> PackedLinks::slice_links(LinkKey first_key, LinkKey last_key) const {
  const auto begin = std::ranges::upper_bound(blocks_.begin() + 1, blocks_.end(), first_key, {},
                                              &Block::first_key) -
                     1;
  const auto end = std::ranges::upper_bound(begin, blocks_.end(), last_key, {}, &Block::first_key);
  if (begin == end) {
    return LayerChunk{};
  }
  const std::size_t skipped_count = (begin - blocks_.begin()) * kBlockLinkCount;
  const auto slice = std::make_shared<PackedLinks>();
  std::vector<Block>& blocks = slice->blocks_;
  blocks.assign(begin, end);
  for (Block& block : blocks) {
    block.byte_offset -= begin->byte_offset;
  }
  slice->link_count_ = std::min(blocks.size() * kBlockLinkCount, link_count_ - skipped_count);
  slice->byte_count_ = get_end_offset(blocks.back(), get_block_size(end[-1])) + kWordBytes;
  TRAFMAT_ASSIGN(slice->bytes_, read_byte_range(begin->byte_offset, slice->byte_count_));

  slice->begin_index_ = std::max(
      skipped_count == 0 ? begin_index_ : 0,
      slice->count_leading_links(blocks.front(), [=](LinkKey key) { return key < first_key; }));
  slice->end_index_ = std::min(
      end_index_ - skipped_count,
      slice->count_leading_links(blocks.back(), [=](LinkKey key) { return key <= last_key; }));
  if (slice->begin_index_ >= slice->end_index_) {
    return LayerChunk{};
  }
  if (slice->begin_index_ == kBlockLinkCount) {
    return slice->slice_links(blocks[1].first_key, last_key);
  }
  return LayerChunk{{.size = slice->end_index_ - slice->begin_index_},
                    slice,
                    slice->get_blocks().size_bytes() + slice->byte_count_};
}

std::size_t PackedLinks::unpack_block(std::size_t block_index, MutableLinkSpan output) const {
  // Hardware prefetchers do not follow the many layers of a sum.
  if (block_index + 2 < blocks_.size()) {
    prefetch_bytes({bytes_.data() + blocks_[block_index + 1].byte_offset,
                    bytes_.data() + blocks_[block_index + 2].byte_offset});
  }
  LinkSpan links = decode_block(blocks_[block_index], output);
  links.size = std::min(links.size, end_index_ - block_index * kBlockLinkCount);
  if (block_index == 0 && begin_index_ > 0) {
    links = links.subspan(begin_index_);
    copy_links(links, output);
  }
  return links.size;
}

Result<SharedBytes> PackedLinks::read_byte_range(std::size_t offset, std::size_t length) const {
  return reader_ ? reader_(offset, length) : Result<SharedBytes>(bytes_.slice(offset, length));
}

LinkSpan PackedLinks::decode_block(const Block& block, MutableLinkSpan output) const {
  TRAFMAT_CHECK(!bytes_.empty());
  const std::size_t link_count = get_block_size(block);
  unpack_fields(block, bytes_.data() + block.byte_offset, link_count, output);
  return output.first(link_count);
}

std::size_t PackedLinks::get_block_size(const Block& block) const {
  return std::min(kBlockLinkCount, link_count_ - (&block - blocks_.data()) * kBlockLinkCount);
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

#include "matrix/tile_split.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/bytes.h"
#include "common/check.h"
#include "matrix/compress_links.h"
#include "matrix/volume.h"

namespace trafmat {
namespace {

using TileWords = std::array<std::uint64_t, kTileCount / 64>;
using PartTable = std::array<std::uint16_t, kTileCount>;

// Byte i of an element is bit i of its index.
constexpr auto kBitsAsBytes = [] {
  std::array<std::uint64_t, 256> table{};
  for (std::size_t bits = 1; bits < table.size(); ++bits) {
    table[bits] = (table[bits / 2] << 8) | (bits % 2);
  }
  return table;
}();

// Up to this many tiles, copying their links singly is faster than a SIMD pass.
constexpr std::size_t kMaxSparseTileCount = kTileCount / 5;

// Slightly overestimates how many of `link_count` links are in `tile_count` tiles.
std::size_t estimate_link_count(std::size_t link_count, std::size_t tile_count) {
  const std::size_t mean = link_count * tile_count / kTileCount;
  return mean + mean / 16 + 64;
}

// As compress_links, in time proportional to the set bits.
void copy_sparse_links(LinkSpan links, std::span<const std::uint64_t> bitmap,
                       MutableLinkSpan output) {
  for (std::size_t word = 0; word < bitmap.size(); ++word) {
    for (std::uint64_t bits = bitmap[word]; bits != 0; bits &= bits - 1) {
      const std::size_t index = (word * kBitmapWordBits) + std::countr_zero(bits);
      *output.keys++ = links.keys[index];
      *output.counts++ = links.counts[index];
    }
  }
}

// Collects the links of each part in the cache, and appends them to its builder in runs.
class PartBuffers {
 public:
  explicit PartBuffers(std::span<LayerBuilder> builders) : builders_(builders) {
    for (std::uint32_t part = 0; part < cursors_.size(); ++part) {
      cursors_[part] = {part * capacity_, (part + 1) * capacity_};
    }
  }

  void add_links(LinkSpan links, const std::uint32_t* tiles, const PartTable& part_by_tile) {
    const MutableLinkSpan buffer = buffer_;
    for (std::size_t index = 0; index < links.size; ++index) {
      const std::size_t part = part_by_tile[tiles[index]];
      Cursor& cursor = cursors_[part];
      const std::uint32_t position = cursor.position++;
      buffer.keys[position] = links.keys[index];
      buffer.counts[position] = links.counts[index];
      if (position + 1 == cursor.end) [[unlikely]] {
        flush_part(part);
      }
    }
  }

  [[gnu::noinline]] void flush_part(std::size_t part) {
    const std::uint32_t begin = part * capacity_;
    const std::uint32_t end = std::exchange(cursors_[part].position, begin);
    if (part < builders_.size()) {
      builders_[part].append_links(buffer_.first(end).subspan(begin));
    }
  }

 private:
  struct Cursor {
    std::uint32_t position = 0;
    std::uint32_t end = 0;
  };

  // An odd number of cache lines, so that the parts start in different cache sets.
  static std::uint32_t choose_capacity(std::size_t part_count) {
    constexpr std::size_t kLineLinkCount = 16;
    constexpr std::size_t kTotalLineCount = 2048;
    return (std::clamp<std::size_t>(kTotalLineCount / part_count, 1, 64) | 1) * kLineLinkCount;
  }

  std::span<LayerBuilder> builders_;
  // The last buffer takes the links that are in no part.
  std::vector<Cursor> cursors_ = std::vector<Cursor>(builders_.size() + 1);
  std::uint32_t capacity_ = choose_capacity(cursors_.size());
  LayerBuilder storage_{cursors_.size() * capacity_};
  MutableLinkSpan buffer_ = storage_.reserve_links(cursors_.size() * capacity_);
};

}  // namespace

std::vector<std::uint32_t> list_tiles(const TileSet& tiles) {
  std::vector<std::uint32_t> list;
  list.reserve(std::bit_ceil(tiles.count()));
  const auto words = std::bit_cast<TileWords>(tiles);
  for (std::size_t index = 0; index < words.size(); ++index) {
    for (std::uint64_t word = words[index]; word != 0; word &= word - 1) {
      list.push_back(64 * index + std::countr_zero(word));
    }
  }
  return list;
}

TileSplitter::TileSplitter(std::span<const TileSet> parts) : parts_(parts.begin(), parts.end()) {
  TRAFMAT_CHECK(parts.size() <= kTileCount);
  part_by_tile_.fill(parts.size());
  for (std::size_t part = 0; part < parts.size(); ++part) {
    tile_counts_.push_back(parts[part].count());
    for (const std::uint32_t tile : list_tiles(parts[part])) {
      TRAFMAT_CHECK(part_by_tile_[tile] == parts.size(), "tile={} is in two parts", tile);
      part_by_tile_[tile] = part;
    }
  }
}

std::vector<LayerPtr> TileSplitter::split_layer(const Layer& layer) const {
  std::vector<LayerBuilder> builders;
  builders.reserve(tile_counts_.size());
  for (const std::size_t tile_count : tile_counts_) {
    builders.emplace_back(estimate_link_count(layer.get_link_count(), tile_count));
  }
  PartBuffers buffers(builders);
  for (const LayerChunk& chunk : layer.get_chunks()) {
    visit_tiles({chunk.links.keys, chunk.links.size}, [&](std::size_t offset, auto tiles) {
      buffers.add_links(chunk.links.subspan(offset, tiles.size()), tiles.data(), part_by_tile_);
    });
  }
  std::vector<LayerPtr> parts(builders.size());
  for (std::size_t part = 0; part < parts.size(); ++part) {
    buffers.flush_part(part);
    parts[part] = attach_filtered_volume(builders[part].finish_layer(), layer, parts_[part]);
  }
  return parts;
}

TileFilter::TileFilter(const TileSet& tiles) : tile_count_(tiles.count()) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, kTileCount / 8>>(tiles);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    store_unaligned(&is_selected_[8 * index], kBitsAsBytes[bytes[index]]);
  }
}

bool TileFilter::selects_all_links(std::span<const LinkKey> keys) const {
  std::uint8_t is_selected = 1;
  visit_tiles(keys, [&](std::size_t /*offset*/, auto tiles) {
    std::uint8_t is_batch_selected = 1;
#pragma clang loop vectorize(disable) unroll_count(8)
    for (const std::uint32_t tile : tiles) {
      is_batch_selected &= is_selected_[tile];
    }
    is_selected &= is_batch_selected;
  });
  return is_selected != 0;
}

LayerBuilder TileFilter::make_builder(std::size_t link_count) const {
  return LayerBuilder(estimate_link_count(link_count, tile_count_));
}

void TileFilter::append_selected_links(LinkSpan links, LayerBuilder& builder) const {
  std::array<std::uint8_t, kTileBatchSize + kBitmapWordBits> labels;
  std::array<std::uint64_t, kTileBatchSize / kBitmapWordBits> bitmap;
  visit_tiles({links.keys, links.size}, [&](std::size_t offset, auto tiles) {
    const LinkSpan batch = links.subspan(offset, tiles.size());
    for (std::size_t index = 0; index < batch.size; ++index) {
      labels[index] = is_selected_[tiles[index]];
    }
    std::fill_n(&labels[batch.size], kBitmapWordBits, 0);
    const std::size_t word_count = round_up(batch.size, kBitmapWordBits) / kBitmapWordBits;
    const std::size_t link_count = match_labels(labels.data(), word_count, 1, bitmap.data());
    const MutableLinkSpan output = builder.reserve_links(link_count);
    if (tile_count_ <= kMaxSparseTileCount) {
      copy_sparse_links(batch, {bitmap.data(), word_count}, output);
    } else {
      compress_links(batch, bitmap.data(), output);
    }
    builder.commit_links(link_count);
  });
}

LayerPtr filter_layer(const LayerPtr& layer, const TileSet& tiles) {
  if (tiles.all()) {
    return layer;
  }
  const TileFilter filter(tiles);
  LayerBuilder builder = filter.make_builder(layer->get_link_count());
  for (const LayerChunk& chunk : layer->get_chunks()) {
    filter.append_selected_links(chunk.links, builder);
  }
  return attach_filtered_volume(builder.finish_layer(), *layer, tiles);
}

}  // namespace trafmat

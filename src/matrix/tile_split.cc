#include "matrix/tile_split.h"

#include <algorithm>
#include <numeric>

#include "common/bytes.h"
#include "common/check.h"
#include "matrix/compress_links.h"

namespace trafmat {
namespace {

using PartTable = std::array<std::uint16_t, kTileCount>;

// Up to this many parts, a SIMD pass per part is faster than one scalar scatter.
constexpr std::size_t kMaxCompressedPartCount = 16;
// Up to this many tiles, copying their links singly is faster than a SIMD pass.
constexpr std::size_t kMaxSparseTileCount = kTileCount / 5;

// Calls `visit` with consecutive spans of at most `max_size` links.
template <typename Visit>
void for_each_batch(const Layer& layer, std::size_t max_size, Visit visit) {
  for (const LayerChunk& chunk : layer.get_chunks()) {
    const LinkSpan links = chunk.links;
    for (std::size_t begin = 0; begin < links.size; begin += max_size) {
      visit(links.subspan(begin, std::min(max_size, links.size - begin)));
    }
  }
}

// Slightly overestimates how many of `link_count` links are in `tile_count` tiles.
std::size_t estimate_link_count(std::size_t link_count, std::size_t tile_count) {
  const std::size_t mean = link_count * tile_count / kTileCount;
  return mean + mean / 16 + 64;
}

void compress_parts(const Layer& layer, const PartTable& part_by_tile,
                    std::span<LayerBuilder> builders) {
  constexpr std::size_t kBatchSize = 1024;
  std::array<std::uint8_t, kBatchSize + kBitmapWordBits> labels;
  std::array<std::uint64_t, kBatchSize / kBitmapWordBits> bitmap;
  for_each_batch(layer, kBatchSize, [&](LinkSpan links) {
    for (std::size_t index = 0; index < links.size; ++index) {
      labels[index] = part_by_tile[get_tile(links.keys[index])];
    }
    std::fill_n(&labels[links.size], kBitmapWordBits, builders.size());
    const std::size_t word_count = round_up(links.size, kBitmapWordBits) / kBitmapWordBits;
    for (std::size_t part = 0; part < builders.size(); ++part) {
      const std::size_t link_count = match_labels(labels.data(), word_count, part, bitmap.data());
      LayerBuilder& builder = builders[part];
      builder.commit_links(compress_links(links, bitmap.data(), builder.reserve_links(link_count)));
    }
  });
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

void gather_links(LinkSpan links, std::span<const std::uint16_t> indices, LayerBuilder& builder) {
  MutableLinkSpan output = builder.reserve_links(indices.size());
  for (const std::size_t index : indices) {
    *output.keys++ = links.keys[index];
    *output.counts++ = links.counts[index];
  }
  builder.commit_links(indices.size());
}

// Sorts each cache-sized batch by part with a counting sort of its indices. Parts are loaded in
// groups, so that few store addresses wait for a load.
void scatter_parts(const Layer& layer, const PartTable& part_by_tile,
                   std::span<LayerBuilder> builders) {
  constexpr std::size_t kBatchSize = 16384;
  constexpr std::size_t kGroupSize = 8;
  std::vector<std::uint16_t> parts(kBatchSize + kGroupSize);
  std::vector<std::uint16_t> sorted_indices(parts.size());
  std::vector<std::uint32_t> offsets(builders.size() + 1);
  for_each_batch(layer, kBatchSize, [&](LinkSpan links) {
    for (std::size_t index = 0; index < links.size; ++index) {
      parts[index] = part_by_tile[get_tile(links.keys[index])];
    }
    std::fill_n(&parts[links.size], kGroupSize, builders.size());
    std::array<std::uint32_t, kGroupSize> group;

    std::ranges::fill(offsets, 0);
    for (std::size_t begin = 0; begin < links.size; begin += kGroupSize) {
      std::copy_n(&parts[begin], kGroupSize, group.begin());
      for (const std::uint32_t part : group) {
        ++offsets[part];
      }
    }
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (std::size_t begin = 0; begin < links.size; begin += kGroupSize) {
      std::copy_n(&parts[begin], kGroupSize, group.begin());
      for (std::uint32_t& entry : group) {
        entry = offsets[entry]++;
      }
      for (std::size_t lane = 0; lane < kGroupSize; ++lane) {
        sorted_indices[group[lane]] = begin + lane;
      }
    }

    std::size_t begin = 0;
    for (std::size_t part = 0; part < builders.size(); begin = offsets[part++]) {
      gather_links(links, std::span(sorted_indices).subspan(begin, offsets[part] - begin),
                   builders[part]);
    }
  });
}

}  // namespace

TileSplitter::TileSplitter(std::span<const TileSet> parts) {
  TRAFMAT_CHECK(parts.size() <= kTileCount);
  part_by_tile_.fill(parts.size());
  for (std::size_t part = 0; part < parts.size(); ++part) {
    tile_counts_.push_back(parts[part].count());
    for (std::size_t tile = 0; tile < kTileCount; ++tile) {
      if (parts[part][tile]) {
        TRAFMAT_CHECK(part_by_tile_[tile] == parts.size(), "tile={} is in two parts", tile);
        part_by_tile_[tile] = part;
      }
    }
  }
}

std::vector<LayerPtr> TileSplitter::split_layer(const Layer& layer) const {
  std::vector<LayerBuilder> builders;
  builders.reserve(tile_counts_.size());
  for (const std::size_t tile_count : tile_counts_) {
    builders.emplace_back(estimate_link_count(layer.get_link_count(), tile_count));
  }
  if (builders.size() <= kMaxCompressedPartCount) {
    compress_parts(layer, part_by_tile_, builders);
  } else {
    scatter_parts(layer, part_by_tile_, builders);
  }
  std::vector<LayerPtr> parts(builders.size());
  std::ranges::transform(builders, parts.begin(), &LayerBuilder::finish_layer);
  return parts;
}

TileFilter::TileFilter(const TileSet& tiles) : tile_count_(tiles.count()) {
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    is_selected_[tile] = tiles[tile] ? 1 : 0;
  }
}

LayerBuilder TileFilter::make_builder(std::size_t link_count) const {
  return LayerBuilder(estimate_link_count(link_count, tile_count_));
}

void TileFilter::append_selected_links(LinkSpan links, LayerBuilder& builder) const {
  constexpr std::size_t kBatchSize = 1024;
  std::array<std::uint8_t, kBatchSize + kBitmapWordBits> labels;
  std::array<std::uint64_t, kBatchSize / kBitmapWordBits> bitmap;
  for (std::size_t begin = 0; begin < links.size; begin += kBatchSize) {
    const LinkSpan batch = links.subspan(begin, std::min(kBatchSize, links.size - begin));
    for (std::size_t index = 0; index < batch.size; ++index) {
      labels[index] = is_selected_[get_tile(batch.keys[index])];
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
  }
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
  return builder.finish_layer();
}

}  // namespace trafmat

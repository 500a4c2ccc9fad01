#include "matrix/tile_split.h"

#include <algorithm>

#include "common/check.h"

namespace trafmat {
namespace {

constexpr std::size_t kFilterBatchSize = 1024;

}  // namespace

TileSplitter::TileSplitter(std::span<const TileSet> parts) : part_count_(parts.size()) {
  TRAFMAT_CHECK(part_count_ <= kTileCount);
  part_by_tile_.fill(part_count_);
  for (std::size_t part = 0; part < part_count_; ++part) {
    for (std::size_t tile = 0; tile < kTileCount; ++tile) {
      if (parts[part][tile]) {
        TRAFMAT_CHECK(part_by_tile_[tile] == part_count_, "tile={} is in two parts", tile);
        part_by_tile_[tile] = part;
      }
    }
  }
}

std::vector<LayerPtr> TileSplitter::split_layer(const Layer& layer) const {
  std::vector<std::size_t> link_counts(part_count_ + 1);
  for (const LayerChunk& chunk : layer.get_chunks()) {
    for (const LinkKey key : std::span(chunk.links.keys, chunk.links.size)) {
      ++link_counts[part_by_tile_[get_tile(key)]];
    }
  }

  std::vector<LayerBuilder> builders(link_counts.begin(), link_counts.end());
  std::vector<MutableLinkSpan> outputs(builders.size());
  for (std::size_t part = 0; part < builders.size(); ++part) {
    outputs[part] = builders[part].reserve_links(link_counts[part]);
  }
  for (const LayerChunk& chunk : layer.get_chunks()) {
    const LinkSpan links = chunk.links;
    for (std::size_t index = 0; index < links.size; ++index) {
      MutableLinkSpan& output = outputs[part_by_tile_[get_tile(links.keys[index])]];
      *output.keys++ = links.keys[index];
      *output.counts++ = links.counts[index];
    }
  }

  std::vector<LayerPtr> parts(part_count_);
  for (std::size_t part = 0; part < part_count_; ++part) {
    builders[part].commit_links(link_counts[part]);
    parts[part] = builders[part].finish_layer();
  }
  return parts;
}

LayerPtr filter_layer(const LayerPtr& layer, const TileSet& tiles) {
  if (tiles.all()) {
    return layer;
  }
  LayerBuilder builder(layer->get_link_count() * tiles.count() / kTileCount + 2 * kFilterBatchSize);
  for (const LayerChunk& chunk : layer->get_chunks()) {
    const LinkSpan links = chunk.links;
    for (std::size_t begin = 0; begin < links.size; begin += kFilterBatchSize) {
      const std::size_t end = std::min(begin + kFilterBatchSize, links.size);
      const MutableLinkSpan output = builder.reserve_links(end - begin);
      std::size_t link_count = 0;
      for (std::size_t index = begin; index < end; ++index) {
        const LinkKey key = links.keys[index];
        output.keys[link_count] = key;
        output.counts[link_count] = links.counts[index];
        link_count += tiles[get_tile(key)] ? 1 : 0;
      }
      builder.commit_links(link_count);
    }
  }
  return builder.finish_layer();
}

}  // namespace trafmat

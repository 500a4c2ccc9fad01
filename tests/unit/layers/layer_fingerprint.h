#pragma once

#include <cstdint>
#include <vector>

#include "matrix/key_range.h"
#include "matrix/tile_split.h"

namespace trafmat {

// Returns a hash of the sum of `layers` restricted to `tiles`. It is linear in the counts, so it
// does not depend on how the matrix is divided into layers.
inline std::uint64_t compute_fingerprint(const std::vector<LayerPtr>& layers,
                                         const TileSet& tiles = get_all_tiles()) {
  std::uint64_t fingerprint = 0;
  const std::vector<LayerPtr> unpacked_layers = *load_key_range(layers, {});
  for (const LayerPtr& layer : unpacked_layers) {
    for (const LayerChunk& chunk : layer->get_chunks()) {
      for (std::size_t index = 0; index < chunk.links.size; ++index) {
        const LinkKey key = chunk.links.keys[index];
        const std::uint64_t mixed_key = (key ^ key >> 29) * 0xD6E8FEB86659FD93;
        if (tiles[get_tile(key)]) {
          fingerprint += ((mixed_key ^ mixed_key >> 32) | 1) * chunk.links.counts[index];
        }
      }
    }
  }
  return fingerprint;
}

}  // namespace trafmat

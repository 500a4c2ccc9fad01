#include "block/frame/frame_part.h"

#include "block/codec/block_reader.h"
#include "block/volume/volume_section.h"

namespace trafmat {

Result<DecodedPart> validate_and_decode_part(const PartView& part) {
  const TileFilter tiles(part.tiles);
  const TileRanks ranks(part.tiles);
  DecodedPart decoded;
  for (const BlockView& block : part.blocks) {
    TRAFMAT_TRY(validate_and_decode_block(block, ranks, tiles, decoded));
  }
  TRAFMAT_TRY(validate_volume_section(part.volume, part.valid, part.tiles));
  TRAFMAT_TRY(
      attach_volume_section(part.volume, part.valid, part.valid, get_all_tiles(), decoded.layers));
  return decoded;
}

Result<std::vector<LayerPtr>> decode_part(const PartView& part, OffsetRange range,
                                          const TileSet& tiles, DecodedLayers form) {
  const TileSet& filter = (part.tiles & ~tiles).any() ? tiles : get_all_tiles();
  const TileRanks ranks(part.tiles);
  TRAFMAT_ASSIGN(std::vector<LayerPtr> layers,
                 decode_blocks(part.blocks, &ranks, range, filter,
                               part.volume.empty() ? form : DecodedLayers::kPerWindow));
  TRAFMAT_TRY(attach_volume_section(part.volume, part.valid, range, filter, layers, part.owner));
  return layers;
}

}  // namespace trafmat

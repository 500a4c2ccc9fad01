#include "block/frame/frame_part.h"

#include "block/codec/block_reader.h"

namespace trafmat {

Result<DecodedPart> validate_and_decode_part(const PartView& part) {
  const TileFilter tiles(part.tiles);
  const TileRanks ranks(part.tiles);
  DecodedPart decoded;
  for (const BlockView& block : part.blocks) {
    TRAFMAT_TRY(validate_and_decode_block(block, ranks, tiles, decoded));
  }
  return decoded;
}

Result<std::vector<LayerPtr>> decode_part(const PartView& part, OffsetRange range,
                                          const TileSet& tiles) {
  const bool needs_filter = (part.tiles & ~tiles).any();
  const TileRanks ranks(part.tiles);
  return decode_blocks(part.blocks, &ranks, range, needs_filter ? tiles : get_all_tiles());
}

}  // namespace trafmat

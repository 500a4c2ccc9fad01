#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "block/frame/frame.h"

// A split frame is its tables and one part per tile set. frame_tables.h gives the byte layout.
// Every function here is thread-safe, accepts arbitrary bytes, reports malformed ones as
// kInvalidArgument, and takes time and memory in proportion to their size.
namespace trafmat {

// The links of one frame in one tile set, with their level-17 structure. `blocks` points into the
// parsed bytes, which must outlive it.
struct PartView {
  // Reads no block.
  static Result<PartView> parse(ByteSpan bytes);

  KeyFingerprint key_fingerprint = 0;
  OffsetRange valid;              // The frame's. Never empty.
  TileSet tiles;                  // Never empty.
  std::vector<BlockView> blocks;  // Partitions `valid`, in order.
  ByteSpan volume;                // As in FrameView.
  // The caller may set this to the parsed bytes. Decoded layers then share them instead of copying
  // a large volume table.
  SharedBytes owner;
};

struct DecodedPart {
  // The part's packets in each window of kMinLevel that overlaps `valid`, in order. None exceeds
  // the size of that overlap.
  std::vector<std::uint32_t> slice_packet_counts;
  std::vector<LayerPtr>
      layers;  // One per window of kBlockLevel that overlaps `valid`, maybe empty.
};

// Checks everything that validate_frame checks and that one part can show, and that every link is
// in part.tiles, in the same pass that decodes it. After success, decode_part succeeds for every
// permitted range. The caller checks that the slice_packet_counts of all parts sum to the frame's.
Result<DecodedPart> validate_and_decode_part(const PartView& part);

// As decode_frame, except that a layer has at most the packet total of its range.
Result<std::vector<LayerPtr>> decode_part(const PartView& part, OffsetRange range,
                                          const TileSet& tiles = get_all_tiles(),
                                          DecodedLayers form = DecodedLayers::kPerWindow);

// Validates {tables, part...} and returns their unsplit frame. Decodes each part once per window of
// kMinLevel, so it is several times slower than the other functions.
Result<SharedBytes> join_parts(std::span<const SharedBytes> tables_and_parts);

}  // namespace trafmat

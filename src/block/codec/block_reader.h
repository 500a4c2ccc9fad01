#pragma once

#include <span>
#include <vector>

#include "block/aggregation/tile_ranks.h"
#include "block/frame/frame_part.h"
#include "matrix/tile_split.h"

// A fragment is the packets of a frame or part in one level-20 window, and a slice those in one
// level-17 window. A block holds one fragment or two consecutive ones, and lists each of their
// links once, in increasing order of (source, destination). Pairing fragments with many common
// links saves bytes and anonymization, but makes decoding one of them slower.
//
// Block:
//   u8       fragment_count: 1 or 2
//   u32      link_count, at most the number of packets
//   u16      dictionary_size, which may be 0
//   ...      the dictionary: one u32 per frequent destination
//   ...      groups, until they hold link_count links
//   16 zero bytes, so that a decoder can load whole vectors
//
// Group, whose columns are those of column_codec.h:
//   u16      group_size, 1 to 4,096. In a part, bit 15 marks a ranked group.
//   column   source deltas: each link's source minus the previous link's
//   column   references: 1 plus the dictionary index of each link's destination, or 0
//   column   literals: the destination of each link with reference 0 and a nonzero source delta
//   column   gaps: for each link with reference 0 and source delta 0, its destination minus the
//            previous link's, minus 1
//   ...      per fragment, a section with the counts column and, if the fragment has two or more
//            slices, four slice columns
//
// Differences are modulo 2^32, and the link before the first group is (0, 0). The counts column has
// each link's packets in the fragment: minus 1 in a block of one fragment, and possibly 0 in a
// block of two.
//
// In a ranked group, a literal is (destination >> 12) << b | rank, and a gap is the same with the
// difference from the previous link's destination >> 12. `rank` is the index of the link's tile
// among the part's tiles, and b the bit length of the largest index. A larger rank means the last
// tile.
//
// The slice columns are for the links with 1, 2 to 15, 16 to 255, and more packets in the fragment.
// The first has each link's slice index. The others have the count of each link in slice 0, then in
// slice 1, and so on. The last slice is omitted and holds the remainder.
namespace trafmat {

Status validate_block(const BlockView& block);

// Checks a block of a part, whose tiles both `ranks` and `tiles` describe, and appends its contents
// to `decoded`.
Status validate_and_decode_block(const BlockView& block, const TileRanks& ranks,
                                 const TileFilter& tiles, DecodedPart& decoded);

// Implements decode_frame and decode_part. `ranks` is null for a frame.
Result<std::vector<LayerPtr>> decode_blocks(std::span<const BlockView> blocks,
                                            const TileRanks* ranks, OffsetRange range,
                                            const TileSet& tiles, DecodedLayers form);

}  // namespace trafmat

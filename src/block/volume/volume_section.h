#pragma once

#include <span>
#include <vector>

#include "block/volume/volume_codec.h"
#include "common/cut.h"

// The optional end of a frame or a part: one volume table for each fragment.
// The readers accept arbitrary bytes, and do nothing for an empty section.
namespace trafmat {

// Returns `prefix` and the section of `tables`, which has an element for each fragment. The section
// is empty if all of them are.
[[nodiscard]] SharedBytes append_volume_section(ByteSpan prefix,
                                                std::span<const SharedBytes> tables);

// Returns the table of each of `fragment_count` fragments, without reading it.
Result<std::vector<ByteSpan>> locate_volume_tables(ByteSpan section, std::size_t fragment_count);

// Checks that each table of the packets at `valid` decodes, has only links of `tiles`, has no more
// packets in a slice than the slice has offsets, and has possible lengths.
Status validate_volume_section(ByteSpan section, OffsetRange valid, const TileSet& tiles);

// `layers` has an element for each fragment of `valid` that overlaps `range`. Gives each its volume
// in `range` and `tiles`, which it copies without decoding.
Status attach_volume_section(ByteSpan section, OffsetRange valid, OffsetRange range,
                             const TileSet& tiles, std::span<LayerPtr> layers);

// Returns the tables of an unsplit frame, given the sections of its parts.
Result<std::vector<SharedBytes>> join_volume_sections(std::span<const ByteSpan> sections,
                                                      OffsetRange valid);

}  // namespace trafmat

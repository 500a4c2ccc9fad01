#pragma once

#include <span>
#include <vector>

#include "block/volume/volume_codec.h"
#include "common/cut.h"

// The optional end of a frame or a part: one volume table for each fragment.
// The readers accept arbitrary bytes, and do nothing for an empty section.
//
// The layout is the u8 version 1 and one section per fragment with its table. Wider addresses would
// take another version. A table is empty, or is blocks followed by 16 zero bytes. Its entries
// increase by link, service and slice. It may have fewer packets than its fragment, which is how a
// query finds packets without lengths.
//
// A block is its first and last link, each a u64 with the source in the high half, and a section
// with a u16 entry count (1 to 2,055) and nine columns (codec/column_codec.h):
//   1    The source minus the previous entry's, or minus the first link's
//   2    The destination, likewise as a difference if the source is the same
//   3-5  The protocol XOR 6, and the source and destination port plus 3 modulo 2^16. Within a link,
//        each is XORed with the previous entry's. Port 65535 is any port from 32768, 65534 is none,
//        and 65533 an unrecorded service.
//   6    The index of the slice in the fragment
//   7    The packets minus 1
//   8-9  The low and the high 32 bits of the bytes, which are 1 to 2^24 - 1 per packet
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
// in `range` and `tiles`, without decoding it. It copies each table, unless that is most of the
// non-empty `owner`, which contains `section`.
Status attach_volume_section(ByteSpan section, OffsetRange valid, OffsetRange range,
                             const TileSet& tiles, std::span<LayerPtr> layers,
                             const SharedBytes& owner = {});

// Returns the tables of an unsplit frame, given the sections of its parts.
Result<std::vector<SharedBytes>> join_volume_sections(std::span<const ByteSpan> sections,
                                                      OffsetRange valid);

}  // namespace trafmat

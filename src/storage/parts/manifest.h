#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "block/frame/frame.h"
#include "common/bytes.h"
#include "common/result.h"
#include "common/tile_set.h"
#include "storage/files/part_types.h"

// The log record of a frame whose links are stored as parts (docs/design/parts.md).
namespace trafmat {

// Numbers a frame's parts: first the data parts, then two parity parts for each group. Data part i
// belongs to group i % group_count. Any two parts of a group can be computed from the others.
struct PartGrouping {
  std::uint32_t data_part_count = 0;
  std::uint32_t group_count = 0;

  // Whether every group has 1 to kMaxGroupDataPartCount data parts.
  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] std::uint32_t get_part_count() const;
  [[nodiscard]] bool is_parity(std::uint32_t index) const { return index >= data_part_count; }
  [[nodiscard]] std::uint32_t get_group(std::uint32_t index) const;
  // Returns the indexes of the data parts of `group`, then those of its parity parts.
  [[nodiscard]] std::vector<std::uint32_t> list_members(std::uint32_t group) const;

  bool operator==(const PartGrouping&) const = default;
};

struct ManifestEntry {
  NodeId node = 0;  // Where the part was durable at the commit. Distinct within a group.
  std::uint32_t byte_count = 0;
  std::uint64_t checksum = 0;  // See compute_part_checksum.
  TileSet tiles;               // The data parts partition all tiles. Empty for a parity part.

  bool operator==(const ManifestEntry&) const = default;
};

struct Manifest {
  FeedId feed = 0;
  OffsetRange valid;  // Never empty.
  std::uint64_t attempt = 0;
  PartGrouping grouping;
  std::vector<ManifestEntry> parts;

  [[nodiscard]] PartId get_part_id(std::uint32_t index) const {
    return {feed, valid.begin, attempt, index};
  }
  [[nodiscard]] std::uint64_t count_data_bytes() const;

  bool operator==(const Manifest&) const = default;
};

[[nodiscard]] std::uint64_t compute_part_checksum(ByteSpan part);

// Returns the payload of the record of `manifest`. `tables` are the frame's encoded tables.
[[nodiscard]] SharedBytes encode_manifest_record(const Manifest& manifest, ByteSpan tables);

// Whether the payload of a feed's record is a manifest, not a whole frame.
[[nodiscard]] bool is_manifest_record(ByteSpan payload);

// These return kCorrupt for a malformed payload.
Result<Manifest> parse_manifest_record(ByteSpan payload);
// Accepts both kinds of record. The result of a manifest has no blocks.
Result<FrameView> parse_record_tables(ByteSpan payload);

}  // namespace trafmat

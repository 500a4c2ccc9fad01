#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "storage/files/part_types.h"
#include "storage/files/segment_store.h"

// Stores parts and their retention floors in segments of kPartLog. See
// docs/design/segment-format.md.
namespace trafmat {

using PartFileNumber = std::uint32_t;
using PartFloors = std::map<FeedId, std::uint64_t>;

struct PartPosition {
  PartFileNumber file = 0;
  std::uint32_t record = 0;

  bool operator==(const PartPosition&) const = default;
};

struct LocatedPart {
  PartInfo info;
  PartPosition position;
};

[[nodiscard]] constexpr SegmentId make_part_file_id(PartFileNumber file) {
  return {kPartLog, 1, file};
}

[[nodiscard]] constexpr SegmentId make_floor_file_id(PartFileNumber file) {
  return {kPartLog, 0, file};
}

[[nodiscard]] LogRecord make_part_record(const PartInfo& info, SharedBytes bytes,
                                         std::uint32_t record);

// Appends the directory of `parts`, which are all records of `file`, and closes it in the
// background. If that fails, the file is scanned at the next start.
void close_part_file(SegmentStore& store, PartFileNumber file, std::span<const PartInfo> parts);

struct PartFileContents {
  std::vector<LocatedPart> parts;  // Those whose descriptions are intact.
  bool is_damaged = false;         // Some bytes that describe parts are unreadable.
};

// Returns the extents, sorted by feed, of the file that ends with `last_record`. Returns none
// unless that is a directory.
[[nodiscard]] std::vector<PartExtent> summarize_part_directory(const LogRecord& last_record);

// Closes `file` if it is open and intact.
Task<Result<PartFileContents>> load_part_file(SegmentStore& store, SegmentInfo file);

// Reads what only load_part_file() and a restart need: the header, the footer and the directory.
// Fails as read_part_records() does.
Task<Status> verify_part_file(SegmentStore& store, SegmentId file);

// Returns `count` consecutive parts. Fails with kNotFound, kCorrupt or kOverloaded.
Task<Result<std::vector<SharedBytes>>> read_part_records(SegmentStore& store, PartPosition first,
                                                         std::uint32_t count);

// Returns the highest floors that the floor files of `store` state.
[[nodiscard]] PartFloors read_part_floors(const SegmentStore& store);
[[nodiscard]] std::string encode_part_floors(const PartFloors& floors);

}  // namespace trafmat

#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "common/result.h"
#include "storage/files/segment_index.h"

// Blocking reads of one segment file.
namespace trafmat {

struct LoadedSegment {
  std::optional<StoreIdentity> identity;  // Absent if the file header is unreadable.
  SegmentIndex index;
  std::uint64_t file_bytes = 0;
  // Of a file without a footer: the offset of the last write's first record, or 0 without records.
  std::uint64_t last_write_offset = 0;
};

// Builds the index from the footer, or else from the valid records, which it then syncs:
// a crashed process may have written them without syncing. After a failed sync, a later one can
// succeed and leave them volatile, which `repeats_last_write` covers. Nothing else may then use the
// file.
Result<LoadedSegment> load_segment_file(const std::filesystem::path& path, SegmentId id,
                                        bool repeats_last_write = false);

// Returns the records at `location` that match `request`.
Result<std::vector<LogRecord>> read_segment_file(const std::filesystem::path& path,
                                                 RecordLocation location,
                                                 const SegmentReadRequest& request);

}  // namespace trafmat

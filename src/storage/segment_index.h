#pragma once

#include <cstdint>
#include <vector>

#include "storage/segment_types.h"

namespace trafmat {

// Locates one record. Its memory layout is also its layout in a footer.
struct SegmentIndexEntry {
  std::uint64_t file_offset = 0;
  std::uint64_t sequence_begin = 0;
  std::uint64_t valid_begin = 0;
  UnixMicros time = 0;
};

// What is kept in memory about a segment: at most 32 bytes per 32 KiB of records.
struct SegmentIndex {
  SegmentInfo info;
  std::vector<SegmentIndexEntry> entries;
  std::uint64_t records_end = 0;  // The file offset of the next record.

  // Adds the record that occupies the file offsets [records_end, record_end).
  void add_record(const RecordMetadata& metadata, std::uint64_t record_end);

  // Returns file offsets that start at a record and contain every match. Takes O(log n) time.
  [[nodiscard]] OffsetRange find_file_range(const SegmentReadRequest& request) const;
};

// Whether `next` may follow `previous` in a log.
[[nodiscard]] bool is_continuation(const RecordMetadata& previous, const RecordMetadata& next);

}  // namespace trafmat

#pragma once

#include <cstdint>
#include <vector>

#include "storage/files/segment_types.h"

namespace trafmat {

// Locates one record. Its memory layout is also its layout in a footer.
struct SegmentIndexEntry {
  std::uint64_t file_offset = 0;
  std::uint64_t sequence_begin = 0;
  std::uint64_t valid_begin = 0;
  UnixMicros time = 0;
};

// Identifies the entries of one copy of a segment among the earlier contents of a reused file.
struct SegmentFileKey {
  SegmentId id;
  std::uint64_t salt = 0;  // Drawn at random when the copy is created.
};

struct RecordLocation {
  SegmentFileKey key;
  OffsetRange file_range;  // Starts at a record.
  bool is_closed = false;
  std::uint64_t records_end = 0;  // Of the whole file.
};

// The parts of one feed in one part file.
struct PartExtent {
  FeedId feed = 0;
  std::uint32_t part_count = 0;
  std::uint64_t byte_count = 0;
  OffsetRange valid;  // Contains their frames.
};

// What is kept in memory about a segment: at most 32 bytes per 32 KiB of records.
struct SegmentIndex {
  SegmentInfo info;
  std::vector<SegmentIndexEntry> entries;
  std::uint64_t records_end = 0;  // The file offset of the next record.
  std::uint64_t salt = 0;
  bool is_released = false;  // See release_entries().

  [[nodiscard]] SegmentFileKey get_file_key() const { return {info.id, salt}; }

  // Adds the record that occupies the file offsets [records_end, record_end). One that follows
  // invalid bytes always gets an entry, so that its reads need no search.
  void add_record(const RecordMetadata& metadata, std::uint64_t record_end,
                  bool follows_gap = false);

  // Keeps only the first entry. Results stay correct, but every read scans from the first record.
  void release_entries();

  // Returns a file range that contains every match. Takes O(log n) time.
  [[nodiscard]] RecordLocation locate_records(const SegmentReadRequest& request) const;

  // Returns about the size of the records that match `request`, whatever its limits.
  [[nodiscard]] std::uint64_t estimate_record_bytes(const SegmentReadRequest& request) const;
};

// Whether `next` may follow `previous` in a log.
[[nodiscard]] bool is_continuation(const RecordMetadata& previous, const RecordMetadata& next);

}  // namespace trafmat

#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>

#include "common/identifiers.h"
#include "common/log_record.h"

namespace trafmat {

struct SegmentId {
  LogId log = 0;
  Epoch epoch = 0;
  std::uint64_t index = 0;

  auto operator<=>(const SegmentId&) const = default;
};

// The segments of this id belong to the PartStore, not to a log.
inline constexpr LogId kPartLog = 0xFFFFFFFE;

// Stated by every segment file.
struct StoreIdentity {
  std::uint64_t cluster_id = 0;
  std::uint64_t key_fingerprint = 0;

  bool operator==(const StoreIdentity&) const = default;
};

// Describes the durable records of one local segment.
struct SegmentInfo {
  SegmentId id;
  std::string header;     // As passed to create_segment.
  OffsetRange sequences;  // This and the next four fields are zero while there is no record.
  OffsetRange valid;
  UnixMicros first_time = 0;
  RecordMetadata last_record;
  std::uint64_t byte_count = 0;  // Of the records in the file. Equal in equal copies.
  std::uint64_t part_bytes = 0;  // The sum of RecordMetadata::part_bytes.
  bool is_closed = false;
  // Loading found a corrupt file header or a corrupt record that was once durable. Every intact
  // record is readable. Of the write operations, only remove_segment and replace_segment succeed.
  bool is_damaged = false;
  // Corrupt records may precede or follow those that the other fields describe.
  bool may_lack_first_records = false;
  bool may_lack_last_records = false;
  bool has_corrupt_header = false;  // Set only if the records of the file are readable.

  bool operator==(const SegmentInfo&) const = default;
};

struct SegmentReadRequest {
  enum class Key : std::uint8_t {
    kSequence,     // The records whose `sequences` intersect `range`.
    kValidOffset,  // The records whose `valid` intersects `range`; never one with empty `valid`.
    kTime,         // The last record whose time is at most `time`.
  };

  Key key = Key::kSequence;
  OffsetRange range = {0, UINT64_MAX};
  UnixMicros time = 0;
  // A record end. Later records are ignored. If it is set and the file ends before it, kTime does
  // not return the file's last record, because a missing one may also match.
  std::uint64_t sequence_limit = UINT64_MAX;
  // The result ends with the record at which its metadata and payloads reach this size.
  std::size_t max_bytes = std::size_t{8} << 20;
  bool with_payload = true;  // If false, payloads are neither read nor verified.
  // Also verifies what only a restart needs: the file's header, and its footer or else that the
  // bytes after its records are readable. Local reads only.
  bool verifies_file = false;
  // With kSequence and without payloads: skips corrupt headers, and sets is_payload_lost for
  // corrupt payloads, which count toward max_bytes. The result is empty only if no further header
  // is intact.
  bool lists_intact_records = false;
  bool includes_lost_records = false;  // Otherwise a Replica stops before one. Local reads only.

  // After a takeover, the first acknowledgement waits for a read by sequence. It must not queue
  // behind the scans of the tile rebuild, which read by valid offset.
  [[nodiscard]] bool is_urgent() const { return key == Key::kSequence; }
};

}  // namespace trafmat

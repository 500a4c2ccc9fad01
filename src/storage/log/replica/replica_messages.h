#pragma once

#include <algorithm>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "common/log_record.h"
#include "common/result.h"
#include "storage/log/metadata/metadata.h"
#include "storage/log/record_query.h"

// The protocol between leaders or readers and replicas. Requests may be lost, delayed, reordered
// and duplicated.
namespace trafmat {

// The numeric values are part of the wire format.
enum class ReplicaOperation : std::uint8_t {
  // Creates an empty copy that accepts kAppend until it is fenced or the process ends.
  kCreate = 1,
  // Answers, with durable_end, once `records` are durable.
  kAppend = 2,
  // Succeeds if the copy is not fenced.
  kProbe = 3,
  // Makes the copy refuse kAppend, including those in progress, and returns its state, if any.
  kFence = 4,
  // As kFence, for a segment that etcd lists as open. Fails with kConflict if the disk is ahead.
  kFenceOpen = 5,
  // As kAppend, for records read from another copy. Creates a missing copy, fenced.
  kRestore = 6,
  // Finalizes the file of a segment that is closed in etcd, if it reaches `sequences.end`.
  kClose = 7,
  kRemove = 8,
  // Returns the states of the first `copy_limit` copies of `segment.log` from `segment` on.
  kList = 9,
  kRead = 10,
  // Makes the floor marker `segment` durable, and then removes the log's older markers. Removes a
  // marker that is corrupt or has a higher valid floor, and then fails, so that a retry writes it.
  kMarkFloor = 11,
  // Adds `records` to a second file for the segment. That file atomically replaces the copy once it
  // has all of `sequences`, and starts anew with their first record. It is closed if the copy is.
  // With header.lost_records, it is always closed, and may replace a missing copy.
  kReplace = 12,
};

// Orders the maintenance requests of successive leaders, so that a delayed kRemove cannot delete
// a copy that a later request has counted on.
struct RequestStamp {
  Epoch epoch = 0;
  std::uint64_t counter = 0;

  auto operator<=>(const RequestStamp&) const = default;
};

// Stored at the start of a segment's file, for rebuilding etcd.
struct SegmentHeader {
  // The first sequence number that the segment's epoch wrote. UINT64_MAX in an epoch's first
  // segment, which begins there, and in a restored copy, whose predecessor is durable.
  std::uint64_t epoch_sequence_begin = UINT64_MAX;
  // An estimate of the segment's final size, or 0. It selects the file that a copy overwrites.
  std::uint64_t expected_bytes = 0;
  // The last record that the epoch's takeover kept, all zero if none. Set while the epoch has no
  // committed record to show that the earlier epochs' further records were discarded.
  std::optional<RecordMetadata> takeover_end;
  // The sequence numbers below it were committed before the segment was created.
  std::uint64_t commit_end = 0;
  bool is_only_copy = false;  // The replica group has one member.
  // In a floor marker: LogHead::valid_floor at its creation, or 0 if release 0.2.0 wrote it.
  std::uint64_t valid_floor = 0;
  // If kRestore created the file: the end of the sequence numbers that its transfer copies.
  // UINT64_MAX in place of a corrupt header.
  std::uint64_t restored_end = 0;
  bool restores_removed_copy = false;   // That transfer had deleted a corrupt copy to free space.
  std::vector<TimeRange> lost_periods;  // See LogHead. Empty in a restored copy.
  // PartLosses::acceptable. Absent in an epoch's first segment, and in a restored copy.
  std::optional<std::vector<OffsetRange>> part_losses;
  std::vector<LostRecords> lost_records;  // This file has them without their payloads.
};

// The space of one node's segments.
struct DiskSpace {
  std::uint64_t free_bytes = 0;  // Until the disk counts as full.
  std::uint64_t used_bytes = 0;

  // A disk that is at most half full is never short of space, so its copies follow the load alone.
  [[nodiscard]] bool is_short_of(std::uint64_t min_free_bytes) const {
    return free_bytes < std::min(min_free_bytes, used_bytes);
  }

  // Copies in place of a node that may return leave the last eighth of a disk to ingest.
  [[nodiscard]] bool accepts_substitute_copies() const { return free_bytes >= used_bytes / 7; }
};

struct ReplicaRequest {
  ReplicaOperation operation = ReplicaOperation::kProbe;
  SegmentId segment;
  Incarnation incarnation = 0;     // kAppend, kProbe, kRemove, kReplace: the executing process.
  SegmentId newest_segment;        // kCreate, kFenceOpen: LogHead::newest_segment.
  OffsetRange sequences;           // Of the segment. kAppend, kRestore: begin; kClose: end.
  RequestStamp stamp;              // kFence, kFenceOpen, kRestore, kReplace, kRemove.
  std::vector<LogRecord> records;  // kAppend, kRestore, kReplace: consecutive.
  // kCreate, kRead, kRestore, kReplace: neither bulk traffic nor a full disk may block it.
  bool is_urgent = false;
  SegmentReadRequest query;    // kRead.
  std::size_t copy_limit = 0;  // kList.
  // kCreate, kMarkFloor. kRestore: restores_removed_copy. kReplace: that, lost_records and
  // is_only_copy.
  SegmentHeader header;
  // kCreate: a node that is short of this much space refuses with kOverloaded.
  std::uint64_t min_free_bytes = 0;
};

// The durable contents of one node's copy of a segment.
struct CopyState {
  SegmentId id;
  SegmentExtent extent;
  RecordMetadata last_record;  // Omitted by kList and for closed copies.
  // Created by kCreate in the running process, so it has every record that it ever acknowledged.
  bool is_original = false;
  bool is_closed = false;
  bool is_corrupt = false;
  SegmentHeader header;
  // The start of the process found the file's last record, even if the copy is corrupt.
  bool has_known_end = false;
  // In place of `extent` if the first records are corrupt, so that the copy's begin is unknown.
  SegmentExtent extent_after_gap;

  [[nodiscard]] const SegmentExtent& get_stored_extent() const {
    return extent.empty() ? extent_after_gap : extent;
  }
  [[nodiscard]] bool is_partly_restored() const {
    return get_stored_extent().sequences.end < header.restored_end;
  }
  [[nodiscard]] bool covers(std::uint64_t sequence_end) const {
    return !is_corrupt && header.lost_records.empty() && extent.sequences.end >= sequence_end;
  }
  // Whether it has all records up to `sequence_end`, except for those of header.lost_records.
  [[nodiscard]] bool is_intact_with_placeholders(std::uint64_t sequence_end) const {
    return !is_corrupt && is_closed && !header.lost_records.empty() &&
           extent.sequences.end == sequence_end;
  }
};

struct ReplicaResponse {
  Incarnation incarnation = 0;
  std::uint64_t durable_end = 0;
  std::vector<CopyState> copies;
  std::vector<LogRecord> records;
  DiskSpace space;  // kCreate, kFence.
};

// kAppend and kProbe fail with kFenced after a fence, and with kNotFound if the copy will never
// accept records again for another reason: a restart or corruption.
using ReplicaCallback = std::function<void(Result<ReplicaResponse>)>;

}  // namespace trafmat

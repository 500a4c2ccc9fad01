#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/log_record.h"
#include "control/placement/placement.h"
#include "control/placement/redundancy.h"
#include "storage/files/segment_types.h"
#include "storage/log/log_types.h"

// What etcd records about a log.
namespace trafmat {

[[nodiscard]] inline std::string format_log_id(LogId log) {
  if (is_feed_log(log)) {
    return std::to_string(log);
  }
  if (log == kLabelLog) {
    return "labels";
  }
  return log == kPublisherLog ? "publisher" : "rollups";
}

[[nodiscard]] inline std::string format_segment_id(SegmentId id) {
  return fmt::format("{}/{}/{}", format_log_id(id.log), id.epoch, id.index);
}

// A disk records a log's sequence floor as the index of an empty segment of epoch 0.
[[nodiscard]] constexpr SegmentId make_floor_marker(LogId log, std::uint64_t sequence_floor) {
  return {log, 0, sequence_floor};
}

[[nodiscard]] constexpr bool is_floor_marker(SegmentId id) { return id.epoch == 0; }

// Summarizes consecutive records.
struct SegmentExtent {
  OffsetRange sequences;
  OffsetRange valid;
  UnixMicros first_time = 0;
  UnixMicros last_time = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t part_bytes = 0;  // The sum of RecordMetadata::part_bytes.

  [[nodiscard]] bool empty() const { return sequences.empty(); }
  // The size that the limits on segments and retention apply to.
  [[nodiscard]] std::uint64_t get_stored_bytes() const { return byte_count + part_bytes; }

  void add_record(const LogRecord& record) {
    const RecordMetadata& metadata = record.metadata;
    if (empty()) {
      sequences = metadata.sequences;
      valid = metadata.valid;
      first_time = metadata.time;
    }
    sequences.end = metadata.sequences.end;
    valid.end = metadata.valid.end;
    last_time = metadata.time;
    byte_count += estimate_record_bytes(record);
    part_bytes += metadata.part_bytes;
  }

  // Approximates the size of `record` on disk and in memory.
  [[nodiscard]] static std::size_t estimate_record_bytes(const LogRecord& record) {
    constexpr std::size_t kOverheadBytes = 168;
    return kOverheadBytes + record.count_data_bytes() + record.metadata.checkpoint.size() +
           record.metadata.boundary_sequences.size() * sizeof(std::uint64_t);
  }

  bool operator==(const SegmentExtent&) const = default;
};

struct Member {
  NodeId node = 0;
  Incarnation incarnation = 0;

  bool operator==(const Member&) const = default;
};

// A segment whose length is not final. Only its members know which records it has.
struct OpenSegment {
  SegmentId id;
  std::vector<Member> members;
  WriteQuorum quorum{2};  // At most all members.

  [[nodiscard]] std::vector<NodeId> get_nodes() const {
    std::vector<NodeId> nodes(members.size());
    std::ranges::transform(members, nodes.begin(), &Member::node);
    return nodes;
  }

  bool operator==(const OpenSegment&) const = default;
};

// Committed records of one segment, and the nodes that should have them. A node's copy may be
// shorter, missing or corrupt, and may continue with uncommitted records.
struct StoredSegment {
  SegmentId id;
  SegmentExtent extent;  // Never empty.
  std::vector<NodeId> nodes;
  // Sorted, and not adjacent. A record leaves it as soon as any copy has it intact.
  std::vector<LostRecords> lost_records;

  [[nodiscard]] bool has_loss() const { return !lost_records.empty(); }

  // Whether the first record that `query` selects is lost. For a time, whether it may be.
  [[nodiscard]] bool is_record_lost(const SegmentReadRequest& query) const {
    using Key = SegmentReadRequest::Key;
    return std::ranges::any_of(lost_records, [&](const LostRecords& lost) {
      return query.key == Key::kTime || (query.key == Key::kSequence ? lost.sequences : lost.valid)
                                            .contains(query.range.begin);
    });
  }

  bool operator==(const StoredSegment&) const = default;
};

inline constexpr std::size_t kMaxLostPeriodCount = 32;
// The first with StoredSegment::lost_records and LogHead::acceptable_sequence_end.
inline constexpr FeatureVersion kSegmentLossFeatureVersion = 5;
inline constexpr std::uint64_t kAcceptanceRequest = UINT64_MAX;

// Every change to a log's metadata is a compare-and-swap on its head.
struct LogHead {
  Epoch epoch = 0;
  Member leader;
  std::uint64_t version = 0;               // Increases with every change.
  std::vector<OpenSegment> open_segments;  // In id order.
  SegmentId newest_segment;                // The last one that was opened.
  RecordMetadata last_closed_record;       // All zero if no segment is closed.
  std::uint64_t valid_floor = 0;
  std::uint64_t sequence_floor = 0;  // Closed segments that begin below it are deleted.
  // Set by an operator while awaits_lost_copies: if the next epoch is claimed before then, its
  // takeover uses whichever members answer. The claim clears both.
  UnixMicros forced_takeover_deadline = 0;
  bool awaits_lost_copies = false;  // The takeover of `epoch` failed for lack of copies.
  // If not empty, the evidence that a disk is ahead of this head. No further epoch is claimed.
  std::string disk_conflict;
  // A lower bound of the committed sequence numbers' end, which reveals rolled-back disks.
  std::uint64_t commit_end = 0;
  std::vector<LogTruncation> truncations;  // Oldest first.
  // When the log may have accepted the committed records that truncations have discarded. Oldest
  // first. Segment headers repeat them, so that they outlast a rebuild of etcd.
  std::vector<TimeRange> lost_periods;
  PartLosses part_losses;
  // An operator has accepted the loss of the closed segments below it, and the leader has yet to
  // find those that are lost. An operator sets kAcceptanceRequest, which the next takeover replaces
  // with its end, and which also accepts the loss of parts.
  std::uint64_t acceptable_sequence_end = 0;
  Epoch acceptance_epoch = 0;  // Of the last takeover that has accepted losses.

  [[nodiscard]] bool has_acceptance_request() const {
    return acceptable_sequence_end == kAcceptanceRequest;
  }

  void accept_part_losses() { part_losses = {.acceptable = {{0, last_closed_record.valid.end}}}; }

  void add_lost_period(TimeRange period) {
    add_time_range(period, kMaxLostPeriodCount, lost_periods);
  }

  // Makes `last` the log's last record, and moves back whatever lay beyond it. The disks' floors
  // follow valid_floor, also downward.
  void set_end(const RecordMetadata& last) {
    open_segments.clear();
    last_closed_record = last;
    commit_end = last.sequences.end;
    raise_valid_floor(valid_floor);
  }

  // A floor above the end would expire records as they commit. Requires that no segment is open.
  void raise_valid_floor(std::uint64_t floor) {
    valid_floor = std::min(std::max(valid_floor, floor), last_closed_record.valid.end);
  }

  // Records that committed records may have followed last_closed_record before `epoch`.
  void record_truncation() {
    set_end(last_closed_record);
    truncations.push_back({epoch, last_closed_record.sequences.end, last_closed_record.valid.end});
  }

  bool operator==(const LogHead&) const = default;
};

struct VersionedHead {
  std::int64_t revision = 0;  // 0 if the log has no head yet.
  LogHead head;
};

struct LogMetadata {
  LogHead head;
  std::vector<StoredSegment> closed_segments;  // Contiguous, in sequence order.
};

// Applies atomically, and only if the head still has `expected_revision`.
struct MetadataUpdate {
  LogId log = 0;
  std::int64_t expected_revision = 0;
  LogHead head;
  // Added, or replacing the entry that begins at the same sequence number.
  std::vector<StoredSegment> closed_segments;
  bool deletes_expired_segments = false;  // Those that begin below head.sequence_floor.
};

}  // namespace trafmat

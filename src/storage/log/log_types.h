#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "common/feed_totals.h"
#include "common/identifiers.h"
#include "common/time_range.h"
#include "storage/log/accepted_losses.h"

// The values that LogService returns to readers.
namespace trafmat {

// A forced takeover or a recovery that may have discarded committed records, and the end it kept.
struct LogTruncation {
  Epoch epoch = 0;  // The first one without those records.
  std::uint64_t sequence_end = 0;
  std::uint64_t valid_end = 0;

  bool operator==(const LogTruncation&) const = default;
};

// The valid offsets of the frames whose parts may be lost without making the log degraded. Both
// lists are sorted.
struct PartLosses {
  // Every change of a log's metadata writes both lists again.
  static constexpr std::size_t kMaxRangeCount = 128;

  // They precede an operator's acceptance of data loss, and were not found readable since.
  std::vector<OffsetRange> acceptable;
  std::vector<OffsetRange>
      confirmed;  // Those of them that were unreadable when all nodes answered.

  bool operator==(const PartLosses&) const = default;
};

// The committed extent of a log. Its offsets, time and checkpoint are zero or empty for an empty
// log.
struct LogTail {
  Epoch epoch = 0;
  std::uint64_t sequence_end = 0;
  std::uint64_t valid_end = 0;
  UnixMicros time = 0;     // Of the last record.
  std::string checkpoint;  // Of the last record.
  // The retention floor: a multiple of 2^kMaxLevel, unless a recovery has lost earlier records.
  std::uint64_t valid_floor = 0;
  std::uint64_t sequence_floor = 0;  // The first sequence number that is still stored.
  // The feed is retired and every accepted record has committed. If the tail is confirmed, no
  // record will ever follow it.
  bool is_closed = false;
  std::vector<LogTruncation> truncations;  // Oldest first.
  std::uint64_t last_valid_count = 0;      // The valid packets of the last record.
  std::vector<TimeRange> lost_periods;     // See LogHead.
  // The sorted valid offsets above the floor whose loss an operator has accepted, and every node
  // has confirmed. The last of PartLosses::kMaxRangeCount ranges also covers all later ones.
  std::vector<OffsetRange> lost_ranges;
  // Of the oldest record that the leader has accepted but not committed. Only get_tails() sets it.
  std::optional<UnixMicros> pending_time;
  std::vector<LostRecords> lost_records;  // Sorted, and not adjacent.
};

// The numeric values are part of the wire format.
enum class Consistency : std::uint8_t {
  // Committed, but possibly stale: the answering leader may have been replaced.
  kCommitted,
  // Includes every record that was committed before the call. Costs one quorum round trip.
  kConfirmed,
  // As kConfirmed, for a tail that an answer will disclose to a client.
  kDisclosed,
  // Includes every tail that was read as kDisclosed before the call, and changes only with such a
  // read or with the epoch. Costs one quorum round trip.
  kLastDisclosed,
};

// A valid offset that is a multiple of 2^kMinLevel.
struct BoundaryKey {
  LogId log = 0;
  std::uint64_t valid_offset = 0;

  auto operator<=>(const BoundaryKey&) const = default;
};

struct Boundary {
  // The sequence number plus 1, and the time, of the packet at valid_offset - 1. 0 at offset 0.
  std::uint64_t sequence_end = 0;
  UnixMicros time_before = 0;
  // The time of the packet at valid_offset, if it is committed and not lost.
  std::optional<UnixMicros> time_after;
  // Up to the packet at valid_offset - 1. Absent at offset 0 and in the records of release 0.1.0.
  std::optional<FeedTotals> totals;

  bool operator==(const Boundary&) const = default;
};

// The nodes that store a range of valid offsets. The first is the most likely to have it cached.
struct RangeLocation {
  OffsetRange valid;
  std::vector<NodeId> nodes;
};

// The state of one log, as its leader reports it.
struct LogStatus {
  LogId log = 0;
  NodeId leader = 0;
  std::string problem;  // Why the log accepts no records; empty if it does.
  LogTail tail;
  std::uint64_t pending_bytes = 0;  // Appended but not committed.
  std::uint64_t stored_bytes = 0;   // Of one copy, with the data parts that it names.
  std::uint64_t segment_count = 0;
  std::uint64_t degraded_segment_count = 0;     // With fewer reachable copies than required.
  std::uint64_t unavailable_segment_count = 0;  // With no reachable intact copy.
  std::uint64_t repair_pending_bytes = 0;
  std::uint64_t repaired_bytes = 0;    // In this epoch.
  std::vector<NodeId> members;         // The replica group of the open segment.
  std::vector<NodeId> storing_nodes;   // Nodes with a copy. A drained node is in no such list.
  std::vector<NodeId> critical_nodes;  // Stopping one would block commits, takeover or reads.
  bool waits_for_disk_space = false;   // The pending records cannot commit.
  // A checksum of the processes that `critical_nodes` assumes to run.
  std::uint64_t up_incarnation_sum = 0;
  // Since the last commit. tail.time does not tell that after a clock was ahead.
  double idle_seconds = 0;
  // If true, `storing_nodes` lists every node, because the leader has yet to examine some copies.
  bool has_unverified_copies = false;
};

// The problem of a disk that works, and whose reserve takeovers and the publisher can use.
inline constexpr const char* kFullDiskProblem = "the disk is full";

// The state of this node's copies.
struct ReplicaStatus {
  std::string problem;  // Why this node stores no records; empty if it does.
  std::uint64_t corrupt_segment_count = 0;
  std::uint64_t scrubbed_bytes = 0;
  std::uint64_t cached_bytes = 0;
};

}  // namespace trafmat

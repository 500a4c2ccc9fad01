#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "storage/log/leader/leader_context.h"

namespace trafmat {

// What a writer knows about one member's copy of an open segment.
struct MemberProgress {
  Member member;
  std::uint64_t acknowledged_end = 0;
  std::uint64_t sent_end = 0;
  std::size_t pending_request_count = 0;
  std::uint64_t failure_count = 0;  // Errors of requests from before the last failure are ignored.
  std::optional<Error> error;       // Of the last append, until one succeeds.
  int timeout_count = 0;            // Of appends, since one last took less than kDiskTimeout.
  bool is_backing_off = false;
  bool is_disk_full = false;  // At the copy's creation or a later append, until one succeeds.
  bool is_dropped = false;    // Gets no more records. Its acknowledgements still count.

  [[nodiscard]] bool is_healthy() const { return !is_dropped && !error; }
};

// An open segment of the current epoch.
struct SegmentProgress {
  SegmentId id;
  OffsetRange sequences;  // `end` is UINT64_MAX until a successor starts.
  std::vector<MemberProgress> members;
  SegmentExtent committed;
  RecordMetadata last_committed;
  TimePoint start_time;
  WriteQuorum quorum;

  [[nodiscard]] bool has_healthy_quorum() const;
  // Whether every quorum needs a member whose disk is full.
  [[nodiscard]] bool needs_full_disk() const;
  // Lists the members with the longest copies first.
  [[nodiscard]] StoredSegment describe_committed() const;
};

// The data path of a writer: sends records to the members of its open segments, retries from each
// member's acknowledged end, and commits records in order once they are durable on a quorum.
class Replicator {
 public:
  // None of these may destroy the Replicator.
  struct Callbacks {
    std::function<void(const LogRecord&)> on_commit;
    std::function<void()> on_progress;  // After each response; it may start or remove segments.
    std::function<void()> on_fenced;
  };

  Replicator(LeaderContext& context, RecordMetadata last_record, Callbacks callbacks);

  // Sends later records to `segment`, which etcd must list as open. The earlier segments go on
  // committing their records, so nothing stalls; if they cannot, `segment` gets those too.
  void start_segment(const OpenSegment& segment);

  // Aborts unless `records` continue the log and a segment has been started.
  void append_records(std::vector<LogRecord> records);

  // Excludes slow members from new groups, and drops those that hold back too much memory.
  void check_lagging_members();

  // Accounts for a failed probe of `node`'s copy of `segment`.
  void handle_probe_error(SegmentId segment, NodeId node, const Error& error);

  // Whether the oldest segment is fully committed and no member is still catching up with it.
  [[nodiscard]] bool can_close_oldest_segment() const;
  void remove_oldest_segment() { segments_.pop_front(); }

  // Returns the first segment that has uncommitted records and no healthy quorum, or null.
  [[nodiscard]] const SegmentProgress* find_stalled_segment() const;

  // Whether full disks have stalled a segment of which a takeover might copy more than one record.
  [[nodiscard]] bool endangers_disk_reserve() const;

  [[nodiscard]] const std::deque<SegmentProgress>& get_segments() const { return segments_; }
  [[nodiscard]] const RecordMetadata& get_last_committed() const { return last_committed_; }
  // Returns the time since the last commit.
  [[nodiscard]] Duration get_idle_duration() const;
  [[nodiscard]] std::uint64_t get_pending_bytes() const {
    return appended_bytes_ - committed_bytes_;
  }

 private:
  struct BufferedRecord {
    LogRecord record;
    std::uint64_t byte_end = 0;  // appended_bytes_ after this record.
    TimePoint commit_time;
  };
  using Buffer = std::deque<BufferedRecord>;

  [[nodiscard]] std::uint64_t get_commit_end() const { return last_committed_.sequences.end; }
  // False for a segment from before the cluster grew whose quorum is less than the minimum now.
  [[nodiscard]] bool has_enough_members(const SegmentProgress& segment) const;
  Buffer::iterator find_record(std::uint64_t sequence_begin);
  MemberProgress* find_member(SegmentId segment, NodeId node);

  // The member of `progress` may get the records that begin before this sequence number.
  [[nodiscard]] std::uint64_t get_send_limit(const SegmentProgress& segment,
                                             const MemberProgress& progress) const;
  void send_records();
  void send_append(const SegmentProgress& segment, MemberProgress& progress, std::uint64_t end);
  void handle_append_response(SegmentId segment, NodeId node, std::uint64_t failure_count,
                              std::uint64_t request_end, TimePoint start_time,
                              const Result<ReplicaResponse>& response);
  void retry_after_error(SegmentId segment, MemberProgress& progress, const Error& error);
  void handle_member_error(MemberProgress& progress, const Error& error);
  void commit_records();
  void release_records();

  LeaderContext& context_;
  ScopedEnvironment environment_;
  Callbacks callbacks_;
  std::deque<SegmentProgress> segments_;
  Buffer buffer_;  // Uncommitted records, preceded by those that some member still needs.
  RecordMetadata last_committed_;
  std::optional<TimePoint> last_commit_time_;  // In this epoch.
  SegmentExtent appended_;                     // Only its ends and last_time are meaningful.
  std::uint64_t appended_bytes_ = 0;
  std::uint64_t committed_bytes_ = 0;
};

}  // namespace trafmat

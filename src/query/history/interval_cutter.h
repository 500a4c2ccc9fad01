#pragma once

#include <optional>
#include <vector>

#include "control/cluster_view.h"
#include "query/history/peak_index.h"
#include "query/select/frame_boundary.h"

namespace trafmat {

// What tells an IntervalCutter that a feed's log has discarded frames.
enum class RollbackSource : std::uint8_t {
  kFrontier,  // apply_rollbacks(), for cursors that are stored with the frontier.
  kTails,     // The truncations of the feed's tail.
};

struct CutInterval {
  IntervalCut cut;                   // Its time is empty after a correction of the clock.
  bool has_expired_packets = false;  // `cut` omits them.
  // The cutter is an interval late, and the layers may have been evicted. Reading every packet from
  // the log would only add to the load that has delayed it.
  bool is_overtaken = false;
  bool has_rollback = false;  // A truncation has moved a cursor back.
};

// Divides the frames of all feeds into consecutive intervals of the clock. A frame that commits
// after its interval was cut belongs to the next one. Use it from one executor.
class IntervalCutter {
 public:
  // The first interval is the one that contains `start_time`. Without `cursors`, it omits all
  // earlier frames.
  IntervalCutter(Duration interval, UnixMicros start_time, PeakCursors cursors,
                 RollbackSource rollback_source, ClusterView& cluster, LogService& logs);

  // How long to wait before cut_next_interval(). At most the length of an interval.
  [[nodiscard]] Duration get_delay() const;

  // Returns nullopt if the next interval is not due yet, or if there is nothing to record for it.
  Task<std::optional<CutInterval>> cut_next_interval();

  // Moves the cursors back to the `rollbacks` that they do not reflect yet.
  void apply_rollbacks(const std::vector<FeedRollback>& rollbacks);

  // The start of the next interval, and the cursors that precede it.
  [[nodiscard]] UnixMicros get_next_time() const { return next_time_; }
  [[nodiscard]] const PeakCursors& get_cursors() const { return cursors_; }
  // Those of the cluster and of every feed, as of the last interval.
  [[nodiscard]] const std::vector<TimeRange>& get_lost_periods() const { return lost_periods_; }

 private:
  struct Interval : CutInterval {
    UnixMicros next_frame_time = 0;
  };

  Task<Status> add_feeds(std::vector<FeedId>& remaining_feeds, Interval& interval);
  Task<Status> add_feed(FeedId feed, Result<LogTail> tail, Interval& interval);
  Status apply_truncations(FeedId feed, const LogTail& tail, Interval& interval);

  Duration interval_;
  UnixMicros interval_micros_;
  UnixMicros next_time_;
  RollbackSource rollback_source_;
  ClusterView& cluster_;
  LogService& logs_;
  PeakCursors cursors_;
  std::uint64_t rollback_version_ = 0;  // Of the newest rollback.
  std::vector<TimeRange> lost_periods_;
};

}  // namespace trafmat

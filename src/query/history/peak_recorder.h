#pragma once

#include <optional>
#include <vector>

#include "control/cluster_view.h"
#include "query/history/peak_writer.h"
#include "query/select/frame_boundary.h"
#include "query/summary/summary_provider.h"

namespace trafmat {

// Evaluates the frames of all feeds once, in consecutive intervals of the clock. A frame that
// commits after its interval was evaluated belongs to the next one. Use it from the executor of
// `summaries`.
class PeakRecorder {
 public:
  // The first interval is the one that contains `start_time`. Without `cursors`, it omits all
  // earlier frames.
  PeakRecorder(Duration interval, UnixMicros start_time, PeakCursors cursors, ClusterView& cluster,
               LogService& logs, SummaryProvider& summaries);

  // Waits until the next interval has ended and returns it, or nullopt if it has no valid
  // packet. Also returns nullopt after it has waited for the length of an interval.
  Task<std::optional<RecordedInterval>> evaluate_next_interval();

  // Moves the cursors back to the `rollbacks` that they do not reflect yet.
  void apply_rollbacks(const std::vector<FeedRollback>& rollbacks);

  // The start of the next interval.
  [[nodiscard]] UnixMicros get_next_time() const { return next_time_; }

 private:
  struct Interval {
    IntervalCut cut;
    UnixMicros next_frame_time = 0;
    bool has_expired_packets = false;
    bool is_overtaken = false;  // Its layers may have been evicted.
  };

  Task<Status> add_feeds(std::vector<FeedId>& remaining_feeds, Interval& interval);
  Task<Status> add_feed(FeedId feed, Result<LogTail> tail, Interval& interval);

  Duration interval_;
  UnixMicros interval_micros_;
  UnixMicros next_time_;
  ClusterView& cluster_;
  LogService& logs_;
  SummaryProvider& summaries_;
  PeakCursors cursors_;
  std::uint64_t rollback_version_ = 0;  // Of the newest rollback.
};

}  // namespace trafmat

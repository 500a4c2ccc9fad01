#pragma once

#include <optional>
#include <set>
#include <vector>

#include "control/cluster_view.h"
#include "query/history/peak_index.h"
#include "query/select/frame_boundary.h"

namespace trafmat {

// What stores the intervals and the cursors of an IntervalCutter.
enum class IntervalStore : std::uint8_t {
  // The publisher's log. Rollbacks come from apply_rollbacks(). Each time has one interval, so
  // frames that commit after theirs was cut belong to the next one.
  kPeaks,
  // The rollups' log. Rollbacks come from the feeds' tails. Rollups add up, so the frames of a
  // pending feed follow in further intervals with their own times.
  kRollups,
};

struct CutInterval {
  IntervalCut cut;                   // Its time is empty after a correction of the clock.
  bool has_expired_packets = false;  // `cut` omits them.
  // The cutter is an interval late, and the layers may have been evicted. Reading every packet from
  // the log would only add to the load that has delayed it.
  bool is_overtaken = false;
  bool has_rollback = false;  // A truncation has moved a cursor back.
  // The times of its frames that are outside cut.time because of a step of the clock.
  std::vector<TimeRange> shifted_times;
};

// Divides the frames of all feeds into consecutive intervals by their times, as time ranges do. A
// feed that is unreachable, or has an uncommitted frame of the interval, is awaited briefly and is
// then pending. Use it from one executor.
class IntervalCutter {
 public:
  // After a backward step of the cluster's clock by at most this, no interval is repeated: their
  // times advance at half speed until the clock has reached them.
  static constexpr Duration kMaxAbsorbedStep = std::chrono::minutes(10);

  // The first interval is the one that contains `start_time`. Without `cursors`, it omits all
  // earlier frames.
  IntervalCutter(Duration interval, UnixMicros start_time, PeakCursors cursors, IntervalStore store,
                 ClusterView& cluster, LogService& logs);

  // How long to wait before cut_next_interval(). At most the length of an interval.
  [[nodiscard]] Duration get_delay() const;

  // Returns nullopt if no interval is due yet, or if there is nothing to record for it.
  Task<std::optional<CutInterval>> cut_next_interval();

  // Continues at `time`, the end of recorded intervals from get_next_time(), as after a backward
  // step. Returns false if that step would exceed kMaxAbsorbedStep.
  bool skip_intervals(UnixMicros time);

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
    TimePoint commit_deadline;  // Until then, uncommitted frames are awaited.
  };

  struct FeedEnd {
    FrameBoundary boundary;
    std::vector<TimeRange> shifted_times;  // As in CutInterval.
  };

  [[nodiscard]] UnixMicros align_time(UnixMicros time) const {
    return time - (time % interval_micros_);
  }
  // The earliest start of an interval that repeats no recorded one, or else that of `now`.
  [[nodiscard]] UnixMicros find_corrected_time(UnixMicros now) const;
  [[nodiscard]] Duration get_due_delay(UnixMicros now) const;
  Task<Interval> cut_due_interval(UnixMicros now);
  Task<Interval> cut_late_interval();
  Task<Status> add_feeds(std::vector<FeedId>& remaining_feeds, Interval& interval);
  Task<Status> add_feed(FeedId feed, Result<LogTail> tail, Interval& interval);
  // `first_time` is that of the frame at `begin`, if it is stored.
  Task<Result<FeedEnd>> find_feed_end(FeedId feed, const LogTail& tail, const FrameBoundary& begin,
                                      std::optional<UnixMicros> first_time, TimeRange time);
  Task<Status> find_first_cursor(FeedId feed, const LogTail& tail, UnixMicros time);
  Task<Status> skip_accepted_loss(FeedId feed, const LogTail& tail, Error error,
                                  Interval& interval);
  Task<Status> apply_truncations(FeedId feed, const LogTail& tail, Interval& interval);

  Duration interval_;
  UnixMicros interval_micros_;
  UnixMicros next_time_;
  UnixMicros recorded_end_ = next_time_;  // The intervals from here to next_time_ were empty.
  TimePoint last_cut_time_ = Clock::now();
  UnixMicros clock_offset_ = INT64_MIN;    // From the boot time, at the last cut.
  TimePoint step_end_ = TimePoint::min();  // Until then, intervals can reflect a backward step.
  IntervalStore store_;
  ClusterView& cluster_;
  LogService& logs_;
  PeakCursors cursors_;
  std::set<FeedId> late_feeds_;         // Pending, with committed frames from their pending_time.
  std::uint64_t rollback_version_ = 0;  // Of the newest rollback.
  std::vector<TimeRange> lost_periods_;
};

}  // namespace trafmat

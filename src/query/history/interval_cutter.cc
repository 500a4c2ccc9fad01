#include "query/history/interval_cutter.h"

#include <algorithm>

#include "common/retry.h"
#include "protocol/checkpoint_totals.h"
#include "query/publish/summary_materializer.h"
#include "storage/log/metadata/metadata.h"

namespace trafmat {
namespace {

constexpr Duration kMicrosecond = std::chrono::microseconds(1);
// An interval is cut this fraction of its length after its end, when its frames have
// committed and their layers are merged.
constexpr int kDelayDivisor = 5;
constexpr UnixMicros kMaxClockDrift = 500'000;  // Between two cuts. More is a step.

bool is_expired_or_lost(const Error& error) {
  return error.code == ErrorCode::kExpired || error.code == ErrorCode::kDataLoss;
}

// Returns the end of an interval that has the packets from `begin` that precede `end_time`. Returns
// kExpired only if the packet at `begin` has expired, or if the end is in a lost segment.
Task<Result<FrameBoundary>> find_interval_end(LogService& logs, FeedId feed, const LogTail& tail,
                                              ClockRun run, FrameBoundary begin,
                                              UnixMicros end_time) {
  Result<FrameBoundary> end = co_await find_run_boundary(logs, feed, tail, run, end_time);
  const std::uint64_t offset = begin.previous.valid.end;
  if (end || !is_expired_or_lost(end.error()) || offset < tail.valid_floor) {
    co_return end;
  }
  // No stored frame precedes `end_time`, as after a backward clock step: the interval is empty.
  if (offset < tail.valid_end) {
    TRAFMAT_CO_ASSIGN(begin.next_time, co_await read_frame_time(logs, feed, offset));
    if (*begin.next_time < end_time) {
      co_return end;
    }
  }
  co_return begin;
}

PacketLoss get_min_loss(const PacketLoss& left, const PacketLoss& right) {
  return {std::min(left.packet_count, right.packet_count),
          std::min(left.unknown_loss_count, right.unknown_loss_count),
          std::min(left.unobserved_microseconds, right.unobserved_microseconds)};
}

}  // namespace

IntervalCutter::IntervalCutter(Duration interval, UnixMicros start_time, PeakCursors cursors,
                               IntervalStore store, ClusterView& cluster, LogService& logs)
    : interval_(interval),
      interval_micros_(interval / kMicrosecond),
      next_time_(align_time(start_time)),
      store_(store),
      cluster_(cluster),
      logs_(logs),
      cursors_(std::move(cursors)) {}

void IntervalCutter::apply_rollbacks(const std::vector<FeedRollback>& rollbacks) {
  for (const FeedRollback& rollback : rollbacks) {
    rollback_version_ = rollback.version;
    const auto entry = cursors_.find(rollback.feed);
    if (entry == cursors_.end() || entry->second.rollback_version >= rollback.version) {
      continue;
    }
    PeakCursor& cursor = entry->second;
    cursor.rollback_version = rollback.version;
    if (cursor.valid_end) {
      cursor.valid_end = std::min(*cursor.valid_end, rollback.valid.begin);
    }
  }
}

bool IntervalCutter::skip_intervals(UnixMicros time) {
  if (time >
      std::min(next_time_, cluster_.get_cluster_time()) + (kMaxAbsorbedStep / kMicrosecond)) {
    return false;
  }
  next_time_ = recorded_end_ = time;
  step_end_ = Clock::now() + (4 * interval_);
  return true;
}

UnixMicros IntervalCutter::find_corrected_time(UnixMicros now) const {
  if (next_time_ <= now + interval_micros_) {
    return next_time_;
  }
  const bool is_absorbed = recorded_end_ <= now + (kMaxAbsorbedStep / kMicrosecond);
  return std::max(align_time(now), is_absorbed ? recorded_end_ : 0);
}

Duration IntervalCutter::get_due_delay(UnixMicros now) const {
  const UnixMicros due_time = next_time_ + interval_micros_ + (interval_micros_ / kDelayDivisor);
  const Duration delay = std::clamp<UnixMicros>(due_time - now, 0, interval_micros_) * kMicrosecond;
  return next_time_ <= now
             ? delay
             : std::clamp(last_cut_time_ + (2 * interval_) - Clock::now(), Duration::zero(), delay);
}

Duration IntervalCutter::get_delay() const {
  if (!cluster_.is_cluster_time_confirmed()) {
    return interval_ / kDelayDivisor;
  }
  const UnixMicros now = cluster_.get_cluster_time();
  return find_corrected_time(now) != next_time_ || !late_feeds_.empty() ? Duration::zero()
                                                                        : get_due_delay(now);
}

Task<std::optional<CutInterval>> IntervalCutter::cut_next_interval() {
  const UnixMicros now = cluster_.get_cluster_time();
  const UnixMicros clock_offset = now - (get_boot_time() / kMicrosecond);
  if (clock_offset + kMaxClockDrift < std::exchange(clock_offset_, clock_offset) ||
      now < next_time_) {
    step_end_ = Clock::now() + (4 * interval_);
  }
  if (const UnixMicros time = find_corrected_time(now); time != next_time_) {
    next_time_ = time;
    recorded_end_ = std::min(recorded_end_, time);
    late_feeds_.clear();
    // An empty interval lets a successor continue from the corrected time.
    co_return CutInterval{.cut = {.time = {time, time}}};
  }
  const bool is_due = get_due_delay(now) == Duration::zero();
  if (!is_due && late_feeds_.empty()) {
    co_return std::nullopt;
  }
  Interval interval = co_await (is_due ? cut_due_interval(now) : cut_late_interval());
  if (interval.cut.windows.empty() && !interval.has_expired_packets && !interval.has_rollback) {
    co_return std::nullopt;
  }
  recorded_end_ = std::max(recorded_end_, interval.cut.time.to);
  next_time_ = std::max(next_time_, recorded_end_);
  std::ranges::sort(interval.cut.windows, {}, &Window::feed);
  interval.is_overtaken &=
      now >= interval.cut.time.to + interval_micros_ + (interval_micros_ / kDelayDivisor);
  co_return std::move(interval);
}

Task<IntervalCutter::Interval> IntervalCutter::cut_due_interval(UnixMicros now) {
  const TimeRange time{next_time_, next_time_ + interval_micros_};
  last_cut_time_ = Clock::now();
  Interval interval{{.cut = {time, time.from, rollback_version_}},
                    now - (interval_micros_ / kDelayDivisor),
                    last_cut_time_ + (interval_ / 2)};
  lost_periods_ = cluster_.get_etcd_history().lost_periods;
  std::vector<FeedId> remaining_feeds;
  const PeakCursor added_feed_cursor{
      .valid_end = cursors_.empty() ? std::nullopt : std::optional<std::uint64_t>(0),
      .rollback_version = rollback_version_};
  for (const PlacementPtr placement = cluster_.get_placement();
       const FeedInfo& feed : placement->feeds) {
    remaining_feeds.push_back(feed.id);
    std::optional<UnixMicros>& pending_time =
        cursors_.try_emplace(feed.id, added_feed_cursor).first->second.pending_time;
    pending_time = pending_time.value_or(time.from);
  }
  // A feed that stays unreachable keeps its cursor, and does not delay the next interval.
  std::ignore = co_await retry_attempt(
      interval_ * 3 / 5, [&](TimePoint) { return add_feeds(remaining_feeds, interval); });
  // An empty interval that is ahead of the clock is cut again.
  if (now >= time.to) {
    next_time_ = std::max(time.to, align_time(interval.next_frame_time));
  }
  co_return interval;
}

// A feed that fails stays pending, and the next due interval examines it again.
Task<IntervalCutter::Interval> IntervalCutter::cut_late_interval() {
  const auto get_pending_time = [&](FeedId feed) {
    return cursors_.at(feed).pending_time.value_or(next_time_);
  };
  const UnixMicros from = get_pending_time(std::ranges::min(late_feeds_, {}, get_pending_time));
  std::vector<FeedId> feeds;
  std::ranges::copy_if(late_feeds_, std::back_inserter(feeds),
                       [&](FeedId feed) { return get_pending_time(feed) == from; });
  for (const FeedId feed : feeds) {
    late_feeds_.erase(feed);
  }
  Interval interval{{.cut = {{from, from + interval_micros_}, from, rollback_version_}}};
  std::ignore = co_await add_feeds(feeds, interval);
  co_return interval;
}

Task<Status> IntervalCutter::add_feeds(std::vector<FeedId>& remaining_feeds, Interval& interval) {
  const std::vector<FeedId> feeds = std::exchange(remaining_feeds, {});
  std::vector<Result<LogTail>> tails = co_await logs_.get_tails(feeds, Consistency::kCommitted);
  std::vector<Task<Status>> tasks;
  tasks.reserve(feeds.size());
  for (std::size_t index = 0; index < feeds.size(); ++index) {
    tasks.push_back(add_feed(feeds[index], std::move(tails[index]), interval));
  }
  const std::vector<Status> outcomes = co_await gather_results(std::move(tasks));
  Status status;
  for (std::size_t index = 0; index < feeds.size(); ++index) {
    if (outcomes[index]) {
      continue;
    }
    if (outcomes[index].error().code == ErrorCode::kExpired &&
        interval.cut.time.from == next_time_) {
      interval.has_expired_packets = true;
      interval.next_frame_time = interval.cut.time.to;  // The time of its next frame is unknown.
      interval.cut.earliest_time = std::min(
          interval.cut.earliest_time, cursors_[feeds[index]].pending_time.value_or(INT64_MAX));
      // The cursor was absent or below the retention floor, and add_feed() derives none below it.
      cursors_[feeds[index]] = {.rollback_version = rollback_version_};
    } else {
      remaining_feeds.push_back(feeds[index]);
      status = outcomes[index];
    }
  }
  co_return status;
}

Task<Status> IntervalCutter::add_feed(FeedId feed, Result<LogTail> tail, Interval& interval) {
  if (!tail) {
    co_return tail.error();
  }
  const TimeRange time = interval.cut.time;
  const UnixMicros uncommitted_time = tail->pending_time.value_or(INT64_MAX);
  if (time.from <= uncommitted_time && uncommitted_time < time.to &&
      Clock::now() < interval.commit_deadline) {
    co_return make_error(ErrorCode::kUnavailable, "feed={} has an uncommitted frame", feed);
  }
  TRAFMAT_CO_TRY(co_await apply_truncations(feed, *tail, interval));
  late_feeds_.erase(feed);
  PeakCursor& cursor = cursors_.at(feed);
  const UnixMicros begin_time = cursor.pending_time.value_or(time.from);
  if (!cursor.valid_end) {
    if (const Status status = co_await find_first_cursor(feed, *tail, begin_time); !status) {
      co_return co_await skip_accepted_loss(feed, *tail, status.error(), interval);
    }
  }
  const FrameBoundary begin{.previous = {.valid = {.end = cursor.valid_end.value_or(0)}}};
  UnixMicros first_time = begin_time;
  std::optional<UnixMicros> first_frame_time;
  if (const std::uint64_t offset = begin.previous.valid.end;
      tail->valid_floor <= offset && offset < tail->valid_end) {
    const Result<UnixMicros> packet_time = co_await read_frame_time(logs_, feed, offset);
    if (!packet_time && is_retryable(packet_time.error().code)) {
      co_return packet_time.error();
    }
    if (packet_time) {
      first_frame_time = *packet_time;
      first_time = align_time(*packet_time);
    }
    if (store_ == IntervalStore::kRollups && packet_time &&
        std::max(first_time, begin_time) < time.from) {
      cursor.pending_time = std::max(first_time, begin_time);
      late_feeds_.insert(feed);
      co_return Status{};
    }
  }
  const Result<FeedEnd> found_end =
      co_await find_feed_end(feed, *tail, begin, first_frame_time, time);
  if (!found_end) {
    co_return co_await skip_accepted_loss(feed, *tail, found_end.error(), interval);
  }
  const FrameBoundary& end = found_end->boundary;
  if (end.previous.valid.end > begin.previous.valid.end) {
    Window& window = interval.cut.windows.emplace_back(make_window(feed, begin, end));
    // A truncation can have discarded a part of the cursor's loss.
    const PacketLoss loss = window.end_totals.value_or(FeedTotals{}).loss;
    window.preceding_loss = get_min_loss(loss, std::exchange(cursor.loss, loss));
    // The headers that follow the last valid packet belong to the interval of the next one.
    window.preceding_skipped = std::exchange(
        cursor.skipped,
        CheckpointTotals(end.previous.checkpoint).get_skipped_counts(window.valid.end));
    if (window.end_totals && window.end_totals->skipped) {
      window.end_totals->skipped = cursor.skipped;
    }
    for (const TimeRange shifted : found_end->shifted_times) {
      interval.shifted_times.push_back(shifted);
      first_time = std::min(first_time, align_time(shifted.from));
      if (shifted.to > time.to) {
        window.time_end = end.previous.time;  // No earlier frame has a later time.
      }
    }
    interval.cut.earliest_time = std::min(interval.cut.earliest_time, first_time);
    interval.is_overtaken |=
        tail->valid_end > end.previous.valid.end + SummaryMaterializer::kMaxLeadPackets;
  }
  const UnixMicros next_frame_time = end.next_time.value_or(uncommitted_time);
  interval.next_frame_time = std::min(interval.next_frame_time, next_frame_time);
  cursor.valid_end = std::max(begin.previous.valid.end, end.previous.valid.end);
  cursor.rollback_version = rollback_version_;
  cursor.pending_time.reset();
  if (next_frame_time < std::max(time.to, next_time_)) {
    cursor.pending_time = std::max(align_time(next_frame_time), std::min(begin_time, time.from));
    if (end.next_time) {
      late_feeds_.insert(feed);
    }
  }
  co_return Status{};
}

Task<Result<IntervalCutter::FeedEnd>> IntervalCutter::find_feed_end(
    FeedId feed, const LogTail& tail, const FrameBoundary& begin,
    std::optional<UnixMicros> first_time, TimeRange time) {
  const UnixMicros now = cluster_.get_cluster_time();
  const std::uint64_t offset = begin.previous.valid.end;
  FeedEnd end;
  for (const ClockRun& run : list_clock_runs(tail)) {
    if (run.valid.end <= offset && run.sequences.end != tail.sequence_end) {
      continue;
    }
    const UnixMicros min_time =
        run.valid.begin <= offset ? first_time.value_or(time.from) : run.min_time;
    // The frames of a clock that was ahead would block the later ones, so the current interval
    // takes them.
    const bool takes_run = !run.is_sorted || (run.max_time > now + interval_micros_ &&
                                              time.to + (2 * interval_micros_) > now);
    TRAFMAT_CO_ASSIGN(end.boundary,
                      co_await find_interval_end(logs_, feed, tail, run, begin,
                                                 takes_run ? run.max_time + 1 : time.to));
    if (end.boundary.previous.valid.end > std::max(offset, run.valid.begin)) {
      if (takes_run && run.max_time >= time.to) {
        const Result<FrameBoundary> next =
            co_await find_run_boundary(logs_, feed, tail, run, time.to);
        const UnixMicros next_time = next ? next->next_time.value_or(time.to) : time.to;
        end.shifted_times.push_back({std::max(min_time, next_time), run.max_time + 1});
      }
      // Without a step, a frame is late only by a fault that `pending_time` states.
      if (min_time < time.from && (run.min_time != 0 || Clock::now() < step_end_)) {
        const UnixMicros max_time =
            takes_run ? run.max_time : get_frame_time(end.boundary.previous);
        end.shifted_times.push_back({min_time, std::min(time.from, max_time + 1)});
      }
    }
    if (end.boundary.previous.sequences.end < run.sequences.end) {
      break;
    }
  }
  co_return end;
}

Task<Status> IntervalCutter::find_first_cursor(FeedId feed, const LogTail& tail, UnixMicros time) {
  const std::vector<ClockRun> runs = list_clock_runs(tail);
  const ClockRun& run = runs.back().min_time < time ? runs.back() : runs.front();
  TRAFMAT_CO_ASSIGN(const FrameBoundary boundary,
                    co_await find_run_boundary(logs_, feed, tail, run, time));
  if (boundary.previous.valid.end < tail.valid_floor) {
    co_return make_error(ErrorCode::kExpired, "valid_offset={} of feed={} is below valid_floor={}",
                         boundary.previous.valid.end, feed, tail.valid_floor);
  }
  PeakCursor& cursor = cursors_.at(feed);
  cursor.valid_end = boundary.previous.valid.end;
  const CheckpointTotals totals(boundary.previous.checkpoint);
  cursor.loss = totals.get_at_end().value_or(FeedTotals{}).loss;
  cursor.skipped = totals.get_skipped_counts(boundary.previous.valid.end);
  co_return Status{};
}

// If an accepted loss explains `error`, moves the cursor past it and returns kUnavailable, so that
// the feed is examined again. Otherwise returns `error`.
Task<Status> IntervalCutter::skip_accepted_loss(FeedId feed, const LogTail& tail, Error error,
                                                Interval& interval) {
  PeakCursor& cursor = cursors_.at(feed);
  const std::uint64_t offset = cursor.valid_end.value_or(0);
  if (!is_expired_or_lost(error) ||
      (error.code == ErrorCode::kExpired && offset < tail.valid_floor)) {
    co_return error;
  }
  const UnixMicros begin_time = cursor.pending_time.value_or(interval.cut.time.from);
  for (const OffsetRange lost : tail.lost_ranges) {
    if (lost.end <= offset) {
      continue;
    }
    Result<UnixMicros> end_time = tail.time + 1;
    if (lost.end < tail.valid_end) {
      end_time = co_await read_frame_time(logs_, feed, lost.end);
    }
    if (!end_time && is_retryable(end_time.error().code)) {
      co_return end_time.error();
    }
    if (!end_time || (!cursor.valid_end && *end_time < begin_time)) {
      continue;
    }
    cursor.valid_end = lost.end;
    add_time_range({std::min(begin_time, *end_time - 1), *end_time}, kMaxLostPeriodCount,
                   lost_periods_);
    interval.has_expired_packets |= store_ == IntervalStore::kPeaks;
    co_return make_error(ErrorCode::kUnavailable, "feed={} continues at valid_offset={}", feed,
                         lost.end);
  }
  co_return error;
}

// Moves the whole cursor back: its totals must not include those of discarded frames.
Task<Status> IntervalCutter::apply_truncations(FeedId feed, const LogTail& tail,
                                               Interval& interval) {
  if (store_ != IntervalStore::kRollups) {
    co_return Status{};
  }
  PeakCursor& cursor = cursors_.at(feed);
  if (tail.epoch < cursor.epoch) {
    co_return make_error(ErrorCode::kUnavailable, "a replaced leader of feed={} answered", feed);
  }
  for (const LogTruncation& truncation : tail.truncations) {
    if (truncation.epoch <= cursor.epoch || !cursor.valid_end ||
        truncation.valid_end > *cursor.valid_end) {
      continue;
    }
    const std::uint64_t end = truncation.sequence_end;
    Result<RecordMetadata> kept = RecordMetadata();
    if (end != 0) {
      kept = co_await logs_.read_metadata(feed, make_sequence_query(end - 1));
    }
    if (kept) {
      const CheckpointTotals totals(kept->checkpoint);
      cursor.loss = get_min_loss(cursor.loss, totals.get_at_end().value_or(FeedTotals{}).loss);
      cursor.skipped = cursor.skipped - (cursor.skipped - totals.get_skipped_counts());
    } else if (is_retryable(kept.error().code)) {
      co_return kept.error();
    }
    if (truncation.valid_end < *cursor.valid_end) {
      cursor.valid_end = truncation.valid_end;
      interval.has_rollback = true;
    }
  }
  cursor.epoch = tail.epoch;
  for (const TimeRange period : tail.lost_periods) {
    add_time_range(period, kMaxLostPeriodCount, lost_periods_);
  }
  co_return Status{};
}

}  // namespace trafmat

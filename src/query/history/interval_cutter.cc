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

// Returns the end of an interval that has the packets from `begin` that precede `end_time`. Returns
// kExpired only if the packet at `begin` has expired.
Task<Result<FrameBoundary>> find_interval_end(LogService& logs, FeedId feed, const LogTail& tail,
                                              FrameBoundary begin, UnixMicros end_time) {
  Result<FrameBoundary> end = co_await find_frame_boundary(logs, feed, tail, end_time);
  const std::uint64_t offset = begin.previous.valid.end;
  if (end || end.error().code != ErrorCode::kExpired || offset < tail.valid_floor) {
    co_return end;
  }
  // No stored frame precedes `end_time`, as after a backward clock step: the interval is empty.
  if (offset < tail.valid_end) {
    TRAFMAT_CO_ASSIGN(begin.next_time, co_await read_packet_time(logs, feed, offset));
  }
  co_return begin;
}

}  // namespace

IntervalCutter::IntervalCutter(Duration interval, UnixMicros start_time, PeakCursors cursors,
                               RollbackSource rollback_source, ClusterView& cluster,
                               LogService& logs)
    : interval_(interval),
      interval_micros_(interval / kMicrosecond),
      next_time_(start_time - (start_time % interval_micros_)),
      rollback_source_(rollback_source),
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

Duration IntervalCutter::get_delay() const {
  const UnixMicros now = get_unix_micros();
  if (next_time_ > now + interval_micros_) {
    return Duration::zero();
  }
  const UnixMicros due_time = next_time_ + interval_micros_ + (interval_micros_ / kDelayDivisor);
  return std::clamp<UnixMicros>(due_time - now, 0, interval_micros_) * kMicrosecond;
}

Task<std::optional<CutInterval>> IntervalCutter::cut_next_interval() {
  // A clock that was ahead has been corrected.
  if (const UnixMicros now = get_unix_micros(); next_time_ > now + interval_micros_) {
    next_time_ = now - (now % interval_micros_);
    // An empty interval lets a successor continue from the corrected time.
    co_return CutInterval{.cut = {.time = {next_time_, next_time_}}};
  }
  const TimeRange time{next_time_, next_time_ + interval_micros_};
  const UnixMicros settled_time = get_unix_micros() - (interval_micros_ / kDelayDivisor);
  if (settled_time < time.to) {
    co_return std::nullopt;
  }

  Interval interval{{.cut = {time, time.from, rollback_version_}}, settled_time};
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
      interval_ / 2, [&](TimePoint) { return add_feeds(remaining_feeds, interval); });
  next_time_ =
      std::max(time.to, interval.next_frame_time - (interval.next_frame_time % interval_micros_));
  if (interval.cut.windows.empty() && !interval.has_expired_packets && !interval.has_rollback) {
    co_return std::nullopt;
  }
  std::ranges::sort(interval.cut.windows, {}, &Window::feed);

  interval.is_overtaken &= settled_time >= time.to + interval_micros_;
  co_return std::move(interval);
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
    if (outcomes[index].error().code == ErrorCode::kExpired) {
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
  TRAFMAT_CO_TRY(apply_truncations(feed, *tail, interval));
  PeakCursor& cursor = cursors_.at(feed);
  const UnixMicros begin_time = cursor.pending_time.value_or(interval.cut.time.from);
  if (!cursor.valid_end) {
    TRAFMAT_CO_ASSIGN(const FrameBoundary boundary,
                      co_await find_frame_boundary(logs_, feed, *tail, begin_time));
    if (boundary.previous.valid.end < tail->valid_floor) {
      co_return make_error(ErrorCode::kExpired,
                           "valid_offset={} of feed={} is below valid_floor={}",
                           boundary.previous.valid.end, feed, tail->valid_floor);
    }
    cursor.valid_end = boundary.previous.valid.end;
    const CheckpointTotals totals(boundary.previous.checkpoint);
    cursor.loss = totals.get_at_end().value_or(FeedTotals{}).loss;
    cursor.skipped = totals.get_skipped_counts();
  }
  const FrameBoundary begin{.previous = {.valid = {.end = *cursor.valid_end}}};
  // The times of a log never decrease, so after a clock was ahead they say nothing about when its
  // frames arrived. The current interval then takes all of them.
  const UnixMicros now = get_unix_micros();
  const bool takes_tail =
      tail->time > now + interval_micros_ && interval.cut.time.to + (2 * interval_micros_) > now;
  const UnixMicros end_time = takes_tail ? tail->time + 1 : interval.cut.time.to;
  TRAFMAT_CO_ASSIGN(const FrameBoundary end,
                    co_await find_interval_end(logs_, feed, *tail, begin, end_time));
  if (end.previous.valid.end > begin.previous.valid.end) {
    Window& window = interval.cut.windows.emplace_back(make_window(feed, begin, end));
    // A truncation can have discarded a part of the cursor's loss.
    const PacketLoss loss = window.end_totals.value_or(FeedTotals{}).loss;
    window.preceding_loss = {
        std::min(loss.packet_count, cursor.loss.packet_count),
        std::min(loss.unknown_loss_count, cursor.loss.unknown_loss_count),
        std::min(loss.unobserved_microseconds, cursor.loss.unobserved_microseconds)};
    cursor.loss = loss;
    window.preceding_skipped = std::exchange(
        cursor.skipped, CheckpointTotals(end.previous.checkpoint).get_skipped_counts());
    interval.cut.earliest_time = std::min(interval.cut.earliest_time, begin_time);
    interval.is_overtaken |=
        tail->valid_end > end.previous.valid.end + SummaryMaterializer::kMaxLeadPackets;
  }
  interval.next_frame_time =
      std::min(interval.next_frame_time, end.next_time.value_or(interval.next_frame_time));
  cursor.valid_end = std::max(begin.previous.valid.end, end.previous.valid.end);
  cursor.pending_time.reset();
  cursor.rollback_version = rollback_version_;
  co_return Status{};
}

Status IntervalCutter::apply_truncations(FeedId feed, const LogTail& tail, Interval& interval) {
  if (rollback_source_ != RollbackSource::kTails) {
    return {};
  }
  PeakCursor& cursor = cursors_.at(feed);
  if (tail.epoch < cursor.epoch) {
    return make_error(ErrorCode::kUnavailable, "a replaced leader of feed={} answered", feed);
  }
  for (const LogTruncation& truncation : tail.truncations) {
    if (truncation.epoch > cursor.epoch && truncation.valid_end < cursor.valid_end.value_or(0)) {
      cursor.valid_end = truncation.valid_end;
      interval.has_rollback = true;
    }
  }
  cursor.epoch = tail.epoch;
  for (const TimeRange period : tail.lost_periods) {
    add_time_range(period, kMaxLostPeriodCount, lost_periods_);
  }
  return {};
}

}  // namespace trafmat

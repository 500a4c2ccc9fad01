#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "query/history/peak_index.h"
#include "query/summary/cut_summary.h"

namespace trafmat {

// The publisher stores summaries of merged cuts from this level up.
inline constexpr int kMinStoredLevel = 24;
inline constexpr int kStoredLevelCount = kMaxLevel - kMinStoredLevel + 1;

inline constexpr std::uint64_t kUndecidedOffset = UINT64_MAX;

// Every follow cursor repeats the outages of its frontier.
inline constexpr std::size_t kMaxOutageCount = 4;

// A committed prefix of a feed. It ends at a frame end.
struct FeedPrefix {
  std::uint64_t valid_end = 0;
  std::uint64_t sequence_end = 0;
  UnixMicros time = 0;
  std::optional<FeedTotals> totals;  // Absent if it is empty or ends in a record of release 0.1.0.

  bool operator==(const FeedPrefix&) const = default;
};

// The end of the longest prefix of a feed that the publisher had seen, by which it detects that the
// log was cut back.
struct FeedWatermark {
  std::uint64_t valid_end = 0;
  std::uint64_t sequence_end = 0;
  UnixMicros time = 0;  // 0 if it is unknown.
  Epoch epoch = 0;      // An epoch of the feed's log that has the prefix, or 0.
  // Records that the publisher's log has lost may have published a longer prefix.
  bool is_lower_bound = false;

  bool operator==(const FeedWatermark&) const = default;
};

// Committed packets that a feed's log lost in a forced takeover or a recovery. Later packets use
// the same offsets.
struct FeedRollback {
  FeedId feed = 0;
  OffsetRange valid;
  TimeRange time;             // When the packets were accepted.
  std::uint64_t version = 0;  // Of the first frontier without them.
  // The first epoch of the feed's log that the publisher saw without them. Unlike `version`, it is
  // not reused if the publisher's log is cut back.
  Epoch epoch = 0;
  // Records that the publisher's log has lost may have published packets beyond `valid`.
  bool is_end_unknown = false;

  bool operator==(const FeedRollback&) const = default;
};

struct FeedFrontier {
  FeedId feed = 0;
  std::uint64_t sealed_end = 0;  // For `now` and `latest`. A multiple of 2^kMinLevel.
  FeedPrefix open;               // For `open`. Advances whenever sealed_end does.
  // `feeds=all` includes the feed in the windows that end in (join_offset, final_offset]. An added
  // or retired feed is first published with the offset undecided. The offset is then computed from
  // tails read after that publication, or from the feed's closed tail, so it covers every window
  // that was answered before.
  std::uint64_t join_offset = 0;
  std::uint64_t final_offset = kUndecidedOffset;
  std::uint64_t first_version = 1;  // Of the first frontier that lists the feed.
  bool is_retired = false;
  bool is_silent = true;
  // The times of the first frontiers that list the feed, and that list it as retired. The records
  // of format version 1 have neither, and the next publisher looks them up.
  UnixMicros addition_time = 0;
  UnixMicros retirement_time = 0;
  // No frame of the feed is earlier than min_frame_time, or later than max_frame_time, which is
  // known once the log is closed.
  UnixMicros min_frame_time = 0;
  std::optional<UnixMicros> max_frame_time;
  FeedWatermark watermark;
  // Lost records may have had a lower join_offset, so it is unknown whether `feeds=all` included
  // the feed in the windows that end at or before this offset. It is decided with join_offset.
  std::uint64_t unknown_membership_end = 0;
  // From the first to the last valid offset that a restore or an accepted loss has left without its
  // packet, although the log continues behind it.
  OffsetRange lost;

  void mark_join_offset_lost() { join_offset = unknown_membership_end = kUndecidedOffset; }
  [[nodiscard]] bool is_active_at(UnixMicros time) const {
    return addition_time <= time && !(is_retired && retirement_time <= time);
  }
  [[nodiscard]] bool may_have_frame_in(TimeRange range) const {
    return min_frame_time < range.to && max_frame_time.value_or(range.from) >= range.from;
  }
  void advance_sealed_end(std::uint64_t valid_end) {
    sealed_end = std::max(sealed_end, align_to_window(valid_end, kMinLevel));
  }
  [[nodiscard]] bool is_undecided() const {
    return join_offset == kUndecidedOffset || (is_retired && final_offset == kUndecidedOffset);
  }
  bool operator==(const FeedFrontier&) const = default;
};

// The state that one record of the publisher's log publishes. No offset or count decreases,
// except with a new entry of `rollbacks`.
struct Frontier {
  std::uint64_t version = 0;        // The record's sequence number plus 1.
  UnixMicros time = 0;              // When it takes effect. Strictly increasing.
  std::vector<FeedFrontier> feeds;  // Sorted by feed.
  // Both are indexed by level - kMinStoredLevel. A merged window's summary, if stored, is in the
  // first record whose count exceeds the window's index.
  std::array<std::uint64_t, kStoredLevelCount> archived_window_counts = {};
  // The last record with a summary of `at=now` over all feeds, or 0.
  std::array<std::uint64_t, kStoredLevelCount> now_summary_versions = {};
  std::uint64_t peak_index_version = 0;  // The last record with a PeakIndex, or 0.
  std::vector<FeedRollback> rollbacks;   // Oldest first.
  // A forced takeover or a recovery may have discarded records that followed each of these.
  std::vector<std::uint64_t> truncation_versions;
  // Random, because a restored backup uses `version` again. 0 before format version 3.
  std::uint64_t id = 0;
  std::uint64_t late_index_version = 0;  // The last record with a late PeakIndex, or 0.
  // The queue of the skipped intervals that remain to be evaluated. Interval N is in the first
  // record in which the end exceeds N.
  OffsetRange deferred_intervals;
  TrafficGauges gauges;
  // The periods in which the disks may have held another history of the cluster, oldest first. Each
  // is from just after a record until the first record of a restarted publisher.
  std::vector<TimeRange> outages;

  // Return null for an unknown feed.
  [[nodiscard]] const FeedFrontier* find_feed(FeedId feed) const;
  [[nodiscard]] FeedFrontier* find_feed(FeedId feed);

  // Returns 0 for an unknown feed.
  [[nodiscard]] std::uint64_t count_sealed_windows(FeedId feed, int level) const;

  [[nodiscard]] bool has_undecided_feed() const;

  [[nodiscard]] bool was_truncated_after(std::uint64_t past_version) const;

  // Returns the offset up to which `feed` still has the packets that it had in the frontier
  // `past_version`.
  [[nodiscard]] std::uint64_t get_intact_end(FeedId feed, std::uint64_t past_version) const;
  // Returns how many of the windows that `feed` had sealed in `past` it still has.
  [[nodiscard]] std::uint64_t count_intact_windows(const Frontier& past, FeedId feed,
                                                   int level) const;
  // Whether every feed still has the packets that `cut` denoted in the frontier `past_version`.
  [[nodiscard]] bool is_cut_intact(const Cut& cut, std::uint64_t past_version) const;
  // Whether a stored summary of `cut` could describe packets that were rolled back.
  [[nodiscard]] bool overlaps_rollback(const Cut& cut) const;

  // What `all` means for `at` and `index=open`: the feeds that are not retired.
  [[nodiscard]] std::vector<FeedId> get_active_feeds() const;

  // Every merged window that ends at or before the result is sealed in all of its feeds.
  [[nodiscard]] std::uint64_t get_merged_end() const;

  // The cut of `index=K&feeds=all`. Final if the window ends at or before get_merged_end().
  [[nodiscard]] Cut get_merged_cut(int level, std::uint64_t index) const;

  // The cuts of the selectors. The first three are empty if there is no such sealed window. The
  // last two omit the windows that overlap FeedFrontier::lost, unless that would leave none.
  [[nodiscard]] Cut get_latest_merged_cut(int level) const;
  [[nodiscard]] Cut get_latest_cut(int level, const std::vector<FeedId>& selected) const;
  [[nodiscard]] Cut get_now_cut(int level, const std::vector<FeedId>& selected) const;
  [[nodiscard]] Cut get_open_cut(int level, const std::vector<FeedId>& selected) const;

  bool operator==(const Frontier&) const = default;
};

using FrontierPtr = std::shared_ptr<const Frontier>;

struct PublisherRecord {
  FrontierPtr frontier;
  std::vector<CutSummaryPtr> summaries;
  // Both are empty unless frontier->peak_index_version is this record's.
  PeakIndex peak_index;
  PeakCursors peak_cursors;
  PeakIndex late_index;  // Empty unless frontier->late_index_version is this record's.
  std::vector<IntervalCut> deferred_intervals;  // Those that it adds to the queue.

  [[nodiscard]] PeakIndex& get_index(PeakIndexKind kind) {
    return kind == PeakIndexKind::kLate ? late_index : peak_index;
  }
};

// The selectors that queries asked for. Bit L stands for all feeds at level L, and bit 0 for any
// other set of feeds.
struct SelectorDemand {
  std::uint32_t now_levels = 0;
  std::uint32_t latest_levels = 0;
  std::uint32_t open_levels = 0;
  // Bit L is set if a query is waiting because a first window of level L is not yet published.
  std::uint32_t blocked_levels = 0;
  // A query is waiting for a record with at least this time.
  UnixMicros record_time = 0;

  SelectorDemand& operator|=(const SelectorDemand& other) {
    now_levels |= other.now_levels;
    latest_levels |= other.latest_levels;
    open_levels |= other.open_levels;
    blocked_levels |= other.blocked_levels;
    record_time = std::max(record_time, other.record_time);
    return *this;
  }
  bool operator==(const SelectorDemand&) const = default;
};

inline constexpr Duration kMaxReportedLag = std::chrono::hours(1);

// The publisher's reply to a query that needs the current frontier.
struct FrontierView {
  FrontierPtr frontier;
  // This publisher lets no later frontier take effect at or before this time. A successor whose
  // clock is behind respects only frontier->time.
  UnixMicros time = 0;
  // The feeds whose lag may exceed LagLimits::refusal, sorted.
  std::vector<FeedId> stale_sealed_feeds;
  std::vector<FeedId> stale_open_feeds;
  std::uint64_t overdue_interval_count = 0;  // Peak intervals that should be stored by now.
  // For how long some feed may have been ahead of `frontier`, at most kMaxReportedLag.
  Duration sealed_lag = kMaxReportedLag;
  Duration open_lag = kMaxReportedLag;
  SelectorDemand demand;  // Of the recent queries on all nodes.
};

// A view, and a time of this process's clock at or before which the publisher created it.
struct DatedView {
  FrontierView view{.frontier = std::make_shared<const Frontier>()};
  TimePoint time;
};

}  // namespace trafmat

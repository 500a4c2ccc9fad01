#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "common/packet_loss.h"
#include "common/skipped_counts.h"
#include "query/history/peak_index.h"
#include "query/rollup/bounded_ranking.h"

// A rollup sums the traffic of a period. The stored rollups are a forest whose leaves are
// intervals, and every packet is under exactly one root. Periods can overlap, after a clock step or
// a late evaluation. Series and rankings count represented packets and bytes. See
// docs/design/rollups.md.
namespace trafmat {

// The numeric values are part of the stored format. A kDirectory has only children.
enum class RollupTier : std::uint8_t { kInterval, kMinute, kHour, kDay, kDirectory };

inline constexpr UnixMicros kMicrosPerMinute = 60'000'000;
// The resolution of a day's series, and the period of the rates whose percentile a report states.
inline constexpr UnixMicros kRatePeriodMicros = 5 * kMicrosPerMinute;

// A rollup above kInterval lies between two multiples of this.
[[nodiscard]] UnixMicros get_tier_period(RollupTier tier);

struct RollupTotals {
  std::uint64_t valid_packets = 0;
  std::uint64_t represented_packets = 0;
  std::uint64_t ranked_packets = 0;  // The represented packets that the rankings cover.
  // These three are of the ranked packets that have a length.
  std::uint64_t length_packets = 0;  // Represented.
  std::uint64_t valid_bytes = 0;
  std::uint64_t represented_bytes = 0;
  PacketLoss loss;
  std::uint32_t min_sampling_rate = UINT32_MAX;
  std::uint32_t max_sampling_rate = 0;
  SkippedCounts skipped;

  [[nodiscard]] std::uint64_t get_unranked_packets() const {
    return represented_packets - std::min(represented_packets, ranked_packets);
  }
  // Returns nullopt if the rate varies.
  [[nodiscard]] std::optional<std::uint32_t> find_sampling_rate() const;

  RollupTotals& operator+=(const RollupTotals& other);
  bool operator==(const RollupTotals&) const = default;
};

struct SeriesPoint {
  UnixMicros time = 0;  // The start of an interval, or in a day a multiple of kRatePeriodMicros.
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;

  bool operator==(const SeriesPoint&) const = default;
};

// Of one feed, or of all.
struct RollupTraffic {
  std::vector<SeriesPoint> series;  // By increasing time.
  BoundedRankings rankings;

  bool operator==(const RollupTraffic&) const = default;
};

struct PrefixPeak {
  Peak peak;
  std::uint64_t upper_bound = 0;  // No prefix had a higher represented value in any interval.

  bool operator==(const PrefixPeak&) const = default;
};

// Prefix peak i belongs to ranking kFirstPrefixRanking + i.
inline constexpr std::size_t kFirstPrefixRanking = kAxes.size();
inline constexpr std::size_t kPrefixPeakCount = kRankingCount - kFirstPrefixRanking;

// Of the intervals of all feeds.
struct RollupPeaks {
  Peaks peaks;
  std::uint64_t late_cut_count = 0;        // The skipped cuts that were evaluated later.
  std::uint64_t lengthless_cut_count = 0;  // The evaluated cuts with a packet that has no length.
  std::array<PrefixPeak, kPrefixPeakCount> prefixes;

  // Below 32, the result has no degrees.
  [[nodiscard]] Peaks get_grouped_peaks(std::uint32_t prefix_length, Weight weight) const;

  RollupPeaks& operator+=(const RollupPeaks& other);
  bool operator==(const RollupPeaks&) const = default;
};

struct RollupLink {
  RollupTier tier = RollupTier::kInterval;
  TimeRange time;
  std::uint64_t sequence = 0;         // Of the rollup's last record, its head.
  std::uint64_t oldest_sequence = 0;  // Of any record of the rollup or a descendant.

  bool operator==(const RollupLink&) const = default;
};

struct RollupChild {
  RollupLink link;
  RollupPeaks peaks;

  bool operator==(const RollupChild&) const = default;
};

struct FeedRollup {
  RollupTotals totals;
  // Of the record with the feed's traffic. Unused if the rollup has only this feed.
  std::uint64_t traffic_sequence = 0;

  bool operator==(const FeedRollup&) const = default;
};

// All of a rollup but the traffic of each feed.
struct RollupHead {
  RollupLink link;
  RollupPeaks peaks;
  std::map<FeedId, FeedRollup> feeds;
  RollupTraffic traffic;
  std::vector<RollupChild> children;
  std::optional<IntervalCut> deferred_cut;  // Of an interval without peaks and rankings.

  bool operator==(const RollupHead&) const = default;
};

using FeedTraffic = std::map<FeedId, RollupTraffic>;

struct Rollup {
  RollupHead head;
  FeedTraffic feed_traffic;

  // Adds a rollup of a lower tier. Call truncate_rankings() after the last one.
  void add_child(const Rollup& child);
  // An interval prefers the addresses that `preferred` ranks. A parent prefers those that all its
  // children list. An address that is large in the long run thus stays exact while it is small.
  void truncate_rankings(const Rollup* preferred = nullptr);

  // As those two, for the traffic of one of head.feeds.
  void add_feed_traffic(FeedId feed, const RollupTraffic& traffic);
  void truncate_feed_rankings(FeedId feed, const Rollup* preferred = nullptr);

  // Of feed_traffic.
  [[nodiscard]] std::size_t count_memory_bytes() const;

  // Returns empty rankings for an unknown feed.
  [[nodiscard]] const BoundedRankings& get_feed_rankings(FeedId feed) const;
};

// How many entries each ranking of a stored rollup has.
[[nodiscard]] std::size_t get_merged_entry_count(RollupTier tier);
[[nodiscard]] std::size_t get_feed_entry_count(RollupTier tier, std::size_t feed_count,
                                               std::uint32_t prefix_length = 32);

// The deferred intervals that only the state of an earlier record lists, or names in this way.
struct SpilledQueue {
  std::uint64_t sequence = 0;
  std::uint64_t count = 0;

  bool operator==(const SpilledQueue&) const = default;
};

// After a step of the clock, `intervals` count frames whose times are in `frame_times`.
struct TimeShift {
  TimeRange intervals;
  TimeRange frame_times;

  bool operator==(const TimeShift&) const = default;
};

// The checkpoint of the rollup log.
struct RollupState {
  UnixMicros begin_time = 0;   // Earlier packets are in no rollup. 0 in an empty log.
  UnixMicros next_time = 0;    // The start of the next interval.
  UnixMicros expired_end = 0;  // Of the expired rollups that no link names any more.
  std::vector<RollupLink> roots;
  PeakCursors cursors;
  std::vector<std::uint64_t> deferred_sequences;  // The heads whose deferred_cut is still queued.
  SpilledQueue spilled_deferred;
  // The periods in which the rollups may lack packets, or count packets that a log has discarded.
  std::vector<TimeRange> lost_periods;
  std::array<std::uint64_t, kPrefixPeakCount> gauges = {};  // The last minute's prefix peaks.
  std::vector<TimeShift> shifts;

  // Joins it with a nearby shift, and the oldest two beyond kMaxLostPeriodCount.
  void record_shift(TimeShift shift);

  // Notes that the rollups of `time` have expired. They expire in the order of the log, so times
  // after next_time, from a clock that was ahead, are a lost period and hide no earlier ones.
  void record_expiry(TimeRange time);

  bool operator==(const RollupState&) const = default;
};

}  // namespace trafmat

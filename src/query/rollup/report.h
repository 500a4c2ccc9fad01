#pragma once

#include <map>
#include <optional>
#include <vector>

#include "query/rollup/report_request.h"
#include "query/rollup/rollup_reader.h"

// Sums stored rollups over a period.
namespace trafmat {

// A committed state of the rollup log. Its next_time and cursors include the empty intervals since.
struct RollupView {
  RollupState state;
  std::uint64_t sequence_floor = 0;
};

// Counts are of represented packets and bytes.
struct PeriodReport {
  TimeRange time;
  std::map<FeedId, RollupTotals> feeds;  // The selected ones that have packets.
  RollupTotals totals;
  RollupPeaks peaks;                 // Of all feeds.
  PerAxis<BoundedRanking> rankings;  // Their bounds include the unranked packets.
  std::vector<UnixMicros> step_times;
  std::vector<SeriesPoint> steps;  // Their times are unused.
  // Of the whole periods of kRatePeriodMicros, by nearest rank. Absent if there is none.
  std::optional<std::uint64_t> p95_period_packets;
  std::optional<std::uint64_t> p95_period_bytes;
  std::vector<TimeRange> lost_periods;
  std::vector<FeedId> pending_feeds;  // Their packets of the period's end are not yet counted.
};

struct RollupReport {
  PeriodReport current;
  std::optional<PeriodReport> previous;  // For `compare`. It may cover less time than `current`.
};

// Both return kExpired only if retention has advanced since `view`, and kInvalidArgument for the
// bytes of packets without lengths.
Task<Result<RollupReport>> read_report(const RollupReader& reader, RollupView view,
                                       const ReportRequest& request, UnixMicros interval);

// Returns the times of the stored intervals that overlap `period`, sorted by their start.
Task<Result<std::vector<TimeRange>>> list_stored_intervals(const RollupReader& reader,
                                                           const RollupView& view,
                                                           TimeRange period);

// A pending feed divides an interval into several rollups. Adds the bounds of the prefix peaks and
// the totals of those that `view` has to the peaks of `head`, a further one.
Task<Status> add_stored_peaks(const RollupReader& reader, const RollupView& view, RollupHead& head);

// As collect_step_peaks, for the peaks of prefixes or bytes.
Task<Result<StepPeaks>> read_prefix_peaks(const RollupReader& reader, RollupView view,
                                          std::vector<UnixMicros> times,
                                          std::uint32_t prefix_length, Weight weight);

}  // namespace trafmat

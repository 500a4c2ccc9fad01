#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "query/publish/frontier.h"

namespace trafmat {

// The next interval of the clock.
struct RecordedInterval {
  PeakSpan span;
  PeakCursors cursors;                  // Those that follow it.
  std::optional<IntervalCut> deferred;  // Set if it is skipped, but can be evaluated later.
};

// Removes the oldest deferred intervals from the queue. With neither `span` nor `requeued`, they
// stay skipped.
struct DeferredOutcome {
  std::uint64_t queue_begin = 0;  // The new Frontier::deferred_intervals.begin.
  std::optional<PeakSpan> span;
  std::optional<IntervalCut> requeued;
};

// Writes the peak indexes, the queue of deferred intervals and the traffic gauges into the
// publisher's records. Performs no I/O.
class PeakWriter {
 public:
  // A peak stays in the gauges for this long after it is stored, which outlasts a usual scrape
  // interval.
  static constexpr Duration kGaugePeriod = std::chrono::minutes(1);

  // No clock tells how long the predecessor showed its `gauges`, so they get a whole period.
  PeakWriter(const TrafficGauges& gauges, TimePoint now) : recent_gauges_{{now, gauges}} {}

  // `index` is that of the published frontier. Call it once for each kind, before its first span.
  void set_index(PeakIndexKind kind, PeakIndex index);
  void add_interval(RecordedInterval interval) { intervals_.push_back(std::move(interval)); }
  void add_outcome(DeferredOutcome outcome) { outcomes_.push_back(std::move(outcome)); }

  // Returns whether it has changed `next` or `record`, which must then be appended.
  [[nodiscard]] bool write_peaks(TimePoint now, Frontier& next, PublisherRecord& record);

 private:
  void write_intervals(TimePoint now, Frontier& next, PublisherRecord& record);
  void write_outcome(TimePoint now, Frontier& next, PublisherRecord& record);
  [[nodiscard]] TrafficGauges update_gauges(TimePoint now);

  PeakIndex index_;
  PeakIndex late_index_;
  std::deque<RecordedInterval> intervals_;
  std::deque<DeferredOutcome> outcomes_;
  std::deque<std::pair<TimePoint, TrafficGauges>> recent_gauges_;  // Oldest first.
};

}  // namespace trafmat

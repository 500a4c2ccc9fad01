#pragma once

#include <optional>
#include <vector>

#include "query/history/interval_cutter.h"
#include "query/history/peak_writer.h"
#include "query/summary/summary_provider.h"

namespace trafmat {

// Evaluates the peaks of each interval of an IntervalCutter, whose functions it shares. Use it from
// the executor of `summaries`.
class PeakRecorder {
 public:
  PeakRecorder(Duration interval, UnixMicros start_time, PeakCursors cursors, ClusterView& cluster,
               LogService& logs, SummaryProvider& summaries)
      : interval_(interval),
        cutter_(interval, start_time, std::move(cursors), IntervalStore::kPeaks, cluster, logs),
        logs_(logs),
        summaries_(summaries) {}

  // Waits until the next interval has ended and returns it, or nullopt if it has no valid
  // packet. Also returns nullopt after it has waited for the length of an interval.
  Task<std::optional<RecordedInterval>> evaluate_next_interval();

  void apply_rollbacks(const std::vector<FeedRollback>& rollbacks) {
    cutter_.apply_rollbacks(rollbacks);
  }
  [[nodiscard]] UnixMicros get_next_time() const { return cutter_.get_next_time(); }

 private:
  Duration interval_;
  IntervalCutter cutter_;
  LogService& logs_;
  SummaryProvider& summaries_;
};

}  // namespace trafmat

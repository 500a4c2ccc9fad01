#pragma once

#include "query/history/peak_writer.h"
#include "query/publish/publisher_log_reader.h"
#include "query/summary/summary_provider.h"

namespace trafmat {

// Evaluates the intervals that the PeakRecorder has skipped. Use it from the executor of
// `summaries`.
class DeferredPeakEvaluator {
 public:
  // A failing evaluation is retried for `retry_timeout`, and then moves to the end of the queue.
  DeferredPeakEvaluator(Duration retry_timeout, LogService& logs, PublisherLogReader& publisher_log,
                        SummaryProvider& summaries)
      : retry_timeout_(retry_timeout),
        logs_(logs),
        publisher_log_(publisher_log),
        summaries_(summaries) {}

  // Evaluates the first of published->deferred_intervals. Returns nullopt if the call should be
  // repeated.
  Task<std::optional<DeferredOutcome>> evaluate_first_interval(FrontierPtr published);

 private:
  Task<Result<DeferredOutcome>> read_and_evaluate(const Frontier& published);

  Duration retry_timeout_;
  LogService& logs_;
  PublisherLogReader& publisher_log_;
  SummaryProvider& summaries_;
  TimePoint loss_deadline_ = TimePoint::max();  // Set while the first interval has kDataLoss.
};

}  // namespace trafmat

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "query/history/history_request.h"
#include "query/history/peak_index.h"
#include "query/response_memory.h"
#include "query/select/time_range.h"
#include "query/summary/summary_provider.h"

// GET /v1/history: the answers of `at=TIME` at regular times, and the peaks between them.
namespace trafmat {

class RollupService;

// Consecutive steps that end with the same cut are one point.
struct HistoryPoint {
  TimeRange step;
  Peaks peaks;
  // The rest is unset without a level.
  std::optional<Selection> selection;  // Absent if the step's frontier has expired.
  CutSummaryPtr summary;               // Null if the cut is empty or has expired.
  Cut sealed_ranges;                   // The windows that were published during the step.
  std::uint64_t end_version = 0;       // Of the frontier at the end of the step.
};

struct History {
  std::vector<HistoryPoint> points;
  std::optional<TimeRange> recorded_peaks;  // See StepPeaks::recorded.
  ResponseMemory::Grant grant;
};

// Use it from the executor of its arguments.
class HistoryReader {
 public:
  HistoryReader(EvaluationAdmission& admission, ResponseMemory& memory, SelectorResolver& resolver,
                TimeRangeResolver& time_ranges, PublisherLogReader& publisher_log,
                SummaryProvider& summaries, RollupService& rollups)
      : admission_(admission),
        memory_(memory),
        resolver_(resolver),
        time_ranges_(time_ranges),
        publisher_log_(publisher_log),
        summaries_(summaries),
        rollups_(rollups) {}

  Task<Result<History>> read_history(HistoryRequest request);

 private:
  using Points = std::vector<HistoryPoint>;

  Task<Result<Points>> select_points(const HistoryRequest& request, const FrontierView& view,
                                     std::size_t max_point_count);
  Task<Status> summarize_points(const HistoryRequest& request, const Frontier& current,
                                Points& points);
  Task<Status> add_interval_peaks(const Frontier& frontier, History& history);
  Task<Status> add_prefix_peaks(const QueryOptions& options, History& history);
  Task<Status> add_window_peaks(const HistoryRequest& request, const Frontier& current,
                                Points& points);

  EvaluationAdmission& admission_;
  ResponseMemory& memory_;
  SelectorResolver& resolver_;
  TimeRangeResolver& time_ranges_;
  PublisherLogReader& publisher_log_;
  SummaryProvider& summaries_;
  RollupService& rollups_;
};

[[nodiscard]] std::string serialize_history(const HistoryRequest& request, const History& history);

}  // namespace trafmat

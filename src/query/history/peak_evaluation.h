#pragma once

#include "query/history/peak_index.h"
#include "query/summary/summary_provider.h"
#include "storage/log/log_service.h"

namespace trafmat {

struct SampledRange {
  FeedRange range;
  std::uint32_t sampling_rate = 1;
};

// Splits `windows`, none of which is empty, at the changes of their sampling rates. Sorts the
// ranges. Each read is retried for `retry_timeout`.
Task<Result<std::vector<SampledRange>>> split_by_sampling_rate(LogService& logs,
                                                               std::vector<Window> windows,
                                                               Duration retry_timeout);

// Returns the peaks of `cut`. Each read and evaluation is retried for `retry_timeout`. Call it from
// the executor of `summaries`.
Task<Result<Peaks>> evaluate_interval_peaks(LogService& logs, SummaryProvider& summaries,
                                            IntervalCut cut, Duration retry_timeout);

}  // namespace trafmat

#pragma once

#include "log/log_service.h"
#include "query/peak_index.h"
#include "query/summary_provider.h"

namespace trafmat {

// Returns the peaks of `cut`. Each read and evaluation is retried for `retry_timeout`. Call it from
// the executor of `summaries`.
Task<Result<Peaks>> evaluate_interval_peaks(LogService& logs, SummaryProvider& summaries,
                                            IntervalCut cut, Duration retry_timeout);

}  // namespace trafmat

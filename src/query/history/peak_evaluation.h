#pragma once

#include "query/history/peak_index.h"
#include "query/summary/summary_provider.h"
#include "storage/log/log_service.h"

namespace trafmat {

// Returns the peaks of `cut`. Each read and evaluation is retried for `retry_timeout`. Call it from
// the executor of `summaries`.
Task<Result<Peaks>> evaluate_interval_peaks(LogService& logs, SummaryProvider& summaries,
                                            IntervalCut cut, Duration retry_timeout);

}  // namespace trafmat

#pragma once

#include <vector>

#include "query/summary/summary_provider.h"

namespace trafmat {

// Returns one summary per request, or null if its cut has expired. Runs a few requests at a time,
// and starts no more after any other error. Await it on the executor of `summaries`.
Task<Result<std::vector<CutSummaryPtr>>> summarize_cuts(SummaryProvider& summaries,
                                                        std::vector<CutSummaryRequest> requests);

}  // namespace trafmat

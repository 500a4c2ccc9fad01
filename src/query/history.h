#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "query/selector_resolver.h"
#include "query/summary_provider.h"

// GET /v1/history: the answers of `at=TIME` at regular times.
namespace trafmat {

struct HistoryRequest {
  Selector selector;
  QueryOptions options;
  std::vector<UnixMicros> times;  // Increasing.
};

struct HistoryPoint {
  Selection selection;
  CutSummaryPtr summary;  // Null if the cut has expired.
};

// The times are `to` and the multiples of the step in [`from`, `to`), so that repeating a request
// with relative times asks for mostly the same cuts.
Result<HistoryRequest> parse_history_request(const Parameters& parameters, UnixMicros now);

// Returns one point per distinct cut. Await it on the executor of `resolver` and `summaries`.
Task<Result<std::vector<HistoryPoint>>> collect_history(HistoryRequest request, std::string analyst,
                                                        SelectorResolver& resolver,
                                                        SummaryProvider& summaries);

[[nodiscard]] std::string serialize_history(const HistoryRequest& request,
                                            const std::vector<HistoryPoint>& points);

}  // namespace trafmat

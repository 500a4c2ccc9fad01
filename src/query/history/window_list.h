#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/evaluation_admission.h"
#include "query/select/selector_resolver.h"

// GET /v1/windows: the sealed windows that each feed's log still holds.
namespace trafmat {

struct WindowListRequest {
  Selector selector;
  // Each feed lists its newest `limit` windows that were published in (from, to] and whose index
  // is below before_index.
  std::optional<UnixMicros> from;
  std::optional<UnixMicros> to;
  std::uint64_t before_index = UINT64_MAX;
  std::uint64_t limit = 0;
};

struct FeedWindows {
  FeedId feed = 0;
  bool is_retired = false;
  OffsetRange indexes;                   // Of all sealed windows above the retention floor.
  std::vector<OffsetRange> lost_ranges;  // See LogTail.
  std::vector<Window> windows;
};

Result<WindowListRequest> parse_window_list_request(const Parameters& parameters, UnixMicros now);

// As look_up_windows, for any number of `ranges`, under admission control.
Task<Result<std::vector<Window>>> look_up_listed_windows(LogService& logs,
                                                         EvaluationAdmission& admission,
                                                         std::vector<FeedRange> ranges);

// Await it on the executor of `resolver`.
Task<Result<std::vector<FeedWindows>>> collect_windows(WindowListRequest request,
                                                       SelectorResolver& resolver, LogService& logs,
                                                       EvaluationAdmission& admission);

[[nodiscard]] std::string serialize_window_list(int level, const std::vector<FeedWindows>& feeds);

}  // namespace trafmat

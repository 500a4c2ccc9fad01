#pragma once

#include <optional>
#include <vector>

#include "query/query_request.h"

namespace trafmat {

struct ReportRequest {
  TimeRange time;         // Extended to multiples of the interval.
  bool ends_now = false;  // `to` is `now` or absent.
  UnixMicros step = 0;    // 0 if it follows from the covered period.
  UnixMicros step_origin = 0;
  std::optional<std::vector<FeedId>> feeds;  // Sorted and distinct. Absent for `all`.
  std::uint32_t prefix_length = 32;
  Weight weight = Weight::kPackets;
  std::uint32_t top_count = kDefaultTopCount;
  UnixMicros compare_offset = 0;  // Negative if `compare` is given.
};

// `interval` is the length of a rollup's intervals.
Result<ReportRequest> parse_report_request(const Parameters& parameters, UnixMicros now,
                                           UnixMicros interval);

// Returns the ends of the steps of `period`, after its start.
Result<std::vector<UnixMicros>> list_step_times(const ReportRequest& request, TimeRange period,
                                                UnixMicros interval);

}  // namespace trafmat

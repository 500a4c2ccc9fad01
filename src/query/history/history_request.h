#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "query/query_request.h"

namespace trafmat {

// The cuts over which the steps of a history state their peaks.
enum class PeakSource : std::uint8_t {
  kNone,
  kIntervals,  // Stored by the publisher, for all feeds and the default options.
  kWindows,    // Every window of the level, evaluated on demand.
};

struct HistoryRequest {
  std::optional<Selector> selector;  // Absent without `level`: the steps then have only peaks.
  QueryOptions options;
  PeakSource peak_source = PeakSource::kNone;
  // The ends of the steps: `from`, the multiples of the step, and `to`. So repeating a request
  // with relative times asks for mostly the same cuts.
  std::vector<UnixMicros> times;
  bool ends_now = false;  // `to` is `now` or absent.
};

Result<HistoryRequest> parse_history_request(const Parameters& parameters, UnixMicros now);

}  // namespace trafmat

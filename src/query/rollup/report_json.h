#pragma once

#include <string>

#include "query/rollup/report.h"

namespace trafmat {

// Returns the body of GET /v1/report. `interval` is the length of a rollup's intervals.
[[nodiscard]] std::string serialize_report(const ReportRequest& request, const RollupReport& report,
                                           UnixMicros interval);

}  // namespace trafmat

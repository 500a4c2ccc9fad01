#pragma once

#include <string>

#include "common/bytes.h"
#include "query/explore/drill_down.h"
#include "query/explore/heat_map.h"
#include "query/select/resolved_cut.h"

namespace trafmat {

// Return a JSON object with the fields of an answer that follow its cut.
[[nodiscard]] SharedBytes serialize_fields(const DrillDownQuery& query,
                                           const PerAxis<PeerSummary>& summaries);
[[nodiscard]] SharedBytes serialize_fields(const HeatMapQuery& query, const HeatMap& cells);

// Returns one JSON object with the fields of `cut`, then `fields` from serialize_fields().
[[nodiscard]] std::string prepend_cut(const ResolvedCut& cut, const SharedBytes& fields);

}  // namespace trafmat

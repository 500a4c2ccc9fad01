#pragma once

#include <boost/json/object.hpp>

#include "common/summary.h"
#include "query/resolved_cut.h"

namespace trafmat {

[[nodiscard]] boost::json::object make_window_json(int level, const Window& window);

// Adds `state`, `level` or `from` and `to`, `windows` and, where they are set, `silent_feeds` and
// `missing_feeds`.
void append_cut_json(const ResolvedCut& cut, boost::json::object& output);

// Appends `cut` and its `summary`. If the windows have no common sampling rate, the packet totals
// are null and the packet rankings are empty.
void append_answer_json(const ResolvedCut& cut, const Summary& summary, const QueryOptions& options,
                        boost::json::object& output);

}  // namespace trafmat

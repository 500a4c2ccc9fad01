#pragma once

#include <boost/json/object.hpp>

#include "query/resolved_cut.h"

namespace trafmat {

[[nodiscard]] boost::json::object make_window_json(int level, const Window& window);

// Adds `state`, `level` or `from` and `to`, `windows` and, where they are set, `silent_feeds` and
// `missing_feeds`.
void append_cut_json(const ResolvedCut& cut, boost::json::object& output);

}  // namespace trafmat

#pragma once

#include <boost/json/object.hpp>
#include <cstdint>

#include "common/summary.h"

namespace trafmat {

// Adds the metrics to `output` under their API names, with at most `top_count` entries per ranking.
void append_summary_json(const Summary& summary, std::uint32_t top_count,
                         boost::json::object& output);

}  // namespace trafmat

#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <cstddef>
#include <cstdint>

#include "common/summary.h"

namespace trafmat {

// Returns the first `top_count` entries, each as a CIDR prefix if `prefix_length` is below 32.
[[nodiscard]] boost::json::array convert_ranking(const Ranking& ranking, std::size_t top_count,
                                                 std::uint32_t prefix_length = 32);

// Adds the metrics to `output` under their API names. The degree rankings of prefixes count links
// instead of distinct peers, so they are not named fan-out and fan-in.
void append_summary_json(const Summary& summary, const QueryOptions& options,
                         boost::json::object& output);

}  // namespace trafmat

#include "common/summary_json.h"

#include <algorithm>
#include <boost/json/value.hpp>
#include <span>

#include "common/prefix_text.h"

namespace trafmat {

boost::json::array convert_ranking(const Ranking& ranking, std::size_t top_count,
                                   std::uint32_t prefix_length) {
  boost::json::array entries;
  for (const RankedAddress& entry : std::span(ranking).first(std::min(top_count, ranking.size()))) {
    entries.emplace_back(boost::json::object{
        {"address", format_prefix({entry.address, prefix_length})}, {"value", entry.value}});
  }
  return entries;
}

void append_summary_json(const Summary& summary, const QueryOptions& options,
                         boost::json::object& output) {
  output["valid_packets"] = summary.valid_packets;
  if (summary.valid_bytes) {
    output["valid_bytes"] = *summary.valid_bytes;
  }
  output["unique_links"] = summary.unique_links;
  output["max_link_packets"] = summary.max_link_packets;
  if (summary.unique_sources) {
    output["unique_sources"] = *summary.unique_sources;
  }
  if (summary.unique_destinations) {
    output["unique_destinations"] = *summary.unique_destinations;
  }
  const auto append_ranking = [&](const char* name, const Ranking& ranking) {
    output[name] = convert_ranking(ranking, options.top_count, options.group_prefix_length);
  };
  const bool is_grouped = options.group_prefix_length < 32;
  append_ranking("top_sources", summary.top_sources);
  append_ranking("top_destinations", summary.top_destinations);
  append_ranking(is_grouped ? "top_source_links" : "top_fan_out", summary.top_fan_out);
  append_ranking(is_grouped ? "top_destination_links" : "top_fan_in", summary.top_fan_in);
}

}  // namespace trafmat

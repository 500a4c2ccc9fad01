#include "common/summary_json.h"

#include <algorithm>
#include <boost/json/value.hpp>
#include <span>

#include "common/text.h"

namespace trafmat {

boost::json::array convert_ranking(const Ranking& ranking, std::size_t top_count) {
  boost::json::array entries;
  for (const RankedAddress& entry : std::span(ranking).first(std::min(top_count, ranking.size()))) {
    entries.emplace_back(
        boost::json::object{{"address", format_address(entry.address)}, {"value", entry.value}});
  }
  return entries;
}

void append_summary_json(const Summary& summary, const QueryOptions& options,
                         boost::json::object& output) {
  output["valid_packets"] = summary.valid_packets;
  output["unique_links"] = summary.unique_links;
  output["max_link_packets"] = summary.max_link_packets;
  if (summary.unique_sources) {
    output["unique_sources"] = *summary.unique_sources;
  }
  if (summary.unique_destinations) {
    output["unique_destinations"] = *summary.unique_destinations;
  }
  const std::size_t top_count = options.top_count;
  const bool is_grouped = options.group_prefix_length < 32;
  output["top_sources"] = convert_ranking(summary.top_sources, top_count);
  output["top_destinations"] = convert_ranking(summary.top_destinations, top_count);
  output[is_grouped ? "top_source_links" : "top_fan_out"] =
      convert_ranking(summary.top_fan_out, top_count);
  output[is_grouped ? "top_destination_links" : "top_fan_in"] =
      convert_ranking(summary.top_fan_in, top_count);
}

}  // namespace trafmat

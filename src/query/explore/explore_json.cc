#include "query/explore/explore_json.h"

#include <boost/json/serialize.hpp>
#include <utility>

#include "common/prefix_text.h"
#include "common/summary_json.h"
#include "query/answer_json.h"

namespace trafmat {
namespace {

namespace json = boost::json;

void append_totals_json(const LinkTotals& sent, const LinkTotals& received, json::object& output) {
  output["sent_packets"] = sent.packet_count;
  output["sent_links"] = sent.link_count;
  output["received_packets"] = received.packet_count;
  output["received_links"] = received.link_count;
}

json::value convert_port(PortClass port) {
  if (port == kHighPort) {
    return "32768-65535";
  }
  return port < kFirstHighPort ? json::value(port) : json::value();
}

json::array convert_services(const std::vector<KeyedVolume>& ranking) {
  json::array entries;
  for (const auto& [key, totals] : ranking) {
    const Service service = Service::from_key(key);
    entries.emplace_back(json::object{{"protocol", +service.protocol},
                                      {"source_port", convert_port(service.source_port)},
                                      {"destination_port", convert_port(service.destination_port)},
                                      {"packets", totals.packet_count},
                                      {"bytes", totals.byte_count}});
  }
  return entries;
}

json::array convert_cells(const HeatMap& cells, std::uint64_t LinkTotals::* member) {
  json::array rows(kHeatMapSize, json::array());
  for (std::size_t index = 0; index < cells.size(); ++index) {
    rows[index / kHeatMapSize].as_array().emplace_back(cells[index].*member);
  }
  return rows;
}

}  // namespace

SharedBytes serialize_fields(const DrillDownQuery& query, const PerAxis<PeerSummary>& summaries) {
  const auto& [sent, received] = summaries;
  json::object fields{{"address", format_prefix(query.prefix)}};
  append_totals_json(sent.totals, received.totals, fields);
  if (sent.byte_count && received.byte_count) {
    fields["sent_bytes"] = *sent.byte_count;
    fields["received_bytes"] = *received.byte_count;
  }
  if (query.weight == Weight::kBytes) {
    fields["weight"] = "bytes";
  }
  fields["fan_out"] = sent.peer_count;
  fields["fan_in"] = received.peer_count;
  fields["top_destinations"] = convert_ranking(sent.top_peers, query.top_count);
  fields["top_sources"] = convert_ranking(received.top_peers, query.top_count);
  if (sent.top_services && received.top_services) {
    fields["top_services"] = {{"sent", convert_services(*sent.top_services)},
                              {"received", convert_services(*received.top_services)}};
  }
  json::array& feeds = fields["feeds"].emplace_array();
  for (std::size_t index = 0; index < query.cut.size(); ++index) {
    json::object feed{{"feed", query.cut[index].feed}};
    append_totals_json(sent.feed_totals[index], received.feed_totals[index], feed);
    feeds.emplace_back(std::move(feed));
  }
  return SharedBytes::from_string(json::serialize(fields));
}

SharedBytes serialize_fields(const HeatMapQuery& query, const HeatMap& cells) {
  const json::object fields{{"source", format_prefix(query.source)},
                            {"destination", format_prefix(query.destination)},
                            {"packets", convert_cells(cells, &LinkTotals::packet_count)},
                            {"links", convert_cells(cells, &LinkTotals::link_count)}};
  return SharedBytes::from_string(json::serialize(fields));
}

std::string prepend_cut(const ResolvedCut& cut, const SharedBytes& fields) {
  json::object cut_fields;
  append_cut_json(cut, cut_fields);
  std::string text = json::serialize(cut_fields);
  text.back() = ',';
  text += as_string_view(fields.span()).substr(1);
  return text;
}

}  // namespace trafmat

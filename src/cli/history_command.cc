#include <boost/json/value.hpp>

#include "cli/answer_output.h"
#include "cli/client_options.h"
#include "cli/table.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// Adds the window indexes and the first entry of each ranking as scalar fields.
void flatten_point(json::object& point) {
  json::array indexes;
  for (const json::value& window : point.at("windows").as_array()) {
    indexes.emplace_back(format_cell(window.at("feed")) + ":" + format_cell(window.at("index")));
  }
  point["feed_indexes"] = std::move(indexes);
  append_maxima_json(point);
  for (auto& field : point) {
    if (field.key().starts_with("top_") && !field.value().as_array().empty()) {
      field.value() = format_cell(field.value().at(0).at("address"));
    }
  }
}

void print_history(bool has_all_metrics, const json::value& response, OutputFormat format) {
  json::array points = response.at("points").as_array();
  bool has_error = false;
  bool is_grouped = false;
  for (json::value& point : points) {
    if (point.as_object().contains("error")) {
      has_error = true;
    } else {
      is_grouped = point.as_object().contains("top_source_links");
      flatten_point(point.as_object());
    }
  }
  std::vector<std::string> columns = {
      "time",        "valid_packets",      "unique_links",     "max_link_packets",
      "top_sources", "max_source_packets", "top_destinations", "max_destination_packets"};
  if (is_grouped) {
    columns.insert(columns.end(), {"top_source_links", "max_source_links", "top_destination_links",
                                   "max_destination_links"});
  } else {
    columns.insert(columns.end(), {"top_fan_out", "max_fan_out", "top_fan_in", "max_fan_in"});
  }
  columns.emplace_back("feed_indexes");
  if (has_all_metrics) {
    columns.insert(columns.begin() + 3, {"unique_sources", "unique_destinations"});
  }
  columns.insert(columns.end(), {"missing_feeds", "silent_feeds"});
  if (has_error) {
    columns.emplace_back("error");
  }
  print_table(make_table(points, columns), format);
}

struct HistoryCommand {
  ClientOptions client;
  ApiRequest request{.path = "/v1/history", .parameters = {{"metrics", "default"}}};
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    client.add_options(command);
    add_window_options(command, request.parameters);
    for (const auto& [name, description] :
         {std::pair("from", "Start time: RFC 3339, or relative such as -1h (default: -5m)"),
          {"to", "End time (default: now)"},
          {"step", "Time between points, such as 10s (default: 1/60 of the range)"},
          {"top", "Entries per ranking with --format json: 1 to 100 (default: 1)"}}) {
      add_parameter_option(command, request.parameters, name, description);
    }
    add_metric_options(command, request.parameters);
    add_format_option(command, format);
  }

  Status run() const {
    const bool has_all_metrics = request.parameters.at("metrics") == "all";
    return client.print_response(request, format, std::bind_front(print_history, has_all_metrics));
  }
};

const CommandRegistration kRegistration(
    "history",
    {"Show how the live view changed over time",
     "  trafmat history --cluster cluster.json --level 27 --from=-1h --step 1m\n"
     "  trafmat history --cluster cluster.json --level 20 --sources 135.242.180.132 --format csv",
     &configure_command<HistoryCommand>});

}  // namespace
}  // namespace trafmat

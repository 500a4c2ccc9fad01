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

// Flattens `points`, and returns the columns of their answers.
std::vector<std::string> flatten_answers(json::array& points, bool has_all_metrics) {
  bool has_error = false;
  bool is_grouped = false;
  bool has_bytes = false;
  bool is_sampled = false;
  for (json::value& point : points) {
    if (point.as_object().contains("error")) {
      has_error = true;
    } else {
      is_grouped = point.as_object().contains("top_source_links");
      has_bytes |= point.as_object().contains("valid_bytes");
      is_sampled |= point.as_object().contains("represented_packets");
      flatten_point(point.as_object());
    }
  }
  const std::string unit = has_bytes ? "bytes" : "packets";
  std::vector<std::string> columns = {
      "time",        "valid_packets",      "unique_links",     "max_link_packets",
      "top_sources", "max_source_" + unit, "top_destinations", "max_destination_" + unit};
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
  if (has_bytes) {
    columns.insert(columns.begin() + 2, "valid_bytes");
  }
  if (is_sampled) {
    columns.emplace_back("represented_packets");
  }
  if (is_sampled && has_bytes) {
    columns.emplace_back("represented_bytes");
  }
  columns.insert(columns.end(), {"missing_feeds", "silent_feeds"});
  if (has_error) {
    columns.emplace_back("error");
  }
  return columns;
}

// Adds the fields of its step to `point`: peak_fan_out, peak_fan_out_address and so on.
void flatten_step(json::object& point) {
  const json::object step = point.at("step").as_object();  // A copy, because `point` grows.
  for (const auto& [name, value] : step) {
    point[name == "from" || name == "to" ? "step_" + std::string(name) : std::string(name)] = value;
  }
  if (!step.at("peaks").is_object()) {
    return;
  }
  for (const auto& [metric, peak] : step.at("peaks").get_object()) {
    const std::string column =
        "peak_" + std::string(metric.substr(metric.starts_with("max_") ? 4 : 0));
    for (const auto& [name, value] : peak.is_null() ? json::object() : peak.as_object()) {
      point[name == "value" ? column : column + "_" + std::string(name)] = value;
    }
  }
}

// Returns the columns of flatten_step: all of them for CSV, and the main ones otherwise.
std::vector<std::string> list_step_columns(const json::array& points, OutputFormat format) {
  std::vector<std::string> columns = {"peak_cuts", "skipped_peak_cuts"};
  if (format == OutputFormat::kCsv) {
    columns.insert(columns.begin(), {"step_from", "step_to"});
    for (const Table table = make_table(points); const std::string& column : table.front()) {
      if (column.starts_with("peak_") && column != "peak_cuts") {
        columns.push_back(column);
      }
    }
  } else {
    columns.insert(columns.end(), {"peak_unique_links", "peak_fan_out", "peak_fan_in"});
  }
  return columns;
}

// Prints one row per metric, with its highest peak over all steps.
void print_highest_peaks(const json::array& points) {
  const auto get_weight = [](const json::value& peak) {
    const json::value* rate = peak.as_object().if_contains("sampling_rate");
    return peak.at("value").to_number<double>() * (rate != nullptr ? rate->to_number<double>() : 1);
  };
  json::object highest;
  for (const json::value& point : points) {
    const json::value& peaks = point.at("step").at("peaks");
    for (const auto& [metric, peak] : peaks.is_null() ? json::object() : peaks.as_object()) {
      if (!peak.is_null() &&
          (!highest.contains(metric) || get_weight(peak) > get_weight(highest.at(metric)))) {
        json::object row{{"peak", metric}, {"value", nullptr}, {"address", nullptr}};
        for (const auto& [name, value] : peak.as_object()) {
          row[name] = value;
        }
        highest[metric] = std::move(row);
      }
    }
  }
  json::array rows;
  for (const auto& row : highest) {
    rows.push_back(row.value());
  }
  if (!rows.empty()) {
    fmt::print("\n");
    print_table(make_table(rows), OutputFormat::kTable);
  }
}

void print_history(bool has_all_metrics, const json::value& response, OutputFormat format) {
  json::array points = response.at("points").as_array();
  std::vector<std::string> columns = {"time"};
  if (response.as_object().contains("level")) {
    columns = flatten_answers(points, has_all_metrics);
    columns.insert(columns.end(), {"lost_packets", "unknown_losses", "sampling_rate",
                                   "skipped_windows", "unobserved_seconds", "skipped_by_reason"});
  }
  for (json::value& point : points) {
    flatten_step(point.as_object());
  }
  std::ranges::copy(list_step_columns(points, format), std::back_inserter(columns));
  print_table(make_table(points, columns), format);
  if (format == OutputFormat::kTable) {
    print_highest_peaks(points);
  }
}

struct HistoryCommand {
  ClientOptions client;
  ApiRequest request{.path = "/v1/history"};
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    client.add_options(command);
    add_window_options(command, request.parameters);
    for (const auto& [name, description] :
         {std::pair("from", "Start time: RFC 3339, or relative such as -1h (default: -5m)"),
          {"to", "End time (default: now)"},
          {"step", "Time between points, such as 10s (default: 1/60 of the range)"},
          {"peaks", "Each step's peaks over: intervals (5 s; default), or all windows of --level"},
          {"top", "Entries per ranking with --format json: 1 to 100 (default: 1)"}}) {
      add_parameter_option(command, request.parameters, name, description);
    }
    add_metric_options(command, request.parameters);
    add_format_option(command, format);
  }

  Status run() const {
    const bool has_all_metrics =
        request.parameters.contains("metrics") && request.parameters.at("metrics") == "all";
    return client.print_response(request, format, std::bind_front(print_history, has_all_metrics));
  }
};

const CommandRegistration kRegistration(
    "history",
    {"Show how traffic changed over time, and its peaks",
     "  trafmat history --cluster cluster.json --from=-1h\n"
     "  trafmat history --cluster cluster.json --level 20 --feeds 3 --peaks windows\n"
     "  trafmat history --cluster cluster.json --level 27 --from=-1h --step 1m\n"
     "  trafmat history --cluster cluster.json --level 20 --sources 135.242.180.132 --format csv",
     &configure_command<HistoryCommand>});

}  // namespace
}  // namespace trafmat

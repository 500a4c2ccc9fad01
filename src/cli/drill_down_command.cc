#include <boost/json/value.hpp>

#include "cli/answer_output.h"
#include "cli/client_options.h"

namespace trafmat {
namespace {

namespace json = boost::json;

const std::vector<std::string> kTotalColumns = {"feed",    "sent_packets",     "sent_links",
                                                "fan_out", "received_packets", "received_links",
                                                "fan_in"};

// Each ranking with the total that its values are shares of.
constexpr std::array kRankings = {std::pair("top_destinations", "sent_packets"),
                                  std::pair("top_sources", "received_packets")};

// One row for the whole cut, then one per feed.
Table make_totals_table(const json::object& answer) {
  json::array rows = answer.at("feeds").as_array();
  rows.insert(rows.begin(), answer)->as_object()["feed"] = "all";
  return make_table(rows, kTotalColumns);
}

void print_drill_down_csv(json::object answer) {
  Table table = {{"metric", "feed", "rank", "address", "value"}};
  const Table totals = make_totals_table(answer);
  for (const auto& row : std::span(totals).subspan(1)) {
    for (std::size_t column = 1; column < row.size(); ++column) {
      if (!row[column].empty()) {
        table.push_back({kTotalColumns[column], row[0], "", "", row[column]});
      }
    }
  }
  for (const auto& [ranking, total_name] : kRankings) {
    std::size_t rank = 0;
    for (const json::value& entry : answer.at(ranking).as_array()) {
      table.push_back({ranking, "all", std::to_string(++rank), format_cell(entry.at("address")),
                       format_cell(entry.at("value"))});
    }
  }
  answer.stable_erase("feeds");
  for (const auto& row : tabulate_cut(answer)) {
    table.push_back({row[0], "", "", "", row[1]});
  }
  print_table(table, OutputFormat::kCsv);
}

void print_drill_down_tables(const json::object& answer) {
  print_cut(answer);
  fmt::print("\n{}\n", format_cell(answer.at("address")));
  print_table(make_totals_table(answer), OutputFormat::kTable);
  for (const auto& [ranking, total_name] : kRankings) {
    const auto total = answer.at(total_name).to_number<double>();
    Table table = {{ranking, "packets", "share"}};
    for (const json::value& entry : answer.at(ranking).as_array()) {
      table.push_back(
          {format_cell(entry.at("address")), format_cell(entry.at("value")),
           fmt::format("{:.2f}%", 100 * entry.at("value").to_number<double>() / total)});
    }
    fmt::print("\n");
    print_table(table, OutputFormat::kTable);
  }
}

void print_drill_down(const json::value& answer, OutputFormat format) {
  if (format == OutputFormat::kCsv) {
    print_drill_down_csv(answer.as_object());
  } else {
    print_drill_down_tables(answer.as_object());
  }
}

struct DrillDownCommand {
  ClientOptions client;
  ApiRequest request{.path = "/v1/drill-down"};
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    command
        .add_option("ADDRESS", request.parameters["address"],
                    "An anonymized address or CIDR prefix")
        ->required();
    client.add_options(command);
    add_selector_options(command, request.parameters);
    add_parameter_option(command, request.parameters, "top",
                         "Peers per direction: 1 to 10000 (default: 10)");
    add_format_option(command, format);
  }

  Status run() const { return client.print_response(request, format, print_drill_down); }
};

const CommandRegistration kRegistration(
    "drill-down",
    {"Show the packets, peers and feeds of one address or prefix",
     "  trafmat drill-down --cluster cluster.json --level 27 135.242.180.132\n"
     "  trafmat drill-down --cluster cluster.json --level 20 --at=-1h --top 100 135.242.180.0/24",
     &configure_command<DrillDownCommand>});

}  // namespace
}  // namespace trafmat

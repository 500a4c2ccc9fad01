#include <boost/json/value.hpp>

#include "cli/answer_output.h"
#include "cli/client_options.h"

namespace trafmat {
namespace {

namespace json = boost::json;

const std::vector<std::string> kTotalColumns = {"feed",    "sent_packets",     "sent_links",
                                                "fan_out", "received_packets", "received_links",
                                                "fan_in"};
constexpr std::array kDirections = {"sent", "received"};

// Each ranking with its direction.
constexpr std::array kRankings = {std::pair("top_destinations", "sent"),
                                  std::pair("top_sources", "received")};

// One row for the whole cut, then one per feed.
Table make_totals_table(const json::object& answer) {
  json::array rows = answer.at("feeds").as_array();
  rows.insert(rows.begin(), answer)->as_object()["feed"] = "all";
  std::vector<std::string> columns = kTotalColumns;
  if (answer.contains("sent_bytes")) {
    columns.insert(columns.end(), {"sent_bytes", "received_bytes"});
  }
  return make_table(rows, columns);
}

std::string format_protocol(const json::value& protocol) {
  static const std::map<int, std::string> kNames = {{1, "ICMP"}, {6, "TCP"},  {17, "UDP"},
                                                    {47, "GRE"}, {50, "ESP"}, {132, "SCTP"}};
  const auto name = kNames.find(protocol.to_number<int>());
  return name != kNames.end() ? name->second : format_cell(protocol);
}

std::string format_port(const json::value& port) {
  return port.is_null() ? "none" : format_cell(port);
}

std::string format_share(const json::value& value, const json::value& total) {
  return fmt::format("{:.2f}%", 100 * value.to_number<double>() / total.to_number<double>());
}

// The `address` of a service is PROTOCOL/SOURCE_PORT/DESTINATION_PORT.
void append_service_rows(const json::value& services, Table& table) {
  for (const char* direction : kDirections) {
    std::size_t rank = 0;
    for (const json::value& entry : services.at(direction).as_array()) {
      const std::string name = fmt::format("{}/{}/{}", format_cell(entry.at("protocol")),
                                           format_port(entry.at("source_port")),
                                           format_port(entry.at("destination_port")));
      ++rank;
      for (const char* unit : {"packets", "bytes"}) {
        table.push_back({fmt::format("top_services.{}.{}", direction, unit), "all",
                         std::to_string(rank), name, format_cell(entry.at(unit))});
      }
    }
  }
}

void print_service_tables(const json::object& answer, const std::string& unit) {
  for (const std::string direction : kDirections) {
    Table table = {{direction, "source_port", "destination_port", "packets", "bytes", "share"}};
    for (const json::value& entry : answer.at("top_services").at(direction).as_array()) {
      table.push_back(
          {format_protocol(entry.at("protocol")), format_port(entry.at("source_port")),
           format_port(entry.at("destination_port")), format_cell(entry.at("packets")),
           format_cell(entry.at("bytes")),
           format_share(entry.at(unit), answer.at(fmt::format("{}_{}", direction, unit)))});
    }
    fmt::print("\n");
    print_table(table, OutputFormat::kTable);
  }
}

void print_drill_down_csv(json::object answer) {
  Table table = {{"metric", "feed", "rank", "address", "value"}};
  const Table totals = make_totals_table(answer);
  for (const auto& row : std::span(totals).subspan(1)) {
    for (std::size_t column = 1; column < row.size(); ++column) {
      if (!row[column].empty()) {
        table.push_back({totals.front()[column], row[0], "", "", row[column]});
      }
    }
  }
  for (const auto& [ranking, direction] : kRankings) {
    std::size_t rank = 0;
    for (const json::value& entry : answer.at(ranking).as_array()) {
      table.push_back({ranking, "all", std::to_string(++rank), format_cell(entry.at("address")),
                       format_cell(entry.at("value"))});
    }
  }
  if (const json::value* services = answer.if_contains("top_services")) {
    append_service_rows(*services, table);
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
  const std::string unit = answer.contains("weight") ? "bytes" : "packets";
  for (const auto& [ranking, direction] : kRankings) {
    const json::value& total = answer.at(fmt::format("{}_{}", direction, unit));
    Table table = {{ranking, unit, "share"}};
    for (const json::value& entry : answer.at(ranking).as_array()) {
      table.push_back({format_cell(entry.at("address")), format_cell(entry.at("value")),
                       format_share(entry.at("value"), total)});
    }
    fmt::print("\n");
    print_table(table, OutputFormat::kTable);
  }
  if (answer.contains("top_services")) {
    print_service_tables(answer, unit);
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
                         "Peers and services per direction: 1 to 10000 (default: 10)");
    add_weight_option(command, request.parameters);
    add_parameter_option(command, request.parameters, "services",
                         "Rank protocols and ports: true, false, or auto for wherever the feeds "
                         "have them (default: auto)");
    add_format_option(command, format);
  }

  Status run() const { return client.print_response(request, format, print_drill_down); }
};

const CommandRegistration kRegistration(
    "drill-down",
    {"Show the packets, peers, ports and feeds of one address or prefix",
     "  trafmat drill-down --cluster cluster.json --level 27 135.242.180.132\n"
     "  trafmat drill-down --cluster cluster.json --level 20 --at=-1h --top 100 135.242.180.0/24",
     &configure_command<DrillDownCommand>});

}  // namespace
}  // namespace trafmat

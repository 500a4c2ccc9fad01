#include <boost/json/value.hpp>

#include "cli/client_options.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// Calls `visit(name, entries, is_exact)` for each ranking of `report` and of its comparison.
template <typename Visitor>
void visit_rankings(const json::object& report, Visitor visit) {
  for (const auto& [name, is_exact] : report.at("is_exact").as_object()) {
    visit(std::string(name), report.at(name).as_array(), is_exact.as_bool());
  }
  if (const json::value* comparison = report.if_contains("compare")) {
    visit_rankings(comparison->as_object(), visit);
  }
}

// Returns a row of name and value for each field that no other table shows.
Table tabulate_totals(json::object report, const std::string& path = "") {
  const json::value comparison = report["compare"];
  for (const json::object rankings = report.at("is_exact").as_object();
       const auto& entry : rankings) {
    report.stable_erase(entry.key());
  }
  for (const char* name : {"compare", "feeds", "steps", "peaks"}) {
    report.stable_erase(name);
  }
  Table table;
  for (const auto& [name, value] : report) {
    flatten_fields(value, path + std::string(name), table);
  }
  if (comparison.is_object()) {
    std::ranges::copy(tabulate_totals(comparison.as_object(), "compare/"),
                      std::back_inserter(table));
  }
  return table;
}

json::array list_peaks(const json::object& report) {
  json::array rows;
  const json::value& peaks = report.at("peaks");
  for (const auto& [metric, peak] : peaks.is_null() ? json::object() : peaks.as_object()) {
    if (!peak.is_null()) {
      json::object row{{"peak", metric}, {"value", nullptr}, {"address", nullptr}};
      for (const auto& [name, value] : peak.as_object()) {
        row[name] = value;
      }
      rows.emplace_back(std::move(row));
    }
  }
  return rows;
}

void print_report_csv(const json::object& report) {
  json::array rows;
  const auto add_row = [&](json::object row, std::string_view metric) -> json::object& {
    row["metric"] = metric;
    return rows.emplace_back(std::move(row)).as_object();
  };
  for (const auto& row : tabulate_totals(report)) {
    add_row({{"value", row[1]}}, row[0]);
  }
  visit_rankings(report, [&](const std::string& name, const json::array& entries, bool) {
    for (std::size_t rank = 0; const json::value& entry : entries) {
      add_row(entry.as_object(), name)["rank"] = ++rank;
    }
  });
  for (const json::value& peak : list_peaks(report)) {
    add_row(peak.as_object(), "peak/" + format_cell(peak.at("peak")));
  }
  for (const json::value& feed : report.at("feeds").as_array()) {
    for (const auto& [name, value] : feed.as_object()) {
      if (name != "feed" && name != "name") {
        Table fields;
        flatten_fields(value, "feed/" + std::string(name), fields);
        for (const auto& field : fields) {
          add_row({{"feed", feed.at("feed")}, {"value", field[1]}}, field[0]);
        }
      }
    }
  }
  for (const json::value& step : report.at("steps").as_array()) {
    for (const std::string name : {"valid_packets", "valid_bytes"}) {
      if (const json::value* value = step.as_object().if_contains(name)) {
        add_row(step.as_object(), "step/" + name)["value"] = *value;
      }
    }
  }
  print_table(make_table(rows, {"metric", "feed", "rank", "address", "value", "max_error", "from",
                                "to", "sampling_rate"}),
              OutputFormat::kCsv);
}

void print_section(const Table& table) {
  if (table.size() > 1) {
    fmt::print("\n");
    print_table(table, OutputFormat::kTable);
  }
}

void print_report_tables(const json::object& report) {
  Table totals = tabulate_totals(report);
  std::erase_if(totals,
                [](const auto& row) { return row[0].find("is_exact") != std::string::npos; });
  print_table(totals, OutputFormat::kTable);
  visit_rankings(report, [](const std::string& name, const json::array& entries, bool is_exact) {
    Table table = make_table(entries);
    if (!entries.empty()) {
      table[0][0] = name + (is_exact ? " (exact)" : " (bounded)");
    }
    print_section(table);
  });
  print_section(make_table(list_peaks(report)));
  print_section(make_table(report.at("feeds")));
  print_section(make_table(report.at("steps")));
}

void print_report(const json::value& report, OutputFormat format) {
  if (format == OutputFormat::kCsv) {
    print_report_csv(report.as_object());
  } else {
    print_report_tables(report.as_object());
  }
}

struct ReportCommand {
  ClientOptions client;
  ApiRequest request{.path = "/v1/report"};
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    client.add_options(command);
    for (const auto& [name, description] :
         {std::pair("from", "Start time: RFC 3339, or relative such as -7d (default: -1d)"),
          {"to", "End time (default: now)"},
          {"step", "Length of a step: a multiple of 5s (default: by the period's length)"},
          {"feeds", "Feeds such as 0-3,7 (default: all)"},
          {"group", "Rank prefixes of this length: 16, 20 or 24"},
          {"top", "Entries per ranking: 1 to 100 (default: 10)"},
          {"compare", "Also rank the changes since the period this much earlier, such as -1d"}}) {
      add_parameter_option(command, request.parameters, name, description);
    }
    add_weight_option(command, request.parameters);
    add_format_option(command, format);
  }

  Status run() const { return client.print_response(request, format, print_report); }
};

const CommandRegistration kRegistration(
    "report",
    {"Summarize an hour, a day or a year: totals, rates, top addresses and peaks",
     "  trafmat report --cluster cluster.json --from=-1d\n"
     "  trafmat report --cluster cluster.json --from=-1h --compare=-1d --group 24\n"
     "  trafmat report --cluster cluster.json --from=-30d --step 1d --feeds 3 --format csv",
     &configure_command<ReportCommand>});

}  // namespace
}  // namespace trafmat

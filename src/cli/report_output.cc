#include "cli/report_output.h"

#include <boost/json/serialize.hpp>

#include "cli/secret_files.h"
#include "cli/table.h"
#include "common/file.h"
#include "workload/simulated_analysts.h"

namespace trafmat {
namespace {

namespace json = boost::json;

std::string format_scalar(const json::value& value) {
  return value.is_null() || value == "" ? "-" : format_cell(value);
}

Table tabulate_section(std::string_view name, const json::value& section) {
  Table table(1);
  if (section.is_object()) {
    table[0] = {std::string(name), ""};
    for (const auto& [key, value] : section.get_object()) {
      table.push_back({std::string(key), format_scalar(value)});
    }
    return table;
  }
  for (const auto& [key, value] : section.at(0).as_object()) {
    table[0].emplace_back(table[0].empty() ? name : std::string_view(key));
  }
  for (const json::value& row : section.as_array()) {
    table.emplace_back();
    for (const auto& [key, value] : row.as_object()) {
      table.back().push_back(format_scalar(value));
    }
  }
  return table;
}

void print_tables(const Report& report) {
  json::object sections = report.to_json();
  for (const char* name : {"timeline", "query_latency_by_level", "fault_recovery"}) {
    sections[name] = nullptr;  // Too long for a terminal.
  }
  for (const auto& [name, section] : sections) {
    if (section.is_object() || (section.is_array() && !section.get_array().empty())) {
      print_table(tabulate_section(name, section), OutputFormat::kTable);
      fmt::print("\n");
    }
  }
  fmt::print("{}\n", format_result_line(report));
}

}  // namespace

void ReportOutput::add_options(CLI::App& command) {
  command
      .add_option("--checks", checks_per_class_and_level,
                  "Answers that the oracle checks per query class and level")
      ->check(CLI::Range(std::size_t{0}, kMaxSampledAnswerCount))
      ->capture_default_str();
  command.add_option("--format", format, "Format of standard output")
      ->check(CLI::IsMember({"table", "json"}))
      ->capture_default_str();
  command.add_option("--json", json_path, "Also write the JSON report to a file")
      ->type_name("FILE");
  command.add_flag("--correctness-only", requires_only_correctness,
                   "Exit with 0 despite timing and configuration violations");
}

Status ReportOutput::print_report(const Report& report) const {
  const std::string document = json::serialize(report.to_json()) + "\n";
  if (format == "json") {
    fmt::print("{}", document);
  } else {
    print_tables(report);
  }
  std::fflush(stdout);  // The verdict on standard error comes last.
  if (!json_path.empty()) {
    TRAFMAT_TRY(check_file_is_replaceable(json_path));
    TRAFMAT_TRY(write_file_atomically(std::filesystem::absolute(json_path), document, 0644));
  }
  if (requires_only_correctness ? report.has_violation(ViolationKind::kCorrectness)
                                : !report.violations.empty()) {
    return make_error(ErrorCode::kUnavailable, "{}", format_result_line(report));
  }
  return {};
}

std::string format_result_line(const Report& report) {
  return fmt::format("{}: {:.2f} million packets/s, {:.2f} ns per packet",
                     report.violations.empty() ? "valid" : "NOT VALID",
                     report.packets_per_second / 1e6, report.cpu_ns_per_packet);
}

}  // namespace trafmat

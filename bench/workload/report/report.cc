#include "workload/report/report.h"

#include <fmt/format.h>

#include "workload/report/latency_sample.h"
#include "workload/report/sections.h"

namespace trafmat {
namespace {

constexpr int kFormatVersion = 2;
constexpr std::array kViolationKindNames = {"correctness", "timing", "configuration"};

void add_scenario_section(const wire::RunRecord& record, Report& report) {
  const wire::Scenario& scenario = record.scenario();
  report.sections["scenario"] = {
      {"name", scenario.name()},
      {"seed", scenario.seed()},
      {"offered_packets_per_second", scenario.rate()},
      {"duration_seconds", scenario.end_time()},
      {"nodes", scenario.node_count()},
      {"feeds", scenario.feeds_size()},
      {"analysts", scenario.analyst_count()},
      {"deviations", fmt::to_string(fmt::join(scenario.deviations(), ", "))}};
  if (scenario.node_count() < kCopyCount) {
    report.add_violation(ViolationKind::kConfiguration, "nodes={} store fewer than {} copies",
                         scenario.node_count(), kCopyCount);
  }
  if (record.driver().uses_memory_file_system()) {
    report.add_violation(ViolationKind::kConfiguration,
                         "the data directory is on a memory file system");
  }
}

}  // namespace

bool Report::has_violation(ViolationKind kind) const {
  return std::ranges::count(violations, kind, &Violation::kind) != 0;
}

boost::json::object Report::to_json() const {
  boost::json::object document = sections;
  boost::json::array& list = document["violations"].emplace_array();
  for (const auto& [kind, message] : violations) {
    list.push_back(
        {{"kind", kViolationKindNames[static_cast<std::size_t>(kind)]}, {"message", message}});
  }
  document["format_version"] = kFormatVersion;
  document["valid"] = violations.empty();
  document["packets_per_second"] = round_for_report(packets_per_second);
  document["cpu_ns_per_packet"] = round_for_report(cpu_ns_per_packet);
  return document;
}

Result<Report> make_report(const wire::RunRecord& record, const ReportOptions& options) {
  if (record.driver().samples().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no record holds the measurements of `trafmat bench`");
  }
  TRAFMAT_ASSIGN(const AcknowledgementHistories feeds, collect_acknowledgements(record));
  Report report;
  add_scenario_section(record, report);
  add_ingest_sections(record, feeds, report);
  add_query_sections(record, feeds, report);
  add_timeline_section(record, feeds, report);
  TRAFMAT_TRY(add_oracle_section(record, feeds, options, report));
  add_resource_sections(record, report);
  add_counter_sections(record, report);
  add_fault_sections(record, feeds, report);
  add_overload_section(record, feeds, report);
  return report;
}

}  // namespace trafmat

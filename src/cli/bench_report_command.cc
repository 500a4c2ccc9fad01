#include "anonymize/key.h"
#include "cli/report_output.h"
#include "cli/scenario_options.h"
#include "workload/run_record.h"

namespace trafmat {
namespace {

struct BenchReportOptions {
  std::vector<std::string> record_paths;
  std::string key_path;
  ReportOutput output;
};

Status report_records(const BenchReportOptions& options) {
  TRAFMAT_ASSIGN(const AnonymizationKey key, load_key_file(options.key_path));
  wire::RunRecord record;
  for (const std::string& path : options.record_paths) {
    TRAFMAT_TRY(merge_run_record(path, record));
  }
  TRAFMAT_ASSIGN(const Report report,
                 make_report(record, {key.bytes, options.output.checks_per_class_and_level,
                                      make_terminal_callbacks()}));
  return options.output.print_report(report);
}

CommandAction configure_command(CLI::App& command) {
  const auto options = std::make_shared<BenchReportOptions>();
  command.add_option("records", options->record_paths, "The --record files of one run")
      ->type_name("FILE")
      ->required();
  command.add_option("--key-file", options->key_path, "The cluster's anonymization key")
      ->type_name("FILE")
      ->required();
  options->output.add_options(command);
  return [options] { return report_records(*options); };
}

const CommandRegistration kRegistration(
    "bench-report",
    {"Combine and check the records of a benchmark on several machines",
     "  trafmat bench-report --key-file collector/key analysts.record collectors-*.record",
     &configure_command});

}  // namespace
}  // namespace trafmat

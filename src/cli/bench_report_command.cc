#include "anonymize/key.h"
#include "cli/report_output.h"
#include "cli/scenario_options.h"
#include "workload/run_record.h"

namespace trafmat {
namespace {

struct BenchReportOptions {
  std::vector<std::string> record_paths;
  std::string key_path;
  std::pair<std::size_t, std::size_t> share = {0, 1};  // The index and the count.
  std::string share_path;
  int max_checked_level = kMaxLevel;
  ReportOutput output;
};

Status report_records(const BenchReportOptions& options) {
  const auto [share_index, share_count] = options.share;
  if (share_index >= share_count) {
    return make_error(ErrorCode::kInvalidArgument, "--check-share index={} must be below count={}",
                      share_index, share_count);
  }
  TRAFMAT_ASSIGN(const AnonymizationKey key, load_key_file(options.key_path));
  wire::RunRecord record;
  for (const std::string& path : options.record_paths) {
    TRAFMAT_TRY(merge_run_record(path, record));
  }
  TRAFMAT_ASSIGN(const Report report,
                 make_report(record, {key.bytes, options.output.checks_per_class_and_level,
                                      make_terminal_callbacks(), share_index, share_count,
                                      options.max_checked_level}));
  if (options.share_path.empty()) {
    return options.output.print_report(report);
  }
  wire::RunRecord share;
  *share.mutable_scenario() = record.scenario();
  share.mutable_checks()->Assign(report.new_checks.begin(), report.new_checks.end());
  return write_run_record(options.share_path, share);
}

CommandAction configure_command(CLI::App& command) {
  const auto options = std::make_shared<BenchReportOptions>();
  command.add_option("records", options->record_paths, "The --record files of one run")
      ->type_name("FILE")
      ->required();
  command.add_option("--key-file", options->key_path, "The cluster's anonymization key")
      ->type_name("FILE")
      ->required();
  CLI::Option* const record =
      command
          .add_option("--record", options->share_path,
                      "Write the oracle's verdicts as another record, instead of a report")
          ->type_name("FILE");
  command.add_option("--check-share", options->share, "Check only this share of the answers")
      ->type_name("INDEX COUNT")
      ->needs(record);
  command
      .add_option("--max-checked-level", options->max_checked_level,
                  "Skip the oracle for larger windows, which makes the run not valid")
      ->check(CLI::Range(kMinLevel, kMaxLevel));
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

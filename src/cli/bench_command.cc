#include "cli/report_output.h"
#include "cli/scenario_options.h"
#include "common/text.h"
#include "workload/rate_search.h"
#include "workload/run_record.h"
#include "workload/scenario_run.h"

namespace trafmat {
namespace {

struct BenchOptions {
  RunOptions run;
  ReportOutput output;
  std::string memory_limit;
  std::string record_path;
  bool searches_rate = false;
};

Result<RunOutcome> record_run(const BenchOptions& options) {
  TRAFMAT_ASSIGN(RunOutcome outcome, run_scenario(options.run));
  if (!options.record_path.empty()) {
    TRAFMAT_TRY(write_run_record(options.record_path, outcome.record));
  }
  return outcome;
}

Result<Report> measure_run(const BenchOptions& options) {
  TRAFMAT_ASSIGN(const RunOutcome outcome, record_run(options));
  return make_report(outcome.record, {*outcome.key, options.output.checks_per_class_and_level,
                                      options.run.callbacks});
}

// Returns the report of the fastest run without a timing violation, or of the first incorrect run.
Result<Report> search_highest_rate(const BenchOptions& options) {
  TRAFMAT_ASSIGN(const ScenarioDefinition definition,
                 find_scenario_definition(options.run.scenario.name));
  BenchOptions trial = options;
  if (!definition.searched_scenario.empty()) {
    trial.run.scenario.name = definition.searched_scenario;
  }
  Report result;
  boost::json::array trials;
  const auto try_rate = [&](double rate) -> Result<bool> {
    trial.run.scenario.rate = std::round(rate);
    TRAFMAT_ASSIGN(const Report report, measure_run(trial));
    options.run.callbacks.report_progress(format_result_line(report));
    trials.push_back(
        {{"rate", std::round(rate)},
         {"result", format_result_line(report)},
         {"first_violation", report.violations.empty() ? "" : report.violations[0].message}});
    const bool is_timely = !report.has_violation(ViolationKind::kTiming);
    const bool is_correct = !report.has_violation(ViolationKind::kCorrectness);
    if (is_timely || !is_correct) {
      result = report;
    }
    return is_correct ? Result<bool>(is_timely) : Error();
  };
  const Result<double> rate = find_highest_valid_rate(
      options.run.scenario.rate.value_or(definition.rate / definition.rate_fraction), try_rate);
  if (!rate && !result.has_violation(ViolationKind::kCorrectness)) {
    return rate.error();
  }
  if (rate && !definition.searched_scenario.empty()) {
    trial.run.scenario.name = definition.name;
    trial.run.scenario.rate = std::round(definition.rate_fraction * *rate);
    TRAFMAT_ASSIGN(result, measure_run(trial));
  }
  result.sections["search"] = std::move(trials);
  return result;
}

Status run_benchmark(BenchOptions options) {
  if (!options.memory_limit.empty()) {
    TRAFMAT_ASSIGN(options.run.scenario.node_memory_bytes,
                   parse_byte_size("--memory-limit", options.memory_limit));
  }
  options.run.callbacks = make_terminal_callbacks();
  if (options.run.has_external_collectors) {
    TRAFMAT_TRY(record_run(options));
    return {};
  }
  TRAFMAT_ASSIGN(const Report report,
                 options.searches_rate ? search_highest_rate(options) : measure_run(options));
  return options.output.print_report(report);
}

void add_cluster_options(CLI::App& command, BenchOptions& options) {
  RunOptions& run = options.run;
  command.option_defaults()->group("Existing cluster");
  CLI::Option* const cluster =
      command
          .add_option("--cluster", run.cluster_path,
                      "Use this cluster.json instead of starting a cluster")
          ->type_name("FILE");
  command
      .add_option("--token-dir", run.token_directory,
                  "Directory with feed-N.token and analyst*.token files")
      ->type_name("DIRECTORY")
      ->needs(cluster);
  command
      .add_option("--node-config", run.node_config_path,
                  "A node's configuration, to read etcd's CPU time")
      ->type_name("FILE")
      ->needs(cluster);
  command
      .add_flag("--external-collectors", run.has_external_collectors,
                "Leave the traffic to `trafmat simulate` processes")
      ->needs(cluster)
      ->needs("--record")
      ->needs("--seed")
      ->needs("--start-time");

  command.option_defaults()->group("Temporary cluster");
  command.add_option("--data-dir", run.parent_directory, "Parent of the run's temporary directory")
      ->type_name("DIRECTORY")
      ->capture_default_str();
  command.add_option("--log-dir", run.log_directory, "Keep the processes' logs here")
      ->type_name("DIRECTORY");
  command.add_option("--nodes", run.scenario.node_count, "Number of nodes")
      ->check(CLI::Range(1U, kMaxNodeCount))
      ->excludes(cluster);
  command.add_option("--memory-limit", options.memory_limit, "Memory per node, such as 8GiB")
      ->type_name("SIZE")
      ->excludes(cluster);
  command.add_option("--base-port", run.base_port, "First port (default: free ports)")
      ->excludes(cluster);
  command.add_option("--set", run.settings, "A node setting; repeatable")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false)
      ->excludes(cluster);
  command
      .add_option("--binary", run.executable,
                  "Run the nodes and collectors with this other build of trafmat")
      ->check(CLI::ExistingFile)
      ->type_name("FILE")
      ->excludes(cluster);
}

CommandAction configure_command(CLI::App& command) {
  const auto options = std::make_shared<BenchOptions>();
  ScenarioOptions& scenario = options->run.scenario;
  command.add_option("scenario", scenario.name, "The scenario to run")
      ->check(CLI::IsMember(list_scenario_names()))
      ->required();
  add_traffic_options(command, scenario);
  add_fault_options(command, scenario);
  command.add_option("--feeds,--feed-count", scenario.feed_count, "Number of feeds")
      ->check(CLI::Range(1U, kMaxFeedCount));
  command.add_option("--analysts", scenario.analyst_count, "Number of analysts")
      ->check(CLI::Range(0, 100'000));
  command.add_flag("--newest-only", scenario.queries_newest_only,
                   "Analysts ask only about the newest merged windows");
  command
      .add_flag("--search", options->searches_rate,
                "Find the highest valid rate, starting at --rate")
      ->excludes("--start-time");
  command
      .add_option("--record", options->record_path,
                  "Write the measurements for `trafmat bench-report`")
      ->type_name("FILE");
  options->output.add_options(command);
  add_cluster_options(command, *options);
  return [options] { return run_benchmark(*options); };
}

const CommandRegistration kRegistration(
    "bench", {"Run a scenario with simulated collectors and analysts, and check its answers",
              "  trafmat bench smoke\n"
              "  trafmat bench reference --rate 200M --data-dir /mnt/disk --json report.json\n"
              "  trafmat bench scanner --search",
              &configure_command});

}  // namespace
}  // namespace trafmat

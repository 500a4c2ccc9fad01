#pragma once

#include <cstddef>
#include <string>

#include "cli/command.h"
#include "workload/report/report.h"

namespace trafmat {

// The options of a subcommand that ends with a benchmark report.
struct ReportOutput {
  std::size_t checks_per_class_and_level = 1;
  std::string format = "table";
  std::string json_path;
  bool requires_only_correctness = false;

  // Adds --checks, --format, --json and --correctness-only.
  void add_options(CLI::App& command);

  // The last line of the table format holds the rate and the CPU time per packet. Returns an Error
  // if the run is not valid.
  Status print_report(const Report& report) const;
};

[[nodiscard]] std::string format_result_line(const Report& report);

}  // namespace trafmat

#include "cli/scenario_options.h"

#include <fmt/format.h>

#include "cli/diagnostics.h"
#include "cli/termination_signals.h"
#include "common/text.h"

namespace trafmat {
namespace {

template <typename T>
T unwrap_option(Result<T> result) {
  if (!result) {
    throw CLI::ValidationError(result.error().message);
  }
  return *std::move(result);
}

}  // namespace

void add_traffic_options(CLI::App& command, ScenarioOptions& options) {
  const std::map<std::string, double> multipliers = {{"k", 1e3}, {"M", 1e6}, {"G", 1e9}};
  command
      .add_option("--rate", options.rate, "Packet headers per second over all feeds, such as 250M")
      ->transform(CLI::AsNumberWithUnit(multipliers).description(""))
      ->type_name("RATE");
  command
      .add_option("--rate-spread", options.rate_spread,
                  "The fastest feed's rate divided by the slowest one's")
      ->check(CLI::Range(1.0, 1e6));
  command
      .add_option_function<std::string>(
          "--duration",
          [&options](const std::string& text) {
            options.duration_seconds =
                to_seconds(unwrap_option(parse_duration("--duration", text)));
          },
          "How long to send traffic, such as 90s")
      ->type_name("DURATION");
  command
      .add_option_function<std::vector<std::string>>(
          "--profile",
          [&options](const std::vector<std::string>& names) {
            for (const std::string& name : names) {
              options.profiles.push_back(unwrap_option(parse_traffic_profile(name)));
            }
          },
          fmt::format("For feeds 0, 1, ...; the last applies to the rest: {}",
                      fmt::join(kTrafficProfileNames, ", ")))
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("LIST");
  command.add_flag("--raw", options.sends_raw_batches, "Post raw batches over HTTP");
  command.add_option("--seed", options.seed, "Seed of the traffic (default: random)");
  command
      .add_option_function<std::string>(
          "--start-time",
          [&options](const std::string& text) {
            options.start_time = unwrap_option(parse_time(text, get_unix_micros()));
          },
          "When the traffic starts, in RFC 3339 (default: immediately)")
      ->type_name("TIME");
}

void add_fault_options(CLI::App& command, ScenarioOptions& options) {
  command
      .add_option("--fault", options.faults,
                  "Replaces the scenario's faults, such as 20:pause:publisher,25:resume")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("SECONDS:ACTION[:NODES],...");
  command.add_option("--zones", options.zone_count, "Number of zones; node i is in zone i mod N")
      ->check(CLI::Range(0U, kMaxNodeCount));
}

RunCallbacks make_terminal_callbacks() {
  block_termination_signals();
  return {.report_progress = [](const std::string& line) { print_diagnostic("{}\n", line); },
          .is_cancelled = [] { return wait_for_termination_signal(Duration::zero()); }};
}

}  // namespace trafmat

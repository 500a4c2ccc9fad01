#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/result.h"
#include "protocol/workload.pb.h"
#include "workload/traffic_generator.h"

namespace trafmat {

// A standard scenario of docs/reference/benchmarking.md. The defaults describe `reference`.
struct ScenarioDefinition {
  std::string_view name;
  double rate = 0;  // Headers per second over all feeds, unless a run overrides it.
  // If set, a search runs that scenario, and then this one at rate_fraction of its highest rate.
  std::string_view searched_scenario;
  double rate_fraction = 1;
  std::uint32_t node_count = 6;
  std::uint64_t node_memory_bytes = std::uint64_t{8} << 30;
  std::uint32_t feed_count = 16;
  std::uint32_t analyst_count = 300;
  double min_seconds = 60;
  std::uint64_t min_packets_per_feed = std::uint64_t{3} << 27;  // At the mean feed rate.
  // One entry per feed; the last also applies to all further feeds.
  std::vector<TrafficProfile> profiles = {TrafficProfile::kBackbone};
  bool sends_raw_batches = false;
  bool has_uneven_rates = false;
  bool requires_flat_usage = false;
  bool has_attack = false;
  bool has_overload = false;  // `rate` is then the highest valid rate.
  std::uint32_t zone_count = 0;
  // In the syntax of add_faults(). The times apply to a run of min_seconds.
  std::vector<std::string> faults;
  // Moves the first fault to just before the nearest seal of the largest level.
  bool aligns_fault_to_seal = false;
  // Further analysts, who ask about any earlier time. If there are any, all traffic is retained.
  std::uint32_t investigator_count = 0;
  // From kBytes, a third of the queries rank by bytes. With kServices, 1% are drill-downs.
  DetailLevel detail_level = DetailLevel::kPackets;
};

[[nodiscard]] std::vector<std::string> list_scenario_names();
Result<ScenarioDefinition> find_scenario_definition(std::string_view name);

// Unset fields keep the values of the definition.
struct ScenarioOptions {
  std::string name;
  std::optional<std::uint64_t> seed;  // Random if unset.
  UnixMicros start_time = 0;          // 0 means as soon as possible.
  std::optional<double> rate;
  std::optional<double> duration_seconds;
  std::optional<double> rate_spread;  // The fastest feed's rate divided by the slowest one's.
  std::vector<std::string> faults;    // Replace the definition's. Their times are not scaled.
  std::optional<std::uint32_t> node_count;
  std::optional<std::uint32_t> existing_node_count;  // As node_count, but it is no deviation.
  std::optional<std::uint32_t> zone_count;
  std::optional<std::uint64_t> node_memory_bytes;
  std::optional<std::uint32_t> feed_count;
  std::optional<std::uint32_t> analyst_count;
  std::vector<TrafficProfile> profiles;
  bool queries_newest_only = false;
  bool sends_raw_batches = false;
};

// Leaves each feed's first_sequence at 0.
Result<wire::Scenario> make_scenario(const ScenarioOptions& options);

// Returns the arguments with which `trafmat simulate` generates the traffic of `scenario`, which
// was made from `options`.
[[nodiscard]] std::vector<std::string> format_traffic_arguments(const ScenarioOptions& options,
                                                                const wire::Scenario& scenario);

}  // namespace trafmat

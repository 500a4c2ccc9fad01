#include "workload/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "common/cut.h"
#include "workload/fault_schedule.h"
#include "workload/feed_schedule.h"
#include "workload/random_hash.h"

namespace trafmat {
namespace {

using enum TrafficProfile;

constexpr double kReferenceRate = 200e6;
constexpr double kExchangeRate = 2e9;
constexpr double kExchangeSeconds = 120;
constexpr double kUnevenRateSpread = 30;
constexpr double kMinFeedRate = 1;
constexpr double kMaxFeedRate = 1e10;
constexpr double kHeadersPerValidPacket = 1.01;  // An upper bound.
constexpr double kSealLeadSeconds = 0.2;
constexpr double kOverloadSeconds = 30;
constexpr double kOverloadFactor = 2;
constexpr double kRecoveryFactor = 0.5;
// At a goodput of 80%, the backlog ends after 150 s.
constexpr double kOverloadRunSeconds = 180;
constexpr std::array kAttackProfiles = {kScan, kFlood, kChurn, kChurn};
constexpr std::array kAttackTimes = {30.0, 75.0};  // At each, the attack takes other feeds.

ScenarioDefinition define_exchange(ScenarioDefinition definition) {
  definition.rate = definition.rate_fraction * kExchangeRate;
  definition.node_count = 64;
  definition.feed_count = 64;
  definition.min_seconds = kExchangeSeconds;
  definition.profiles = {kScan, kBackbone};
  return definition;
}

std::vector<ScenarioDefinition> list_definitions() {
  const std::vector<std::string> failover = {"30:kill:random", "60:start", "90:pause:publisher",
                                             "100:resume"};
  ScenarioDefinition wide = define_exchange({.name = "wide"});
  wide.node_count = 400;
  ScenarioDefinition largest_exchange = define_exchange({.name = "exchange-5g"});
  largest_exchange.rate = 5e9;
  largest_exchange.feed_count = 160;
  return {
      {.name = "smoke",
       .rate = 2e6,
       .node_count = 3,
       .node_memory_bytes = 1 << 30,
       .feed_count = 4,
       .analyst_count = 20,
       .min_seconds = 0,
       .min_packets_per_feed = 1 << 22},
      {.name = "reference", .rate = kReferenceRate},
      {.name = "uneven", .rate = 0.7 * kReferenceRate, .has_uneven_rates = true},
      {.name = "scanner",
       .rate = 0.4 * kReferenceRate,
       .profiles = {kScan, kFlood, kChurn, kChurn, kBackbone}},
      {.name = "raw", .rate = 0.7 * kReferenceRate, .sends_raw_batches = true},
      {.name = "crash",
       .rate = 0.7 * kReferenceRate,
       .searched_scenario = "reference",
       .rate_fraction = 0.7,
       .faults = {"30:kill:random"},
       .aligns_fault_to_seal = true},
      {.name = "failover",
       .rate = kReferenceRate,
       .min_seconds = 120,
       .faults = failover,
       .aligns_fault_to_seal = true},
      {.name = "zone-loss",
       .rate = kReferenceRate,
       .node_count = 15,
       .zone_count = 5,
       .faults = {"30:kill:zone"}},
      {.name = "two-node-loss",
       .rate = kReferenceRate,
       .node_count = 10,
       .feed_count = 64,
       .min_packets_per_feed = 1 << 27,
       .faults = {"30:kill:two"}},
      {.name = "rolling-restart",
       .rate = kReferenceRate,
       .min_seconds = 120,
       .faults = {"30:restart:all"}},
      {.name = "resize",
       .rate = kReferenceRate,
       .min_seconds = 150,
       .faults = {"30:start:6-11", "70:remove"}},
      {.name = "overload",
       .rate = kReferenceRate,
       .feed_count = 64,
       .min_seconds = kOverloadRunSeconds,
       .min_packets_per_feed = 0,
       .has_overload = true},
      {.name = "soak",
       .rate = 0.7 * 0.7 * kReferenceRate,
       .searched_scenario = "uneven",
       .rate_fraction = 0.7,
       .min_seconds = 600,
       .has_uneven_rates = true,
       .requires_flat_usage = true},
      define_exchange({.name = "exchange"}),
      define_exchange(
          {.name = "exchange-failover", .faults = failover, .aligns_fault_to_seal = true}),
      define_exchange({.name = "exchange-zone-loss",
                       .searched_scenario = "exchange",
                       .rate_fraction = 0.7,
                       .zone_count = 5,
                       .faults = {"30:kill:zone"}}),
      define_exchange({.name = "slow-node", .faults = {"30:confine:random", "65:release"}}),
      wide,
      largest_exchange,
      {.name = "attack",
       .rate = kExchangeRate,
       .node_count = 64,
       .feed_count = 64,
       .min_seconds = kExchangeSeconds,
       .has_attack = true},
      {.name = "investigation", .rate = 100e6, .min_seconds = 240, .investigator_count = 10},
      {.name = "volume", .rate = kReferenceRate / 2, .detail_level = DetailLevel::kServices},
      {.name = "volume-bytes", .rate = kReferenceRate / 2, .detail_level = DetailLevel::kBytes},
      {.name = "volume-attack",
       .rate = kReferenceRate / 4,
       .feed_count = 4,
       .analyst_count = 20,
       .profiles = {kPortScan, kPortFlood, kSpoofedFlood, kBackbone},
       .detail_level = DetailLevel::kServices},
      {.name = "hot-row", .rate = 0.4 * kReferenceRate, .profiles = {kScan, kBackbone}},
      {.name = "hot-column", .rate = 0.4 * kReferenceRate, .profiles = {kFlood, kBackbone}},
      {.name = "simultaneous-seal",
       .rate = 0.9 * kReferenceRate,
       .searched_scenario = "reference",
       .rate_fraction = 0.9},
      {.name = "scan-memory",
       .rate = 16e6,
       .feed_count = 4,
       .analyst_count = 20,
       .min_seconds = 0,
       .min_packets_per_feed = 9 << 24,
       .profiles = {kScan}},
  };
}

// Rates fall geometrically from feed 0.
void add_feeds(std::uint32_t feed_count, double rate_spread,
               const std::vector<TrafficProfile>& profiles, wire::Scenario& scenario) {
  std::vector<double> weights(feed_count);
  for (FeedId feed = 0; feed < feed_count; ++feed) {
    weights[feed] =
        std::pow(rate_spread, -static_cast<double>(feed) / std::max(feed_count - 1, 1U));
  }
  const double total_weight = std::reduce(weights.begin(), weights.end());
  for (std::size_t feed = 0; feed < feed_count; ++feed) {
    wire::SimulatedFeed& entry = *scenario.add_feeds();
    entry.set_profile(static_cast<std::uint32_t>(profiles[std::min(feed, profiles.size() - 1)]));
    entry.set_rate(scenario.rate() * weights[feed] / total_weight);
    entry.set_end_time(scenario.end_time());
  }
}

// Moves the first fault to just before the nearest seal of level 27, or of the largest level that
// seals by 1.5 times the fault's time. An only fault may also move up to the middle of the run.
void align_fault_to_seal(wire::Scenario& scenario) {
  wire::ScheduledFault& fault = *scenario.mutable_faults(0);
  const FeedSchedule schedule(scenario, 0);
  const double max_time =
      std::max(1.5 * fault.time(), scenario.faults_size() == 1 ? scenario.end_time() / 2 : 0);
  for (int level = kMaxLevel; level >= kMinLevel; --level) {
    const double period = schedule.get_valid_arrival_time(get_window_size(level));
    if (period <= max_time) {
      fault.set_time((std::max(1.0, std::round(fault.time() / period)) * period) -
                     std::min(kSealLeadSeconds, period / 2));
      if (level != kMaxLevel) {
        scenario.add_deviations(
            fmt::format("the fault precedes a seal of level={} instead of {}", level, kMaxLevel));
      }
      return;
    }
  }
  scenario.add_deviations("the fault precedes no seal");
}

// A run shorter than the definition's min_seconds has proportionally earlier events.
Status add_timed_events(const ScenarioDefinition& definition, const ScenarioOptions& options,
                        wire::Scenario& scenario) {
  const bool has_standard_faults = options.faults.empty() && !definition.faults.empty();
  const double time_scale = std::min(1.0, scenario.end_time() / definition.min_seconds);
  if (time_scale != 1 && (has_standard_faults || definition.has_overload)) {
    scenario.add_deviations(fmt::format("event times scaled by {:.3g}", time_scale));
  }
  if (definition.has_overload) {
    for (const auto& [time, factor] :
         {std::pair{0.0, kOverloadFactor}, {kOverloadSeconds * time_scale, kRecoveryFactor}}) {
      wire::RateChange& change = *scenario.add_rate_changes();
      change.set_time(time);
      change.set_factor(factor);
    }
  }
  if (!options.faults.empty()) {
    scenario.add_deviations(fmt::format("faults={}", fmt::join(options.faults, " ")));
    return add_faults(options.faults, 1, scenario);
  }
  TRAFMAT_TRY(add_faults(definition.faults, time_scale, scenario));
  if (definition.aligns_fault_to_seal) {
    align_fault_to_seal(scenario);
  }
  return {};
}

// Each phase takes consecutive feeds, so that they are on different collector machines when those
// get the feeds in rotation. A run shorter than kExchangeSeconds has proportionally earlier times.
Status add_attack(wire::Scenario& scenario) {
  const std::size_t feed_count = scenario.feeds_size();
  constexpr std::size_t kAttackedFeedCount = kAttackTimes.size() * kAttackProfiles.size();
  if (feed_count <= kAttackedFeedCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "feed_count={} must exceed the {} attacked feeds", feed_count,
                      kAttackedFeedCount);
  }
  const double time_scale = std::min(1.0, scenario.end_time() / kExchangeSeconds);
  std::size_t next_feed = get_random_value(scenario.seed(), feed_count + 1) % feed_count;
  for (std::size_t phase = 0; phase < kAttackTimes.size(); ++phase) {
    for (const TrafficProfile profile : kAttackProfiles) {
      wire::SimulatedFeed& feed =
          *scenario.mutable_feeds(static_cast<int>(next_feed++ % feed_count));
      const auto add_change = [&](double time, std::uint32_t new_profile) {
        wire::ProfileChange& change = *feed.add_profile_changes();
        change.set_time(time * time_scale);
        change.set_profile(new_profile);
      };
      add_change(kAttackTimes[phase], static_cast<std::uint32_t>(profile));
      if (phase + 1 < kAttackTimes.size()) {
        add_change(kAttackTimes[phase + 1], feed.profile());
      }
    }
  }
  scenario.set_attack_time(kAttackTimes.front() * time_scale);
  return {};
}

}  // namespace

std::vector<std::string> list_scenario_names() {
  std::vector<std::string> names;
  for (const ScenarioDefinition& definition : list_definitions()) {
    names.emplace_back(definition.name);
  }
  return names;
}

Result<ScenarioDefinition> find_scenario_definition(std::string_view name) {
  for (const ScenarioDefinition& definition : list_definitions()) {
    if (definition.name == name) {
      return definition;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "scenario={} must be one of: {}", name,
                    fmt::join(list_scenario_names(), ", "));
}

Result<wire::Scenario> make_scenario(const ScenarioOptions& options) {
  TRAFMAT_ASSIGN(const ScenarioDefinition definition, find_scenario_definition(options.name));
  wire::Scenario scenario;
  const auto apply_override = [&](std::string_view name, auto option, auto standard) {
    if (option && *option != standard) {
      scenario.add_deviations(fmt::format("{}={} instead of {}", name, *option, standard));
    }
    return option.value_or(standard);
  };
  scenario.set_name(options.name);
  scenario.set_seed(options.seed.value_or(std::random_device()()));
  scenario.set_start_unix_micros(options.start_time);
  scenario.set_rate(options.rate.value_or(definition.rate));
  scenario.set_node_count(options.existing_node_count.value_or(
      apply_override("nodes", options.node_count, definition.node_count)));
  scenario.set_zone_count(apply_override("zones", options.zone_count, definition.zone_count));
  scenario.set_node_memory_bytes(
      apply_override("memory_limit", options.node_memory_bytes, definition.node_memory_bytes));
  scenario.set_analyst_count(
      apply_override("analysts", options.analyst_count, definition.analyst_count));
  scenario.set_sends_raw_batches(apply_override(
      "raw", std::optional(options.sends_raw_batches || definition.sends_raw_batches),
      definition.sends_raw_batches));
  scenario.set_queries_newest_only(
      apply_override("newest_only", std::optional(options.queries_newest_only), false));
  scenario.set_requires_flat_usage(definition.requires_flat_usage);
  scenario.set_investigator_count(definition.investigator_count);
  scenario.set_detail_level(static_cast<std::uint32_t>(definition.detail_level));
  if (scenario.detail_level() != 0 && scenario.sends_raw_batches()) {
    return make_error(ErrorCode::kInvalidArgument, "scenario={} cannot send raw batches",
                      options.name);
  }
  const std::uint32_t feed_count =
      apply_override("feeds", options.feed_count, definition.feed_count);
  const double rate_spread = apply_override("rate_spread", options.rate_spread,
                                            definition.has_uneven_rates ? kUnevenRateSpread : 1);
  scenario.set_has_uneven_rates(definition.has_uneven_rates || rate_spread != 1);
  if (!options.profiles.empty() && options.profiles != definition.profiles) {
    scenario.add_deviations("other traffic profiles");
  }

  const double min_seconds = std::max(
      definition.min_seconds, std::ceil(kHeadersPerValidPacket * definition.min_packets_per_feed *
                                        feed_count / scenario.rate()));
  scenario.set_end_time(options.duration_seconds.value_or(min_seconds));
  if (scenario.end_time() < min_seconds) {
    scenario.add_deviations(
        fmt::format("duration={}s instead of {}s", scenario.end_time(), min_seconds));
  }

  add_feeds(feed_count, rate_spread,
            options.profiles.empty() ? definition.profiles : options.profiles, scenario);
  for (const wire::SimulatedFeed& feed : scenario.feeds()) {
    if (!(feed.rate() >= kMinFeedRate && feed.rate() <= kMaxFeedRate)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "rate={} gives a feed {} headers/s, outside [{}, {}]", scenario.rate(),
                        feed.rate(), kMinFeedRate, kMaxFeedRate);
    }
  }
  if (definition.has_uneven_rates) {
    scenario.mutable_feeds(static_cast<int>(feed_count / 2))->set_end_time(scenario.end_time() / 2);
  }
  if (definition.has_attack) {
    TRAFMAT_TRY(add_attack(scenario));
  }
  TRAFMAT_TRY(add_timed_events(definition, options, scenario));
  return scenario;
}

std::vector<std::string> format_traffic_arguments(const ScenarioOptions& options,
                                                  const wire::Scenario& scenario) {
  // Steady traffic is described in terms of `reference`, which every release knows.
  const bool is_steady = scenario.attack_time() == 0 && scenario.rate_changes().empty() &&
                         !scenario.has_uneven_rates() && scenario.detail_level() == 0;
  std::vector<std::string> arguments = {"--scenario=" + (is_steady ? "reference" : scenario.name()),
                                        "--start-time=" + format_time(scenario.start_unix_micros()),
                                        fmt::format("--raw={}", scenario.sends_raw_batches()),
                                        fmt::format("--seed={}", scenario.seed()),
                                        fmt::format("--rate={}", scenario.rate()),
                                        fmt::format("--duration={}s", scenario.end_time()),
                                        fmt::format("--feed-count={}", scenario.feeds_size())};
  if (options.rate_spread) {
    arguments.push_back(fmt::format("--rate-spread={}", *options.rate_spread));
  }
  for (const wire::SimulatedFeed& feed : scenario.feeds()) {
    arguments.push_back(fmt::format("--profile={}", kTrafficProfileNames.at(feed.profile())));
  }
  return arguments;
}

}  // namespace trafmat

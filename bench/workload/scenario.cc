#include "workload/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "common/cut.h"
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
constexpr double kCrashLeadSeconds = 0.2;
constexpr std::array kAttackProfiles = {kScan, kFlood, kChurn, kChurn};
constexpr std::array kAttackTimes = {30.0, 75.0};  // At each, the attack takes other feeds.

std::vector<ScenarioDefinition> list_definitions() {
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
       .crashes_node = true},
      {.name = "soak",
       .rate = 0.7 * 0.7 * kReferenceRate,
       .searched_scenario = "uneven",
       .rate_fraction = 0.7,
       .min_seconds = 600,
       .has_uneven_rates = true,
       .requires_flat_usage = true},
      {.name = "exchange",
       .rate = kExchangeRate,
       .node_count = 64,
       .feed_count = 64,
       .min_seconds = kExchangeSeconds,
       .profiles = {kScan, kBackbone}},
      {.name = "attack",
       .rate = kExchangeRate,
       .node_count = 64,
       .feed_count = 64,
       .min_seconds = kExchangeSeconds,
       .has_attack = true},
      {.name = "investigation", .rate = 100e6, .min_seconds = 240, .investigator_count = 10},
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

// Selects the level-27 seal nearest to the middle of the run.
double choose_crash_time(const wire::Scenario& scenario) {
  const FeedSchedule schedule(scenario, 0);
  const double period = schedule.get_valid_arrival_time(get_window_size(kMaxLevel));
  const double seal_time = std::max(1.0, std::round(scenario.end_time() / 2 / period)) * period;
  return seal_time - std::min(kCrashLeadSeconds, period / 2);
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
  scenario.set_node_count(apply_override("nodes", options.node_count, definition.node_count));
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
  if (definition.crashes_node || options.crash_time) {
    scenario.set_crash_time(
        apply_override("crash_time", options.crash_time, choose_crash_time(scenario)));
    if (scenario.crash_time() >= scenario.end_time()) {
      return make_error(ErrorCode::kInvalidArgument, "duration={}s must exceed crash_time={:.1f}s",
                        scenario.end_time(), scenario.crash_time());
    }
  }
  return scenario;
}

std::vector<std::string> format_traffic_arguments(const ScenarioOptions& options) {
  std::vector<std::string> arguments = {"--scenario=" + options.name,
                                        "--start-time=" + format_time(options.start_time),
                                        fmt::format("--raw={}", options.sends_raw_batches)};
  const auto add_argument = [&](std::string_view name, auto option, std::string_view unit = "") {
    if (option) {
      arguments.push_back(fmt::format("{}={}{}", name, *option, unit));
    }
  };
  add_argument("--seed", options.seed);
  add_argument("--rate", options.rate);
  add_argument("--rate-spread", options.rate_spread);
  add_argument("--duration", options.duration_seconds, "s");
  add_argument("--crash-time", options.crash_time);
  add_argument("--feed-count", options.feed_count);
  for (const TrafficProfile profile : options.profiles) {
    add_argument("--profile", std::optional(get_profile_name(profile)));
  }
  return arguments;
}

}  // namespace trafmat

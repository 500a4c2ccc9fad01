#include <numeric>

#include "cli/allocator_monitor.h"
#include "cli/scenario_options.h"
#include "common/process.h"
#include "common/text.h"
#include "server/feed_name_table.h"
#include "workload/run_record.h"
#include "workload/simulated_collectors.h"

namespace trafmat {
namespace {

constexpr double kDefaultRate = 2e6;
constexpr double kDefaultSeconds = 10;

struct SimulateOptions {
  std::string cluster_path;
  std::string token_directory;
  std::string feed_list;
  std::string record_path;
  std::string preallocated_memory;
  ScenarioOptions scenario;
};

Result<std::vector<FeedId>> select_feeds(const SimulateOptions& options,
                                         const ClusterAccess& access) {
  if (auto ids = parse_id_list("--feeds", options.feed_list, kMaxFeedCount - 1)) {
    return ids;
  }
  TRAFMAT_ASSIGN(const boost::json::value status, access.fetch_complete_status());
  if (!options.feed_list.empty()) {
    TRAFMAT_ASSIGN(const std::string id_list, FeedNameTable::from_listing(status.at("feeds"))
                                                  .resolve_names("--feeds", options.feed_list));
    return parse_id_list("--feeds", id_list, kMaxFeedCount - 1);
  }
  std::vector<FeedId> feeds;
  for (const boost::json::value& feed : status.at("feeds").as_array()) {
    if (feed.at("state") != "retired") {
      feeds.push_back(feed.at("feed").to_number<FeedId>());
    }
  }
  if (feeds.empty()) {
    return make_error(ErrorCode::kNotFound, "the cluster has no active feed");
  }
  return feeds;
}

// Without a named scenario, --rate is the total of the selected feeds.
Result<wire::Scenario> select_scenario(ScenarioOptions options, const std::vector<FeedId>& feeds) {
  if (options.name.empty()) {
    options.name = "reference";
    options.feed_count = feeds.back() + 1;
    options.rate = options.rate.value_or(kDefaultRate) * *options.feed_count /
                   static_cast<double>(feeds.size());
    options.duration_seconds = options.duration_seconds.value_or(kDefaultSeconds);
  }
  TRAFMAT_ASSIGN(wire::Scenario scenario, make_scenario(options));
  if (std::cmp_greater_equal(feeds.back(), scenario.feeds_size())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "feed={} must be below the scenario's feed_count={}", feeds.back(),
                      scenario.feeds_size());
  }
  return scenario;
}

// The traffic starts at its full rate, so the default is the memory of a second of headers.
Result<std::uint64_t> choose_preallocated_bytes(const SimulateOptions& options,
                                                const wire::Scenario& scenario,
                                                const std::vector<FeedId>& feeds) {
  if (!options.preallocated_memory.empty()) {
    return parse_byte_size("--preallocated-memory", options.preallocated_memory);
  }
  double rate = 0;
  for (const FeedId feed : feeds) {
    rate += scenario.feeds(static_cast<int>(feed)).rate();
  }
  return std::min(static_cast<std::uint64_t>(rate) * sizeof(PacketHeader),
                  get_physical_memory_bytes() / 8);
}

Status run_simulation(const SimulateOptions& options) {
  retain_freed_memory();
  TRAFMAT_ASSIGN(const ClusterAccess access,
                 ClusterAccess::load(options.cluster_path, options.token_directory));
  TRAFMAT_ASSIGN(const std::vector<FeedId> feeds, select_feeds(options, access));
  wire::RunRecord record;
  TRAFMAT_ASSIGN(*record.mutable_scenario(), select_scenario(options.scenario, feeds));
  TRAFMAT_ASSIGN(const std::uint64_t byte_count,
                 choose_preallocated_bytes(options, record.scenario(), feeds));
  preallocate_memory(byte_count);
  const RunCallbacks callbacks = make_terminal_callbacks();
  callbacks.report_progress(
      fmt::format("simulating {} feeds with seed={}", feeds.size(), record.scenario().seed()));
  TRAFMAT_ASSIGN(*record.add_collectors(),
                 run_simulated_collectors(access, record.scenario(), feeds, callbacks));
  if (!options.record_path.empty()) {
    TRAFMAT_TRY(write_run_record(options.record_path, record));
  }
  for (const wire::FeedAcknowledgements& feed : record.collectors(0).feeds()) {
    if (!feed.failure().empty()) {
      return make_error(ErrorCode::kUnavailable, "feed={}: {}", feed.feed(), feed.failure());
    }
    if (feed.unsent_header_count() != 0) {
      return make_error(ErrorCode::kOverloaded,
                        "feed={} was interrupted or too slow, and did not send its last {} headers",
                        feed.feed(), feed.unsent_header_count());
    }
  }
  return {};
}

CommandAction configure_command(CLI::App& command) {
  const auto options = std::make_shared<SimulateOptions>();
  command.add_option("--cluster", options->cluster_path, "Path of cluster.json")
      ->envname("TRAFMAT_CLUSTER")
      ->type_name("FILE")
      ->required();
  command
      .add_option("--token-dir", options->token_directory,
                  "Directory with feed-N.token and analyst*.token files")
      ->type_name("DIRECTORY");
  command.add_option("--feeds", options->feed_list, "Feeds to send, such as 0-3,7 (default: all)")
      ->type_name("LIST");
  add_traffic_options(command, options->scenario);
  CLI::Option* const scenario = command
                                    .add_option("--scenario", options->scenario.name,
                                                "Send these feeds' part of a benchmark scenario")
                                    ->check(CLI::IsMember(list_scenario_names()));
  command
      .add_option("--feed-count", options->scenario.feed_count,
                  "Number of feeds in the whole scenario")
      ->check(CLI::Range(1U, kMaxFeedCount))
      ->needs(scenario);
  command
      .add_option("--record", options->record_path,
                  "Write the measurements for `trafmat bench-report`")
      ->type_name("FILE");
  command
      .add_option("--preallocated-memory", options->preallocated_memory,
                  "Memory to touch before the traffic starts (default: 1 s of headers)")
      ->type_name("SIZE");
  return [options] { return run_simulation(*options); };
}

const CommandRegistration kRegistration(
    "simulate", {"Send synthetic traffic to feeds at a fixed rate",
                 "  trafmat simulate --cluster data/cluster.json --rate 20M --duration 1m\n"
                 "  trafmat simulate --cluster data/cluster.json --feeds 3 --profile scan",
                 &configure_command});

}  // namespace
}  // namespace trafmat

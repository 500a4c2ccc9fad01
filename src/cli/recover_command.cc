#include <spdlog/spdlog.h>

#include <chrono>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "anonymize/key.h"
#include "cli/command.h"
#include "cli/restored_backup.h"
#include "cli/table.h"
#include "common/future.h"
#include "common/runtime.h"
#include "common/text.h"
#include "control/metadata/etcd_members.h"
#include "query/explore/audit_log.h"
#include "query/labels/label_store.h"
#include "rpc/http_connection.h"
#include "server/data_directory.h"
#include "server/deployment/local_cluster.h"
#include "server/feed_name_table.h"
#include "server/node_config.h"
#include "server/table_snapshot.h"
#include "storage/log/recovery/recovery.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
constexpr Duration kEtcdStartupTimeout = std::chrono::seconds(20);
constexpr Duration kEtcdMemberTimeout = std::chrono::seconds(10);
constexpr Duration kLeaderTimeout = std::chrono::seconds(10);
// Covers the time that a restarted cluster takes to assign the logs of its missing nodes.
constexpr Duration kTakeoverStartTimeout = std::chrono::seconds(10);

Result<DiskInventory> scan_node(const NodeConfig& config) {
  TRAFMAT_ASSIGN(const AnonymizationKey key, load_key_file(config.key_file));
  if (std::error_code error; !std::filesystem::exists(config.data_directory, error) && !error) {
    return DiskInventory{.node = config.cluster.node_id};
  }
  TRAFMAT_ASSIGN(const DataDirectory directory,
                 DataDirectory::open(config.data_directory, config.cluster.node_id));
  TRAFMAT_ASSIGN(DiskInventory inventory,
                 scan_disk(config.cluster.node_id, directory.get_segment_directory(),
                           directory.get_membership_file(), compute_key_fingerprint(key)));
  inventory.is_copied =
      inventory.membership && is_copied_directory(directory, *inventory.membership);
  inventory.tables =
      read_saved_tables(directory.get_credentials_file(), directory.get_feed_names_file());
  if (auto keys = read_expected_audit_keys(directory.get_audit_file());
      keys && inventory.membership) {
    inventory.tables[format_expected_keys_key(inventory.node)] = std::move(*keys);
  }
  return inventory;
}

Result<LogId> parse_log_id(const FeedNameTable& feed_names, const std::string& name) {
  for (const LogId log : {kPublisherLog, kRollupLog, kLabelLog}) {
    if (name == format_log_id(log)) {
      return log;
    }
  }
  TRAFMAT_ASSIGN(const std::string id, feed_names.resolve_names("--force-takeover", name));
  TRAFMAT_ASSIGN(const auto feed, parse_integer("--force-takeover", id, 0, kMaxFeedCount - 1));
  return static_cast<LogId>(feed);
}

// The labels' log shows no gap if its end is lost, but the table of names refers to its records.
// Removes the names of the missing tables from `plan`, so that their loss is accepted only once.
void add_missing_label_tables(RecoveryPlan& plan) {
  const auto text = plan.tables.find(get_table_key(kFeedNameTableName));
  Result<FeedNameTable> names =
      text != plan.tables.end() ? FeedNameTable::parse(text->second) : FeedNameTable();
  if (!names) {
    return;
  }
  const auto log = plan.logs.find(kLabelLog);
  const LogHead& head = log != plan.logs.end() ? log->second.head : plan.initial_head;
  const std::uint64_t end = std::max(head.last_closed_record.sequences.end, head.commit_end);
  const auto label_tables = names->get_label_tables();
  for (const auto& [name, entry] : label_tables) {
    if (const Result<std::uint64_t> sequence = parse_label_sequence(entry.version);
        sequence && *sequence >= end) {
      plan.risks.push_back(fmt::format("the label table {} is missing", name));
      TRAFMAT_CHECK(names->remove_label_table(name).ok());
      text->second = names->serialize();
    }
  }
}

void print_plan(const RecoveryPlan& plan) {
  Table table = {{"log", "segments", "sequence_end", "valid_floor", "valid_end"}};
  for (const auto& [log, metadata] : plan.logs) {
    const RecordMetadata& last = metadata.head.last_closed_record;
    table.push_back({format_log_id(log), std::to_string(metadata.closed_segments.size()),
                     std::to_string(last.sequences.end), std::to_string(metadata.head.valid_floor),
                     std::to_string(last.valid.end)});
  }
  print_table(table, OutputFormat::kTable);
  for (const std::string& risk : plan.risks) {
    spdlog::warn("{}", risk);
  }
}

// Waits until etcd, which may have just started, answers. Then runs `operation`.
Status run_with_etcd(const ClusterConfig& config,
                     const std::function<Task<Status>(EtcdClient&)>& operation) {
  TRAFMAT_ASSIGN(EtcdConfig etcd_config, create_etcd_config(config));
  Runtime runtime(1);
  EtcdClient etcd(runtime.get_next_executor(), std::move(etcd_config));
  const TimePoint deadline = Clock::now() + kEtcdStartupTimeout;
  Result<std::uint64_t> version = runtime.run_blocking(read_placement_version(etcd));
  while (!version && Clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    version = runtime.run_blocking(read_placement_version(etcd));
  }
  Status status = version ? runtime.run_blocking(operation(etcd))
                          : make_error(version.error().code,
                                       "{}; start a majority of etcd's members or, if their data "
                                       "is lost, follow \"Rebuild etcd\" in the runbook",
                                       version.error().message);
  runtime.stop();
  return status;
}

Task<Status> remove_absent_members(EtcdClient& etcd) {
  TRAFMAT_CO_TRY(co_await check_etcd_is_empty(etcd));
  TRAFMAT_CO_ASSIGN(const std::vector<std::string> names,
                    co_await remove_unstarted_members(etcd.get_gateway(), kEtcdMemberTimeout));
  for (const std::string& name : names) {
    spdlog::warn(
        "etcd member {} has not started and was removed, so that it cannot return with old data; "
        "add it again as in the runbook's \"Replace an etcd member\"",
        name);
  }
  co_return Status{};
}

// Repeats `read` for up to kForcedTakeoverTimeout while etcd does not answer.
template <typename Read>
std::invoke_result_t<Read> retry_read(Read read) {
  const TimePoint deadline = Clock::now() + kForcedTakeoverTimeout;
  for (;; co_await sleep_for(kPollInterval)) {
    auto result = co_await read();
    if (!should_retry_request(result, deadline)) {
      co_return result;
    }
  }
}

auto wait_for_cluster_record(EtcdClient& etcd) {
  return retry_read([&etcd] { return read_cluster_record(etcd); });
}

Task<Result<std::vector<LogId>>> resolve_logs(EtcdClient& etcd, std::vector<std::string> names) {
  const auto read_table = [&] { return etcd.get_entry(get_table_key(kFeedNameTableName)); };
  TRAFMAT_CO_ASSIGN(const auto entry, co_await retry_read(read_table));
  FeedNameTable feed_names;
  if (entry) {
    TRAFMAT_CO_ASSIGN(feed_names, FeedNameTable::parse(entry->value));
  }
  std::vector<LogId> logs;
  for (const std::string& name : names) {
    TRAFMAT_CO_ASSIGN(logs.emplace_back(), parse_log_id(feed_names, name));
  }
  // The publisher's node leads these logs too.
  for (const LogId log : {kRollupLog, kLabelLog}) {
    if (std::ranges::count(logs, kPublisherLog) != 0 && std::ranges::count(logs, log) == 0) {
      logs.push_back(log);
    }
  }
  co_return logs;
}

// A forced takeover still opens a segment on a write quorum.
Task<Status> wait_for_write_quorum(EtcdClient& etcd, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  for (;; co_await sleep_for(kPollInterval)) {
    TRAFMAT_CO_ASSIGN(const auto record, co_await wait_for_cluster_record(etcd));
    if (!record) {
      co_return make_error(ErrorCode::kNotFound,
                           "etcd holds no cluster; follow \"Rebuild etcd\" in the runbook");
    }
    const Placement& placement = record->placement;
    const std::size_t up_count = placement.get_up_nodes().size();
    if (up_count >= placement.get_min_write_quorum()) {
      co_return Status{};
    }
    if (Clock::now() >= deadline) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "a takeover needs {} nodes that are up, and has {} of {}; start the others, on empty "
          "disks if theirs are lost, and repeat the command",
          placement.get_min_write_quorum(), up_count, placement.nodes.size());
    }
  }
}

// Only a running leader starts a takeover, and the placement has a stopped cluster's nodes as up.
Task<Status> check_leader_runs(EtcdClient& etcd, TlsContext tls, LogId log) {
  TRAFMAT_CO_ASSIGN(const auto record, co_await wait_for_cluster_record(etcd));
  const NodeInfo* leader =
      record ? record->placement.find_node(record->placement.get_log_leader(log)) : nullptr;
  std::string cause = "it has no leader";
  if (leader != nullptr) {
    HttpConnection connection(leader->http_address, std::move(tls));
    const HttpClientRequest request{.target = "/healthz"};
    const Result<HttpClientResponse> response =
        co_await connection.execute_request(request, kLeaderTimeout);
    if (response && response->status == 200) {
      co_return Status{};
    }
    cause = fmt::format("its leader node={} does not serve ({})", leader->id,
                        response ? response->body : response.error().message);
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "cannot determine whether log {} waits for lost disks, because {}; start "
                       "the nodes and repeat the command",
                       format_log_id(log), cause);
}

// Returns what happened to `log`.
Task<Result<std::string>> force_log(EtcdClient& etcd, TlsContext tls, LogId log) {
  TRAFMAT_CO_ASSIGN(const bool was_forced,
                    co_await force_takeover(etcd, log, kTakeoverStartTimeout));
  if (was_forced) {
    co_return "has resumed from the longest copy that answered";
  }
  TRAFMAT_CO_TRY(co_await check_leader_runs(etcd, std::move(tls), log));
  TRAFMAT_CO_ASSIGN(const auto record, co_await wait_for_cluster_record(etcd));
  if (record && record->placement.feature_version >= kSegmentLossFeatureVersion) {
    TRAFMAT_CO_ASSIGN(const bool is_accepted, co_await accept_log_losses(etcd, log));
    if (is_accepted) {
      co_return "is not waiting for lost disks; the loss of its unreadable records and parts is accepted";
    }
  } else if (record) {
    co_return fmt::format(
        "is not waiting for lost disks, and is unchanged; to accept the loss of unreadable records "
        "or parts, first raise the feature version from {} to {}",
        record->placement.feature_version, kSegmentLossFeatureVersion);
  }
  co_return "is not waiting for lost disks, and is unchanged";
}

Task<Status> force_logs(EtcdClient& etcd, TlsContext tls, std::vector<std::string> names) {
  TRAFMAT_CO_TRY(co_await wait_for_write_quorum(etcd, kTakeoverStartTimeout));
  TRAFMAT_CO_ASSIGN(const std::vector<LogId> logs, co_await resolve_logs(etcd, std::move(names)));
  std::vector<Task<Result<std::string>>> takeovers;
  takeovers.reserve(logs.size());
  for (const LogId log : logs) {
    takeovers.push_back(force_log(etcd, tls, log));
  }
  const std::vector<Result<std::string>> results = co_await gather_results(std::move(takeovers));
  Status status;
  for (std::size_t index = 0; index < logs.size(); ++index) {
    if (!results[index]) {
      status = results[index].error();
    } else {
      fmt::print("Log {} {}.\n", format_log_id(logs[index]), *results[index]);
    }
  }
  if (!status && status.error().code == ErrorCode::kTimeout) {
    TRAFMAT_CO_TRY(co_await wait_for_write_quorum(etcd, Duration::zero()));
  }
  co_return status;
}

struct RecoverCommand {
  Path cluster_directory;
  std::vector<Path> config_paths;
  std::vector<Path> inventory_paths;
  Path output_path;
  std::vector<std::string> forced_logs;
  RestoredCredentials restored_credentials;
  bool is_restore = false;
  bool accepts_data_loss = false;
  bool is_dry_run = false;

  void add_options(CLI::App& command) {
    CLI::App& source = *command.add_option_group("Cluster")->require_option(1);
    source
        .add_option("--data-dir", cluster_directory, "Directory of a stopped `trafmat up` cluster")
        ->check(CLI::ExistingDirectory);
    source.add_option("--config", config_paths, "Configuration of each node on this machine")
        ->check(CLI::ExistingFile);
    CLI::App& mode = *command.add_option_group("Mode")->require_option(0, 1);
    mode.add_option("--inventory", inventory_paths, "Inventories of the nodes on other machines")
        ->check(CLI::ExistingFile);
    CLI::Option* write =
        mode.add_option("--write-inventory", output_path, "Only list one node's segments in a file")
            ->type_name("FILE");
    CLI::Option* force = mode.add_option(
        "--force-takeover", forced_logs,
        "Resume these feeds, or `publisher`, of a running cluster without their lost disks");
    force->type_name("LOG");
    CLI::Option* restore =
        command.add_flag("--restore", is_restore, "The data directories are from a backup")
            ->excludes(force, write);
    restored_credentials.add_options(command, restore);
    command.add_flag("--accept-data-loss", accepts_data_loss,
                     "Continue even if acknowledged batches may be missing");
    command.add_flag("--dry-run", is_dry_run, "Print the recovered logs and leave etcd unchanged")
        ->excludes(force);
  }

  Status run() {
    TRAFMAT_TRY(is_restore && !is_dry_run ? restored_credentials.check_is_set() : Status());
    std::unique_ptr<LocalCluster> local_cluster;
    if (!cluster_directory.empty()) {
      if (LocalCluster::list_node_configs(cluster_directory).empty()) {
        return make_error(ErrorCode::kNotFound, "--data-dir={} holds no cluster",
                          cluster_directory.string());
      }
      if (!forced_logs.empty()) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "--force-takeover needs running nodes; while `trafmat up` runs, repeat the command "
            "with --config {} instead of --data-dir",
            LocalCluster::list_node_configs(cluster_directory).begin()->second.string());
      }
      if (!is_dry_run && output_path.empty()) {
        TRAFMAT_ASSIGN(local_cluster, LocalCluster::start(
                                          {.directory = cluster_directory, .starts_nodes = false}));
        // An error below ends etcd. If that interrupts its bootstrap, it restarts without members.
        TRAFMAT_TRY(run_with_etcd(local_cluster->get_cluster_config(),
                                  [](EtcdClient&) -> Task<Status> { co_return Status{}; }));
      }
      for (const auto& [node, path] : LocalCluster::list_node_configs(cluster_directory)) {
        config_paths.push_back(path);
      }
    }
    std::vector<NodeConfig> configs;
    for (const Path& path : config_paths) {
      TRAFMAT_ASSIGN(configs.emplace_back(), read_node_config(path));
    }
    if (!output_path.empty()) {
      return save_inventory(configs);
    }
    const ClusterConfig& cluster =
        local_cluster ? local_cluster->get_cluster_config() : configs.front().cluster;
    return forced_logs.empty() ? rebuild_etcd(configs, cluster) : force_takeovers(configs.front());
  }

  Status save_inventory(const std::vector<NodeConfig>& configs) const {
    if (configs.size() != 1) {
      return make_error(ErrorCode::kInvalidArgument, "--write-inventory takes one node, not {}",
                        configs.size());
    }
    TRAFMAT_ASSIGN(const DiskInventory inventory, scan_node(configs.front()));
    return write_inventory(output_path, inventory);
  }

  Status rebuild_etcd(const std::vector<NodeConfig>& configs, const ClusterConfig& cluster) const {
    std::vector<DiskInventory> inventories;
    for (const Path& path : inventory_paths) {
      TRAFMAT_ASSIGN(inventories.emplace_back(), read_inventory(path));
    }
    for (const NodeConfig& config : configs) {
      TRAFMAT_ASSIGN(inventories.emplace_back(), scan_node(config));
    }
    TRAFMAT_ASSIGN(
        RecoveryPlan plan,
        plan_recovery(inventories, {cluster.initial_node_count, cluster.initial_feed_count},
                      is_restore ? DiskOrigin::kBackup : DiskOrigin::kCurrent));
    std::vector<TableSnapshot> snapshots(inventories.size());
    std::ranges::transform(inventories, snapshots.begin(), &DiskInventory::tables);
    if (!restored_credentials.empty()) {
      TRAFMAT_TRY(restored_credentials.replace_tables(snapshots));
    }
    plan.tables = merge_saved_tables(snapshots);
    for (const DiskInventory& inventory : inventories) {
      if (const auto keys = inventory.tables.find(format_expected_keys_key(inventory.node));
          keys != inventory.tables.end()) {
        plan.tables.insert(*keys);
      }
    }
    if (!is_restore) {
      add_missing_label_tables(plan);
    }
    // Every disk of `trafmat restore` has all audit records, so drained nodes need not start.
    const bool has_restored_disk = std::ranges::any_of(inventories, [](const DiskInventory& disk) {
      return disk.membership && disk.membership->is_newly_restored();
    });
    for (const NodeInfo& node : plan.cluster.placement.nodes) {
      if (is_restore && has_restored_disk && node.is_draining) {
        plan.tables[format_drain_key(node.id)] = std::to_string(node.incarnation);
      }
    }
    if (accepts_data_loss) {
      for (auto& [log, metadata] : plan.logs) {
        metadata.head.accept_part_losses();
      }
    }
    print_plan(plan);
    if (is_dry_run) {
      return {};
    }
    if (!plan.risks.empty() && !accepts_data_loss) {
      return make_error(ErrorCode::kConflict,
                        "acknowledged batches may be missing; supply the other nodes' segments, or "
                        "add --accept-data-loss");
    }
    if (cluster_directory.empty()) {
      TRAFMAT_TRY(run_with_etcd(cluster, remove_absent_members));
    }
    TRAFMAT_TRY(run_with_etcd(cluster, check_etcd_is_empty));
    TRAFMAT_TRY(restored_credentials.save_token());
    TRAFMAT_TRY(
        run_with_etcd(cluster, [&](EtcdClient& etcd) { return apply_recovery(etcd, plan); }));
    fmt::print("etcd is rebuilt. Start the {} nodes.\n", plan.cluster.placement.nodes.size());
    return {};
  }

  Status force_takeovers(const NodeConfig& config) const {
    if (!accepts_data_loss) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--force-takeover can lose acknowledged batches; add --accept-data-loss");
    }
    TRAFMAT_ASSIGN(const TlsContext tls, create_tls_context(config.tls));
    return run_with_etcd(config.cluster,
                         [&](EtcdClient& etcd) { return force_logs(etcd, tls, forced_logs); });
  }
};

const CommandRegistration kRegistration(
    "recover", {"Rebuild etcd from the disks, or resume a log without its lost disks",
                "  trafmat recover --data-dir cluster\n"
                "  trafmat recover --data-dir cluster --restore --new-operator-token new.token\n"
                "  trafmat recover --config node.toml --write-inventory node-7.inventory\n"
                "  trafmat recover --config node.toml --inventory *.inventory\n"
                "  trafmat recover --config node.toml --force-takeover 3 --accept-data-loss",
                &configure_command<RecoverCommand>});

}  // namespace

Status recover_restored_cluster(const Path& cluster_directory,
                                const RestoredCredentials& credentials, bool accepts_data_loss) {
  return RecoverCommand{.cluster_directory = cluster_directory,
                        .restored_credentials = credentials,
                        .is_restore = true,
                        .accepts_data_loss = accepts_data_loss}
      .run();
}

}  // namespace trafmat

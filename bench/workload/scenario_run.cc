#include "workload/scenario_run.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <csignal>

#include "anonymize/key.h"
#include "common/port_range.h"
#include "server/node_config.h"
#include "workload/fault_injector.h"
#include "workload/feed_schedule.h"
#include "workload/load_driver.h"
#include "workload/run_record.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;

constexpr Duration kStopTimeout = std::chrono::seconds(30);
constexpr UnixMicros kStartDelayMicros = 2'000'000;
// Analysts ask about the 20 s before a frontier that may be 5 s old.
constexpr std::string_view kRetentionSetting = "retention_age=25s";

bool is_memory_file_system(const Path& path) {
  struct statfs file_system{};
  return statfs(path.c_str(), &file_system) == 0 &&
         (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC);
}

class ScenarioRun {
 public:
  ScenarioRun(const RunOptions& options, Path directory)
      : options_(options), directory_(std::move(directory)) {}

  ~ScenarioRun() {
    collectors_ = {};
    injector_.reset();
    if (cluster_) {
      cluster_->send_signal(SIGTERM);
      cluster_->wait_for_exit(kStopTimeout);
    }
    cluster_.reset();
    std::error_code error;
    if (!options_.log_directory.empty()) {
      using enum std::filesystem::copy_options;
      std::filesystem::copy(directory_ / "logs", options_.log_directory,
                            recursive | overwrite_existing, error);
    }
    std::filesystem::remove_all(directory_, error);
  }

  Result<RunOutcome> execute_run() {
    TRAFMAT_TRY(make_directories(directory_ / "logs"));
    ScenarioOptions scenario_options = options_.scenario;
    if (!cluster_path_.empty()) {
      TRAFMAT_ASSIGN(const ClusterFile cluster, read_cluster_file(cluster_path_));
      scenario_options.existing_node_count = cluster.nodes.size();
    }
    TRAFMAT_ASSIGN(scenario_, make_scenario(scenario_options));
    if (cluster_path_.empty()) {
      TRAFMAT_TRY(start_cluster());
    }
    TRAFMAT_ASSIGN(access_, ClusterAccess::load(cluster_path_, options_.token_directory));
    TRAFMAT_TRY(read_feed_positions());
    if (scenario_.start_unix_micros() == 0) {
      scenario_.set_start_unix_micros(get_unix_micros() + kStartDelayMicros);
    }
    RunOutcome outcome;
    if (!options_.has_external_collectors) {
      TRAFMAT_ASSIGN(outcome.key, load_oracle_key());
      TRAFMAT_TRY(start_collectors());
    }
    if (cluster_) {
      TRAFMAT_TRY(start_injector());
    }
    *outcome.record.mutable_scenario() = scenario_;
    TRAFMAT_ASSIGN(const DriverOptions driver_options, make_driver_options());
    TRAFMAT_ASSIGN(*outcome.record.mutable_driver(),
                   run_load_driver(access_, scenario_, driver_options));
    if (injector_) {
      *outcome.record.mutable_applied_faults() = injector_->stop_faults();
    }
    outcome.record.mutable_driver()->set_uses_memory_file_system(
        is_memory_file_system(access_.get_cluster_file().nodes.front().data_directory));
    if (!options_.has_external_collectors) {
      TRAFMAT_TRY(merge_collector_record(outcome.record));
    }
    return outcome;
  }

 private:
  // The executable may be another release, so it writes its own configuration.
  Status start_cluster() {
    std::vector<std::string> arguments = {
        executable_,
        "up",
        "--data-dir=" + directory_.string(),
        fmt::format("--nodes={}", scenario_.node_count()),
        fmt::format("--feeds={}", scenario_.feeds_size()),
        fmt::format("--base-port={}", options_.base_port),
        fmt::format("--memory-limit={}", scenario_.node_memory_bytes())};
    if (scenario_.zone_count() != 0) {
      arguments.push_back(fmt::format("--zones={}", scenario_.zone_count()));
    }
    if (scenario_.investigator_count() == 0) {
      arguments.push_back(fmt::format("--set={}", kRetentionSetting));
    }
    for (const std::string& setting : options_.settings) {
      arguments.push_back("--set=" + setting);
    }
    const Path log_path = directory_ / "logs" / "up.log";
    TRAFMAT_ASSIGN(cluster_, ChildProcess::start(arguments, log_path));
    cluster_path_ = directory_ / "cluster.json";
    while (!std::filesystem::exists(cluster_path_)) {
      TRAFMAT_TRY(options_.callbacks.check_cancellation());
      if (cluster_->wait_for_exit(std::chrono::milliseconds(20))) {
        TRAFMAT_ASSIGN(const std::string log, read_text_file(log_path));
        return Error{ErrorCode::kUnavailable, log};
      }
    }
    return {};
  }

  // A node that joins during the run has the settings of the first node in its zone.
  Result<ClusterFileNode> configure_added_node(NodeId node) {
    const std::vector<ClusterFileNode>& nodes = access_.get_cluster_file().nodes;
    const std::size_t index =
        node % std::clamp<std::size_t>(scenario_.zone_count(), 1, nodes.size());
    TRAFMAT_ASSIGN(NodeConfig config, read_node_config(nodes[index].config_path));
    TRAFMAT_ASSIGN(added_ports_.emplace_back(), reserve_port_range(2));
    config.cluster.node_id = node;
    config.cluster.http_address = fmt::format("127.0.0.1:{}", added_ports_.back().first_port);
    config.cluster.rpc_address = fmt::format("127.0.0.1:{}", added_ports_.back().first_port + 1);
    config.data_directory = directory_ / fmt::format("node-{}", node);
    const Path path = directory_ / "config" / fmt::format("node-{}.toml", node);
    TRAFMAT_TRY(write_node_config(path, config, directory_));
    return ClusterFileNode{
        .id = node, .http_address = config.cluster.http_address, .config_path = path};
  }

  Status start_injector() {
    std::vector<ClusterFileNode> nodes = access_.get_cluster_file().nodes;
    for (const wire::ScheduledFault& fault : scenario_.faults()) {
      for (const NodeId node : fault.nodes()) {
        if (std::ranges::count(nodes, node, &ClusterFileNode::id) == 0) {
          TRAFMAT_ASSIGN(nodes.emplace_back(), configure_added_node(node));
        }
      }
    }
    TRAFMAT_ASSIGN(injector_, FaultInjector::start(access_, scenario_,
                                                   {nodes, executable_, directory_ / "logs"}));
    return {};
  }

  Status read_feed_positions() {
    TRAFMAT_ASSIGN(const boost::json::value status, access_.fetch_complete_status());
    const boost::json::array& feeds = status.at("feeds").as_array();
    const std::vector<TrafficGenerator> generators = make_feed_generators(scenario_);
    if (feeds.size() != generators.size() ||
        feeds.back().at("feed").to_number<FeedId>() != feeds.size() - 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the cluster has {} feeds, but the scenario needs exactly feeds 0-{}",
                        feeds.size(), generators.size() - 1);
    }
    for (FeedId feed = 0; feed < feeds.size(); ++feed) {
      const auto next_sequence = feeds[feed].at("next_sequence").to_number<std::uint64_t>();
      if (next_sequence != 0 && scenario_.attack_time() != 0) {
        return make_error(ErrorCode::kConflict, "feed={} must be empty for scenario={}", feed,
                          scenario_.name());
      }
      if (feeds[feed].at("valid_packets").to_number<std::uint64_t>() !=
          generators[feed].count_valid_headers(next_sequence)) {
        return make_error(ErrorCode::kConflict,
                          "feed={} holds traffic that was not generated from seed={}", feed,
                          scenario_.seed());
      }
      scenario_.mutable_feeds(feed)->set_first_sequence(next_sequence);
    }
    return {};
  }

  Result<KeyBytes> load_oracle_key() const {
    if (access_.get_cluster_file().key_file.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{} has no key_file, which the oracle needs",
                        cluster_path_.string());
    }
    TRAFMAT_ASSIGN(const AnonymizationKey key, load_key_file(access_.get_cluster_file().key_file));
    return key.bytes;
  }

  Status start_collectors() {
    std::vector<std::string> arguments = format_traffic_arguments(options_.scenario, scenario_);
    arguments.insert(arguments.begin(), {executable_, "simulate", "--cluster", cluster_path_,
                                         "--record", collector_record_path_});
    if (!options_.token_directory.empty()) {
      arguments.insert(arguments.end(), {"--token-dir", options_.token_directory});
    }
    TRAFMAT_ASSIGN(collectors_, ChildProcess::start(arguments, collector_log_path_));
    return {};
  }

  Result<DriverOptions> make_driver_options() {
    DriverOptions options{.callbacks = options_.callbacks};
    const Path config_path = options_.node_config_path.empty()
                                 ? access_.get_cluster_file().nodes.front().config_path
                                 : options_.node_config_path;
    if (!config_path.empty()) {
      TRAFMAT_ASSIGN(const NodeConfig config, read_node_config(config_path));
      TRAFMAT_ASSIGN(options.etcd_tls, create_tls_context(config.cluster.etcd_tls));
    }
    if (!options_.has_external_collectors) {
      options.have_collectors_exited = [this] {
        return collectors_.wait_for_exit(Duration::zero()).has_value();
      };
    }
    if (injector_) {
      options.have_faults_ended = [this] { return injector_->is_finished(); };
    }
    return options;
  }

  Status merge_collector_record(wire::RunRecord& record) const {
    if (std::filesystem::exists(collector_record_path_)) {
      return merge_run_record(collector_record_path_, record);
    }
    TRAFMAT_ASSIGN(const std::string log, read_text_file(collector_log_path_));
    return make_error(ErrorCode::kUnavailable, "the collectors ended without a record: {}",
                      log.substr(log.rfind('\n') + 1));
  }

  const RunOptions& options_;
  Path executable_ = std::filesystem::weakly_canonical(options_.executable);
  Path directory_;
  Path collector_record_path_ = directory_ / "collectors.record";
  Path collector_log_path_ = directory_ / "logs" / "collectors.log";
  Path cluster_path_ = options_.cluster_path;
  wire::Scenario scenario_;
  std::optional<ChildProcess> cluster_;  // `trafmat up`
  ClusterAccess access_;
  ChildProcess collectors_;
  std::vector<PortRange> added_ports_;
  std::unique_ptr<FaultInjector> injector_;
};

}  // namespace

Result<RunOutcome> run_scenario(const RunOptions& options) {
  TRAFMAT_TRY(make_directories(options.parent_directory));
  if (!options.log_directory.empty()) {
    TRAFMAT_TRY(make_directories(options.log_directory));
  }
  std::string directory = options.parent_directory / "trafmat-bench-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    return make_system_error(errno,
                             "cannot create a directory in " + options.parent_directory.string());
  }
  return ScenarioRun(options, directory).execute_run();
}

}  // namespace trafmat

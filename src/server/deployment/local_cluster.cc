#include "server/deployment/local_cluster.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <set>
#include <thread>

#include "anonymize/key.h"
#include "common/runtime.h"
#include "control/metadata/cluster_record.h"
#include "control/placement/placement_changes.h"
#include "control/placement/redundancy.h"
#include "rpc/http_connection.h"
#include "server/data_directory.h"
#include "server/deployment/certificate_authority.h"
#include "server/deployment/etcd_settings.h"
#include "server/deployment/initial_secrets.h"
#include "server/deployment/port_layout.h"
#include "server/feed_name_table.h"
#include "storage/log/recovery/saved_membership.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using Path = std::filesystem::path;

constexpr Duration kStartupTimeout = 180s;
// A takeover also lacks copies, until its next attempt, if it began before all nodes had started.
constexpr Duration kLostCopiesReportDelay = 10s;

Status check_running(ChildProcess& process, const Path& log_path) {
  const std::optional<int> exit_code = process.wait_for_exit(0s);
  if (!exit_code) {
    return {};
  }
  const Result<std::string> log = read_text_file(log_path);
  return make_error(ErrorCode::kUnavailable, "{} ended with exit_code={}; last line of {}:\n{}",
                    log_path.stem().string(), *exit_code, log_path.string(),
                    log ? log->substr(log->rfind('\n') + 1) : log.error().message);
}

// Such a cluster accepts no batches, but answers queries, and only its operator can free space.
bool reports_full_disks(const HttpClientResponse& response) {
  return response.body.starts_with(R"({"error":"disk_full")");
}

bool reports_lost_copies(const HttpClientResponse& response) {
  return response.body.find("--force-takeover") != std::string::npos;
}

// Returns the resources of one of `node_count` nodes that share the machine.
NodeConfig compute_resource_share(std::uint32_t node_count) {
  const auto cpu_count = static_cast<std::uint32_t>(get_cpu_count());
  // More workers than a node's share would make the kernel, which
  // knows no job priorities, choose between ingest and queries.
  return {.memory_limit_bytes = std::max<std::uint64_t>(
              get_physical_memory_bytes() / 2 / node_count, kMinMemoryLimitBytes),
          .worker_thread_count = std::max(2U, std::min(cpu_count, cpu_count / node_count + 1)),
          .io_thread_count = std::clamp(cpu_count / (2 * node_count), 1U, 8U)};
}

// Keeps each value that differs from `old_share`, because the operator has set it.
void replace_resource_share(const NodeConfig& old_share, const NodeConfig& new_share,
                            NodeConfig& config) {
  const auto replace_field = [&](auto field) {
    if (config.*field == 0 || config.*field == old_share.*field) {
      config.*field = new_share.*field;
    }
  };
  replace_field(&NodeConfig::memory_limit_bytes);
  replace_field(&NodeConfig::worker_thread_count);
  replace_field(&NodeConfig::io_thread_count);
}

std::string format_config_name(NodeId node) { return fmt::format("node-{}.toml", node); }

std::uint32_t count_zones(const std::map<NodeId, NodeConfig>& configs) {
  std::set<std::string> zones;
  for (const auto& [node, config] : configs) {
    zones.insert(config.cluster.zone);
  }
  zones.erase("");
  return zones.size();
}

std::string format_zone(std::size_t index, std::uint32_t zone_count) {
  return zone_count == 0 ? "" : fmt::format("zone-{}", index % zone_count);
}

std::optional<SavedMembership> read_node_membership(const NodeConfig& config) {
  return read_membership(config.data_directory / DataDirectory::kMembershipFile);
}

std::optional<SavedMembership> find_newest_membership(const std::map<NodeId, NodeConfig>& configs) {
  std::optional<SavedMembership> newest;
  for (const auto& [node, config] : configs) {
    std::optional<SavedMembership> saved = read_node_membership(config);
    if (saved && (!newest || saved->placement_version > newest->placement_version)) {
      newest = std::move(saved);
    }
  }
  return newest;
}

}  // namespace

std::map<NodeId, Path> LocalCluster::list_node_configs(const Path& directory) {
  std::map<NodeId, Path> paths;
  for (NodeId node = 0; node < kMaxNodeCount; ++node) {
    if (const Path path = directory / "config" / format_config_name(node);
        std::filesystem::exists(path)) {
      paths[node] = path;
    }
  }
  return paths;
}

Result<std::unique_ptr<LocalCluster>> LocalCluster::start(LocalClusterOptions options) {
  options.directory =
      std::filesystem::weakly_canonical(std::filesystem::absolute(options.directory));
  options.executable = std::filesystem::weakly_canonical(options.executable);
  TRAFMAT_TRY(FeedNameTable::create_initial(options.feed_names));
  options.feed_count = std::max<std::uint32_t>(options.feed_count, options.feed_names.size());
  auto cluster = std::make_unique<LocalCluster>(std::move(options));
  TRAFMAT_TRY(cluster->lock_directory());
  TRAFMAT_TRY(cluster->load_node_configs());
  TRAFMAT_TRY(cluster->prepare_key());
  TRAFMAT_TRY(cluster->assign_addresses());
  TRAFMAT_TRY(cluster->write_node_configs());
  TRAFMAT_TRY(cluster->start_etcd());
  if (!cluster->options_.starts_nodes) {
    return cluster;
  }
  for (ClusterFileNode& node : cluster->cluster_file_.nodes) {
    TRAFMAT_TRY(cluster->start_node(node));
  }
  TRAFMAT_TRY(cluster->wait_until_serving());
  TRAFMAT_TRY(write_cluster_file(cluster->get_cluster_file_path(), cluster->cluster_file_));
  return cluster;
}

LocalCluster::~LocalCluster() {
  if (directory_lock_.get() >= 0) {
    std::error_code ignored;
    std::filesystem::remove(get_cluster_file_path(), ignored);
    std::filesystem::remove_all(options_.directory / "sockets", ignored);
  }
  // All nodes stop at once, so that none reacts to the loss of the others.
  for (const auto& [node, process] : nodes_) {
    process.send_signal(SIGTERM);
  }
  for (auto& [node, process] : nodes_) {
    process.send_signal(SIGCONT);
    process.wait_for_exit(5s);
  }
}

Path LocalCluster::get_cluster_file_path() const { return options_.directory / "cluster.json"; }

Path LocalCluster::get_node_log_path(NodeId node) const {
  return options_.directory / "logs" / fmt::format("node-{}.log", node);
}

EtcdDirectory LocalCluster::get_etcd_directory(std::size_t member) const {
  return {options_.directory / fmt::format("etcd-{}", member)};
}

Path LocalCluster::get_etcd_log_path(std::size_t member) const {
  return options_.directory / "logs" / fmt::format("etcd-{}.log", member);
}

Path LocalCluster::get_config_path(NodeId node) const {
  return options_.directory / "config" / format_config_name(node);
}

Status LocalCluster::lock_directory() {
  TRAFMAT_TRY(make_directories(options_.directory / "logs"));
  TRAFMAT_ASSIGN(FileDescriptor directory, open_file(options_.directory, O_RDONLY | O_DIRECTORY));
  if (flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kConflict, "a cluster is already running in {}",
                      options_.directory.string());
  }
  directory_lock_ = std::move(directory);
  std::filesystem::remove(get_cluster_file_path());
  return {};
}

Result<NodeConfig> LocalCluster::create_initial_config() const {
  const Path config_directory = get_config_path(0).parent_path();
  NodeConfig config{.credentials_file = config_directory / "credentials.json"};
  config.cluster.initial_node_count = options_.node_count;
  config.cluster.initial_feed_count = std::max(options_.feed_count, 1U);
  // assign_addresses() sets them.
  config.cluster.etcd_endpoints.resize(
      select_etcd_nodes(create_initial_placement(options_.node_count, 0)).size());
  // Without mutual TLS, etcd would accept requests from any web page in a local browser.
  config.cluster.etcd_tls = get_tls_files(config_directory);
  TRAFMAT_TRY(ensure_credentials(
      config.credentials_file, options_.directory / "tokens",
      {{.name = "reveal", .roles = {std::string(kAnalystRole), std::string(kRevealRole)}}}));
  return config;
}

Status LocalCluster::load_node_configs() {
  std::map<NodeId, NodeConfig> existing;
  for (const auto& [node, path] : list_node_configs(options_.directory)) {
    TRAFMAT_ASSIGN(existing[node], read_node_config(path));
  }
  const NodeId existing_count = existing.empty() ? 0 : existing.rbegin()->first + 1;
  const bool has_node_count = options_.node_count != 0;
  // Each start renews the certificate for etcd.
  const Path config_directory = get_config_path(0).parent_path();
  if (existing_count == 0 || std::filesystem::exists(config_directory / "ca-key.pem")) {
    TRAFMAT_TRY(issue_certificate(config_directory, {"127.0.0.1"}, config_directory));
  }
  if (options_.node_count == 0) {
    options_.node_count = existing_count > 0 ? existing_count : 3;
  }
  if (options_.node_count < existing_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} holds {} nodes, more than node_count={}",
                      options_.directory.string(), existing_count, options_.node_count);
  }
  TRAFMAT_ASSIGN(const NodeConfig new_node_config,
                 existing.empty() ? create_initial_config() : existing.begin()->second);
  const std::optional<SavedMembership> membership = find_newest_membership(existing);
  const bool has_zone_count = options_.zone_count != 0;
  if (!has_zone_count) {
    options_.zone_count = count_zones(existing);
  }
  for (NodeId node = 0; node < options_.node_count; ++node) {
    NodeConfig config = new_node_config;
    config.cluster.node_id = node;
    config.data_directory = options_.directory / fmt::format("node-{}", node);
    if (existing.contains(node)) {
      config = existing.at(node);
    }
    if (has_zone_count || !existing.contains(node)) {
      config.cluster.zone = format_zone(node, options_.zone_count);
    }
    // A removed node returns only with node_count, and after its data has been erased.
    if (membership && !membership->has_node(node)) {
      const std::optional<SavedMembership> saved = read_node_membership(config);
      if (saved ? saved->has_node(node) : !has_node_count) {
        continue;
      }
    }
    replace_resource_share(compute_resource_share(std::max(existing_count, 1U)),
                           compute_resource_share(options_.node_count), config);
    if (options_.memory_limit_bytes != 0) {
      config.memory_limit_bytes = options_.memory_limit_bytes;
    }
    TRAFMAT_TRY(apply_settings(options_.settings, config));
    node_configs_.push_back(std::move(config));
  }
  if (node_configs_.empty()) {
    return make_error(ErrorCode::kNotFound, "{} holds only removed nodes",
                      options_.directory.string());
  }
  return {};
}

Status LocalCluster::prepare_key() {
  Path key_file = node_configs_.front().key_file;
  if (!options_.key_file.empty()) {
    TRAFMAT_ASSIGN(const AnonymizationKey key, load_key_file(options_.key_file));
    if (const auto existing_key = load_key_file(key_file); existing_key && *existing_key != key) {
      return make_error(ErrorCode::kConflict, "key_file={} differs from the cluster's key in {}",
                        options_.key_file.string(), key_file.string());
    }
    key_file = std::filesystem::absolute(options_.key_file);
  } else if (key_file.empty()) {
    key_file = options_.directory / "key";
    TRAFMAT_TRY(ensure_key_file(key_file));
  }
  cluster_file_.key_file = key_file;
  for (NodeConfig& config : node_configs_) {
    config.key_file = key_file;
  }
  return {};
}

Status LocalCluster::assign_addresses() {
  ports_.first_port = options_.base_port;
  if (options_.base_port == 0) {
    TRAFMAT_ASSIGN(ports_, reserve_port_range(PortLayout::count_ports(options_.node_count)));
  }
  const PortLayout layout{ports_.first_port};
  TRAFMAT_TRY(layout.check_capacity(options_.node_count));
  const auto format_loopback = [](std::size_t port) { return fmt::format("127.0.0.1:{}", port); };
  std::vector<std::string> endpoints;
  const std::size_t member_count = get_cluster_config().etcd_endpoints.size();
  for (std::size_t member = 0; member < member_count; ++member) {
    endpoints.push_back(format_loopback(layout.get_etcd_client_port(member)));
    cluster_file_.etcd.push_back(
        {.client_address = endpoints.back(), .zone = format_zone(member, options_.zone_count)});
  }
  for (NodeConfig& config : node_configs_) {
    const NodeId node = config.cluster.node_id;
    // Another cluster on these ports would answer the readiness checks.
    TRAFMAT_TRY(check_port_is_free(layout.get_http_port(node)));
    ClusterConfig& cluster = config.cluster;
    cluster.etcd_endpoints = endpoints;
    cluster.http_address = format_loopback(layout.get_http_port(node));
    cluster.rpc_address = format_loopback(layout.get_rpc_port(node));
    cluster_file_.nodes.push_back({.id = node,
                                   .http_address = cluster.http_address,
                                   .rpc_address = cluster.rpc_address,
                                   .config_path = get_config_path(node),
                                   .data_directory = config.data_directory,
                                   .zone = cluster.zone});
  }
  return {};
}

Status LocalCluster::write_node_configs() const {
  for (const NodeConfig& config : node_configs_) {
    TRAFMAT_TRY(
        write_node_config(get_config_path(config.cluster.node_id), config, options_.directory));
  }
  return {};
}

Status LocalCluster::start_node(ClusterFileNode& entry) {
  const NodeId node = entry.id;
  TRAFMAT_ASSIGN(nodes_[node],
                 ChildProcess::start({options_.executable, "node", "--config", entry.config_path},
                                     get_node_log_path(node)));
  entry.pid = nodes_[node].get_pid();
  return {};
}

// All members are copied or moved together, so unlike `trafmat etcd` this accepts a copy.
Status LocalCluster::start_etcd() {
  const std::size_t member_count = cluster_file_.etcd.size();
  bool has_data = false;
  for (std::size_t member = 0; member < member_count && !has_data; ++member) {
    TRAFMAT_ASSIGN(has_data, has_write_ahead_log(get_etcd_directory(member)));
  }
  const EtcdBootstrap new_etcd{generate_cluster_token()};
  for (std::size_t member = 0; member < member_count && !has_data; ++member) {
    TRAFMAT_TRY(prepare_etcd_directory(get_etcd_directory(member), new_etcd));
  }
  std::string problems;
  for (std::size_t member = 0; member < member_count; ++member) {
    if (const auto bootstrap = read_etcd_bootstrap(get_etcd_directory(member))) {
      TRAFMAT_TRY(start_etcd_member(member, *bootstrap));
    } else {
      problems += bootstrap.error().message + "; ";
    }
  }
  const std::string message = fmt::format(
      "{}to rebuild etcd, stop the cluster, delete {} and run `trafmat recover --data-dir {}`",
      problems, (options_.directory / "etcd-*").string(), options_.directory.string());
  if (2 * etcd_.size() <= member_count) {
    return Error{ErrorCode::kConflict, message};
  }
  if (!problems.empty()) {
    spdlog::warn("etcd runs with {} of {} members: {}", etcd_.size(), member_count, message);
  }
  return {};
}

Status LocalCluster::start_etcd_member(std::size_t member,
                                       const std::optional<EtcdBootstrap>& bootstrap) {
  ClusterFileEtcdMember& entry = cluster_file_.etcd.at(member);
  EtcdMember settings{.index = member,
                      .data_directory = get_etcd_directory(member).data_directory,
                      .client_url = "https://" + entry.client_address,
                      .listen_client_url = "https://" + entry.client_address,
                      .tls = node_configs_.front().cluster.etcd_tls,
                      .can_fail_alone = options_.zone_count != 0};
  // etcd stores its peer URLs. Unix sockets, which it creates in its working directory, stay valid
  // when the cluster reopens on other ports.
  for (std::size_t index = 0; index < cluster_file_.etcd.size(); ++index) {
    settings.peer_urls.push_back(fmt::format("unix://localhost:{}", index + 1));
  }
  settings.listen_peer_url = settings.peer_urls[member];
  const Path socket_directory = options_.directory / "sockets";
  TRAFMAT_TRY(make_directories(socket_directory));
  std::vector<std::string> arguments = {"env", "--chdir", socket_directory, "etcd"};
  // A lightly loaded member spends a quarter of its CPU time on waking idle threads.
  constexpr std::size_t kMaxNodeCountPerEtcdThread = 16;
  if (options_.node_count <= kMaxNodeCountPerEtcdThread) {
    arguments.insert(arguments.end() - 1, "GOMAXPROCS=1");
  }
  for (const auto& [flag, value] : get_etcd_flags(settings)) {
    arguments.push_back(fmt::format("--{}={}", flag, value));
  }
  if (bootstrap) {
    arguments.push_back("--initial-cluster-token=" + bootstrap->cluster_token);
  }
  // Ctrl-C must not reach etcd, because the nodes store their commit ends in it before they exit.
  TRAFMAT_ASSIGN(etcd_[member], ChildProcess::start(arguments, get_etcd_log_path(member), {},
                                                    /*creates_process_group=*/true));
  entry.pid = etcd_[member].get_pid();
  return {};
}

Status LocalCluster::check_processes_running() {
  for (auto& [member, process] : etcd_) {
    TRAFMAT_TRY(check_running(process, get_etcd_log_path(member)));
  }
  for (auto& [node, process] : nodes_) {
    TRAFMAT_TRY(check_running(process, get_node_log_path(node)));
  }
  return {};
}

Status LocalCluster::wait_until_serving() {
  for (const ClusterFileNode& node : cluster_file_.nodes) {
    TRAFMAT_TRY(retry_request(node, "GET", "/healthz"));
  }
  const ClusterFileNode& first_node = cluster_file_.nodes.front();
  for (FeedId feed = node_configs_.front().cluster.initial_feed_count; feed < options_.feed_count;
       ++feed) {
    TRAFMAT_TRY(retry_request(first_node, "PUT", fmt::format("/v1/feeds/{}", feed)));
  }
  for (FeedId feed = 0; feed < options_.feed_names.size(); ++feed) {
    TRAFMAT_TRY(retry_request(
        first_node, "PUT",
        fmt::format("/v1/feeds/{}/name?name={}", feed, options_.feed_names[feed]), true));
  }
  return retry_request(first_node, "GET", "/v1/ready");
}

// Only the operator can make the cluster ready, and `trafmat status` needs the cluster file.
Status LocalCluster::report_pending_takeover(const std::string& problem) const {
  spdlog::warn(
      "the cluster is not ready: {}; `trafmat status --cluster {}` lists all waiting logs, and "
      "`trafmat recover` needs --config {}",
      problem, get_cluster_file_path().string(), cluster_file_.nodes.front().config_path.string());
  return write_cluster_file(get_cluster_file_path(), cluster_file_);
}

Status LocalCluster::retry_request(const ClusterFileNode& node, const std::string& method,
                                   const std::string& target, bool requires_success) {
  const auto send_request = [&](HttpClientRequest request) -> Task<Result<HttpClientResponse>> {
    HttpConnection connection(node.http_address);
    if (request.method == "PUT") {
      HttpClientRequest etag_request{.target = "/v1/admin"};
      TRAFMAT_CO_ASSIGN(HttpClientResponse state,
                        co_await connection.execute_request(std::move(etag_request), 5s));
      if (state.status != 200) {
        co_return state;
      }
      request.headers = {{"If-Match", state.headers["etag"]},
                         {"Idempotency-Key", std::to_string(generate_random_id())}};
    }
    co_return co_await connection.execute_request(std::move(request), 5s);
  };
  Runtime runtime(1);
  const TimePoint deadline = Clock::now() + kStartupTimeout;
  TimePoint report_time = TimePoint::max();
  while (true) {
    const Result<HttpClientResponse> response =
        runtime.run_blocking(send_request({.method = method, .target = target}));
    // After 412, an earlier attempt may have applied. Each PUT is idempotent.
    if (response && response->status != 412 &&
        (response->status < 500 || (method == "GET" && reports_full_disks(*response)))) {
      return response->status == 200 || !requires_success
                 ? Status()
                 : make_error(ErrorCode::kInvalidArgument, "{} {}: {}", method, target,
                              response->body);
    }
    TRAFMAT_TRY(check_processes_running());
    // The error of a PUT does not name the log that waits for lost disks.
    const Result<HttpClientResponse> readiness =
        method == "PUT" ? runtime.run_blocking(send_request({.target = "/v1/ready"})) : response;
    if (readiness && reports_lost_copies(*readiness)) {
      report_time = std::min(report_time, Clock::now() + kLostCopiesReportDelay);
      if (Clock::now() >= report_time && !std::filesystem::exists(get_cluster_file_path())) {
        TRAFMAT_TRY(report_pending_takeover(readiness->body));
      }
    }
    if (options_.is_cancelled()) {
      return make_error(ErrorCode::kUnavailable, "interrupted before the cluster was ready");
    }
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kTimeout, "node={} is not ready after {} s (see {}): {}",
                        node.id, to_seconds(kStartupTimeout), get_node_log_path(node.id).string(),
                        response ? response->body : response.error().message);
    }
    std::this_thread::sleep_for(25ms);
  }
}

}  // namespace trafmat

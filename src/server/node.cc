#include "server/node.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <cstdlib>
#include <future>
#include <thread>

#include "anonymize/key.h"
#include "common/process.h"
#include "control/cluster_view.h"
#include "control/membership/process_identity.h"
#include "ingest/ingest_service.h"
#include "layers/tile_service.h"
#include "query/execute/evaluator.h"
#include "query/explore/audit_log.h"
#include "query/explore/explore_service.h"
#include "query/jobs/job_layers.h"
#include "query/jobs/range_jobs.h"
#include "query/labels/label_store.h"
#include "query/query_service.h"
#include "rpc/address.h"
#include "server/audit_cipher.h"
#include "server/credential_table.h"
#include "server/data_directory.h"
#include "server/deployment/certificate_authority.h"
#include "server/etcd_reserve.h"
#include "server/feed_name_table.h"
#include "server/http/http_server.h"
#include "server/membership_recorder.h"
#include "server/routes/job_routes.h"
#include "server/routes/label_routes.h"
#include "server/routes/routes.h"
#include "server/status/etcd_monitor.h"
#include "server/status/status_service.h"
#include "server/table_store.h"
#include "storage/files/segment_store.h"
#include "storage/log/recovery/recovery.h"
#include "storage/log/replicated_log_service.h"
#include "storage/log/task_callback.h"
#include "storage/parts/part_service.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

// A running job cannot wait for memory, so the memory limit also limits the threads.
constexpr std::uint64_t kMemoryBytesPerThread = kMinMemoryLimitBytes / 2;

// Longer than a running node takes to poll etcd, or systemd to restart one that has refused it.
constexpr Duration kCreationDelay = 3s;

constexpr Duration kExitTimeout = 2s;

// memory_limit bounds the resident size, which also has code, stacks and the allocator's free
// pages.
std::size_t get_budget_bytes(std::uint64_t memory_limit_bytes) {
  constexpr std::uint64_t kIdleResidentBytes = std::uint64_t{32} << 20;
  return (memory_limit_bytes - kIdleResidentBytes) / 5 * 4;
}

NodeConfig resolve_defaults(NodeConfig config) {
  const auto cpu_count = static_cast<std::uint32_t>(get_cpu_count());
  if (config.memory_limit_bytes == 0) {
    config.memory_limit_bytes =
        std::max<std::uint64_t>(get_physical_memory_bytes() / 2, kMinMemoryLimitBytes);
  }
  config.cluster.memory_budget_bytes = get_budget_bytes(config.memory_limit_bytes);
  if (config.worker_thread_count == 0) {
    config.worker_thread_count = std::max(cpu_count, 2U);
  }
  if (config.io_thread_count == 0) {
    config.io_thread_count = std::clamp(cpu_count / 2, 1U, 8U);
  }
  const auto max_thread_count =
      static_cast<std::uint32_t>(config.memory_limit_bytes / kMemoryBytesPerThread);
  config.worker_thread_count = std::min(config.worker_thread_count, max_thread_count);
  config.io_thread_count = std::min(config.io_thread_count, max_thread_count);
  config.cluster.heartbeat_interval =
      std::min(config.cluster.heartbeat_interval, config.cluster.failure_timeout / 4);
  // Without TLS, all nodes are on this machine.
  if (config.tls.is_enabled()) {
    config.cluster.creation_delay = kCreationDelay;
  }
  if (config.cluster.weight == 0) {
    config.cluster.weight = kDefaultNodeWeight * std::min(config.worker_thread_count, cpu_count);
  }
  return config;
}

QueryConfig make_query_config(const NodeConfig& node_config) {
  QueryConfig config{.disclosure_interval = node_config.disclosure_interval};
  // Each poll is one call per feed leader.
  constexpr std::uint32_t kMaxFrequentlyPolledLeaderCount = 48;
  if (std::min(node_config.cluster.initial_node_count, node_config.cluster.initial_feed_count) >
      kMaxFrequentlyPolledLeaderCount) {
    config.publisher.poll_interval = config.publisher.confirmation_interval;
    config.publisher.idle_poll_interval = config.publisher.confirmation_interval;
  }
  return config;
}

std::optional<UnixMicros> find_certificate_expiry(const NodeConfig& config) {
  std::optional<UnixMicros> earliest;
  for (const TlsFiles& files : {config.tls, config.cluster.etcd_tls}) {
    if (const Result<UnixMicros> expiry = read_certificate_expiry(files.certificate_file)) {
      earliest = std::min(*expiry, earliest.value_or(*expiry));
    }
  }
  return earliest;
}

Result<CredentialTable> read_initial_credentials(const std::filesystem::path& path) {
  if (path.empty()) {
    return CredentialTable();
  }
  const Result<std::string> text = read_text_file(path);
  Result<CredentialTable> table = text ? CredentialTable::parse(*text) : text.error();
  if (!table) {
    return make_error(ErrorCode::kInvalidArgument, "credentials_file={}: {}", path.string(),
                      table.error().message);
  }
  return table;
}

// A new process reads the cluster's state again, or refuses to start.
[[noreturn]] void exit_superseded_process(const Error& reason) {
  spdlog::error("{}", reason.message);
  std::_Exit(1);
}

std::string get_listen_address(const NodeConfig& config, const std::string& advertised_address) {
  return config.listen_host.empty()
             ? advertised_address
             : format_host_port({config.listen_host, parse_host_port(advertised_address)->port});
}

}  // namespace

class Node::Services {
 public:
  explicit Services(NodeConfig config)
      : config_(std::move(config)),
        context_(config_.io_thread_count, config_.worker_thread_count,
                 config_.cluster.memory_budget_bytes),
        rpc_server_(
            context_,
            {.listen_address = get_listen_address(config_, config_.cluster.rpc_address),
             .tls = config_.tls,
             .authenticate_collector = std::bind_front(&Services::authenticate_collector, this)}),
        router_(config_.tls.is_enabled(), std::bind_front(&Services::authenticate_token, this)) {}

  ~Services() {
    // Disk threads post to the event loops, so they stop first.
    metadata_disk_thread_.stop();
    if (store_) {
      store_->stop();
    }
    context_.stop();
    if (credentials_) {
      std::ignore = credentials_->save_table();
    }
    if (feed_names_) {
      std::ignore = feed_names_->save_table();
    }
  }

  Status start() {
    if (config_.memory_limit_bytes < kMinHugePageMemoryBytes) {
      prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
    }
    TRAFMAT_ASSIGN(key_, load_key_file(config_.key_file));
    TRAFMAT_ASSIGN(directory_,
                   DataDirectory::open(config_.data_directory, config_.cluster.node_id));
    // Otherwise a failed disk's node would join at each restart, which postpones repair.
    TRAFMAT_TRY(directory_.probe_disk());
    // A node whose port is in use must not join either.
    TRAFMAT_TRY(Listener(context_.runtime)
                    .listen(get_listen_address(config_, config_.cluster.http_address),
                            config_.tls.is_enabled()));
    // Once this process listens, the call could reach it, and would wait for its start.
    TRAFMAT_TRY(context_.runtime.run_blocking(check_node_id_is_free(
        context_.runtime, config_.cluster, config_.tls, config_.cluster.rpc_address, 0)));
    TRAFMAT_TRY(rpc_server_.listen());

    TRAFMAT_TRY(connect_to_cluster());
    TRAFMAT_TRY(open_store());
    create_services();
    record_membership();
    const bool is_new = cluster_->get_placement()->find_node(config_.cluster.node_id) == nullptr;
    start_services();
    if (is_new) {
      TRAFMAT_TRY(
          retry_until_etcd_answers([this] { return credentials_->synchronize_after_join(); }));
      TRAFMAT_TRY(
          retry_until_etcd_answers([this] { return feed_names_->synchronize_after_join(); }));
    }
    add_routes();
    TRAFMAT_TRY(start_http_server());
    spdlog::info("node={} serves http_address={} (version " TRAFMAT_VERSION ")",
                 config_.cluster.node_id, config_.cluster.http_address);
    return {};
  }

  void prepare_exit() {
    // The nodes of a stopping cluster exit at different times, which must begin no failover.
    cluster_->stop_placement_changes();
    // The timeout must not depend on an event loop.
    const auto promise = std::make_shared<std::promise<Status>>();
    std::future<Status> result = promise->get_future();
    spawn_with_callback(context_.runtime.get_control_executor(), logs_->stop_leaders(),
                        [promise](const Status& status) { promise->set_value(status); });
    const Status status = result.wait_for(kExitTimeout) == std::future_status::ready
                              ? result.get()
                              : Error{ErrorCode::kTimeout, "the request timed out"};
    if (!status) {
      spdlog::warn("exiting without storing every commit end in etcd: {}", status.error().message);
    }
  }

  [[nodiscard]] std::uint64_t get_memory_limit_bytes() const { return config_.memory_limit_bytes; }
  [[nodiscard]] MemoryBudget& get_memory_budget() { return context_.memory; }

 private:
  // Until then connections are refused, so that clients and proxies try another node at once.
  Status start_http_server() {
    if (!http_server_) {
      TRAFMAT_ASSIGN(TlsContext tls, create_tls_context(config_.tls));
      http_server_.emplace(context_, router_, std::move(tls));
      TRAFMAT_TRY(http_server_->listen(get_listen_address(config_, config_.cluster.http_address)));
      http_server_->start();
    }
    return {};
  }

  Status connect_to_cluster() {
    ClusterConfig cluster_config = config_.cluster;
    cluster_config.certificate_expiry = find_certificate_expiry(config_);
    cluster_config.key_fingerprint = compute_key_fingerprint(key_);
    cluster_config.expected_cluster_id = directory_.get_cluster_id();
    saved_membership_ = read_membership(directory_.get_membership_file());
    TRAFMAT_TRY(check_disk_feature_version(saved_membership_));
    if (saved_membership_) {
      cluster_config.expected_cluster_id = saved_membership_->cluster_id;
      cluster_config.saved_history = saved_membership_->history;
      cluster_config.was_member = saved_membership_->has_node(config_.cluster.node_id);
    }
    cluster_.emplace(context_, std::move(cluster_config), rpc_server_);
    cluster_->set_callbacks({.on_superseded = exit_superseded_process});
    TRAFMAT_TRY(retry_until_etcd_answers([this] { return cluster_->initialize(); }));
    TRAFMAT_TRY(check_disk_without_history());
    TRAFMAT_TRY(retry_until_etcd_answers([this] { return cluster_->record_downgrade(); }));
    TRAFMAT_ASSIGN(const EtcdConfig etcd_config, create_etcd_config(config_.cluster));
    etcd_monitor_.emplace(context_.runtime.get_next_executor(), etcd_config);
    TRAFMAT_ASSIGN(const CredentialTable credentials,
                   read_initial_credentials(config_.credentials_file));
    credentials_.emplace(context_, *cluster_, metadata_disk_thread_, kCredentialTableName,
                         directory_.get_credentials_file());
    TRAFMAT_TRY(retry_until_etcd_answers([&] { return credentials_->initialize(credentials); }));
    // A credential can be revoked while the store opens.
    credentials_->start();

    TRAFMAT_ASSIGN(const FeedNameTable names,
                   FeedNameTable::create_initial(config_.initial_feed_names));
    feed_names_.emplace(context_, *cluster_, metadata_disk_thread_, kFeedNameTableName,
                        directory_.get_feed_names_file());
    TRAFMAT_TRY(retry_until_etcd_answers([&] { return feed_names_->initialize(names); }));
    feed_names_->start();
    return {};
  }

  // ClusterView::initialize checks every other disk against a restore.
  Status check_disk_without_history() const {
    const EtcdHistory history = cluster_->get_etcd_history();
    if (history.restore_epoch == 0 || !cluster_->get_config().saved_history.branches.empty()) {
      return {};
    }
    TRAFMAT_ASSIGN(const DiskInventory inventory,
                   scan_disk(config_.cluster.node_id, directory_.get_segment_directory(),
                             directory_.get_membership_file(), compute_key_fingerprint(key_)));
    return is_disk_abandoned(inventory, history) ? make_missed_restore_error() : Status{};
  }

  Status retry_until_etcd_answers(const std::function<Task<Status>()>& operation) {
    constexpr Duration kWarningInterval = 5s;
    TimePoint next_warning_time = Clock::now() + kWarningInterval;
    while (true) {
      Status status = context_.runtime.run_blocking(operation());
      if (status || !is_retryable(status.error().code)) {
        return status;
      }
      if (Clock::now() >= next_warning_time) {
        spdlog::warn("waiting for etcd: {}", status.error().message);
        next_warning_time = Clock::now() + kWarningInterval;
        // Its 503 tells an operator that the node runs.
        TRAFMAT_TRY(start_http_server());
      }
      std::this_thread::sleep_for(100ms);
    }
  }

  Status open_store() {
    SegmentStoreConfig store_config = config_.store;
    store_config.directory = directory_.get_segment_directory();
    store_config.get_external_bytes = [this] { return etcd_reserve_.get_reserved_bytes(); };
    store_config.identity = {cluster_->get_cluster_id(), compute_key_fingerprint(key_)};
    const std::size_t worker_count = config_.worker_thread_count;
    store_config.write_thread_count = std::min(store_config.write_thread_count, 2 * worker_count);
    store_config.read_thread_count = std::min(store_config.read_thread_count, worker_count);
    TRAFMAT_ASSIGN(store_, SegmentStore::open(std::move(store_config)));
    if (cluster_->get_etcd_history().recovery_count >
        (saved_membership_ ? saved_membership_->history.recovery_count : 0)) {
      TRAFMAT_TRY(retry_until_etcd_answers(
          [this] { return remove_outdated_floors(cluster_->get_etcd(), *store_); }));
    }
    TRAFMAT_ASSIGN(part_store_,
                   context_.runtime.run_blocking(PartStore::open(
                       *store_, context_.runtime.get_next_executor(),
                       PartStoreLimits::from_memory_budget(context_.memory.get_limit_bytes()))));
    const std::filesystem::path marker = directory_.get_replaced_disk_marker();
    if (!directory_.get_cluster_id() &&
        cluster_->get_placement()->find_node(config_.cluster.node_id) != nullptr) {
      TRAFMAT_TRY(write_file_atomically(marker, ""));
    } else if (may_lack_copies(*cluster_, *store_, saved_membership_)) {
      // A full disk must not prevent the start, and an empty file takes no block.
      std::ignore = write_file_atomically(marker, "");
    }
    return directory_.set_cluster_id(cluster_->get_cluster_id());
  }

  void create_services() {
    logs_ = make_log_service(context_, config_.log, *cluster_, *store_);
    parts_.emplace(context_, config_.log, *cluster_, *logs_, *part_store_);
    tiles_.emplace(context_,
                   TileConfig{.spill_directory = directory_.get_spill_directory(),
                              .get_min_free_disk_bytes =
                                  [this] { return store_->get_status().get_spill_floor_bytes(); },
                              .on_spill_failure = [this] { cluster_->record_spill_failure(); },
                              .standby_level = static_cast<int>(config_.standby_level)},
                   *cluster_, *logs_, *parts_);
    ingest_.emplace(
        context_, key_, *cluster_, *logs_,
        [this](FeedId feed, std::uint64_t uncommitted_packet_count) {
          return tiles_->has_credit(feed, uncommitted_packet_count);
        },
        [this](FeedId feed) { return queries_->get_feed_start_time(feed); });
    job_layers_.emplace(context_, *cluster_, *tiles_, directory_.get_spill_directory(), [this] {
      const auto status = store_->get_status();
      return status.external_bytes + status.reserve_bytes;
    });
    range_jobs_.emplace(context_, *cluster_, *job_layers_,
                        [this](const ResolvedCut& cut) { return queries_->check_time_range(cut); });
    evaluator_ = make_evaluator(context_, {}, *cluster_, *job_layers_);
    queries_.emplace(context_, make_query_config(config_), *cluster_, *logs_, *evaluator_,
                     &*range_jobs_, &*tiles_);
    labels_.emplace(context_, *cluster_, *logs_, key_);
    explore_.emplace(context_, ExploreConfig(), *cluster_, *job_layers_, *evaluator_, *queries_,
                     *range_jobs_, *labels_);
    audit_.emplace(
        *cluster_, metadata_disk_thread_,
        AuditFile(directory_.get_audit_file(),
                  std::bind_front(&AuditCipher::encrypt_stored_pseudonyms, AuditCipher(key_))),
        directory_.get_replaced_disk_marker(), config_.log.scrub_interval);
    membership_.emplace(*cluster_, *logs_, *store_, metadata_disk_thread_,
                        directory_.get_membership_file(), saved_membership_);
    status_.emplace(StatusSources{context_, *cluster_, *store_, *part_store_, *logs_, *tiles_,
                                  *queries_, *etcd_monitor_, *feed_names_, *audit_, *membership_,
                                  config_.memory_limit_bytes});
  }

  // The disk records this start before it stores a record. A full disk must not prevent the start.
  void record_membership() {
    std::ignore = context_.runtime.run_blocking(membership_->save_membership());
    cluster_->set_callbacks({.save_membership = [this] { return membership_->save_membership(); },
                             .on_superseded = exit_superseded_process});
    const std::filesystem::path& path = config_.cluster.cluster_id_file;
    const std::string text = fmt::format("{:016x}\n", cluster_->get_cluster_id());
    if (const Result<std::string> stored = read_file(path);
        !path.empty() && (!stored || *stored != text)) {
      if (const Status status = write_file_atomically(path, text, 0644); !status) {
        spdlog::warn("cannot record that this node has joined a cluster: {}",
                     status.error().message);
      }
    }
  }

  void start_services() {
    cluster_->subscribe(
        context_.runtime.get_next_executor(), [this](const PlacementPtr& placement) {
          context_.memory.set_cluster_limit_bytes(placement->get_min_memory_budget());
        });
    rpc_server_.start();
    cluster_->start();
    logs_->start();
    parts_->start();
    tiles_->start();
    evaluator_->start();
    membership_->start(context_.runtime.get_next_executor());
    audit_->start(context_.runtime.get_next_executor());
  }

  void add_routes() {
    add_batch_routes(router_, *ingest_);
    http_jobs_.add_routes(router_);
    const LabelServices labels{context_, key_, *feed_names_, *labels_, *explore_};
    add_label_routes(router_, http_jobs_, labels);
    add_query_routes(router_, *queries_, http_jobs_, labels);
    add_explore_routes(router_, http_jobs_, *explore_, compute_key_fingerprint(key_));
    add_reveal_routes(router_, key_, context_.workers, *audit_);
    add_backup_routes(router_, {*cluster_, context_.workers, context_.memory, *logs_, *parts_,
                                *queries_, *audit_, *credentials_, *feed_names_,
                                compute_key_fingerprint(key_), config_.log.segment_bytes});
    add_status_routes(router_, *status_);
    add_membership_routes(router_,
                          {*cluster_, *logs_, *queries_, *status_, *credentials_, *feed_names_});
    add_credential_routes(router_, *credentials_);
    add_feed_name_routes(router_, *cluster_, *feed_names_);
    add_console_routes(router_);
    router_.start();
  }

  Result<Principal> authenticate_token(std::string_view token) const {
    TRAFMAT_ASSIGN(const auto table, credentials_->get_confirmed_table());
    Result<Principal> principal = table->authenticate_token(token);
    if (!principal) {
      TRAFMAT_TRY(credentials_->check_is_current());
    }
    return principal;
  }

  Result<std::vector<FeedId>> authenticate_collector(std::string_view token) const {
    TRAFMAT_ASSIGN(Principal principal, authenticate_token(token));
    return std::move(principal.feeds);
  }

  NodeConfig config_;
  AnonymizationKey key_;
  DataDirectory directory_;
  EtcdReserve etcd_reserve_{config_.data_directory};
  std::optional<SavedMembership> saved_membership_;  // As found at the start.
  ServiceContext context_;
  // For the credentials, audit log and membership: an fsync must not occupy the workers.
  WorkerPool metadata_disk_thread_{1, "metadata"};
  RpcServer rpc_server_;
  std::optional<ClusterView> cluster_;
  std::optional<CredentialStore> credentials_;
  std::optional<FeedNameStore> feed_names_;
  std::unique_ptr<SegmentStore> store_;
  std::unique_ptr<PartStore> part_store_;
  std::unique_ptr<LogService> logs_;
  std::optional<PartService> parts_;
  std::optional<TileService> tiles_;
  std::optional<JobLayerSource> job_layers_;
  std::optional<RangeJobs> range_jobs_;
  std::optional<IngestService> ingest_;
  std::unique_ptr<Evaluator> evaluator_;
  std::optional<QueryService> queries_;
  std::optional<LabelStore> labels_;
  std::optional<ExploreService> explore_;
  std::optional<AuditLog> audit_;
  std::optional<MembershipRecorder> membership_;
  std::optional<EtcdMonitor> etcd_monitor_;
  std::optional<StatusService> status_;
  HttpJobs http_jobs_;
  HttpRouter router_;
  std::optional<HttpServer> http_server_;
};

Node::Node(NodeConfig config)
    : services_(std::make_unique<Services>(resolve_defaults(std::move(config)))) {}

Node::~Node() = default;

std::uint64_t Node::get_memory_limit_bytes() const { return services_->get_memory_limit_bytes(); }

MemoryBudget& Node::get_memory_budget() { return services_->get_memory_budget(); }

Status Node::start() { return services_->start(); }

void Node::prepare_exit() { services_->prepare_exit(); }

}  // namespace trafmat

#include "control/cluster_view.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <optional>

#include "common/future.h"
#include "control/cluster_methods.h"
#include "control/membership/cluster_clock.h"
#include "control/membership/membership.h"
#include "control/membership/process_identity.h"
#include "control/placement/log_handover.h"
#include "control/placement/placement_changes.h"
#include "control/placement/rebalancer.h"

namespace trafmat {
namespace {

constexpr Duration kSaveTimeout = std::chrono::seconds(2);

void export_placement_metrics(Metrics& metrics, NodeId node_id, const Placement& placement) {
  const auto set_gauge = [&](const char* name, const char* help, auto value) {
    metrics.get_gauge(name, help).Set(static_cast<double>(value));
  };
  set_gauge("placement_version", "The version of this node's placement.", placement.version);
  set_gauge("feature_version", "The cluster's feature version.", placement.feature_version);
  set_gauge("cluster_nodes", "Configured nodes.", placement.nodes.size());
  set_gauge("cluster_nodes_up", "Nodes that are up.", placement.get_up_nodes().size());
  set_gauge("placement_tiles", "Tiles assigned to this node.",
            std::ranges::count(placement.tile_owners, node_id));
  set_gauge("placement_feeds", "Feeds assigned to this node.",
            std::ranges::count(placement.feeds, node_id, &FeedInfo::leader));
}

Error make_removal_error(NodeId node_id) {
  return make_error(
      ErrorCode::kConflict,
      "node_id={} was removed from the cluster; to add it again, erase its data_directory",
      node_id);
}

}  // namespace

struct ClusterView::State {
  // The components that need the cluster's identity.
  struct Member {
    Member(State& state, const RpcClientConfig& client_config)
        : peers(state.services.runtime, state.services.peer_health, state.config.node_id,
                state.placements, state.server, client_config),
          context{state.config,
                  state.cluster_id,
                  state.incarnation,
                  state.executor,
                  state.services.metrics,
                  state.server,
                  *state.etcd,
                  *state.history_guard,
                  state.services.runtime,
                  state.placements,
                  peers},
          rebalancer(context, replicator, monitor, state.services.workers) {}

    PeerTransport peers;
    MemberContext context;
    PlacementReplicator replicator{context};
    PeerMonitor monitor{context, replicator};
    Membership membership{context, replicator, monitor};
    Rebalancer rebalancer;
    ClusterClock clock{context};
  };

  Member& get_member() {
    TRAFMAT_CHECK(member != nullptr, "ClusterView::initialize() has not succeeded");
    return *member;
  }

  void report_failed_address(const std::string& address) {
    asio::post(executor, [this, address] {
      const PlacementPtr placement = placements.get_placement();
      const auto node = std::ranges::find(placement->nodes, address, &NodeInfo::rpc_address);
      if (node != placement->nodes.end()) {
        get_member().monitor.report_unresponsive(node->id);
      }
    });
  }

  Task<Status> commit_change(PlacementReplicator::Change change,
                             std::optional<AdminRequest> request) {
    TRAFMAT_CO_TRY(co_await run_on(
        executor,
        get_member().replicator.commit_change(
            std::move(change), PlacementReplicator::kDefaultAttemptCount, std::move(request))));
    // A node that fails to answer saves the change after its next poll.
    const PlacementPtr placement = placements.get_placement();
    std::vector<Task<RpcResult<wire::SaveMembership>>> calls;
    for (const NodeId node : placement->get_up_nodes()) {
      calls.push_back(get_member().peers.call(node, kSaveMembershipMethod, {}, kSaveTimeout));
    }
    // A rebuild of etcd tolerates one missing disk. The last node that is up must be able to drain
    // the others.
    const std::size_t required_count = std::min(placement->get_min_write_quorum(), calls.size());
    const auto results = co_await gather_results(std::move(calls));
    const auto has_saved = [](const auto& result) { return result.ok(); };
    const std::size_t saved_count = std::ranges::count_if(results, has_saved);
    if (saved_count >= required_count) {
      co_return Status{};
    }
    co_return make_error(ErrorCode::kUnavailable,
                         "the change is in etcd, but only {} of the required {} nodes have saved "
                         "it; repeat it to confirm it: {}",
                         saved_count, required_count,
                         std::ranges::find_if_not(results, has_saved)->error().message);
  }

  Task<RpcResult<wire::SaveMembership>> save_membership() {
    TRAFMAT_CO_TRY(co_await get_member().replicator.refresh_placement());
    TRAFMAT_CO_TRY(co_await callbacks.save_membership());
    co_return wire::SaveMembership();
  }

  Task<> report_lost_cluster() {
    // The next request that finds etcd empty repeats it.
    std::ignore = co_await mark_cluster_lost(*unguarded_etcd, cluster_id);
  }

  Task<> report_divergence() {
    const Future<Status> save = start_task(executor, callbacks.save_membership());
    co_await save.wait_for(kSaveTimeout);
    const Status status =
        co_await verify_history(*unguarded_etcd, config.node_id, history_guard->get_history());
    callbacks.on_superseded(!status && status.error().code == ErrorCode::kConflict
                                ? status.error()
                                : history_guard->get_condition().error());
  }

  Task<Status> check_right_to_join(const Placement* placement) {
    TRAFMAT_CO_TRY(co_await verify_history(*unguarded_etcd, config.node_id, config.saved_history));
    const NodeInfo* listed = placement->find_node(config.node_id);
    if (listed == nullptr && config.was_member) {
      co_return make_removal_error(config.node_id);
    }
    TRAFMAT_CO_ASSIGN(const std::uint64_t generation_id,
                      co_await read_generation_id(*unguarded_etcd));
    // This process already listens at its own address, but does not answer yet.
    if (generation_id != 0 && listed != nullptr && listed->is_up &&
        listed->rpc_address != config.rpc_address) {
      co_return co_await check_node_id_is_free(services.runtime, config, server.get_config().tls,
                                               listed->rpc_address, incarnation, generation_id);
    }
    co_return Status{};
  }

  ServiceContext& services;
  ClusterConfig config;
  RpcServer& server;
  const Executor executor = services.runtime.get_control_executor();
  const Incarnation incarnation = generate_random_id();
  PlacementCache placements;
  Callbacks callbacks;
  std::uint64_t cluster_id = 0;
  std::optional<EtcdClient> unguarded_etcd;
  std::optional<HistoryGuard> history_guard;
  std::optional<EtcdClient> etcd;
  std::unique_ptr<Member> member;
};

ClusterView::ClusterView(ServiceContext& context, ClusterConfig config, RpcServer& server)
    : state_(new State{context, std::move(config), server}) {}

ClusterView::~ClusterView() = default;

Task<Status> ClusterView::initialize() {
  State& state = *state_;
  if (state.config.rpc_address.empty()) {
    state.config.rpc_address = state.server.get_address();
  }
  TRAFMAT_CO_TRY(validate_cluster_config(state.config));
  TRAFMAT_CO_ASSIGN(const EtcdConfig etcd_config, create_etcd_config(state.config));
  Runtime& runtime = state.services.runtime;
  if (!state.unguarded_etcd) {
    state.unguarded_etcd.emplace(runtime.get_next_executor(), etcd_config);
  }
  TRAFMAT_CO_ASSIGN(ClusterRecord record,
                    co_await open_cluster_record(*state.unguarded_etcd, state.config));
  TRAFMAT_CO_TRY(co_await state.check_right_to_join(&record.placement));
  TRAFMAT_CO_ASSIGN(EtcdHistory history, co_await begin_branch(*state.unguarded_etcd));

  // A process from before a recovery cannot connect to those after it.
  RpcClientConfig client_config{.cluster_id = history.generation_id,
                                .address_overrides = state.config.address_overrides};
  TRAFMAT_CO_ASSIGN(client_config.tls, create_tls_context(state.server.get_config().tls));
  state.server.set_cluster_id(history.generation_id);
  state.server.set_feature_version(record.placement.feature_version);
  state.cluster_id = record.cluster_id;
  HistoryGuard::Callbacks guard_callbacks{
      .on_empty = [&state] { spawn_task(state.executor, state.report_lost_cluster()); },
      .on_diverged = [&state] { spawn_task(state.executor, state.report_divergence()); }};
  state.history_guard.emplace(std::move(history), std::move(guard_callbacks));
  state.etcd.emplace(runtime.get_next_executor(), etcd_config, &*state.history_guard);
  register_identity_handler(state.server, state.config.node_id, state.incarnation);
  state.server.register_handler(kSaveMembershipMethod, state.executor,
                                [&state](const auto&) { return state.save_membership(); });
  state.placements.install_placement(std::move(record.placement));
  client_config.on_connection_failure = std::bind_front(&State::report_failed_address, &state);
  state.member = std::make_unique<State::Member>(state, client_config);
  co_return Status{};
}

Task<Status> ClusterView::record_downgrade() {
  const FeatureVersionRange supported = get_supported_feature_versions();
  const NodeId node_id = get_node_id();
  const auto is_downgraded = [=](const Placement& placement) {
    const NodeInfo* listed = placement.find_node(node_id);
    return listed != nullptr && listed->feature_versions.maximum > supported.maximum;
  };
  // Any other range is recorded by the join, which many nodes can share.
  if (!is_downgraded(*get_placement())) {
    co_return Status{};
  }
  const auto change = [=](Placement& next) -> Status {
    TRAFMAT_TRY(check_feature_version("the cluster", next.feature_version));
    if (is_downgraded(next)) {
      next.find_node(node_id)->feature_versions = supported;
    }
    return {};
  };
  co_return co_await run_on(state_->executor,
                            state_->get_member().replicator.commit_change(change));
}

void ClusterView::start() {
  State::Member& member = state_->get_member();
  member.clock.start();
  member.monitor.start();
  member.replicator.start(std::bind_front(&PeerMonitor::record_etcd_poll, &member.monitor));
  member.membership.start(
      [this] { state_->callbacks.on_superseded(make_removal_error(get_node_id())); },
      [this](const Error& reason) { state_->callbacks.on_superseded(reason); });
  member.rebalancer.start();
  subscribe(state_->executor, [this](const PlacementPtr& placement) {
    export_placement_metrics(state_->services.metrics, get_node_id(), *placement);
    // It can be raised after initialize() if this node is not a member yet.
    if (const Status status = check_feature_version("the cluster", placement->feature_version);
        !status) {
      state_->callbacks.on_superseded(status.error());
    } else {
      state_->server.set_feature_version(placement->feature_version);
    }
  });
}

void ClusterView::stop_placement_changes() { state_->get_member().replicator.stop_commits(); }

void ClusterView::set_callbacks(Callbacks callbacks) {
  asio::post(state_->executor,
             [this, callbacks = std::move(callbacks)] { state_->callbacks = callbacks; });
}

NodeId ClusterView::get_node_id() const { return state_->config.node_id; }
Incarnation ClusterView::get_incarnation() const { return state_->incarnation; }
std::uint64_t ClusterView::get_cluster_id() const {
  return state_->get_member().context.cluster_id;
}
const ClusterConfig& ClusterView::get_config() const { return state_->config; }
RpcServer& ClusterView::get_rpc_server() { return state_->server; }
EtcdClient& ClusterView::get_etcd() { return state_->get_member().context.etcd; }
EtcdHistory ClusterView::get_etcd_history() const {
  return state_->get_member().context.history_guard.get_history();
}
UnixMicros ClusterView::get_cluster_time() const { return state_->get_member().clock.get_time(); }
bool ClusterView::is_cluster_time_confirmed() const {
  return state_->get_member().clock.is_confirmed();
}
bool ClusterView::has_clock_agreement() const { return state_->get_member().clock.has_agreement(); }
UnixMicros ClusterView::get_max_published_time() const {
  return state_->get_member().clock.get_max_published_time();
}
void ClusterView::record_published_time(UnixMicros time) {
  state_->get_member().clock.record_published_time(time);
}
PlacementPtr ClusterView::get_placement() const { return state_->placements.get_placement(); }

ClusterViewStatus ClusterView::get_status() const {
  const State::Member& member = state_->get_member();
  const PlacementPtr placement = get_placement();
  return {.is_joined = placement->is_formed() && member.context.is_listed_up(*placement),
          .is_etcd_reachable = member.replicator.is_etcd_reachable(),
          .outgoing_connection_count = member.peers.get_connection_count(),
          .has_etcd_lost_data = member.context.history_guard.is_etcd_empty()};
}

Task<PlacementPtr> ClusterView::wait_for_placement(std::uint64_t known_version,
                                                   TimePoint deadline) {
  return state_->placements.wait_for_placement(known_version, deadline);
}

void ClusterView::subscribe(const Executor& executor, std::function<void(PlacementPtr)> callback) {
  state_->placements.subscribe(executor, std::move(callback));
}

void ClusterView::report_unresponsive(NodeId node) {
  asio::post(state_->executor,
             [this, node] { state_->get_member().monitor.report_unresponsive(node); });
}

PeerHealth& ClusterView::get_peer_health() { return state_->services.peer_health; }

PeerState ClusterView::check_peer(NodeId node, PeerService service) {
  return state_->get_member().peers.check_peer(node, service);
}

Task<Status> ClusterView::hand_over_log(LogId log, std::vector<NodeId> members) {
  State::Member& member = state_->get_member();
  return run_on(state_->executor, trafmat::hand_over_log(member.context, member.replicator,
                                                         member.monitor, log, std::move(members)));
}

Task<Result<RpcPayload>> ClusterView::send_request(NodeId node, std::string_view method_name,
                                                   TrafficClass traffic_class, RpcPayload request,
                                                   const CallOptions& options) {
  return state_->get_member().peers.send_request(node, method_name, traffic_class,
                                                 std::move(request), options);
}

Task<Result<RpcPayload>> ClusterView::send_monitored_request(NodeId node,
                                                             std::string_view method_name,
                                                             TrafficClass traffic_class,
                                                             RpcPayload request,
                                                             const CallOptions& options) {
  return state_->get_member().peers.send_monitored_request(node, method_name, traffic_class,
                                                           std::move(request), options);
}

void ClusterView::record_feed_bytes(FeedId feed, std::size_t byte_count) {
  state_->get_member().rebalancer.record_feed_bytes(feed, byte_count);
}

void ClusterView::record_frame_bytes(std::size_t byte_count) {
  state_->get_member().rebalancer.record_frame_bytes(byte_count);
}

void ClusterView::record_delivery_start(NodeId owner) {
  state_->get_member().rebalancer.record_delivery_start(owner);
}

void ClusterView::record_delivery_end(NodeId owner) {
  state_->get_member().rebalancer.record_delivery_end(owner);
}

void ClusterView::record_part_delay(NodeId owner, double seconds) {
  state_->get_member().rebalancer.record_part_delay(owner, seconds);
}

void ClusterView::set_recovering(bool is_recovering) {
  state_->get_member().rebalancer.set_recovering(is_recovering);
}

void ClusterView::set_disk_delay(Duration delay) {
  state_->get_member().rebalancer.set_disk_delay(delay);
}

void ClusterView::set_disk_writable(bool is_writable) {
  state_->get_member().rebalancer.set_disk_writable(is_writable);
}

void ClusterView::record_spill_failure() { state_->get_member().rebalancer.record_spill_failure(); }

void ClusterView::set_prepared_tiles(const TileSet& tiles) {
  state_->get_member().rebalancer.set_prepared_tiles(tiles);
}

Task<Status> ClusterView::refresh_placement() {
  return run_on(state_->executor, state_->get_member().replicator.refresh_placement());
}

Task<Status> ClusterView::add_feed(FeedId feed, std::optional<AdminRequest> request) {
  return state_->commit_change([=](Placement& next) { return apply_feed_addition(next, feed); },
                               std::move(request));
}

Task<Status> ClusterView::retire_feed(FeedId feed, std::optional<AdminRequest> request) {
  return state_->commit_change([=](Placement& next) { return apply_feed_retirement(next, feed); },
                               std::move(request));
}

Task<Status> ClusterView::set_node_draining(NodeId node, bool is_draining,
                                            std::optional<AdminRequest> request) {
  return state_->commit_change(
      [=](Placement& next) { return apply_node_draining(next, node, is_draining); },
      std::move(request));
}

Task<Status> ClusterView::remove_node(NodeId node, std::optional<AdminRequest> request) {
  return state_->commit_change([=](Placement& next) { return apply_node_removal(next, node); },
                               std::move(request));
}

Task<Status> ClusterView::raise_feature_version(FeatureVersion version,
                                                std::optional<AdminRequest> request) {
  return state_->commit_change(
      [=](Placement& next) { return apply_feature_version_raise(next, version); },
      std::move(request));
}

}  // namespace trafmat

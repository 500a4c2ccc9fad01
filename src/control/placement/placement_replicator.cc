#include "control/placement/placement_replicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/future.h"
#include "control/metadata/etcd_gateway.h"
#include "control/placement/failure_domains.h"
#include "control/placement/placement_codec.h"
#include "control/placement/role_assignment.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPushFanOut = 8;
constexpr Duration kPushTimeout = 3s;
// With two, a fetch from a peer that has just failed does not block those from the others.
constexpr std::size_t kMaxFetchCount = 2;
constexpr Duration kConflictBackoff = 10ms;

// The interval grows with the cluster, so etcd serves at most 100 polls per second.
constexpr Duration kMinPollInterval = 500ms;
constexpr Duration kPollIntervalPerNode = 10ms;
constexpr Duration kMinPollTimeout = 1s;
constexpr int kTimeoutPerPollTime = 8;
constexpr int kPollTimeDecayCount = 8;
constexpr int kFailedPollLimit = 2;
// With cells, slow polls lengthen the interval, so that a slow etcd gets fewer of them.
constexpr int kIntervalPerPollTime = 4;
constexpr int kMaxIntervalFactor = 4;

}  // namespace

PlacementReplicator::PlacementReplicator(const MemberContext& context)
    : context_(context),
      commit_count_(context.metrics.get_counter("placement_commits_total",
                                                "Placement versions that this node committed.")),
      conflict_count_(context.metrics.get_counter(
          "placement_conflicts_total", "Placement commits that lost to another node's.")),
      deltas_(*context.placements.get_placement()) {
  context_.server.register_handler(
      kPlacementFetchMethod, context_.executor,
      [this](const auto& request) { return handle_fetch(request.message.base_version()); });
  context_.server.register_handler(kPlacementPushMethod, context_.executor, [this](auto request) {
    return handle_push(std::move(request.message));
  });
}

void PlacementReplicator::start(std::function<void(bool)> on_poll) {
  spawn_task(context_.executor, poll_etcd(std::move(on_poll)));
}

Task<Result<ClusterRecord>> PlacementReplicator::load_record() {
  const std::uint64_t known_version = context_.placements.get_placement()->version;
  TRAFMAT_CO_ASSIGN(auto record, co_await read_cluster_record(context_.etcd));
  if (record && record->placement.version < known_version) {
    TRAFMAT_CO_ASSIGN(record, co_await read_cluster_record(context_.etcd, EtcdReadMode::kRaftLog));
  }
  if (!record || record->cluster_id != context_.cluster_id) {
    co_return make_error(ErrorCode::kUnavailable, "etcd no longer holds cluster_id={:016x}",
                         context_.cluster_id);
  }
  // A peer has sent a placement that etcd has lost.
  if (record->placement.version < known_version) {
    co_return context_.history_guard.report_divergence();
  }
  install_placement(record->placement);
  co_return std::move(*record);
}

Task<Status> PlacementReplicator::commit_change(Change change, int max_attempt_count,
                                                std::optional<AdminRequest> request) {
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    TRAFMAT_CO_ASSIGN(const bool is_committed, co_await try_commit_change(&change, request));
    if (is_committed) {
      co_return Status{};
    }
    conflict_count_.Increment();
    co_await sleep_for(Duration(absl::Uniform(random_, 0, kConflictBackoff.count() << attempt)));
  }
  co_return make_error(ErrorCode::kUnavailable, "the placement changed during each of {} attempts",
                       max_attempt_count);
}

Task<Result<bool>> PlacementReplicator::try_commit_change(const Change* change,
                                                          std::optional<AdminRequest> request) {
  std::optional<EtcdTransaction> transaction = EtcdTransaction();
  if (request) {
    const std::uint64_t generation_id = context_.history_guard.get_history().generation_id;
    TRAFMAT_CO_ASSIGN(transaction,
                      co_await prepare_admin_change(context_.etcd, generation_id, *request));
  }
  TRAFMAT_CO_ASSIGN(ClusterRecord record, co_await load_record());
  if (!transaction) {
    co_return true;  // Another attempt of `request` has committed it.
  }
  // The cache is ahead of `record` after a concurrent commit, in which case the swap fails.
  const PlacementPtr current = context_.placements.get_placement();
  Placement& next = record.placement = *current;
  TRAFMAT_CO_TRY((*change)(next));
  assign_roles(next);
  if (next == *current && !request) {
    co_return true;
  }
  if (is_stopped_) {
    co_return make_error(ErrorCode::kUnavailable, "node={} is stopping", context_.config.node_id);
  }
  ++next.version;
  next.writer = context_.config.node_id;
  if (has_regrouped_nodes(*current, next)) {
    transaction->puts.push_back(make_domains_version_put(next.version));
  }

  TRAFMAT_CO_ASSIGN(const bool is_committed, co_await replace_cluster_record(
                                                 context_.etcd, record, std::move(*transaction)));
  if (is_committed) {
    commit_count_.Increment();
    install_placement(next);
    std::vector<NodeId> receivers = next.get_up_nodes();
    std::erase(receivers, context_.config.node_id);
    push_delta(deltas_.encode_delta(current->version), receivers);
  }
  co_return is_committed;
}

Status PlacementReplicator::accept_placement(const wire::ClusterPlacement& message) {
  if (message.version() > context_.placements.get_placement()->version) {
    TRAFMAT_ASSIGN(Placement placement, decode_placement(message));
    install_placement(std::move(placement));
  }
  return {};
}

void PlacementReplicator::install_placement(Placement placement) {
  deltas_.add_placement(placement);
  context_.placements.install_placement(std::move(placement));
}

Status PlacementReplicator::accept_delta(const wire::PlacementDelta& delta) {
  if (delta.version() > context_.placements.get_placement()->version) {
    TRAFMAT_ASSIGN(Placement placement, deltas_.decode_delta(delta));
    install_placement(std::move(placement));
  }
  return {};
}

void PlacementReplicator::record_peer_version(NodeId peer, std::uint64_t version) {
  if (version > context_.placements.get_placement()->version &&
      fetched_peers_.size() < kMaxFetchCount && fetched_peers_.insert(peer).second) {
    spawn_task(context_.executor, fetch_placement(peer));
  }
}

Task<> PlacementReplicator::fetch_placement(NodeId peer) {
  wire::PlacementFetchRequest request;
  request.set_base_version(context_.placements.get_placement()->version);
  const auto response =
      co_await context_.peers.call(peer, kPlacementFetchMethod, request, kPushTimeout);
  fetched_peers_.erase(peer);
  // After an error, the next poll of etcd installs the placement.
  if (const Status status = response ? accept_delta(response->message) : Status(); !status) {
    spdlog::error("placement from node={}: {}", peer, status.error().message);
  }
}

Task<RpcResult<wire::PlacementDelta>> PlacementReplicator::handle_fetch(
    std::uint64_t base_version) {
  co_return deltas_.encode_delta(base_version);
}

void PlacementReplicator::push_delta(const wire::PlacementDelta& delta,
                                     std::span<const NodeId> receivers) {
  wire::PlacementPushRequest request;
  *request.mutable_delta() = delta;
  request.set_sender(context_.config.node_id);
  for (std::size_t child = 0; child < std::min(kPushFanOut, receivers.size()); ++child) {
    // Subtrees interleave, so the nodes below a failed child learn the version from the response
    // to their next heartbeat, and nothing needs to await or retry this call.
    request.clear_forward_to();
    for (std::size_t index = child + kPushFanOut; index < receivers.size(); index += kPushFanOut) {
      request.add_forward_to(receivers[index]);
    }
    std::ignore =
        context_.peers.call(receivers[child], kPlacementPushMethod, request, kPushTimeout);
  }
}

Task<RpcResult<wire::PlacementPushResponse>> PlacementReplicator::handle_push(
    wire::PlacementPushRequest request) {
  if (!accept_delta(request.delta())) {
    record_peer_version(request.sender(), request.delta().version());
  }
  push_delta(request.delta(), std::span(request.forward_to().data(), request.forward_to().size()));
  co_return wire::PlacementPushResponse();
}

Task<Status> PlacementReplicator::refresh_placement() {
  TRAFMAT_CO_ASSIGN(const std::uint64_t version, co_await read_placement_version(context_.etcd));
  if (version != context_.placements.get_placement()->version) {
    TRAFMAT_CO_TRY(co_await load_record());
  }
  co_return Status{};
}

Task<Status> PlacementReplicator::time_poll() {
  // The open connections outlast the certificate, but a leader must also accept new ones.
  if (get_unix_micros() >= context_.config.certificate_expiry.value_or(INT64_MAX)) {
    co_return make_error(ErrorCode::kUnauthenticated, "the certificate of this node has expired");
  }
  const TimePoint start_time = Clock::now();
  TRAFMAT_CO_TRY(co_await refresh_placement());
  poll_time_ = std::max(Clock::now() - start_time, poll_time_ - (poll_time_ / kPollTimeDecayCount));
  co_return Status{};
}

Task<> PlacementReplicator::poll_etcd(std::function<void(bool)> on_poll) {
  prometheus::Gauge& gauge =
      context_.metrics.get_gauge("etcd_reachable", "1 while this node can read from etcd.");
  int failure_count = 0;
  for (std::optional<Future<Status>> poll;;) {
    gauge.Set(is_etcd_reachable() ? 1 : 0);
    const bool has_cells = context_.placements.get_placement()->has_cells();
    context_.etcd.get_gateway().set_has_many_clients(has_cells);
    const Duration interval =
        std::max(kMinPollInterval,
                 kPollIntervalPerNode * std::ssize(context_.placements.get_placement()->nodes));
    co_await sleep_for(std::clamp(kIntervalPerPollTime * poll_time_, interval,
                                  (has_cells ? kMaxIntervalFactor : 1) * interval));
    // After a slow poll, this node or etcd is busy, and the next may be slower still.
    const Duration timeout =
        std::max({kMinPollTimeout, interval, kTimeoutPerPollTime * poll_time_});
    if (!has_cells || !poll || poll->is_ready()) {
      poll = start_task(context_.executor, time_poll());
    }
    const Status status = co_await poll->wait_for(timeout)
                              ? poll->get_value()
                              : Error{ErrorCode::kTimeout, "the read timed out"};
    failure_count = status.ok() ? 0 : std::min(failure_count + 1, kFailedPollLimit);
    const bool is_reachable = failure_count < kFailedPollLimit;
    if (is_etcd_reachable_.exchange(is_reachable) != is_reachable) {
      spdlog::warn("etcd is {}",
                   is_reachable ? "reachable again" : "unreachable: " + status.error().message);
    }
    on_poll(status.ok());
  }
}

}  // namespace trafmat

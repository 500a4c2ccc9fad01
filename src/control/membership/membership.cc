#include "control/membership/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <set>

#include "control/membership/process_identity.h"
#include "control/placement/placement_changes.h"
#include "control/placement/placement_codec.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr Duration kJoinTimeout = 10s;
// Bounds the placement pushes that joins cause to 500 per second in the whole cluster.
constexpr Duration kJoinBatchIntervalPerNode = 2ms;

// A node that is marked down sooner than this after rejoining waits longer each time.
constexpr Duration kStableUptime = 10s;
constexpr Duration kMaxRejoinDelay = 16s;

constexpr Duration kMaintenanceInterval = 1s;
constexpr std::size_t kUpSampleSize = 4;
constexpr std::size_t kMajoritySampleSize = 8;

void apply_join(Placement& placement, const NodeInfo& node, bool was_member) {
  // A node that is left out exits when it sees the placement.
  if ((!was_member || placement.find_node(node.id) != nullptr) &&
      node.feature_versions.contains_version(placement.feature_version)) {
    apply_node_join(placement, node);
  }
}

}  // namespace

Membership::Membership(const MemberContext& context, PlacementReplicator& replicator,
                       PeerMonitor& monitor)
    : context_(context),
      replicator_(replicator),
      monitor_(monitor),
      was_member_(context.placements.get_placement()->find_node(context.config.node_id) !=
                  nullptr) {
  context_.server.register_handler(kClusterJoinMethod, context_.executor, [this](auto request) {
    return handle_join(std::move(request.message));
  });
}

void Membership::start(std::function<void()> on_removed,
                       std::function<void(const Error&)> on_replaced) {
  on_replaced_ = std::move(on_replaced);
  spawn_task(context_.executor, commit_join_batches());
  spawn_task(context_.executor, run_lifecycle());
  context_.placements.subscribe(
      context_.executor, [this, on_removed = std::move(on_removed)](const PlacementPtr& placement) {
        if (placement->find_node(context_.config.node_id) != nullptr) {
          was_member_ = true;
        } else if (was_member_) {
          on_removed();
        }
      });
}

Task<> Membership::run_lifecycle() {
  prometheus::Counter& marked_down_count = context_.metrics.get_counter(
      "marked_down_total", "Times that this process was marked down while it was running.");
  while (!co_await try_join()) {
    co_await sleep_for(context_.config.heartbeat_interval / 4);
  }
  Duration rejoin_delay{};
  while (true) {
    spdlog::info("node={} joined cluster_id={:016x}", context_.config.node_id, context_.cluster_id);
    const TimePoint join_time = Clock::now();
    co_await maintain_while_up();
    if (Clock::now() - join_time >= kStableUptime) {
      rejoin_delay = {};
    }
    marked_down_count.Increment();
    spdlog::warn("node={} was marked down; it rejoins once reachable, after at least {:.1f} s",
                 context_.config.node_id, to_seconds(rejoin_delay));
    co_await sleep_for(rejoin_delay);
    rejoin_delay =
        std::min(std::max(2 * rejoin_delay, context_.config.failure_timeout), kMaxRejoinDelay);
    co_await rejoin_when_reachable();
  }
}

Duration Membership::get_join_interval() const {
  return kJoinBatchIntervalPerNode * std::ssize(context_.placements.get_placement()->nodes);
}

Task<Status> Membership::try_join() {
  const ClusterConfig& config = context_.config;
  const NodeInfo self{.id = config.node_id,
                      .rpc_address = config.rpc_address,
                      .http_address = config.http_address,
                      .incarnation = context_.incarnation,
                      .weight = config.weight,
                      .zone = config.zone,
                      .max_cell_count = config.max_cell_count,
                      .feature_versions = get_supported_feature_versions(),
                      .memory_budget_bytes = config.memory_budget_bytes};
  // Joining through the latest writer lets it commit many joins at once.
  const PlacementPtr placement = context_.placements.get_placement();
  const NodeId writer = placement->writer;
  if (writer != self.id && placement->is_node_up(writer) &&
      co_await monitor_.exchange_heartbeat(writer,
                                           config.failure_timeout / 2 + get_join_interval()) ==
          HeartbeatOutcome::kAnswered) {
    wire::ClusterJoinRequest request;
    *request.mutable_node() = encode_node_info(self);
    request.set_was_member(was_member_);
    TRAFMAT_CO_ASSIGN(const auto response, co_await context_.peers.call(writer, kClusterJoinMethod,
                                                                        request, kJoinTimeout));
    co_return replicator_.accept_placement(response.message.placement());
  }
  // A random delay lets one of the nodes that start together become the writer.
  co_await sleep_for(Duration(absl::Uniform(random_, 0, get_join_interval().count())));
  TRAFMAT_CO_TRY(co_await replicator_.refresh_placement());
  if (context_.placements.get_placement() != placement) {
    co_return Error{ErrorCode::kUnavailable, "the placement changed before the join"};
  }
  // After a conflict, the next attempt goes through the node that won it.
  co_return co_await replicator_.commit_change(
      [&](Placement& next) {
        apply_join(next, self, was_member_);
        return Status{};
      },
      /*max_attempt_count=*/1);
}

Task<> Membership::maintain_while_up() {
  const NodeId node_id = context_.config.node_id;
  PlacementPtr placement = context_.placements.get_placement();
  TimePoint change_time = Clock::now();
  while (context_.is_listed_up(*placement)) {
    const bool is_startup_over = !placement->is_formed() &&
                                 placement->get_up_nodes().front() == node_id &&
                                 Clock::now() - change_time >= context_.config.startup_timeout;
    const bool has_regained_etcd =
        !placement->find_node(node_id)->reaches_etcd && replicator_.is_etcd_reachable();
    // A node of 0.4.0 drops the budgets when it changes the placement. Only the lowest one matters.
    const std::uint64_t budget_bytes = context_.config.memory_budget_bytes;
    const bool is_budget_missing = placement->feature_version >= 5 && budget_bytes != 0 &&
                                   budget_bytes < placement->get_min_memory_budget() &&
                                   replicator_.is_etcd_reachable();
    if (is_startup_over || has_regained_etcd || is_budget_missing) {
      // A failed commit is repeated in the next iteration.
      std::ignore = co_await replicator_.commit_change([&](Placement& next) {
        if (is_startup_over) {
          apply_startup_timeout(next);
        }
        if (context_.is_listed_up(next)) {
          next.find_node(node_id)->reaches_etcd = true;
          next.find_node(node_id)->memory_budget_bytes = budget_bytes;
        }
        return Status{};
      });
    }
    const std::uint64_t version = placement->version;
    placement = co_await context_.placements.wait_for_placement(
        version, Clock::now() + kMaintenanceInterval);
    if (placement->version != version) {
      change_time = Clock::now();
    }
  }
}

Task<> Membership::rejoin_when_reachable() {
  while (true) {
    const PlacementPtr placement = context_.placements.get_placement();
    if (context_.is_listed_up(*placement)) {
      co_return;
    }
    if (const NodeInfo* entry = placement->find_node(context_.config.node_id)) {
      if (const Status status = co_await check_not_replaced(*entry); !status) {
        if (status.error().code == ErrorCode::kConflict) {
          on_replaced_(status.error());
        }
      } else if (co_await check_connectivity(placement)) {
        std::ignore = co_await try_join();
      }
    }
    co_await context_.placements.wait_for_placement(
        placement->version, Clock::now() + context_.config.failure_timeout / 2);
  }
}

// Returns kConflict if another process now has this node's id. `entry` has that id.
Task<Status> Membership::check_not_replaced(const NodeInfo& entry) {
  if (entry.rpc_address != context_.config.rpc_address) {
    co_return make_error(ErrorCode::kConflict, "node_id={} has moved to the process at {}",
                         entry.id, entry.rpc_address);
  }
  if (entry.incarnation == context_.incarnation) {
    co_return Status{};
  }
  // The entry may also come from a delayed join of this process's predecessor.
  co_return co_await check_node_id_is_free(context_.runtime, context_.config,
                                           context_.server.get_config().tls, entry.rpc_address,
                                           context_.incarnation);
}

Task<bool> Membership::check_connectivity(PlacementPtr placement) {
  std::vector<NodeId> required = sample_peers(placement->get_up_nodes(), kUpSampleSize);
  std::ranges::copy_if(monitor_.get_disconnected_nodes(), std::back_inserter(required),
                       [&](NodeId node) { return placement->is_node_up(node); });
  // If this node cannot reach one node without etcd, it marks that one down after rejoining. With
  // two such nodes, it would mark itself down again.
  std::set<NodeId> without_etcd;
  std::ranges::copy_if(required, std::inserter(without_etcd, without_etcd.end()), [&](NodeId node) {
    return replicator_.is_etcd_reachable() && !placement->find_node(node)->reaches_etcd;
  });
  std::erase_if(required, [&](NodeId node) { return without_etcd.contains(node); });
  if (const std::size_t count = co_await count_connected_nodes(required); count > 0) {
    if (count < required.size()) {
      co_return false;
    }
    const std::vector<NodeId> nodes(without_etcd.begin(), without_etcd.end());
    co_return nodes.size() <= 1 || co_await count_connected_nodes(nodes) + 1 >= nodes.size();
  }
  // The nodes that are listed up may all have failed. A connected majority replaces them.
  std::vector<NodeId> all_nodes;
  std::ranges::transform(placement->nodes, std::back_inserter(all_nodes), &NodeInfo::id);
  const std::vector<NodeId> sample = sample_peers(std::move(all_nodes), kMajoritySampleSize);
  co_return 2 * co_await count_connected_nodes(sample) >= sample.size();
}

// Counts the nodes with which calls succeed in both directions.
Task<std::size_t> Membership::count_connected_nodes(std::vector<NodeId> nodes) {
  std::vector<Task<ProbeOutcome>> probes;
  probes.reserve(nodes.size());
  for (const NodeId node : nodes) {
    probes.push_back(monitor_.request_probe(node, context_.config.node_id));
  }
  const std::vector<ProbeOutcome> outcomes = co_await gather_results(std::move(probes));
  co_return std::ranges::count_if(outcomes, is_reachable);
}

std::vector<NodeId> Membership::sample_peers(std::vector<NodeId> nodes, std::size_t count) {
  std::erase(nodes, context_.config.node_id);
  std::ranges::shuffle(nodes, random_);
  nodes.resize(std::min(nodes.size(), count));
  return nodes;
}

Task<RpcResult<wire::ClusterJoinResponse>> Membership::handle_join(
    wire::ClusterJoinRequest request) {
  TRAFMAT_CO_ASSIGN(const NodeInfo node, decode_node_info(request.node()));
  join_batch_[node.id] = {node, request.was_member()};
  join_requested_.notify_all();
  TRAFMAT_CO_TRY(co_await join_batch_result_.wait());
  wire::ClusterJoinResponse response;
  *response.mutable_placement() = encode_placement(*context_.placements.get_placement());
  co_return response;
}

Task<> Membership::commit_join_batches() {
  while (true) {
    while (join_batch_.empty()) {
      co_await join_requested_.wait();
    }
    const std::map<NodeId, Join> batch = std::exchange(join_batch_, {});
    const Future<Status> result = std::exchange(join_batch_result_, {});
    result.set_value(co_await replicator_.commit_change([&batch](Placement& placement) {
      for (const auto& [id, join] : batch) {
        apply_join(placement, join.node, join.was_member);
      }
      return Status{};
    }));
    co_await sleep_for(get_join_interval());
  }
}

}  // namespace trafmat

#include "query/execute/round_monitor.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <set>

#include "query/execute/call_group.h"
#include "query/execute/shard_scatter.h"
#include "query/execute/wire_format.h"

namespace trafmat {

Task<> monitor_round(ClusterView& cluster, MonitoredRound round) {
  if (co_await round.outcome.wait_for(round.restart_time)) {
    co_return;
  }
  const Executor executor = co_await asio::this_coro::executor;
  std::vector<Future<RpcResult<wire::EvaluationFetchResponse>>> probes;
  std::set<NodeId> nodes;
  for (const ShardId shard : round.shards) {
    nodes.insert(shard.node);
    round.fetch.set_first_tile(shard.first_tile);
    probes.push_back(start_task(
        executor, cluster.call(shard.node, kFetchTotalsMethod, round.fetch,
                               {.timeout = std::chrono::milliseconds(round.fetch.timeout_ms()),
                                .connection_index = kEvaluationConnectionIndex})));
  }
  std::optional<TimePoint> deadline;
  while (!co_await round.outcome.wait_for(kPeerCheckInterval)) {
    std::set<NodeId> late_nodes;
    for (std::size_t index = 0; index < probes.size(); ++index) {
      if (!probes[index].is_ready()) {
        late_nodes.insert(round.shards[index].node);
      }
    }
    if (late_nodes.empty()) {
      co_return;
    }
    if (late_nodes.size() > get_max_late_count(nodes.size())) {
      continue;
    }
    deadline = deadline.value_or(Clock::now() + round.restart_time);
    if (Clock::now() < *deadline) {
      continue;
    }
    PeerHealth& health = cluster.get_peer_health();
    for (const NodeId node : late_nodes) {
      health.back_off_peer(node, PeerService::kShard, Clock::now(), PeerHealth::kMinLatePeriod,
                           PeerHealth::kMaxLatePeriod);
    }
    if (std::ranges::all_of(late_nodes, std::bind_front(has_timely_mirror, std::ref(cluster))) &&
        health.get_budget(PeerService::kShard).try_spend(round.token_count)) {
      round.outcome.set_value(make_error(ErrorCode::kUnavailable, "node {} is late in round {}",
                                         *late_nodes.begin(), round.fetch.round_index()));
    }
    co_return;
  }
}

}  // namespace trafmat

#include "query/execute/remote_shard_group.h"

#include <algorithm>
#include <map>

#include "protocol/conversions.h"
#include "query/execute/call_group.h"
#include "query/execute/scan_calls.h"
#include "query/execute/wire_format.h"

namespace trafmat {

Task<Result<std::vector<ShardReport>>> RemoteShardGroup::scan_shards() {
  wire::EvaluationScanRequest request;
  request.set_evaluation_id(attempt_.evaluation_id);
  request.set_start_unix_micros(get_unix_micros());
  request.set_coordinator(cluster_.get_node_id());
  *request.mutable_cut() = to_wire(attempt_.cut);
  *request.mutable_options() = encode_query_options(attempt_.options);
  request.set_priority(static_cast<std::uint32_t>(context_.priority));
  request.set_parent(cluster_.get_node_id());
  request.set_timeout_ms(get_timeout_ms());

  const ShardAssignment& assignment = attempt_.plan.assignment;
  const auto encode_tiles = [&](NodeId node) {
    return encode_tile_set(
        assignment.tiles[std::ranges::find(assignment.nodes, node) - assignment.nodes.begin()]);
  };
  std::vector<ScanCall> calls;
  for (const std::vector<NodeId>& group : group_nodes(assignment.nodes)) {
    ScanCall call{choose_relay(group, cluster_.get_node_id()), request};
    call.request.set_tiles(encode_tiles(call.node));
    for (const NodeId node : group) {
      if (node != call.node) {
        wire::EvaluationScanRequest::Member& member = *call.request.add_members();
        member.set_node(node);
        member.set_tiles(encode_tiles(node));
      }
    }
    calls.push_back(std::move(call));
  }
  TRAFMAT_CO_ASSIGN(ScanResults results,
                    co_await run_scan_calls(cluster_, std::move(calls), context_,
                                            Clock::now() + attempt_.timeout));
  shard_nodes_ = std::move(results.nodes);
  co_return std::move(results.reports);
}

Task<Result<std::vector<Rankers>>> RemoteShardGroup::exchange_totals(const ExchangeRound& round,
                                                                     bool is_last_round) {
  const auto reducers = std::span(shard_nodes_).first(round.get_reducer_count());
  std::vector<std::vector<NodeId>> relays_by_reducer(reducers.size());
  std::map<NodeId, wire::EvaluationRoute> routes;
  std::vector<NodeId> next_hops;  // For each shard, and so for each reducer.
  for (const std::vector<NodeId>& group : group_nodes(shard_nodes_)) {
    next_hops.insert(next_hops.end(), group.size(), choose_relay(group, cluster_.get_node_id()));
    for (std::size_t reducer = 0; reducer < reducers.size(); ++reducer) {
      const NodeId relay = choose_relay(group, reducers[reducer]);
      relays_by_reducer[reducer].push_back(relay);
      if (group.size() > 1) {
        routes[relay].mutable_shard_nodes()->Assign(group.begin(), group.end());
        routes[relay].add_reducer_indexes(reducer);
      }
    }
  }

  next_hops.resize(reducers.size());

  const std::uint32_t top_count = attempt_.options.top_count;
  wire::EvaluationReduceRequest common_request;
  common_request.set_top_count(top_count);
  common_request.set_count_unique_addresses(attempt_.options.count_unique_addresses);
  common_request.set_priority(static_cast<std::uint32_t>(context_.priority));
  wire::EvaluationFetchRequest& fetch = *common_request.mutable_fetch();
  fetch.set_evaluation_id(attempt_.evaluation_id);
  fetch.set_round_index(next_round_index_++);
  fetch.set_is_last_round(is_last_round);
  fetch.set_timeout_ms(get_timeout_ms());
  *fetch.mutable_round() = encode_exchange_round(round);
  const auto make_request = [&](std::size_t reducer) {
    wire::EvaluationReduceRequest request = common_request;
    request.mutable_fetch()->add_reducer_indexes(reducer);
    for (const NodeId relay : relays_by_reducer[reducer]) {
      request.add_shard_nodes(relay);
      *request.add_routes() = routes[relay];
    }
    return request;
  };
  TRAFMAT_CO_ASSIGN(const auto responses,
                    co_await CallGroup::call_nodes(
                        cluster_, reducers, kReduceTotalsMethod, make_request,
                        {.deadline = Clock::now() + attempt_.timeout, .relays = next_hops}));
  co_return co_await context_.workers.run(context_.priority, [&]() -> Result<std::vector<Rankers>> {
    std::vector<Rankers> results;
    for (const auto& response : responses) {
      TRAFMAT_ASSIGN(Rankers rankers, decode_rankers(response.message, top_count));
      results.push_back(std::move(rankers));
    }
    return results;
  });
}

std::vector<std::vector<NodeId>> RemoteShardGroup::group_nodes(
    std::span<const NodeId> nodes) const {
  if (attempt_.plan.relay_groups) {
    return attempt_.plan.relay_groups->group_nodes(nodes);
  }
  std::vector<std::vector<NodeId>> groups;
  for (const NodeId node : nodes) {
    groups.push_back({node});
  }
  return groups;
}

NodeId RemoteShardGroup::choose_relay(std::span<const NodeId> group, NodeId peer) const {
  return attempt_.plan.relay_groups ? attempt_.plan.relay_groups->choose_relay(group, peer)
                                    : group.front();
}

std::uint32_t RemoteShardGroup::get_timeout_ms() const {
  return std::chrono::ceil<std::chrono::milliseconds>(std::max(attempt_.timeout, Duration::zero()))
      .count();
}

}  // namespace trafmat

#include "query/execute/remote_shard_group.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>

#include "control/placement/leader_assignment.h"
#include "protocol/conversions.h"
#include "query/execute/call_group.h"
#include "query/execute/round_monitor.h"
#include "query/execute/scan_calls.h"
#include "query/execute/shard_scatter.h"
#include "query/execute/wire_format.h"

namespace trafmat {
namespace {

using ReleaseCall = Task<RpcResult<wire::EvaluationProbeResponse>>;

// A shard that misses its release learns of it from its next probe.
Task<> finish_releases(std::vector<ReleaseCall> calls) {
  for (ReleaseCall& call : calls) {
    std::ignore = co_await std::move(call);
  }
}

}  // namespace

Task<Result<std::vector<ShardReport>>> RemoteShardGroup::scan_shards() {
  const TimePoint start_time = Clock::now();
  wire::EvaluationScanRequest request;
  request.set_evaluation_id(evaluation_.id);
  request.set_start_unix_micros(get_unix_micros());
  request.set_coordinator(cluster_.get_node_id());
  *request.mutable_cut() = to_wire(evaluation_.cut);
  *request.mutable_options() = encode_query_options(evaluation_.options);
  for (const Dimension dimension : evaluation_.volume_dimensions) {
    request.add_volume_dimensions(static_cast<std::uint32_t>(dimension));
  }
  request.set_priority(static_cast<std::uint32_t>(context_.priority));
  request.set_parent(cluster_.get_node_id());
  request.set_timeout_ms(get_timeout_ms());
  trace_.add_value("packets", count_packets(evaluation_.cut));
  trace_.add_value("feeds", evaluation_.cut.size());
  trace_.add_value("shards", attempt_.plan.assignment.nodes.size());
  trace_.add_value("priority", request.priority());
  TRAFMAT_CO_ASSIGN(ScanResponses responses,
                    co_await (attempt_.plan.cells ? scan_through_relays(std::move(request))
                                                  : scan_directly(std::move(request))));
  TRAFMAT_CO_ASSIGN(ScanResults results,
                    co_await decode_scan_results(std::move(responses), context_));
  trace_.end_phase("scatter");
  scan_time_ = Clock::now() - start_time;
  // The first shards are the reducers, which no hedge replaces.
  const PlacementPtr placement = cluster_.get_placement();
  std::multimap<bool, std::size_t> indexes;
  for (std::size_t index = 0; index < results.shards.size(); ++index) {
    const NodeId node = results.shards[index].node;
    const NodeInfo* const info = placement->find_node(node);
    indexes.emplace(
        (info != nullptr && is_lagging(*info)) ||
            cluster_.get_peer_health().is_avoided(node, PeerService::kShard, Clock::now()),
        index);
  }
  std::vector<ShardReport> reports;
  for (const auto& [is_avoided, index] : indexes) {
    shards_.push_back(results.shards[index]);
    reports.push_back(std::move(results.reports[index]));
  }
  co_return reports;
}

Task<Result<RemoteShardGroup::ScanResponses>> RemoteShardGroup::scan_directly(
    wire::EvaluationScanRequest request) {
  const auto send_call = [&](const ShardCall& call) {
    request.set_tiles(encode_tile_set(call.tiles));
    return send_scan_request(cluster_, call.node, request, {}, attempt_.deadline);
  };
  TRAFMAT_CO_ASSIGN(std::vector<RpcPayload> payloads,
                    co_await scatter_shards(cluster_, evaluation_.cut, attempt_.plan.assignment,
                                            send_call, hedging_, context_.priority));
  co_return parse_payloads<wire::EvaluationScanResults>(std::move(payloads));
}

// Each relay hedges the shards of its members. The loss of a relay fails the attempt.
Task<Result<RemoteShardGroup::ScanResponses>> RemoteShardGroup::scan_through_relays(
    wire::EvaluationScanRequest request) {
  const ShardAssignment& assignment = attempt_.plan.assignment;
  const Cells& cells = *attempt_.plan.cells;
  const auto is_suspected = [&](NodeId node) {
    return !cluster_.get_placement()->is_node_up(node) ||
           cluster_.get_peer_health().get_connection_state(node, Clock::now()) !=
               PeerState::kHealthy;
  };
  const auto is_slow = [&](NodeId node) {
    return !cells.is_node_available(node) ||
           cluster_.get_peer_health().get_state(node, PeerService::kShard, Clock::now()) !=
               PeerState::kHealthy;
  };
  std::vector<std::vector<NodeId>> groups;
  std::vector<NodeId> relays;
  std::vector<NodeId> orphans;  // The members of groups without a possible relay.
  for (std::vector<NodeId>& group : cells.group_nodes(assignment.nodes)) {
    std::vector<NodeId> candidates = group;
    std::erase_if(candidates, is_suspected);
    // No hedge replaces a relay, so a slow member is none.
    if (!std::ranges::all_of(candidates, is_slow)) {
      std::erase_if(candidates, is_slow);
    }
    if (candidates.empty()) {
      orphans.insert(orphans.end(), group.begin(), group.end());
    } else {
      relays.push_back(cells.choose_relay(candidates, cluster_.get_node_id()));
      groups.push_back(std::move(group));
    }
  }
  if (groups.empty()) {
    co_return co_await scan_directly(std::move(request));
  }
  groups.front().insert(groups.front().end(), orphans.begin(), orphans.end());

  const auto encode_tiles = [&](NodeId node) {
    return encode_tile_set(
        assignment.tiles[std::ranges::find(assignment.nodes, node) - assignment.nodes.begin()]);
  };
  const auto make_request = [&](std::size_t index) -> const auto& {
    request.set_tiles(encode_tiles(relays[index]));
    request.clear_members();
    for (const NodeId node : groups[index]) {
      if (node != relays[index]) {
        wire::EvaluationScanRequest::Member& member = *request.add_members();
        member.set_node(node);
        member.set_tiles(encode_tiles(node));
      }
    }
    return request;
  };
  Result<ScanResponses> responses = co_await CallGroup::call_nodes(
      cluster_, relays, kScanShardMethod, make_request,
      {.deadline = attempt_.deadline, .restart_time = attempt_.first_start_time});
  attempt_.has_lost_node = !responses && std::ranges::any_of(relays, is_suspected);
  co_return responses;
}

Task<Result<std::vector<Rankers>>> RemoteShardGroup::exchange_totals(const ExchangeRound& round,
                                                                     bool is_last_round) {
  const auto reducers = std::span(shards_).first(round.get_reducer_count());
  std::vector<std::vector<ShardId>> relays_by_reducer(reducers.size());
  std::map<ShardId, wire::EvaluationRoute> routes;
  std::map<NodeId, NodeId> next_hops_by_node;
  CallGroupOptions call_options{.deadline = Clock::now() + timeout_,
                                .restart_time = attempt_.first_start_time};
  for (const std::vector<ShardId>& group : group_shards()) {
    const NodeId next_hop = choose_relay(group, cluster_.get_node_id()).node;
    call_options.awaited_nodes.push_back(next_hop);
    for (const ShardId shard : group) {
      next_hops_by_node[shard.node] = next_hop;
    }
    for (std::size_t reducer = 0; reducer < reducers.size(); ++reducer) {
      const ShardId relay = choose_relay(group, reducers[reducer].node);
      relays_by_reducer[reducer].push_back(relay);
      if (group.size() > 1) {
        wire::EvaluationRoute& route = routes[relay];
        for (const ShardId shard : std::span(group).subspan(route.shards_size())) {
          *route.add_shards() = to_wire(shard);
        }
        route.add_reducer_indexes(reducer);
      }
    }
  }
  std::vector<NodeId> reducer_nodes;
  std::vector<NodeId> next_hops;
  for (const ShardId reducer : reducers) {
    reducer_nodes.push_back(reducer.node);
    next_hops.push_back(next_hops_by_node[reducer.node]);
  }
  call_options.relays = next_hops;

  const std::uint32_t top_count = evaluation_.options.top_count;
  wire::EvaluationReduceRequest common_request;
  common_request.set_top_count(top_count);
  common_request.set_count_unique_addresses(evaluation_.options.count_unique_addresses);
  common_request.set_priority(static_cast<std::uint32_t>(context_.priority));
  wire::EvaluationFetchRequest& fetch = *common_request.mutable_fetch();
  fetch.set_evaluation_id(evaluation_.id);
  fetch.set_round_index(next_round_index_++);
  fetch.set_is_last_round(is_last_round);
  fetch.set_timeout_ms(get_timeout_ms());
  *fetch.mutable_round() = encode_exchange_round(round);
  const auto make_request = [&](std::size_t reducer) {
    wire::EvaluationReduceRequest request = common_request;
    request.mutable_fetch()->add_reducer_indexes(reducer);
    request.mutable_fetch()->set_first_tile(reducers[reducer].first_tile);
    for (const ShardId relay : relays_by_reducer[reducer]) {
      *request.add_shards() = to_wire(relay);
      *request.add_routes() = routes[relay];
    }
    return request;
  };
  const Future<Status> interruption = call_options.interruption;
  if (const ShardAssignment& assignment = attempt_.plan.assignment;
      assignment.is_mirrored && attempt_.is_first && next_round_index_ == 1) {
    // A restart costs a part of all shards, because most find their scans cached.
    spawn_task(
        co_await asio::this_coro::executor,
        monitor_round(cluster_, {shards_, fetch, std::max(scan_time_, hedging_.delay),
                                 compute_shard_cost(evaluation_.cut, assignment.tiles.front()) *
                                     static_cast<double>(assignment.nodes.size()) / 4,
                                 interruption}));
  }
  auto outcome = co_await CallGroup::call_nodes(cluster_, reducer_nodes, kReduceTotalsMethod,
                                                make_request, std::move(call_options));
  interruption.set_value({});
  trace_.add_value("reducers", reducers.size());
  trace_.end_phase("exchange");
  attempt_.has_lost_node = !outcome;
  TRAFMAT_CO_ASSIGN(const auto responses, std::move(outcome));
  co_return co_await run_on_rankings(
      context_, responses.size() * top_count, [&]() -> Result<std::vector<Rankers>> {
        std::vector<Rankers> results;
        for (const auto& response : responses) {
          TRAFMAT_ASSIGN(Rankers rankers, decode_rankers(response.message, top_count));
          results.push_back(std::move(rankers));
        }
        return results;
      });
}

Task<bool> RemoteShardGroup::try_release_shards() {
  if (attempt_.plan.cells ||
      cluster_.get_placement()->feature_version < kExactReportFeatureVersion) {
    co_return false;
  }
  wire::EvaluationProbeRequest request;
  request.set_evaluation_id(evaluation_.id);
  std::set<NodeId> nodes;
  std::vector<ReleaseCall> calls;
  for (const ShardId shard : shards_) {
    if (nodes.insert(shard.node).second) {
      calls.push_back(
          cluster_.call(shard.node, kReleaseShardsMethod, request,
                        {.timeout = timeout_, .connection_index = kEvaluationConnectionIndex}));
    }
  }
  spawn_task(co_await asio::this_coro::executor, finish_releases(std::move(calls)));
  co_return true;
}

std::vector<std::vector<ShardId>> RemoteShardGroup::group_shards() const {
  std::vector<std::vector<ShardId>> groups;
  if (!attempt_.plan.cells) {
    for (const ShardId shard : shards_) {
      groups.push_back({shard});
    }
    return groups;
  }
  std::vector<NodeId> nodes;
  std::map<NodeId, std::vector<ShardId>> shards_by_node;
  for (const ShardId shard : shards_) {
    if (!shards_by_node.contains(shard.node)) {
      nodes.push_back(shard.node);
    }
    shards_by_node[shard.node].push_back(shard);
  }
  for (const std::vector<NodeId>& members : attempt_.plan.cells->group_nodes(nodes)) {
    std::vector<ShardId>& group = groups.emplace_back();
    for (const NodeId node : members) {
      std::ranges::copy(shards_by_node[node], std::back_inserter(group));
    }
  }
  return groups;
}

ShardId RemoteShardGroup::choose_relay(std::span<const ShardId> group, NodeId peer) const {
  if (group.size() == 1) {
    return group.front();
  }
  std::vector<NodeId> nodes(group.size());
  std::ranges::transform(group, nodes.begin(), &ShardId::node);
  const Cells& cells = *attempt_.plan.cells;
  // As in the scan, a slow member is no relay.
  const auto is_slow = [&](NodeId node) { return !cells.is_node_available(node); };
  if (!std::ranges::all_of(nodes, is_slow)) {
    std::erase_if(nodes, is_slow);
  }
  return *std::ranges::find(group, cells.choose_relay(nodes, peer), &ShardId::node);
}

std::uint32_t RemoteShardGroup::get_timeout_ms() const {
  return std::chrono::ceil<std::chrono::milliseconds>(std::max(timeout_, Duration::zero())).count();
}

}  // namespace trafmat

#include "evaluate/remote_shard_group.h"

#include <algorithm>
#include <span>

#include "evaluate/call_group.h"
#include "evaluate/wire_format.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// Applies `decode` to the message of each response, on a worker.
template <typename T, typename Response, typename Decoder>
Task<Result<std::vector<T>>> decode_responses(std::vector<RpcResponse<Response>> responses,
                                              JobContext context, Decoder decode) {
  co_return co_await context.workers.run(context.priority, [&]() -> Result<std::vector<T>> {
    std::vector<T> values;
    for (const RpcResponse<Response>& response : responses) {
      TRAFMAT_ASSIGN(T value, decode(response.message));
      values.push_back(std::move(value));
    }
    return values;
  });
}

}  // namespace

Task<Result<std::vector<ShardReport>>> RemoteShardGroup::scan_shards() {
  wire::EvaluationScanRequest request;
  request.set_evaluation_id(attempt_.evaluation_id);
  request.set_start_unix_micros(get_unix_micros());
  request.set_coordinator(cluster_.get_node_id());
  *request.mutable_cut() = to_wire(attempt_.cut);
  *request.mutable_options() = encode_query_options(attempt_.options);
  request.set_priority(static_cast<std::uint32_t>(context_.priority));
  const auto make_request = [&](std::size_t shard) -> const auto& {
    request.set_tiles(encode_tile_set(attempt_.assignment.tiles[shard]));
    return request;
  };
  TRAFMAT_CO_ASSIGN(auto responses, co_await CallGroup::call_nodes(
                                        cluster_, attempt_.assignment.nodes, kScanShardMethod,
                                        make_request, attempt_.deadline));
  co_return co_await decode_responses<ShardReport>(std::move(responses), context_,
                                                   decode_shard_report);
}

Task<Result<std::vector<Rankers>>> RemoteShardGroup::exchange_totals(const ExchangeRound& round,
                                                                     bool is_last_round) {
  const std::span<const NodeId> nodes = attempt_.assignment.nodes;
  const std::uint32_t top_count = attempt_.options.top_count;
  wire::EvaluationReduceRequest request;
  request.mutable_shard_nodes()->Add(nodes.begin(), nodes.end());
  request.set_top_count(top_count);
  request.set_count_unique_addresses(attempt_.options.count_unique_addresses);
  request.set_priority(static_cast<std::uint32_t>(context_.priority));
  request.set_timeout_ms(std::max(attempt_.deadline - Clock::now(), Duration::zero()) /
                         std::chrono::milliseconds(1));
  wire::EvaluationFetchRequest& fetch = *request.mutable_fetch();
  fetch.set_evaluation_id(attempt_.evaluation_id);
  fetch.set_round_index(next_round_index_++);
  fetch.set_is_last_round(is_last_round);
  *fetch.mutable_round() = encode_exchange_round(round);
  const auto make_request = [&](std::size_t reducer) -> const auto& {
    fetch.set_reducer_index(reducer);
    return request;
  };
  TRAFMAT_CO_ASSIGN(auto responses, co_await CallGroup::call_nodes(
                                        cluster_, nodes.first(round.get_reducer_count()),
                                        kReduceTotalsMethod, make_request, attempt_.deadline));
  co_return co_await decode_responses<Rankers>(
      std::move(responses), context_,
      [top_count](const auto& message) { return decode_rankers(message, top_count); });
}

}  // namespace trafmat

#include "query/execute/totals_outbox.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "query/execute/call_group.h"
#include "query/execute/shard_id.h"
#include "query/execute/wire_format.h"

namespace trafmat {
namespace {

// A full exchange uses bulk connections, so that other evaluations do not queue behind it and its
// bytes do not pass through the loop of the shards.
auto choose_fetch_method(const wire::EvaluationFetchRequest& request) {
  constexpr double kMinEntriesPerLink = 0.25;
  auto method = kFetchTotalsMethod;
  if (request.round().entries_per_link() >= kMinEntriesPerLink) {
    method.traffic_class = TrafficClass::kBulk;
  }
  return method;
}

template <typename Messages>
std::vector<ShardId> decode_shard_ids(const Messages& messages) {
  std::vector<ShardId> shards;
  for (const wire::EvaluationShardId& message : messages) {
    shards.push_back(from_wire(message));
  }
  return shards;
}

std::vector<NodeId> list_nodes(std::span<const ShardId> shards) {
  std::vector<NodeId> nodes(shards.size());
  std::ranges::transform(shards, nodes.begin(), &ShardId::node);
  return nodes;
}

}  // namespace

RpcResult<wire::EvaluationFetchResponse> TotalsOutbox::take_messages(
    const wire::EvaluationFetchRequest& request) {
  RpcResponse<wire::EvaluationFetchResponse> response;
  std::size_t byte_count = 0;
  for (const std::uint32_t reducer : request.reducer_indexes()) {
    const auto entry = messages_by_reducer.find(reducer);
    if (entry == messages_by_reducer.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "reducer_index={} is out of range or was already served", reducer);
    }
    TotalsMessages& messages = entry->second;
    const std::size_t message_count = messages.size();
    const std::size_t end_bytes =
        request.page_bytes() == 0 ? SIZE_MAX : byte_count + request.page_bytes();
    for (; !messages.empty() && byte_count < end_bytes &&
           response.attachments.size() < kMaxRpcAttachmentCount;
         messages.pop_back()) {
      byte_count += messages.back().size();
      response.attachments.push_back(std::move(messages.back()));
    }
    response.message.add_message_counts(message_count - messages.size());
    if (!messages.empty()) {
      response.message.set_has_more(true);
      break;
    }
    messages_by_reducer.erase(entry);
  }
  reservation.shrink_to(reservation.size() - std::min(reservation.size(), byte_count));
  return response;
}

Task<Result<FetchedTotals>> fetch_reducer_totals(ClusterView& cluster,
                                                 wire::EvaluationReduceRequest request,
                                                 TimePoint deadline) {
  std::vector<ShardId> shards = decode_shard_ids(request.shards());
  std::vector<wire::EvaluationRoute> routes(request.routes().begin(), request.routes().end());
  const auto make_fetch = [&](std::size_t index) -> const auto& {
    *request.mutable_fetch()->mutable_route() = routes[index];
    request.mutable_fetch()->set_first_tile(shards[index].first_tile);
    return request.fetch();
  };
  FetchedTotals totals;
  while (!shards.empty()) {
    const std::vector<NodeId> nodes = list_nodes(shards);
    TRAFMAT_CO_ASSIGN(auto responses, co_await CallGroup::call_nodes(
                                          cluster, nodes, choose_fetch_method(request.fetch()),
                                          make_fetch, {.deadline = deadline}));
    std::size_t unfinished_count = 0;
    for (std::size_t index = 0; index < shards.size(); ++index) {
      const bool is_own_shard =
          nodes[index] == cluster.get_node_id() && routes[index].shards().empty();
      for (SharedBytes& message : responses[index].attachments) {
        totals.received_bytes += is_own_shard ? 0 : message.size();
        totals.messages.push_back(std::move(message));
      }
      if (responses[index].message.has_more()) {
        shards[unfinished_count] = shards[index];
        routes[unfinished_count++] = routes[index];
      }
    }
    shards.resize(unfinished_count);
  }
  co_return totals;
}

Task<Result<TotalsOutbox>> fetch_relayed_totals(ClusterView& cluster, MemoryBudget& memory,
                                                wire::EvaluationFetchRequest request) {
  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(request.timeout_ms());
  const wire::EvaluationRoute route = request.route();
  request.clear_route();
  request.clear_page_bytes();
  std::vector<ShardId> shards = decode_shard_ids(route.shards());
  std::map<ShardId, int> served_counts;  // The reducers whose messages have all arrived.
  const auto make_fetch = [&](std::size_t index) -> const auto& {
    request.mutable_reducer_indexes()->Assign(
        route.reducer_indexes().begin() + served_counts[shards[index]],
        route.reducer_indexes().end());
    request.set_first_tile(shards[index].first_tile);
    return request;
  };
  TotalsOutbox outbox;
  std::size_t byte_count = 0;
  while (!shards.empty()) {
    const std::vector<NodeId> nodes = list_nodes(shards);
    TRAFMAT_CO_ASSIGN(auto responses,
                      co_await CallGroup::call_nodes(cluster, nodes, choose_fetch_method(request),
                                                     make_fetch, {.deadline = deadline}));
    for (std::size_t index = 0; index < shards.size(); ++index) {
      auto& [response, attachments] = responses[index];
      int& served_count = served_counts[shards[index]];
      const int reducer_count = route.reducer_indexes_size() - served_count;
      const auto& counts = response.message_counts();
      if (counts.empty() || counts.size() > reducer_count ||
          (counts.size() < reducer_count && !response.has_more()) ||
          std::accumulate(counts.begin(), counts.end(), std::size_t{0}) != attachments.size()) {
        co_return make_error(ErrorCode::kInvalidArgument,
                             "message_counts do not match reducer_count={} and attachment_count={}",
                             reducer_count, attachments.size());
      }
      auto message = attachments.begin();
      for (const std::uint32_t count : counts) {
        TotalsMessages& messages =
            outbox.messages_by_reducer[route.reducer_indexes(served_count++)];
        for (const auto end = message + count; message != end; ++message) {
          byte_count += message->size();
          messages.push_back(std::move(*message));
        }
      }
      served_count -= response.has_more() ? 1 : 0;
    }
    std::erase_if(shards, [&](ShardId shard) {
      return served_counts[shard] == route.reducer_indexes_size();
    });
  }
  outbox.reservation = memory.force_reserve(byte_count);
  co_return outbox;
}

}  // namespace trafmat

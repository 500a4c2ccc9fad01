#include "evaluate/totals_outbox.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "evaluate/call_group.h"
#include "evaluate/wire_format.h"

namespace trafmat {

RpcResult<wire::EvaluationFetchResponse> TotalsOutbox::take_messages(
    const wire::EvaluationFetchRequest& request) {
  RpcResponse<wire::EvaluationFetchResponse> response;
  std::size_t byte_count = 0;
  for (const std::uint32_t reducer : request.reducer_indexes()) {
    const auto entry = messages_by_reducer.extract(reducer);
    if (entry.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "reducer_index={} is out of range or was already served", reducer);
    }
    response.message.add_message_counts(entry.mapped().size());
    for (SharedBytes& message : entry.mapped()) {
      byte_count += message.size();
      response.attachments.push_back(std::move(message));
    }
  }
  reservation.shrink_to(reservation.size() - std::min(reservation.size(), byte_count));
  return response;
}

std::uint32_t choose_fetch_connection(const wire::EvaluationFetchRequest& request) {
  constexpr double kMinEntriesPerLink = 0.25;
  constexpr std::uint32_t kFullExchangeConnectionIndex = 64;  // Above those of tile_protocol.h.
  return request.round().entries_per_link() < kMinEntriesPerLink ? 0 : kFullExchangeConnectionIndex;
}

Task<Result<TotalsOutbox>> fetch_relayed_totals(ClusterView& cluster, MemoryBudget& memory,
                                                wire::EvaluationFetchRequest request) {
  const std::vector<NodeId> nodes(request.route().shard_nodes().begin(),
                                  request.route().shard_nodes().end());
  *request.mutable_reducer_indexes() = request.route().reducer_indexes();
  request.clear_route();
  TRAFMAT_CO_ASSIGN(
      auto responses,
      co_await CallGroup::call_nodes(
          cluster, nodes, kFetchTotalsMethod, [&](std::size_t) -> const auto& { return request; },
          Clock::now() + std::chrono::milliseconds(request.timeout_ms()), {},
          choose_fetch_connection(request)));
  TotalsOutbox outbox;
  std::size_t byte_count = 0;
  for (auto& [response, attachments] : responses) {
    const auto& counts = response.message_counts();
    if (counts.size() != request.reducer_indexes_size() ||
        std::accumulate(counts.begin(), counts.end(), std::size_t{0}) != attachments.size()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "message_counts do not match reducer_count={} and attachment_count={}",
                           request.reducer_indexes_size(), attachments.size());
    }
    auto message = attachments.begin();
    for (int index = 0; index < counts.size(); ++index) {
      TotalsMessages& messages = outbox.messages_by_reducer[request.reducer_indexes(index)];
      for (const auto end = message + counts[index]; message != end; ++message) {
        byte_count += message->size();
        messages.push_back(std::move(*message));
      }
    }
  }
  outbox.reservation = memory.force_reserve(byte_count);
  co_return outbox;
}

}  // namespace trafmat

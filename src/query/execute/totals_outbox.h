#pragma once

#include <cstdint>
#include <map>

#include "common/memory_budget.h"
#include "control/cluster_view.h"
#include "protocol/evaluate.pb.h"
#include "query/execute/totals_format.h"

namespace trafmat {

// The messages that a shard or a relay holds for the reducers of one round.
struct TotalsOutbox {
  std::map<std::uint32_t, TotalsMessages> messages_by_reducer;
  MemoryReservation reservation;  // For messages that are not charged individually.

  // Removes and returns the next page of messages of request.reducer_indexes().
  RpcResult<wire::EvaluationFetchResponse> take_messages(
      const wire::EvaluationFetchRequest& request);
};

struct FetchedTotals {
  TotalsMessages messages;
  std::size_t received_bytes = 0;  // Without this node's shard, whose messages are already charged.
};

// Fetches a reducer's messages from all shards. It does so in pages, so that a node receives into
// the memory of the messages that it has sent. `request` must have one route per shard.
Task<Result<FetchedTotals>> fetch_reducer_totals(ClusterView& cluster,
                                                 wire::EvaluationReduceRequest request,
                                                 TimePoint deadline);

// Fetches the messages of all reducers of request.route(), with one call to each of its shards
// unless they exceed the attachments of a response.
Task<Result<TotalsOutbox>> fetch_relayed_totals(ClusterView& cluster, MemoryBudget& memory,
                                                wire::EvaluationFetchRequest request);

}  // namespace trafmat

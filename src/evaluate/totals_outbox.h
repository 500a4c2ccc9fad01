#pragma once

#include <cstdint>
#include <map>

#include "cluster/cluster_view.h"
#include "common/memory_budget.h"
#include "evaluate/totals_format.h"
#include "protocol/evaluate.pb.h"

namespace trafmat {

// The messages that a shard or a relay holds for the reducers of one round.
struct TotalsOutbox {
  std::map<std::uint32_t, TotalsMessages> messages_by_reducer;
  MemoryReservation reservation;  // For messages that are not charged individually.

  // Removes and returns the messages of request.reducer_indexes().
  RpcResult<wire::EvaluationFetchResponse> take_messages(
      const wire::EvaluationFetchRequest& request);
};

// A full exchange has its own connections, so that other evaluations do not queue behind it.
[[nodiscard]] std::uint32_t choose_fetch_connection(const wire::EvaluationFetchRequest& request);

// Fetches the messages of all reducers of request.route(), with one call to each of its shards.
Task<Result<TotalsOutbox>> fetch_relayed_totals(ClusterView& cluster, MemoryBudget& memory,
                                                wire::EvaluationFetchRequest request);

}  // namespace trafmat

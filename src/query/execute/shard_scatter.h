#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "control/cluster_view.h"
#include "query/execute/evaluator.h"
#include "query/execute/shard_assignment.h"

namespace trafmat {

// A call fails once its node has not answered probes for this long.
inline constexpr Duration kMaxPeerSilence = std::chrono::seconds(3);

// A delay that more shards share, as in an overload, makes none of them late.
[[nodiscard]] constexpr std::size_t get_max_late_count(std::size_t shard_count) {
  return std::max<std::size_t>((shard_count + 2) / 4, 1);
}

// Returns the tokens of the budget that the work of `tiles` of `cut` is worth.
[[nodiscard]] double compute_shard_cost(const Cut& cut, const TileSet& tiles);

// Whether `node` has a mirror that is neither silent nor avoided.
[[nodiscard]] bool has_timely_mirror(ClusterView& cluster, NodeId node);

struct ShardCall {
  NodeId node = 0;
  TileSet tiles;
  // The index in the ShardAssignment, or absent for a call to a substitute.
  std::optional<std::size_t> shard_index;
  std::vector<NodeId> replaced_nodes;  // Those that were called for these tiles before.
};

// Queues the request of `call` before it returns, as ClusterView::send_request does.
using ShardSender = std::function<Task<Result<RpcPayload>>(const ShardCall& call)>;

// Calls the node of each shard of `assignment`. If one fails, is silent, is late against the others
// or was so recently, it also calls substitutes for that shard's tiles: their owners, or else their
// standbys. Returns responses whose tiles partition those of `assignment`, in its order, and
// cancels every other call. No node is called twice for one tile.
//
// If assignment.is_mirrored, a node that has been late repeatedly is called only if its substitutes
// are late, and a cut that the standbys lack goes to the node's mirror. Otherwise, substitutes scan
// what they do not hold of `cut`. The more scans that takes, the longer a call is awaited first,
// and the more tokens its hedge costs.
//
// Fails as soon as a shard can get no answer. See journal/hedged-shards.md.
Task<Result<std::vector<RpcPayload>>> scatter_shards(ClusterView& cluster, const Cut& cut,
                                                     const ShardAssignment& assignment,
                                                     ShardSender send_call, HedgeConfig config,
                                                     Priority priority);

template <typename Response>
Result<std::vector<RpcResponse<Response>>> parse_payloads(std::vector<RpcPayload> payloads) {
  std::vector<RpcResponse<Response>> responses;
  for (RpcPayload& payload : payloads) {
    TRAFMAT_ASSIGN(responses.emplace_back(), parse_payload<Response>(std::move(payload)));
  }
  return responses;
}

}  // namespace trafmat

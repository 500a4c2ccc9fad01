#pragma once

#include <utility>
#include <vector>

#include "matrix/address_totals.h"
#include "protocol/conversions.h"
#include "protocol/explore.pb.h"
#include "query/execute/call_group.h"
#include "query/execute/cut_shards.h"

namespace trafmat {

// max_link_packets is not transmitted.
[[nodiscard]] wire::LinkTotals to_wire(const LinkTotals& totals);
[[nodiscard]] LinkTotals from_wire(const wire::LinkTotals& message);

// Sends `request` to each shard, with that shard's tiles in its `shard` field. The tiles of the
// responses partition the cut.
template <typename Request, typename Response>
Task<Result<std::vector<RpcResponse<Response>>>> call_each_shard(
    CutShards& shards, const RpcMethod<Request, Response>& method, Request request) {
  *request.mutable_shard()->mutable_cut() = to_wire(shards.get_cut());
  co_return co_await shards.run_attempts([&](const ShardPlan& plan, TimePoint deadline) {
    const auto make_request = [&](std::size_t index) -> const Request& {
      request.mutable_shard()->set_tiles(encode_tile_set(plan.assignment.tiles[index]));
      return request;
    };
    return CallGroup::call_nodes(shards.get_cluster(), plan.assignment.nodes, method, make_request,
                                 {.deadline = deadline, .relays = plan.relays});
  });
}

}  // namespace trafmat

#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "matrix/address_totals.h"
#include "protocol/conversions.h"
#include "protocol/explore.pb.h"
#include "query/execute/cut_shards.h"
#include "query/execute/shard_scatter.h"

namespace trafmat {

// max_link_packets is not transmitted.
[[nodiscard]] wire::LinkTotals to_wire(const LinkTotals& totals);
[[nodiscard]] LinkTotals from_wire(const wire::LinkTotals& message);

// Returns `context` with the priority of the current work, which is lower in a range job.
[[nodiscard]] inline JobContext adopt_work_priority(JobContext context) {
  if (get_work_context()) {
    context.priority = std::max(context.priority, get_work_attributes().priority);
  }
  return context;
}

// Sends `request` to each shard, with that shard's tiles in its `shard` field. The tiles of the
// responses partition the cut.
template <typename Request, typename Response>
Task<Result<std::vector<RpcPayload>>> request_shard_payloads(
    CutShards& shards, const RpcMethod<Request, Response>& method, Request request) {
  *request.mutable_shard()->mutable_cut() = to_wire(shards.get_cut());
  const auto make_request = [&](const TileSet& tiles) {
    request.mutable_shard()->set_tiles(encode_tile_set(tiles));
    return serialize_payload(request, {});
  };
  co_return co_await shards.call_shards(method.name, method.traffic_class, make_request);
}

// The same, with all responses parsed at once.
template <typename Request, typename Response>
Task<Result<std::vector<RpcResponse<Response>>>> call_each_shard(
    CutShards& shards, const RpcMethod<Request, Response>& method, Request request) {
  TRAFMAT_CO_ASSIGN(std::vector<RpcPayload> payloads,
                    co_await request_shard_payloads(shards, method, std::move(request)));
  co_return parse_payloads<Response>(std::move(payloads));
}

}  // namespace trafmat

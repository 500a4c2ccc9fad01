#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "common/cut.h"
#include "evaluate/call_group.h"
#include "matrix/address_totals.h"
#include "protocol/explore.pb.h"

namespace trafmat {

class LayerSource;

// max_link_packets is not transmitted.
[[nodiscard]] wire::LinkTotals to_wire(const LinkTotals& totals);
[[nodiscard]] LinkTotals from_wire(const wire::LinkTotals& message);

// Calls the nodes that together hold a cut. Use it from one executor.
class ShardCaller {
 public:
  ShardCaller(ClusterView& cluster, const LayerSource& layers, Cut cut,
              std::size_t memory_limit_bytes);

  [[nodiscard]] const std::vector<NodeId>& get_nodes() const { return plan_->nodes; }

  // Returns kInternal unless `packet_count` is the number of packets in the cut.
  Status check_packet_count(std::uint64_t packet_count) const;

  // Sends `request` to each node, with that node's tiles in its `shard` field. The tiles of the
  // responses partition the cut. After kUnavailable, repeats all calls on the newest placement.
  template <typename Request, typename Response>
  Task<Result<std::vector<RpcResponse<Response>>>> call_shards(
      const RpcMethod<Request, Response>& method, Request request) {
    for (int attempt_count = 1;; ++attempt_count) {
      const std::shared_ptr<const Plan> plan = plan_;
      const auto make_request = [&](std::size_t index) -> const Request& {
        *request.mutable_shard() = plan->shards[index];
        return request;
      };
      auto responses = co_await CallGroup::call_nodes(cluster_, plan->nodes, method, make_request,
                                                      Clock::now() + kCallTimeout);
      if (responses || responses.error().code != ErrorCode::kUnavailable ||
          attempt_count == kMaxAttemptCount) {
        co_return responses;
      }
      update_plan(*co_await cluster_.wait_for_placement(plan->placement_version,
                                                        Clock::now() + kPlacementTimeout));
    }
  }

 private:
  static constexpr int kMaxAttemptCount = 5;
  static constexpr Duration kCallTimeout = std::chrono::seconds(60);
  static constexpr Duration kPlacementTimeout = std::chrono::seconds(1);

  struct Plan {
    std::uint64_t placement_version = 0;
    std::vector<NodeId> nodes;
    std::vector<wire::CutShard> shards;  // Parallel to `nodes`.
  };

  void update_plan(const Placement& placement);

  ClusterView& cluster_;
  Cut cut_;
  std::size_t split_range_count_;
  std::size_t memory_limit_bytes_;
  std::shared_ptr<const Plan> plan_;
};

}  // namespace trafmat

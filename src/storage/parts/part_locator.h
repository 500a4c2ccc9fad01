#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "common/cut.h"
#include "common/notifier.h"
#include "control/cluster_view.h"
#include "protocol/part_storage.pb.h"
#include "storage/files/part_types.h"

namespace trafmat {

// Finds the relocated copies of a part that is neither on its successors nor computable. Only the
// feed's leader asks the nodes. One round of its requests covers a level-27 window for all readers,
// and it limits the rate of each window's rounds. Confined to `executor`.
class PartLocator {
 public:
  PartLocator(ClusterView& cluster, const Executor& executor);

  // Returns once some node has listed the part, all have answered, or a timeout has passed. The
  // nodes were not asked before `min_time`. The result is empty if the leader does not answer.
  Task<wire::FindPartHoldersResponse> find_holders(PartId id, TimePoint min_time);

 private:
  struct Round {
    TimePoint start_time;
    std::uint64_t placement_version = 0;
    std::size_t pending_count = 0;
    std::size_t unanswered_count = 0;  // Includes the nodes that are down or fail.
    std::map<PartId, std::vector<NodeId>> holders;
    Notifier changed;
  };

  Task<RpcResult<wire::FindPartHoldersResponse>> serve_request(
      wire::FindPartHoldersRequest request);
  // Returns a round of `window` that did not start before `min_time`.
  Task<std::shared_ptr<Round>> join_round(FeedRange window, TimePoint min_time);
  Task<> ask_node(std::shared_ptr<Round> round, NodeId node, FeedRange window);

  ClusterView& cluster_;
  const Executor executor_;
  std::map<FeedRange, std::shared_ptr<Round>> rounds_;
};

}  // namespace trafmat

#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/cut.h"
#include "common/future.h"
#include "control/cluster_view.h"
#include "protocol/part_storage.pb.h"
#include "storage/files/part_types.h"

namespace trafmat {

// Finds the relocated copies of a part that is neither on its successors nor computable. A reader
// asks the feed's leader, and only the leader asks the nodes. At both, one round covers a level-27
// window for all who wait, and the rate of a window's rounds is limited. Confined to `executor`.
class PartLocator {
 public:
  struct Holders {
    std::vector<NodeId> nodes;
    // The version of the placement whose nodes have all answered, or 0.
    std::uint64_t complete_placement_version = 0;
  };

  PartLocator(ClusterView& cluster, const Executor& executor);

  // The nodes were not asked before `min_time`. Finds none if the leader does not answer.
  Task<Holders> find_holders(PartId id, TimePoint min_time);

 private:
  using Listing = wire::FindPartHoldersResponse;

  struct Round {
    TimePoint start_time;
    Future<Listing> listing;
  };

  using Rounds = std::map<FeedRange, Round>;
  using Lookup = Task<Listing> (PartLocator::*)(FeedRange window);

  // Returns the result of a round of `rounds` that did not start before `min_time`.
  Task<Future<Listing>> share_round(Rounds& rounds, Lookup lookup, FeedRange window,
                                    TimePoint min_time);
  Task<Listing> ask_leader(FeedRange window);
  Task<Listing> ask_nodes(FeedRange window);

  ClusterView& cluster_;
  const Executor executor_;
  Rounds reader_rounds_;
  Rounds leader_rounds_;
};

}  // namespace trafmat

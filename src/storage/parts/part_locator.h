#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "common/cut.h"
#include "common/notifier.h"
#include "control/cluster_view.h"
#include "storage/files/part_types.h"

namespace trafmat {

// Finds the nodes to which repair has relocated a part. One round of requests covers a level-27
// window of a feed, and is reused briefly. Confined to one executor.
class PartLocator {
 public:
  struct Holders {
    std::vector<NodeId> nodes;
    bool has_all_answers = false;  // Every node of the placement has answered.
  };

  explicit PartLocator(ClusterView& cluster) : cluster_(cluster) {}

  // Returns once some node has listed the part, all have answered, or `max_delay` has passed since
  // they were asked. That was not before `min_time`.
  Task<Holders> find_holders(PartId id, TimePoint min_time, Duration max_delay);

 private:
  struct Round {
    TimePoint start_time;
    std::size_t pending_count = 0;
    std::size_t unanswered_count = 0;  // Includes the nodes that are down or fail.
    std::map<PartId, std::vector<NodeId>> holders;
    Notifier changed;
  };

  Task<> ask_node(std::shared_ptr<Round> round, NodeId node, FeedRange window);

  ClusterView& cluster_;
  std::map<FeedRange, std::shared_ptr<Round>> rounds_;
};

}  // namespace trafmat

#pragma once

#include <absl/random/random.h>

#include <functional>
#include <vector>

#include "common/future.h"
#include "control/membership/member_context.h"
#include "control/membership/peer_monitor.h"
#include "control/placement/placement_replicator.h"

namespace trafmat {

// Keeps this process listed as up: joins, completes the formation of a new cluster, and rejoins
// after being marked down. Also commits other nodes' joins in batches.
class Membership {
 public:
  Membership(const MemberContext& context, PlacementReplicator& replicator, PeerMonitor& monitor);

  // Calls `on_removed` for each placement that no longer lists this node, and `on_replaced` once
  // another process has this node's id.
  void start(std::function<void()> on_removed, std::function<void(const Error&)> on_replaced);

 private:
  struct Join {
    NodeInfo node;
    bool was_member = false;
  };

  Task<> run_lifecycle();
  [[nodiscard]] Duration get_join_interval() const;
  Task<Status> try_join();
  Task<> maintain_while_up();
  Task<> rejoin_when_reachable();
  Task<Status> check_not_replaced(const NodeInfo& entry);
  Task<bool> check_connectivity(PlacementPtr placement);
  Task<std::size_t> count_connected_nodes(std::vector<NodeId> nodes);
  [[nodiscard]] std::vector<NodeId> sample_peers(std::vector<NodeId> nodes, std::size_t count);

  Task<RpcResult<wire::ClusterJoinResponse>> handle_join(wire::ClusterJoinRequest request);
  Task<> commit_join_batches();

  const MemberContext& context_;
  PlacementReplicator& replicator_;
  PeerMonitor& monitor_;
  bool was_member_;  // A placement has listed this node, so no join of this process adds it.
  std::function<void(const Error&)> on_replaced_;
  absl::InsecureBitGen random_;
  std::map<NodeId, Join> join_batch_;
  Future<Status> join_batch_result_;
  Notifier join_requested_;
};

}  // namespace trafmat

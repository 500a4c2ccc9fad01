#pragma once

#include <absl/random/random.h>

#include <vector>

#include "cluster/liveness/peer_monitor.h"
#include "cluster/member_context.h"
#include "cluster/placement/placement_replicator.h"
#include "common/future.h"

namespace trafmat {

// Keeps this process listed as up: joins, completes the formation of a new cluster, and rejoins
// after being marked down. Also commits other nodes' joins in batches.
class Membership {
 public:
  Membership(const MemberContext& context, PlacementReplicator& replicator, PeerMonitor& monitor);

  void start();

 private:
  Task<> run_lifecycle();
  [[nodiscard]] Duration get_join_interval() const;
  Task<Status> try_join();
  Task<> maintain_while_up();
  Task<> rejoin_when_reachable();
  Task<bool> check_superseded(PlacementPtr placement);
  Task<bool> check_connectivity(PlacementPtr placement);
  Task<std::size_t> count_connected_nodes(std::vector<NodeId> nodes);
  [[nodiscard]] std::vector<NodeId> sample_peers(std::vector<NodeId> nodes, std::size_t count);

  Task<RpcResult<wire::ClusterJoinResponse>> handle_join(wire::ClusterJoinRequest request);
  Task<> commit_join_batches();

  const MemberContext& context_;
  PlacementReplicator& replicator_;
  PeerMonitor& monitor_;
  absl::InsecureBitGen random_;
  std::map<NodeId, NodeInfo> join_batch_;
  Future<Status> join_batch_result_;
  Notifier join_requested_;
};

}  // namespace trafmat

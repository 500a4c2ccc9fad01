#pragma once

#include <map>
#include <memory>
#include <vector>

#include "control/cluster_view.h"
#include "protocol/log_probe.pb.h"
#include "storage/log/replica/replica.h"

namespace trafmat {

// Sends the kProbe requests of all logs to one node in one call, so that the calls that confirm the
// feeds' tails grow with the nodes and not with the feeds. Confined to `executor`.
class ProbeBatcher : public std::enable_shared_from_this<ProbeBatcher> {
 public:
  ProbeBatcher(Executor executor, ClusterView& cluster)
      : executor_(std::move(executor)), cluster_(cluster) {}

  // Sends `request` after the handlers that are already queued on the executor, with the `timeout`
  // of its batch's first request.
  void send_probe(NodeId node, const ReplicaRequest& request, Duration timeout,
                  ReplicaCallback done);

 private:
  struct Batch {
    wire::log::ProbeRequest request;
    std::vector<ReplicaCallback> callbacks;
  };

  static Task<> send_batch(std::shared_ptr<ProbeBatcher> self, NodeId node, Duration timeout);

  Executor executor_;
  ClusterView& cluster_;
  std::map<NodeId, Batch> unsent_batches_;
};

// Answers the calls of every node's ProbeBatcher from `replica`, which is confined to `executor`.
void register_probe_handler(RpcServer& server, const Executor& executor, Replica& replica);

}  // namespace trafmat

#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "common/fair_semaphore.h"
#include "common/future.h"
#include "common/random_id.h"
#include "control/cluster_view.h"
#include "protocol/throttle.pb.h"
#include "query/summary/loop_pressure.h"

namespace trafmat {

// Limits the evaluations of the whole cluster while the nodes lack processors: further ones would
// only delay each other and, on saturated event loops, ingest. Nodes report their load to the
// publisher's node. A coordinator first takes a lease from that node if its own loop is late or its
// evaluations are slow. Otherwise this costs no message. Use it from `executor`.
//
// Late workers count only together with a *backlog*: slow small evaluations of several analysts, or
// a slow one that all await. A few costly analysts make only the workers late, and an unavailable
// feed causes only a backlog. A backlog does not limit the evaluations that all analysts await:
// frontiers and batches bound their number, and the workers' queues protect ingest from them.
class EvaluationThrottle {
 public:
  struct Evaluation {
    TimePoint start_time;
    PrincipalId principal = kSharedPrincipal;
    bool is_small = false;
    WorkContextPtr context;

    auto operator<=>(const Evaluation&) const = default;
  };
  struct Lease {
    Evaluation evaluation;
    NodeId node = kNoNode;  // That granted it, if one was needed.
    wire::EvaluationLease message;
  };

  EvaluationThrottle(ServiceContext& context, Executor executor, ClusterView& cluster);

  // Returns kOverloaded if no lease becomes free soon. If the publisher's node does not answer, the
  // evaluation may start without one. Each success must be followed by release_lease().
  // `is_small` says that it takes far less than a second unless the cluster is overloaded.
  Task<Result<Lease>> acquire_lease(bool is_small = false);
  void release_lease(const Lease& lease);

 private:
  struct Report {
    TimePoint time;
    wire::LoadReport load;
  };

  Task<Result<Lease>> request_lease();
  Task<> release_unused_lease(NodeId node, Future<RpcResult<wire::EvaluationLease>> call);
  [[nodiscard]] bool has_backlog() const;
  Task<> measure_load(const WorkerPool& workers);
  // Returns the weight of the current work's evaluation, whose coordinator has `load`.
  [[nodiscard]] std::uint32_t compute_weight(const wire::LoadReport& load);
  Task<RpcResult<wire::EvaluationLease>> grant_lease(wire::LoadReport load);
  Task<> expire_lease(std::uint64_t id);

  const Executor executor_;
  ClusterView& cluster_;
  prometheus::Gauge& weight_gauge_;
  prometheus::Histogram& loop_delay_;
  prometheus::Counter& refusal_counter_;
  std::multiset<Evaluation> evaluations_;  // That this node coordinates, oldest first.
  wire::LoadReport load_;

  // The rest is used on the publisher's node.
  std::map<NodeId, Report> reports_;
  FairSemaphore shared_slots_;  // For the publisher, and the cuts that all analysts await.
  FairSemaphore analyst_slots_;
  std::map<std::uint64_t, FairSemaphore::Permit> leases_;
  std::uint64_t next_lease_id_ = generate_random_id();
};

}  // namespace trafmat

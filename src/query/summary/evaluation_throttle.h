#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "common/fair_semaphore.h"
#include "common/random_id.h"
#include "control/cluster_view.h"
#include "protocol/throttle.pb.h"
#include "query/summary/loop_pressure.h"

namespace trafmat {

// Limits the evaluations of the whole cluster while their messages saturate event loops, where no
// scheduler protects ingest. Nodes whose loops are late tell the publisher's node. A coordinator
// first takes a lease from that node if its own loop is late or one of its evaluations is slow.
// Otherwise this costs no message. Use it from `executor`.
class EvaluationThrottle {
 public:
  struct Lease {
    TimePoint start_time;
    NodeId node = kNoNode;  // That granted it, if one was needed.
    wire::EvaluationLease message;
  };

  // `max_worker_delay` is QueryConfig::throttle_worker_delay.
  EvaluationThrottle(ServiceContext& context, Executor executor, ClusterView& cluster,
                     Duration max_worker_delay);

  // Returns kOverloaded if no lease becomes free soon. If the publisher's node does not answer, the
  // evaluation may start without one. Each success must be followed by release_lease().
  Task<Result<Lease>> acquire_lease();
  void release_lease(const Lease& lease);

 private:
  struct Report {
    TimePoint time;
    std::uint32_t weight = 0;
  };

  Task<Result<Lease>> request_lease(std::uint32_t weight);
  Task<> measure_delays(const WorkerPool& workers, Duration max_worker_delay);
  // The weight that several nodes have reported. One slow node is no reason to limit the others.
  [[nodiscard]] std::uint32_t get_reported_weight();
  Task<RpcResult<wire::EvaluationLease>> grant_lease(std::uint32_t weight);
  Task<> expire_lease(std::uint64_t id);

  const Executor executor_;
  ClusterView& cluster_;
  prometheus::Gauge& weight_gauge_;
  prometheus::Histogram& loop_delay_;
  prometheus::Counter& refusal_counter_;
  std::multiset<TimePoint> start_times_;  // Of the evaluations that this node coordinates.

  // The rest is used on the publisher's node.
  std::map<NodeId, Report> reports_;
  FairSemaphore shared_slots_;  // For the cuts that all analysts await.
  FairSemaphore analyst_slots_;
  std::map<std::uint64_t, FairSemaphore::Permit> leases_;
  std::uint64_t next_lease_id_ = generate_random_id();
};

}  // namespace trafmat

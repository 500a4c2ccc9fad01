#pragma once

#include <cstdint>
#include <map>

#include "common/fair_semaphore.h"
#include "common/random_id.h"
#include "control/cluster_view.h"
#include "protocol/throttle.pb.h"
#include "query/summary/loop_pressure.h"

namespace trafmat {

// Limits the evaluations of the whole cluster while their messages saturate the event loops, where
// no scheduler protects ingest. A coordinator whose loop is late first takes a lease from the
// publisher's node. Otherwise this costs no message. Use it from `executor`.
class EvaluationThrottle {
 public:
  struct Lease {
    NodeId node = kNoNode;  // That granted it, if one was needed.
    wire::EvaluationLease message;
  };

  EvaluationThrottle(ServiceContext& context, Executor executor, ClusterView& cluster);

  // Returns kOverloaded if no lease becomes free soon. If the publisher's node does not answer, the
  // evaluation may start without one.
  Task<Result<Lease>> acquire_lease();
  void release_lease(const Lease& lease);

 private:
  Task<> measure_delays();
  Task<RpcResult<wire::EvaluationLease>> grant_lease(std::uint32_t weight);
  Task<> expire_lease(std::uint64_t id);

  const Executor executor_;
  ClusterView& cluster_;
  prometheus::Gauge& weight_gauge_;
  prometheus::Histogram& loop_delay_;
  prometheus::Counter& refusal_counter_;
  // For the cuts that all analysts await, and for the others.
  FairSemaphore shared_slots_;
  FairSemaphore analyst_slots_;
  std::map<std::uint64_t, FairSemaphore::Permit> leases_;
  std::uint64_t next_lease_id_ = generate_random_id();
};

}  // namespace trafmat

#pragma once

#include <cstddef>

#include "common/evaluation_admission.h"
#include "common/memory_budget.h"
#include "common/metrics.h"
#include "common/peer_health.h"
#include "common/runtime.h"
#include "common/worker_pool.h"

namespace trafmat {

// Event loops then preempt jobs, so that messages do not wait for a core (journal/scale-out.md).
inline constexpr int kWorkerNiceIncrement = 7;
// A collector's workers only encode frames, and acknowledgements wait for that.
inline constexpr int kCollectorNiceIncrement = 0;

// The process-wide resources that services share. Declare it before the services and call stop()
// before destroying them.
struct ServiceContext {
  ServiceContext(std::size_t loop_count, std::size_t worker_count, std::size_t memory_limit_bytes,
                 int nice_increment = kWorkerNiceIncrement)
      : memory(memory_limit_bytes),
        evaluations(memory_limit_bytes),
        runtime(loop_count, /*has_service_loops=*/loop_count > 1),
        workers(worker_count, "worker", nice_increment) {}
  ~ServiceContext() { stop(); }

  // Workers stop first because their jobs refer to the frames of suspended coroutines.
  void stop() {
    workers.stop();
    handshake_workers.stop();
    runtime.stop();
  }

  Metrics metrics;
  PeerHealth peer_health{metrics, [this] { return workers.is_saturated(); }};
  MemoryBudget memory;
  EvaluationAdmission evaluations;
  Runtime runtime;
  WorkerPool workers;
  // For the TLS handshakes of RPC connections. On `workers`, a busy node would accept none, and be
  // marked down.
  WorkerPool handshake_workers{1, "handshake"};
};

}  // namespace trafmat

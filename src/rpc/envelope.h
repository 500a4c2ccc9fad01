#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/fair_semaphore.h"
#include "common/memory_budget.h"
#include "common/rollback_count.h"
#include "common/work_context.h"
#include "rpc/method.h"

namespace trafmat {

// The envelopes of one lane are sent in order. All work but reads shares the default lane.
struct SendLane {
  Priority priority = Priority::kMerge;
  PrincipalId principal = kSharedPrincipal;
};

[[nodiscard]] inline SendLane choose_send_lane(const std::optional<WorkAttributes>& work) {
  return work && is_read(work->priority) ? SendLane{work->priority, work->principal} : SendLane();
}

// One request or response, or an update of the work attributes of a request.
struct Envelope {
  std::uint64_t call_id = 0;
  std::uint32_t method_id = 0;
  Result<RpcPayload> payload;
  std::optional<WorkAttributes> work;  // Of the caller, if it has a context.
  bool is_update = false;
  // Of a received request. If it was refused, its body was discarded and `payload` is the reason.
  bool is_refused = false;
  FairSemaphore::Permit permit;
  MemoryReservation reservation;     // Of a large request without a permit.
  RollbackCount rollback_count = 0;  // Of a received envelope.
};

}  // namespace trafmat

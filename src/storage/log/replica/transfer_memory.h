#pragma once

#include "common/memory_budget.h"
#include "storage/files/segment_store.h"
#include "storage/log/replica/replica_messages.h"

namespace trafmat {

// Charges the records that repairs, takeovers, scrubs and other nodes read to the memory budget.
class TransferMemory {
 public:
  TransferMemory(MemoryBudget& memory, const SegmentStore& store)
      : memory_(memory), store_(store) {}

  // Waits for memory and then runs `read`, which executes `request`. The records of the response
  // are charged until they are freed.
  Task<Result<ReplicaResponse>> run_read(ReplicaRequest request,
                                         Task<Result<ReplicaResponse>> read) const;

  // As run_read(), for a request of another node.
  Task<Result<ReplicaResponse>> serve_read(ReplicaRequest request,
                                           Task<Result<ReplicaResponse>> read) const;

 private:
  Task<Result<ReplicaResponse>> charge_response(MemoryReservation reservation,
                                                Task<Result<ReplicaResponse>> read) const;

  MemoryBudget& memory_;
  const SegmentStore& store_;
};

}  // namespace trafmat

#include "storage/log/replica/transfer_memory.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace trafmat {
namespace {

// A feed accepts no frames until its takeover ends.
constexpr Duration kUrgentTimeout = std::chrono::milliseconds(250);
constexpr Duration kMaxUrgentWaitTime = std::chrono::seconds(1);

// The last record of a read can exceed max_bytes. The first one stands for its size.
std::size_t estimate_excess_bytes(const SegmentStore& store, const ReplicaRequest& request) {
  SegmentReadRequest first_query = request.query;
  first_query.range.end = first_query.range.begin + 1;
  return store.estimate_record_bytes(request.segment, first_query);
}

}  // namespace

Task<Result<ReplicaResponse>> TransferMemory::run_read(ReplicaRequest request,
                                                       Task<Result<ReplicaResponse>> read) const {
  const std::size_t byte_count = request.query.max_bytes + estimate_excess_bytes(store_, request);
  // A read can wait for a stalled peer or disk, so it must not hold the reservation of a job.
  if (request.is_urgent) {
    co_await memory_.reserve_for_job(byte_count, kUrgentTimeout, kMaxUrgentWaitTime);
  } else {
    co_await memory_.reserve_for_job(byte_count);
  }
  co_return co_await charge_response(byte_count, std::move(read));
}

Task<Result<ReplicaResponse>> TransferMemory::serve_read(ReplicaRequest request,
                                                         Task<Result<ReplicaResponse>> read) const {
  std::size_t byte_count =
      request.query.with_payload ? store_.estimate_record_bytes(request.segment, request.query) : 0;
  if (byte_count > request.query.max_bytes) {
    byte_count =
        std::min(byte_count, request.query.max_bytes + estimate_excess_bytes(store_, request));
  }
  // The wait is short, because the caller holds memory for which this node's reads may wait.
  co_await memory_.reserve_for_job(byte_count, kUrgentTimeout, kMaxUrgentWaitTime);
  co_return co_await charge_response(byte_count, std::move(read));
}

Task<Result<ReplicaResponse>> TransferMemory::charge_response(
    std::size_t estimated_bytes, Task<Result<ReplicaResponse>> read) const {
  MemoryReservation reservation = memory_.force_reserve(estimated_bytes);
  TRAFMAT_CO_ASSIGN(ReplicaResponse response, co_await std::move(read));
  reservation = {};
  for (LogRecord& record : response.records) {
    record.payload = charge_bytes(memory_, record.payload);
    if (!record.ledger.empty()) {
      record.ledger = charge_bytes(memory_, record.ledger);
    }
  }
  co_return response;
}

}  // namespace trafmat

#include "storage/log/replica/transfer_memory.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace trafmat {
namespace {

// A feed accepts no frames until its takeover ends.
constexpr JobTimeouts kUrgentTimeouts{.reclaim = std::chrono::milliseconds(250),
                                      .blocking = std::chrono::seconds(1)};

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
  MemoryReservation reservation = co_await (
      request.is_urgent ? memory_.reserve_for_job(byte_count, JobKind::kTransfer, kUrgentTimeouts)
                        : memory_.reserve_for_job(byte_count, JobKind::kBuffer));
  co_return co_await charge_response(std::move(reservation), std::move(read));
}

Task<Result<ReplicaResponse>> TransferMemory::serve_read(ReplicaRequest request,
                                                         Task<Result<ReplicaResponse>> read) const {
  std::size_t byte_count =
      request.query.with_payload ? store_.estimate_record_bytes(request.segment, request.query) : 0;
  if (byte_count > request.query.max_bytes) {
    byte_count =
        std::min(byte_count, request.query.max_bytes + estimate_excess_bytes(store_, request));
  }
  co_return co_await charge_response(
      co_await memory_.reserve_for_job(byte_count, JobKind::kTransfer, kUrgentTimeouts),
      std::move(read));
}

Task<Result<ReplicaResponse>> TransferMemory::charge_response(
    MemoryReservation reservation, Task<Result<ReplicaResponse>> read) const {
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

#include "storage/log/replica/replica_service.h"

#include <utility>

#include "storage/log/replica/probe_batcher.h"
#include "storage/log/task_callback.h"
#include "storage/log/wire_format.h"

namespace trafmat {

namespace {

using ReplicaMethod = RpcMethod<wire::log::ReplicaRequest, wire::log::ReplicaResponse>;
using WireResult = RpcResult<wire::log::ReplicaResponse>;

// The methods differ only in the connection that they use.
constexpr ReplicaMethod kControlMethod{"log.replica.control", TrafficClass::kControl};
constexpr ReplicaMethod kReplicationMethod{"log.replica.replication", TrafficClass::kReplication};
constexpr ReplicaMethod kBulkMethod{"log.replica.bulk", TrafficClass::kBulk};

const ReplicaMethod& select_method(const ReplicaRequest& request) {
  switch (request.operation) {
    case ReplicaOperation::kAppend:
      return kReplicationMethod;
    case ReplicaOperation::kRead:
    case ReplicaOperation::kRestore:
    case ReplicaOperation::kReplace:
    case ReplicaOperation::kList:
      return request.is_urgent ? kReplicationMethod : kBulkMethod;
    default:
      return kControlMethod;
  }
}

Task<Result<ReplicaResponse>> receive_response(ClusterView& cluster, NodeId node,
                                               Task<WireResult> call) {
  const WireResult response = co_await std::move(call);
  if (response.ok()) {
    co_return from_wire(response->message, response->attachments);
  }
  const ErrorCode code = response.error().code;
  if (code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout) {
    cluster.report_unresponsive(node);
  }
  co_return response.error();
}

CopyState make_copy_state(const SegmentInfo& info) {
  wire::log::SegmentHeader header;
  const bool is_header_valid = header.ParseFromString(info.header);
  // The file may be that of an interrupted transfer.
  if (info.has_corrupt_header) {
    header.set_restored_end(UINT64_MAX);
  }
  const SegmentExtent extent{info.sequences,        info.valid,      info.first_time,
                             info.last_record.time, info.byte_count, info.part_bytes};
  return {.id = info.id,
          .extent = info.may_lack_first_records ? SegmentExtent{} : extent,
          .last_record = info.last_record,
          .is_closed = info.is_closed,
          .is_corrupt = info.is_damaged || !is_header_valid,
          .header = from_wire(header),
          .has_known_end = !info.may_lack_last_records,
          .extent_after_gap = info.may_lack_first_records ? extent : SegmentExtent{}};
}

}  // namespace

Task<Result<ReplicaResponse>> send_replica_request(ClusterView& cluster, NodeId node,
                                                   const ReplicaRequest& request,
                                                   Duration timeout) {
  CallOptions options{.timeout = timeout, .allows_down_node = true};
  const wire::log::ReplicaRequest message = to_wire(request, options.attachments);
  return receive_response(cluster, node,
                          cluster.call(node, select_method(request), message, std::move(options)));
}

std::vector<CopyState> list_stored_copies(const SegmentStore& store) {
  std::vector<CopyState> copies;
  for (const SegmentInfo& info : store.list_segments()) {
    copies.push_back(make_copy_state(info));
  }
  return copies;
}

ReplicaService::ReplicaService(Executor executor, ClusterView& cluster, SegmentStore& store,
                               const TransferMemory& transfer_memory)
    : executor_(std::move(executor)),
      store_(store),
      replica_(cluster.get_incarnation(), *this, list_stored_copies(store)) {
  const auto handle_call =
      [this, &transfer_memory](RpcRequest<wire::log::ReplicaRequest> call) -> Task<WireResult> {
    TRAFMAT_CO_ASSIGN(ReplicaRequest request, from_wire(call.message, call.attachments));
    // A local caller has reserved the memory of its read.
    Task<Result<ReplicaResponse>> execution =
        request.operation == ReplicaOperation::kRead && !call.caller->is_local
            ? transfer_memory.serve_read(request, execute_request(request))
            : execute_request(std::move(request));
    TRAFMAT_CO_ASSIGN(const ReplicaResponse response, co_await std::move(execution));
    RpcResponse<wire::log::ReplicaResponse> result;
    result.message = to_wire(response, result.attachments);
    co_return result;
  };
  for (const ReplicaMethod& method : {kControlMethod, kReplicationMethod, kBulkMethod}) {
    cluster.get_rpc_server().register_handler(method, executor_, handle_call);
  }
  register_probe_handler(cluster.get_rpc_server(), executor_, replica_);
}

Task<Result<ReplicaResponse>> ReplicaService::execute_request(ReplicaRequest request) {
  // The leader then counts the copies of a stalled disk as those of a node that is down.
  if (request.operation == ReplicaOperation::kList) {
    if (const Status progress = store_.check_progress(); !progress) {
      co_return Error{ErrorCode::kOverloaded, progress.error().message};
    }
  }
  const Future<Result<ReplicaResponse>> future;
  replica_.handle_request(std::move(request), [future](Result<ReplicaResponse> response) {
    future.set_value(std::move(response));
  });
  co_await future.wait_until(TimePoint::max());
  co_return std::move(future.get_value());
}

void ReplicaService::mark_copy_intact(SegmentId id) {
  if (const std::optional<SegmentInfo> info = store_.find_segment(id)) {
    if (CopyState stored = make_copy_state(*info); !stored.is_corrupt) {
      replica_.mark_copy_intact(std::move(stored));
    }
  }
}

DiskSpace ReplicaService::get_space() const {
  const SegmentStoreStatus status = store_.get_status();
  return {status.usable_bytes, status.file_bytes};
}

void ReplicaService::create_segment(SegmentId id, SegmentHeader header, Callback done) {
  spawn_with_callback(executor_,
                      store_
                          .create_segment(id, to_wire(header).SerializeAsString(),
                                          header.expected_bytes, header.is_only_copy)
                          .wait(),
                      std::move(done));
}

void ReplicaService::append_records(SegmentId id, std::vector<LogRecord> records, bool use_reserve,
                                    Callback done) {
  store_.append_records(id, std::move(records), use_reserve,
                        [executor = executor_, done = std::move(done)](const Status& status) {
                          asio::post(executor, [done, status] { done(status); });
                        });
}

void ReplicaService::replace_segment(SegmentId id, SegmentHeader header, OffsetRange sequences,
                                     std::vector<LogRecord> records, bool closes_file,
                                     bool use_reserve, Callback done) {
  spawn_with_callback(executor_,
                      store_
                          .replace_segment(id, to_wire(header).SerializeAsString(), sequences,
                                           std::move(records), closes_file, use_reserve)
                          .wait(),
                      std::move(done));
}

void ReplicaService::close_segment(SegmentId id, Callback done) {
  spawn_with_callback(executor_, store_.close_segment(id).wait(), std::move(done));
}

void ReplicaService::remove_segment(SegmentId id, Callback done) {
  spawn_with_callback(executor_, store_.remove_segment(id).wait(), std::move(done));
}

void ReplicaService::read_records(SegmentId id, SegmentReadRequest query, ReadCallback done) {
  spawn_with_callback(executor_, store_.read_records(id, query), std::move(done));
}

}  // namespace trafmat

#include "explore/audit_log.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <utility>

#include "cluster/cluster_view.h"
#include "common/future.h"
#include "explore/audit_file.h"
#include "protocol/explore.pb.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::AuditAppendRequest, wire::AuditAppendResponse> kAppendAuditMethod{
    "audit.append"};
constexpr RpcMethod<wire::AuditListRequest, wire::AuditListResponse> kListAuditMethod{
    "audit.list", TrafficClass::kBulk};
constexpr RpcMethod<wire::AuditRestoreRequest, wire::AuditAppendResponse> kRestoreAuditMethod{
    "audit.restore", TrafficClass::kBulk};

constexpr Duration kRepairCheckInterval = std::chrono::seconds(1);
constexpr std::size_t kRepairChunkBytes = std::size_t{1} << 20;

Task<RpcResult<wire::AuditAppendResponse>> append_local_record(wire::AuditAppendRequest request,
                                                               const std::filesystem::path& path,
                                                               WorkerPool& disk_thread) {
  TRAFMAT_CO_TRY(co_await disk_thread.run(
      Priority::kIngest, [&] { return append_audit_record(path, request.record()); }));
  co_return wire::AuditAppendResponse();
}

RpcResult<wire::AuditAppendResponse> restore_local_records(const wire::AuditRestoreRequest& request,
                                                           const std::filesystem::path& path) {
  TRAFMAT_TRY(restore_audit_records(path, {request.records().begin(), request.records().end()}));
  return wire::AuditAppendResponse();
}

RpcResult<wire::AuditListResponse> list_local_records(const wire::AuditListRequest& request,
                                                      const std::filesystem::path& path) {
  AuditPage page(request.before_time(), std::min(request.limit(), AuditLog::kMaxListedRecordCount));
  TRAFMAT_TRY(read_audit_records(path, page));
  wire::AuditListResponse response;
  for (std::string& record : page.get_records()) {
    response.add_records(std::move(record));
  }
  return response;
}

// Returns the first eligible nodes in cyclic id order from `origin`, which created the record.
std::vector<NodeId> select_replicas(const Placement& placement, NodeId origin) {
  std::vector<NodeId> nodes = placement.get_eligible_nodes();
  std::ranges::rotate(nodes, std::ranges::lower_bound(nodes, origin));
  nodes.resize(std::min(nodes.size(), placement.get_replica_count()));
  return nodes;
}

std::vector<Incarnation> list_eligible_processes(const Placement& placement) {
  std::vector<Incarnation> processes;
  for (const NodeInfo& node : placement.nodes) {
    if (node.is_eligible()) {
      processes.push_back(node.incarnation);
    }
  }
  return processes;
}

std::map<NodeId, wire::AuditRestoreRequest> make_restore_requests(const AuditChunk& chunk,
                                                                  const Placement& placement) {
  std::map<NodeId, wire::AuditRestoreRequest> requests;
  for (const auto& [origin, records] : chunk.records) {
    for (const NodeId replica : select_replicas(placement, origin)) {
      requests[replica].mutable_records()->Add(records.begin(), records.end());
    }
  }
  return requests;
}

}  // namespace

AuditLog::AuditLog(ClusterView& cluster, WorkerPool& disk_thread, std::filesystem::path path)
    : cluster_(cluster), disk_thread_(disk_thread), path_(std::move(path)) {
  cluster.get_rpc_server().register_handler(kAppendAuditMethod, [this](auto request) {
    return append_local_record(std::move(request.message), path_, disk_thread_);
  });
  cluster.get_rpc_server().register_handler(kListAuditMethod, [this](const auto& request) {
    return disk_thread_.run(Priority::kQuery, [this, message = request.message] {
      return list_local_records(message, path_);
    });
  });
  cluster.get_rpc_server().register_handler(kRestoreAuditMethod, [this](auto request) {
    return disk_thread_.run(Priority::kQuery, [this, message = std::move(request.message)] {
      return restore_local_records(message, path_);
    });
  });
}

Task<> AuditLog::repair_continuously() {
  std::vector<Incarnation> repaired_processes;
  while (true) {
    co_await sleep_for(kRepairCheckInterval);
    const PlacementPtr placement = cluster_.get_placement();
    if (auto processes = list_eligible_processes(*placement); processes != repaired_processes) {
      const Status status = co_await send_records_to_replicas(placement);
      repaired_processes = status.ok() ? std::move(processes) : std::vector<Incarnation>();
    }
  }
}

Task<Status> AuditLog::send_records_to_replicas(PlacementPtr placement) {
  Status status;
  for (std::uint64_t offset = 0;;) {
    TRAFMAT_CO_ASSIGN(const AuditChunk chunk, co_await disk_thread_.run(Priority::kQuery, [&] {
      return read_audit_chunk(path_, offset, kRepairChunkBytes);
    }));
    if (std::exchange(offset, chunk.end_offset) == chunk.end_offset) {
      co_return status;
    }
    auto requests = make_restore_requests(chunk, *placement);
    requests.erase(cluster_.get_node_id());
    for (const auto& [replica, request] : requests) {
      if (const auto response = co_await cluster_.call(replica, kRestoreAuditMethod, request);
          !response) {
        status = response.error();
      }
    }
  }
}

Task<Status> AuditLog::append_event(boost::json::object event) {
  boost::json::object record{{"version", 1},
                             {"time", format_time(get_unix_micros())},
                             {"node", cluster_.get_node_id()},
                             {"sequence", next_sequence_++}};
  record.insert(event.begin(), event.end());
  wire::AuditAppendRequest request;
  request.set_record(boost::json::serialize(record));

  const PlacementPtr placement = cluster_.get_placement();
  std::vector<Task<RpcResult<wire::AuditAppendResponse>>> calls;
  for (const NodeId node : select_replicas(*placement, cluster_.get_node_id())) {
    calls.push_back(cluster_.call(node, kAppendAuditMethod, request));
  }
  std::size_t copy_count = 0;
  std::string cause = "too few nodes are up";
  for (const auto& response : co_await gather_results(std::move(calls))) {
    if (response) {
      ++copy_count;
    } else {
      cause = response.error().message;
    }
  }
  const auto quorum = std::clamp<std::size_t>(placement->get_replica_count(), 1, 2);
  if (copy_count < quorum) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the audit record has {} of the required {} copies: {}", copy_count,
                         quorum, cause);
  }
  co_return Status{};
}

Task<AuditListing> AuditLog::list_records(UnixMicros before_time, std::uint32_t limit) {
  wire::AuditListRequest request;
  request.set_before_time(before_time);
  request.set_limit(limit);
  AuditListing listing;
  AuditPage page(before_time, limit);
  // Asking one node at a time bounds the memory.
  const PlacementPtr placement = cluster_.get_placement();
  for (const NodeInfo& node : placement->nodes) {
    RpcResult<wire::AuditListResponse> response;
    if (node.is_up) {
      response = co_await cluster_.call(node.id, kListAuditMethod, request);
    }
    if (!response) {
      listing.unreachable_nodes.push_back(node.id);
      continue;
    }
    co_await disk_thread_.run(Priority::kQuery, [&] {
      for (const std::string& record : response->message.records()) {
        page.add_record(record);
      }
    });
  }
  listing.records = page.get_records();
  co_return listing;
}

}  // namespace trafmat

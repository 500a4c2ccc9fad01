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

Task<RpcResult<wire::AuditAppendResponse>> append_local_record(wire::AuditAppendRequest request,
                                                               const std::filesystem::path& path,
                                                               WorkerPool& disk_thread) {
  TRAFMAT_CO_TRY(co_await disk_thread.run(
      Priority::kIngest, [&] { return append_audit_record(path, request.record()); }));
  co_return wire::AuditAppendResponse();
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

// Returns `local_node` and the eligible nodes that follow it in cyclic id order.
std::vector<NodeId> select_replicas(const Placement& placement, NodeId local_node) {
  std::vector<NodeId> nodes = placement.get_eligible_nodes();
  std::erase(nodes, local_node);
  std::ranges::rotate(nodes, std::ranges::lower_bound(nodes, local_node));
  nodes.insert(nodes.begin(), local_node);
  nodes.resize(std::min(nodes.size(), placement.get_replica_count()));
  return nodes;
}

}  // namespace

AuditLog::AuditLog(ClusterView& cluster, std::filesystem::path path)
    : cluster_(cluster), path_(std::move(path)) {
  cluster.get_rpc_server().register_handler(kAppendAuditMethod, [this](auto request) {
    return append_local_record(std::move(request.message), path_, disk_thread_);
  });
  cluster.get_rpc_server().register_handler(kListAuditMethod, [this](const auto& request) {
    return disk_thread_.run(Priority::kQuery, [this, message = request.message] {
      return list_local_records(message, path_);
    });
  });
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

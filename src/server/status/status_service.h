#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/service_context.h"
#include "control/placement/placement.h"

namespace trafmat {

class AuditLog;
class ClusterView;
class EtcdMonitor;
class FeedNameTable;
class LogService;
class MembershipRecorder;
class PartStore;
class QueryService;
class SegmentStore;
template <typename Table>
class TableStore;
class TileService;

struct StatusSources {
  ServiceContext& context;
  ClusterView& cluster;
  SegmentStore& store;
  PartStore& parts;
  LogService& logs;
  TileService& tiles;
  QueryService& queries;
  EtcdMonitor& etcd;
  TableStore<FeedNameTable>& feed_names;
  AuditLog& audit;
  const MembershipRecorder& membership;
  std::uint64_t memory_limit_bytes = 0;
};

// Collects the state of this node and of the cluster. Thread-safe.
class StatusService {
 public:
  // Registers an RPC handler.
  explicit StatusService(StatusSources sources);

  Task<boost::json::object> get_node_status();

  // Asks every node that is up and every log's leader.
  Task<boost::json::object> get_cluster_status();

  // The services' own series, then this node's status and that of the logs that it leads.
  Task<std::string> get_metrics_text();

  Status check_joined() const;
  Task<Status> check_logs_writable();

  Task<Status> prepare_audit_for_drain(NodeId node);

  // Succeeds if every node that is up has confirmed the copies of its audit records, and
  // `removed_node` has no only copy. With `accepts_loss`, listings state the loss of such copies.
  Task<Status> prepare_audit_for_removal(NodeId removed_node, bool accepts_loss);

 private:
  Task<std::map<NodeId, boost::json::object>> collect_node_reports(PlacementPtr placement,
                                                                   std::vector<NodeId> nodes);
  Task<Status> check_disks_have_space();

  // Calls every node.
  Task<boost::json::object> collect_cluster_status();

  StatusSources sources_;
};

}  // namespace trafmat

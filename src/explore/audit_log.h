#pragma once

#include <atomic>
#include <boost/json/object.hpp>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cluster/placement/placement.h"
#include "common/result.h"
#include "common/worker_pool.h"

namespace trafmat {

class ClusterView;

struct AuditListing {
  std::vector<std::string> records;  // JSON objects, newest first.
  std::vector<NodeId> unreachable_nodes;
};

// The cluster's record of revealed addresses (docs/anonymization.md). It uses neither etcd nor a
// leader, so it works while any two nodes do. Thread-safe.
class AuditLog {
 public:
  static constexpr std::uint32_t kMaxListedRecordCount = 1000;

  // Registers RPC handlers. This node's copies are appended to `path` on `disk_thread`.
  AuditLog(ClusterView& cluster, WorkerPool& disk_thread, std::filesystem::path path);

  // Restores missing copies of this node's records whenever a node joins, restarts or leaves.
  void start(const Executor& executor) { spawn_task(executor, repair_continuously()); }

  // Stores `event`, with a version, time and identity, on a replica group. Succeeds once it is
  // durable on a write quorum. After an error the record may or may not exist.
  Task<Status> append_event(boost::json::object event);

  // Returns the newest `limit` records of all nodes that are older than `before_time`.
  Task<AuditListing> list_records(UnixMicros before_time, std::uint32_t limit);

 private:
  Task<> repair_continuously();
  Task<Status> send_records_to_replicas(PlacementPtr placement);

  ClusterView& cluster_;
  WorkerPool& disk_thread_;
  const std::filesystem::path path_;
  std::atomic<std::uint64_t> next_sequence_ = 0;
};

}  // namespace trafmat

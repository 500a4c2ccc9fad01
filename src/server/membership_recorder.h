#pragma once

#include <filesystem>

#include "cluster/cluster_view.h"
#include "log/log_service.h"
#include "log/recovery/saved_membership.h"
#include "storage/segment_store.h"

namespace trafmat {

// Keeps this node's SavedMembership current.
class MembershipRecorder {
 public:
  // Reads `path`. Construct it before `cluster` starts.
  MembershipRecorder(ClusterView& cluster, LogService& logs, const SegmentStore& store,
                     WorkerPool& disk_thread, std::filesystem::path path);

  void start(const Executor& executor);

 private:
  Task<> record_changes();
  // Whether no copy that this node should have is missing.
  Task<bool> check_repaired();

  ClusterView& cluster_;
  LogService& logs_;
  const SegmentStore& store_;
  WorkerPool& disk_thread_;
  std::filesystem::path path_;
  SavedMembership saved_;
};

}  // namespace trafmat

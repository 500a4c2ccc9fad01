#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <mutex>

#include "control/cluster_view.h"
#include "protocol/part_storage.pb.h"
#include "storage/files/part_store.h"
#include "storage/log/log_service.h"
#include "storage/parts/part_holder.h"
#include "storage/parts/repair_planner.h"

namespace trafmat {

// Runs a PartAuditor for each feed that this node leads, and serves the requests of all auditors
// with this node's PartHolder. Thread-safe.
class ClusterAudit {
 public:
  // As AuditEnvironment::verify_frame. It is called from any thread.
  using FrameVerifier = std::function<Task<Status>(ManifestPtr)>;

  // Registers RPC handlers and the leader extension of `logs`.
  ClusterAudit(const LogConfig& config, const WorkerPool& workers, ClusterView& cluster,
               LogService& logs, PartStore& store, FrameVerifier frame_verifier);

  void start(const Executor& executor);

 private:
  class FeedAudit;

  Task<RpcResult<wire::AuditPartsResponse>> serve_audit(AuditRequest request);
  Task<> request_audits_periodically();
  Task<> release_damage_periodically();
  Task<> remove_retired_orphans_periodically();
  Task<> remove_parts_from(FeedId feed, std::uint64_t valid_offset);

  const LogConfig config_;
  const WorkerPool& workers_;
  ClusterView& cluster_;
  LogService& logs_;
  PartStore& store_;
  const FrameVerifier frame_verifier_;
  std::mutex holder_mutex_;
  PartHolder holder_;
  // By feed: whether a holder has asked for an audit since the feed's auditor last looked.
  std::array<std::atomic<bool>, kMaxFeedCount> audit_requests_{};
};

}  // namespace trafmat

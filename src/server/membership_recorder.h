#pragma once

#include <atomic>
#include <filesystem>
#include <optional>

#include "control/cluster_view.h"
#include "storage/files/segment_store.h"
#include "storage/log/log_service.h"
#include "storage/log/recovery/saved_membership.h"

namespace trafmat {

// Whether an earlier disk of this node may have had copies that this one lacks. Call it before
// `cluster` starts.
[[nodiscard]] bool may_lack_copies(const ClusterView& cluster, const SegmentStore& store,
                                   const std::optional<SavedMembership>& previous);

// Keeps this node's SavedMembership current.
class MembershipRecorder {
 public:
  // `previous` is the content of `path`. Construct it before `cluster` starts.
  MembershipRecorder(ClusterView& cluster, LogService& logs, const SegmentStore& store,
                     WorkerPool& disk_thread, std::filesystem::path path,
                     const std::optional<SavedMembership>& previous);

  void start(const Executor& executor);

  // Saves the current state unless it is saved already. Thread-safe.
  Task<Status> save_membership();

  // Whether `trafmat recover` would count this disk as missing. Thread-safe.
  [[nodiscard]] bool is_repair_unrecorded() const { return is_repair_unrecorded_; }

 private:
  Status write_if_changed();
  Task<> record_changes();
  Task<> wait_for_repair();
  // Whether no copy that this node should have is missing.
  Task<bool> check_repaired();

  ClusterView& cluster_;
  LogService& logs_;
  const SegmentStore& store_;
  WorkerPool& disk_thread_;
  std::filesystem::path path_;
  std::int64_t directory_birth_time_;
  std::atomic<bool> is_repair_pending_;
  std::atomic<bool> is_repair_unrecorded_ = is_repair_pending_.load();
  // These three are confined to disk_thread_.
  bool was_member_;
  SavedMembership saved_;
  bool has_warned_ = false;
};

}  // namespace trafmat

#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/metadata/cluster_record.h"
#include "storage/files/part_file.h"
#include "storage/log/recovery/saved_membership.h"
#include "storage/log/recovery/unreplicated_tail.h"
#include "storage/log/replica/replica_messages.h"

// Operator procedures for faults that the cluster cannot resolve by itself.
namespace trafmat {

// The segments on one node's disk.
struct DiskInventory {
  NodeId node = 0;
  StoreIdentity identity;
  std::vector<CopyState> copies;
  std::vector<FeedId> retired_feeds;  // According to the newest stored record of the publisher.
  std::optional<SavedMembership> membership;
  PartFloors part_floors;
  std::map<std::string, std::string> tables;  // The saved credentials and feed names, by etcd key.
  bool is_from_file = false;                  // The disk may have changed since.
  std::vector<FeedId> published_feeds;        // All feeds of the record that retired_feeds is from.
  bool is_copied = false;  // A program such as tar has created its files from those of a node.

  // False for a disk of release 0.1.0 or 0.2.0, and if its membership file is lost.
  [[nodiscard]] bool has_history() const {
    return membership && !membership->history.branches.empty();
  }
};

// Returns kConflict if the node is running or its files were written with another key.
Result<DiskInventory> scan_disk(NodeId node, const std::filesystem::path& segment_directory,
                                const std::filesystem::path& membership_file,
                                std::uint64_t key_fingerprint);

// Whether the disk is neither empty, nor in a state of the backup that `history` restored last, nor
// has joined since. It may then hold records, floors and tables that the restore has undone.
[[nodiscard]] bool is_disk_abandoned(const DiskInventory& inventory, const EtcdHistory& history);

Status write_inventory(const std::filesystem::path& path, const DiskInventory& inventory);
Result<DiskInventory> read_inventory(const std::filesystem::path& path);

// The size of the cluster when it was created. It applies if no disk has saved the membership.
struct InitialClusterSize {
  std::uint32_t node_count = 0;
  std::uint32_t feed_count = 0;
};

// The contents of a rebuilt etcd.
struct RecoveryPlan {
  ClusterRecord cluster;
  EtcdHistory history;
  std::map<LogId, LogMetadata> logs;
  LogHead initial_head;                       // Of the feeds that are added later.
  std::map<std::string, std::string> tables;  // By etcd key.
  std::vector<std::string> risks;             // Reasons why acknowledged records may be missing.
  std::map<LogId, UnreplicatedTail> tails;    // apply_recovery() reopens these in `logs`.
};

enum class DiskOrigin : std::uint8_t {
  kCurrent,  // As the nodes left them.
  kBackup,   // Every log may have had later records.
};

// Returns kConflict if the disks belong to different clusters or to different histories of one, if
// an inventory file is outdated, or if `origin` is kCurrent although the disks are copies.
Result<RecoveryPlan> plan_recovery(const std::vector<DiskInventory>& inventories,
                                   InitialClusterSize initial_size,
                                   DiskOrigin origin = DiskOrigin::kCurrent);

// Returns kConflict if `etcd` holds a cluster.
Task<Status> check_etcd_is_empty(EtcdClient& etcd);

// Fails like check_etcd_is_empty. The cluster record is written last, so no node
// starts from a partial result and the call can be repeated after a failure.
Task<Status> apply_recovery(EtcdClient& etcd, RecoveryPlan plan);

// Removes the floors of `store` that exceed those in `etcd`. A recovery that has lost the end of a
// log uses their positions again. Call it before the store's parts and replicas are opened.
Task<Status> remove_outdated_floors(EtcdClient& etcd, SegmentStore& store);

inline constexpr Duration kForcedTakeoverTimeout = std::chrono::seconds(60);

// Returns whether `result` is a transient failure of etcd before `deadline`.
template <typename T>
[[nodiscard]] bool should_retry_request(const Result<T>& result, TimePoint deadline) {
  return !result && is_retryable(result.error().code) && Clock::now() < deadline;
}

// Lets a takeover of `log` that has just failed for lack of copies complete with whichever members
// answer, and waits for that. Returns false, having changed nothing, if the log resumes by itself
// or no takeover begins within `idle_timeout`. Never affects a later takeover. This function and
// the next retry etcd for kForcedTakeoverTimeout.
Task<Result<bool>> force_takeover(EtcdClient& etcd, LogId log, Duration idle_timeout);

// Makes the running leader of `log` accept the loss of the closed segments and the parts that are
// unreadable now. Returns false, having changed nothing, if that leader knows of none. Requires
// kSegmentLossFeatureVersion.
Task<Result<bool>> accept_log_losses(EtcdClient& etcd, LogId log);

}  // namespace trafmat

#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/etcd/cluster_record.h"
#include "log/recovery/saved_membership.h"
#include "log/replica/replica_messages.h"
#include "storage/part_file.h"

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
};

// Returns kConflict if the node is running or its files were written with another key.
Result<DiskInventory> scan_disk(NodeId node, const std::filesystem::path& segment_directory,
                                const std::filesystem::path& membership_file,
                                std::uint64_t key_fingerprint);

Status write_inventory(const std::filesystem::path& path, const DiskInventory& inventory);
Result<DiskInventory> read_inventory(const std::filesystem::path& path);

// The size of the cluster when it was created. node_count applies if no disk has a membership.
struct InitialClusterSize {
  std::uint32_t node_count = 0;
  std::uint32_t feed_count = 0;
};

// The contents of a rebuilt etcd.
struct RecoveryPlan {
  ClusterRecord cluster;
  std::map<LogId, LogMetadata> logs;
  std::vector<std::string> risks;  // Reasons why acknowledged records may be missing.
};

Result<RecoveryPlan> plan_recovery(const std::vector<DiskInventory>& inventories,
                                   InitialClusterSize initial_size);

// Returns kConflict if `etcd` holds a cluster. The cluster record is written last, so no node
// starts from a partial result and the call can be repeated after a failure.
Task<Status> apply_recovery(EtcdClient& etcd, RecoveryPlan plan);

// Lets a takeover of `log` that starts within a minute complete with whichever members answer.
Task<Status> force_takeover(EtcdClient& etcd, LogId log);

}  // namespace trafmat

#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"
#include "common/rollback_count.h"
#include "control/metadata/etcd_history.h"
#include "control/placement/placement.h"
#include "protocol/log.pb.h"

namespace trafmat {

// What a node's disk records about the cluster's nodes and etcd, for checking and rebuilding etcd.
struct SavedMembership {
  // The directory_birth_time that `trafmat restore` writes. No directory has it.
  static constexpr std::int64_t kRestoredBirthTime = 1;

  std::uint64_t cluster_id = 0;
  std::uint64_t placement_version = 0;  // Of a placement with the following nodes.
  std::vector<NodeId> nodes;            // Sorted.
  std::vector<NodeId> draining_nodes;
  // The disk may replace a lost one whose copies are not repaired yet.
  bool is_repair_pending = false;
  // Format version 1 has none of the following.
  EtcdHistory history;
  Incarnation incarnation = 0;                      // Of the process that saved this.
  std::map<NodeId, Incarnation> node_incarnations;  // Of the nodes that have joined.
  std::vector<FeedInfo> feeds;  // Only their ids, is_initial and is_retired are set.
  // Of the segment directory, in nanoseconds since 1970. 0 if it is unknown, as before 0.4.0.
  std::int64_t directory_birth_time = 0;
  FeatureVersion feature_version = kFirstFeatureVersion;
  RollbackCount rollback_count = 0;

  [[nodiscard]] bool has_node(NodeId node) const;

  // Whether `trafmat restore` wrote the disk, and no node has joined with it since. Its history is
  // one branch that no other disk has. Release 0.4.0 wrote no branch.
  [[nodiscard]] bool is_newly_restored() const {
    return directory_birth_time == kRestoredBirthTime && !history.branches.empty();
  }

  // Whether this disk of `node` predates the process `listed`, which a later placement lists.
  [[nodiscard]] bool predates_process(NodeId node, Incarnation listed) const;

  bool operator==(const SavedMembership&) const = default;
};

[[nodiscard]] wire::log::SavedMembership to_wire(const SavedMembership& membership);
[[nodiscard]] SavedMembership from_wire(const wire::log::SavedMembership& message);

Status write_membership(const std::filesystem::path& path, const SavedMembership& membership);
// Returns nullopt if the file is missing, damaged or of a later format version.
[[nodiscard]] std::optional<SavedMembership> read_membership(const std::filesystem::path& path);

// Returns kConflict if the disk may have formats of a later release than this one.
Status check_disk_feature_version(const std::optional<SavedMembership>& membership);

}  // namespace trafmat

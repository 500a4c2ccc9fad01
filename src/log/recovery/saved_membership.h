#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"
#include "protocol/log.pb.h"

namespace trafmat {

// What a node's disk records about the cluster's nodes, for rebuilding etcd.
struct SavedMembership {
  std::uint64_t cluster_id = 0;
  std::uint64_t placement_version = 0;  // Of a placement with the following nodes.
  std::vector<NodeId> nodes;            // Sorted.
  std::vector<NodeId> draining_nodes;
  // The disk may replace a lost one whose copies are not repaired yet.
  bool is_repair_pending = false;

  bool operator==(const SavedMembership&) const = default;
};

[[nodiscard]] wire::log::SavedMembership to_wire(const SavedMembership& membership);
[[nodiscard]] SavedMembership from_wire(const wire::log::SavedMembership& message);

Status write_membership(const std::filesystem::path& path, const SavedMembership& membership);
// Returns nullopt if the file is missing, damaged or of another format version.
[[nodiscard]] std::optional<SavedMembership> read_membership(const std::filesystem::path& path);

}  // namespace trafmat
